package keyindex

import (
	"bytes"
	"sort"

	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// countStepChanges bounds the time of one Counter.Step under the caller's lock.
	countStepChanges = 4096
	// changesPerScannedKey is roughly how many history entries cost as much as scanning one key.
	changesPerScannedKey = 4
)

// Counter counts the user keys of a range at a log index without visiting them.
// It takes the current count from the tree, and undoes the later changes.
type Counter struct {
	index       *Index
	start, end  []byte
	atIndex     uint64
	next, limit uint32 // the sequence numbers of the changes left to undo
	// KeyCount is the result, once Step has returned false.
	KeyCount uint64
}

// NewCounter returns a counter of [start, end) at atIndex, or nil if scanning the
// range is cheaper. A nil end is unbounded, and atIndex 0 is the latest index.
func (x *Index) NewCounter(start, end []byte, atIndex uint64) (*Counter, error) {
	atIndex, err := x.getReadIndex(engine.Query{AtIndex: atIndex})
	if err != nil {
		return nil, err
	}
	h, t := &x.history, &x.tables[engine.SpaceUser]
	keptCount := sort.Search(int(h.count), func(offset int) bool { return h.get(h.first+uint32(offset)).logIndex > atIndex })
	c := &Counter{x, start, end, atIndex, h.first + uint32(keptCount), h.first + h.count, t.order.countRange(start, end)}
	if c.KeyCount+x.archive.order.countRange(start, end) < uint64(c.limit-c.next)/changesPerScannedKey {
		return nil, nil
	}
	// Each tombstone in the main tree comes from a change that the archive has not examined.
	for sequence := c.limit - min(x.archive.recentCount, h.count); sequence != c.limit; sequence++ {
		if entry := h.get(sequence); entry.isDelete {
			if s := t.slots.get(entry.slot); s.undo == sequence && !s.isArchived && c.containsKey(s.getKey()) {
				c.KeyCount--
			}
		}
	}
	return c, nil
}

func (c *Counter) containsKey(key []byte) bool {
	return bytes.Compare(key, c.start) >= 0 && (c.end == nil || bytes.Compare(key, c.end) < 0)
}

// Step undoes some changes and reports whether more remain. The index may be modified between calls.
func (c *Counter) Step() (hasMore bool, err error) {
	x := c.index
	if _, err := x.getReadIndex(engine.Query{AtIndex: c.atIndex}); err != nil {
		return false, err
	}
	for step := 0; step < countStepChanges && c.next != c.limit; step++ {
		entry := x.history.get(c.next)
		c.next++
		// Only creating a key or deleting a live one changes the count.
		if entry.wasLive != entry.isDelete || !c.containsKey(x.tables[engine.SpaceUser].slots.get(entry.slot).getKey()) {
			continue
		}
		if entry.isDelete {
			c.KeyCount++
		} else {
			c.KeyCount-- // may wrap, until a later delete of the key is undone
		}
	}
	return c.next != c.limit, nil
}
