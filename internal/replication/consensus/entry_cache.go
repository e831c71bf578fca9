package consensus

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// entryCache holds the data of the last entries that crossed one append stream in
// messages with core.FlagCached. Both ends make the same changes to it in the same order,
// so the sender omits exactly the data that the receiver has. The zero value is empty.
type entryCache struct {
	data      map[core.EntryID][]byte
	order     []core.EntryID
	byteCount int
}

// findOrAdd returns the cached data of entry, or else adds entry.
func (c *entryCache) findOrAdd(entry wal.Entry) (data []byte, isFound bool) {
	id := core.EntryID{Term: entry.Term, Index: entry.Index}
	if data, isFound = c.data[id]; isFound {
		return data, true
	}
	if c.data == nil {
		c.data = map[core.EntryID][]byte{}
	}
	for c.byteCount > core.EntryCacheBytes {
		c.byteCount -= len(c.data[c.order[0]]) + core.EntryOverheadBytes
		delete(c.data, c.order[0])
		c.order = c.order[1:]
	}
	c.data[id], c.order = entry.Data, append(c.order, id)
	c.byteCount += len(entry.Data) + core.EntryOverheadBytes
	return nil, false
}

// omitData returns m without the data that the stream has already carried.
func (c *entryCache) omitData(m *core.Message) *core.Message {
	if !m.Flags.Has(core.FlagCached) {
		return m
	}
	result := *m
	result.Entries = slices.Clone(m.Entries)
	for index, entry := range m.Entries {
		_, isFound := c.findOrAdd(entry)
		// The receiver validates the data of a control entry before it restores any.
		needsData := len(entry.Control) > 0 && len(entry.Data) > 0
		if isFound && !needsData {
			result.Entries[index].Data = nil
			result.Hint++
		}
	}
	return &result
}

// restoreData is the inverse of omitData. It fails if the caches differ, so that an
// entry whose data was omitted can never pass for an empty one.
func (c *entryCache) restoreData(m *core.Message) error {
	if !m.Flags.Has(core.FlagCached) {
		return nil
	}
	var restoredCount uint64
	for index, entry := range m.Entries {
		if data, isFound := c.findOrAdd(entry); isFound && len(entry.Data) == 0 {
			m.Entries[index].Data = data
			restoredCount++
		}
	}
	if restoredCount != m.Hint {
		return fmt.Errorf("append after raft index %d omits the data of %d entries, and %d are cached",
			m.Index, m.Hint, restoredCount)
	}
	m.Hint = 0
	return nil
}
