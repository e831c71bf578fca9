package keyindex

import (
	"unsafe"

	"github.com/delvane/peerlog/internal/storage/store/datafile"
)

// version is one version of a key, without the key. Version numbers in the
// system space are 0, so isLive is kept apart.
type version struct {
	createIndex, modIndex, number uint64
	lease                         int64
	location                      datafile.Location
}

// slot is the header of a key in the arena. The key's bytes follow it.
type slot struct {
	version
	// undo is the history entry for the change that made this version. In a free
	// slot it is the next free slot of the same size.
	undo      uint32
	keyLength uint16
	// isLive is false in a tombstone and in a free slot, whose location is zero.
	isLive bool
	// isArchived is true in a tombstone that has moved to Index.archive.
	isArchived bool
}

// slotID is the address of a slot in units of unitBytes. 0 means none.
type slotID uint32

const (
	unitBytes   = 16
	headerBytes = int(unsafe.Sizeof(slot{}))
	chunkBits   = 20 // 16 MiB
	chunkUnits  = 1 << chunkBits
	chunkBytes  = chunkUnits * unitBytes
	maxChunks   = 1<<(32-chunkBits) - 1
	// reserveChunks is 4 GiB.
	reserveChunks = 256
	// maxSlotBytes leaves reserveChunks for the writes in flight, and for replicas whose free slots differ.
	maxSlotBytes int64 = (maxChunks - reserveChunks) * chunkBytes
)

// arena allocates slots that never move and contain no pointer. A freed slot is
// reused only for a key of the same size, so slot boundaries never change.
type arena struct {
	chunks    [][]uint64
	chunkEnds []slotID // one past the last slot of each chunk
	freeLists []slotID // by size in units
	// nextChunks deliver chunks whose page faults a goroutine has already taken:
	// they would otherwise stall Apply for milliseconds.
	nextChunks []chan []uint64
}

func getUnits(keyLength int) int { return (headerBytes + keyLength + unitBytes - 1) / unitBytes }

func (a *arena) get(id slotID) *slot {
	return (*slot)(unsafe.Pointer(&a.chunks[id>>chunkBits][id%chunkUnits*(unitBytes/8)]))
}

// getKey returns the key of s, which is valid until s is freed.
func (s *slot) getKey() []byte {
	if s.keyLength == 0 {
		return []byte{}
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(s), headerBytes)), s.keyLength)
}

// hasRoom reports whether the arena can take another chunk.
func (a *arena) hasRoom() bool { return len(a.chunks) < maxChunks }

func (a *arena) allocate(key []byte) slotID {
	units := getUnits(len(key))
	var id slotID
	if units < len(a.freeLists) && a.freeLists[units] != 0 {
		id = a.freeLists[units]
		a.freeLists[units] = slotID(a.get(id).undo)
	} else {
		last := len(a.chunks) - 1
		if last < 0 || int(a.chunkEnds[last]%chunkUnits)+units >= chunkUnits {
			last++
			a.chunks = append(a.chunks, a.takeChunk())
			a.chunkEnds = append(a.chunkEnds, getChunkStart(last))
		}
		id = a.chunkEnds[last]
		a.chunkEnds[last] += slotID(units)
	}
	s := a.get(id)
	*s = slot{keyLength: uint16(len(key))}
	copy(s.getKey(), key)
	return id
}

func (a *arena) takeChunk() (chunk []uint64) {
	if len(a.nextChunks) == 0 {
		chunk = allocateWords(chunkBytes/8, false)
	} else {
		chunk, a.nextChunks = <-a.nextChunks[0], a.nextChunks[1:]
	}
	// The number prepared grows with the arena, so that a small store stays small.
	for len(a.nextChunks) < min((len(a.chunks)+2)/4, 4) {
		next := make(chan []uint64, 1)
		a.nextChunks = append(a.nextChunks, next)
		go func() {
			words := allocateWords(chunkBytes/8, true)
			for index := 0; index < len(words); index += 4096 / 8 {
				words[index] = 0
			}
			next <- words
		}()
	}
	return chunk
}

// getChunkStart skips one unit, so that no slot has ID 0.
func getChunkStart(chunk int) slotID { return slotID(chunk<<chunkBits + 1) }

func (a *arena) free(id slotID) {
	s := a.get(id)
	units := getUnits(int(s.keyLength))
	for len(a.freeLists) <= units {
		a.freeLists = append(a.freeLists, 0)
	}
	*s = slot{undo: uint32(a.freeLists[units]), keyLength: s.keyLength}
	a.freeLists[units] = id
}

// getNext returns the slot after id in address order, free or not, or 0 after
// the last. The slot after 0 is the first.
func (a *arena) getNext(id slotID) slotID {
	chunk := 0
	if id != 0 {
		chunk = int(id >> chunkBits)
		if id += slotID(getUnits(int(a.get(id).keyLength))); id < a.chunkEnds[chunk] {
			return id
		}
		chunk++
	}
	if chunk == len(a.chunks) {
		return 0
	}
	return getChunkStart(chunk)
}

// touch loads the cache lines of a slot with a typical key. Touching many slots
// in one loop overlaps their cache misses.
func (a *arena) touch(id slotID) uint64 {
	chunk, word := a.chunks[id>>chunkBits], int(id%chunkUnits*(unitBytes/8))
	return chunk[word] + chunk[word+7] + chunk[min(word+13, len(chunk)-1)]
}

func (a *arena) getUsedBytes() int64 {
	if len(a.chunks) == 0 {
		return 0
	}
	return int64(a.chunkEnds[len(a.chunks)-1]) * unitBytes
}

func (a *arena) close() {
	for _, next := range a.nextChunks {
		freeWords(<-next)
	}
	for _, chunk := range a.chunks {
		freeWords(chunk)
	}
	*a = arena{}
}
