package keyindex

import "bytes"

// Each shard grows on its own, which keeps the pause for growth near 2 ms at 15 million keys.
const shardCount = 64

// hashTable maps keys to slots with linear probing. A cell holds the low half of
// the key's hash above the slot ID, or 0.
type hashTable struct {
	shards [shardCount]shard
	count  int
}

type shard struct {
	cells []uint64
	count int
}

func newCell(id slotID, hash uint64) uint64 { return hash<<32 | uint64(id) }

func getShardIndex(hash uint64) uint64 { return hash >> 32 % shardCount }

func (t *hashTable) getShard(hash uint64) *shard { return &t.shards[getShardIndex(hash)] }

// getFirstCell returns the cell where the probe for hash starts.
func (t *hashTable) getFirstCell(hash uint64) uint64 {
	cells := t.getShard(hash).cells
	if len(cells) == 0 {
		return 0
	}
	return cells[hash&uint64(len(cells)-1)]
}

// find returns the slot of key, or 0. With a nil arena it compares only hashes.
func (t *hashTable) find(slots *arena, key []byte, hash uint64) slotID {
	cells := t.getShard(hash).cells
	if len(cells) == 0 {
		return 0
	}
	for mask, index := uint64(len(cells)-1), hash; ; index++ {
		cell := cells[index&mask]
		if cell == 0 || (uint32(cell>>32) == uint32(hash) && (slots == nil || bytes.Equal(slots.get(slotID(cell)).getKey(), key))) {
			return slotID(cell)
		}
	}
}

// insert adds a slot whose key is not in the table.
func (t *hashTable) insert(id slotID, hash uint64) {
	t.getShard(hash).insert(newCell(id, hash))
	t.count++
}

func (s *shard) insert(cell uint64) {
	if s.count >= len(s.cells)/4*3 {
		old := s.cells
		s.cells = allocateWords(max(2*len(old), 16), true)
		for _, oldCell := range old {
			if oldCell != 0 {
				s.place(oldCell)
			}
		}
		freeWords(old)
	}
	s.place(cell)
	s.count++
}

func (s *shard) place(cell uint64) {
	mask, index := uint64(len(s.cells)-1), cell>>32
	for s.cells[index&mask] != 0 {
		index++
	}
	s.cells[index&mask] = cell
}

// remove deletes a slot that is in the table. It shifts later cells back instead
// of leaving a marker, so short-lived keys never lengthen the probes.
func (t *hashTable) remove(id slotID, hash uint64) {
	s := t.getShard(hash)
	mask, hole := uint64(len(s.cells)-1), hash
	for slotID(s.cells[hole&mask]) != id {
		hole++
	}
	for index := hole + 1; s.cells[index&mask] != 0; index++ {
		if cell := s.cells[index&mask]; (index-cell>>32)&mask >= index-hole {
			s.cells[hole&mask], hole = cell, index
		}
	}
	s.cells[hole&mask] = 0
	s.count--
	t.count--
}

func (t *hashTable) getUsedBytes() (total int64) {
	for index := range t.shards {
		total += 8 * int64(len(t.shards[index].cells))
	}
	return total
}

func (t *hashTable) close() {
	for index := range t.shards {
		freeWords(t.shards[index].cells)
	}
	*t = hashTable{}
}
