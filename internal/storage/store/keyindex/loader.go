package keyindex

import (
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// maxPendingCells bounds the loader's memory at 16 MiB of cells.
const maxPendingCells = 2 << 20

// Loader fills a new index from a checkpoint or a snapshot, which is mostly in
// key order. A key above all others is new, so it needs no lookup, and its hash
// cell can wait: each shard then takes many at once, in parallel and in cache.
type Loader struct {
	index        *Index
	pending      [2][shardCount][]uint64 // by space
	pendingCount int
	hashes       []uint64
}

// NewLoader returns a loader for x, which must not be used until Flush.
func NewLoader(x *Index) *Loader { return &Loader{index: x} }

// Add applies puts and deletes in any order, without history.
func (l *Loader) Add(changes []datafile.Change) error {
	x := l.index
	for ; len(changes) > 0; changes = changes[1:] {
		change := &changes[0]
		t := x.getTable(change)
		if !isPutKind(change.Kind) || !t.order.isAboveAll(change.Key) {
			break
		}
		id, err := t.createSlot(change.Key)
		if err != nil {
			return err
		}
		s, hash := t.slots.get(id), x.hashKey(change.Key)
		s.version, s.isLive = getVersion(change), true
		x.logValueBytes += getLogValueBytes(change.Location)
		cells := &l.pending[engine.GetSpace(change.Kind)][getShardIndex(hash)]
		*cells = append(*cells, newCell(id, hash))
		t.hashes.count++
		l.pendingCount++
	}
	if len(changes) > 0 || l.pendingCount >= maxPendingCells {
		l.Flush()
	}
	l.hashes = x.Prefetch(l.hashes[:0], changes)
	return x.Apply(changes, l.hashes, 0)
}

// Flush makes the index ready for use.
func (l *Loader) Flush() {
	const minParallelCells = 1024
	minRangeSize := 1
	if l.pendingCount < minParallelCells {
		minRangeSize = shardCount
	}
	_ = engine.RunInParallel(shardCount, minRangeSize, func(index int) error { // never fails
		for space := range l.pending {
			for _, cell := range l.pending[space][index] {
				l.index.tables[space].hashes.shards[index].insert(cell)
			}
			l.pending[space][index] = l.pending[space][index][:0]
		}
		return nil
	})
	l.pendingCount = 0
}
