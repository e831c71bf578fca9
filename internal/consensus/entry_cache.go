package consensus

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/wal"
)

// maxEntryCacheBytes covers 100 ms at 80 MB/s, the most by which the appends to two
// voters of one site should differ. It is part of the wire format.
const maxEntryCacheBytes = 8 << 20

// entryCache holds the data of the last entries that crossed one append stream in
// messages with flagCached. Both ends make the same changes to it in the same order,
// so the sender omits exactly the data that the receiver has. The zero value is empty.
type entryCache struct {
	data      map[entryID][]byte
	order     []entryID
	byteCount int
}

// findOrAdd returns the cached data of entry, or else adds entry.
func (c *entryCache) findOrAdd(entry wal.Entry) (data []byte, isFound bool) {
	id := entryID{entry.Term, entry.Index}
	if data, isFound = c.data[id]; isFound {
		return data, true
	}
	if c.data == nil {
		c.data = map[entryID][]byte{}
	}
	for c.byteCount > maxEntryCacheBytes {
		c.byteCount -= len(c.data[c.order[0]]) + entryOverheadBytes
		delete(c.data, c.order[0])
		c.order = c.order[1:]
	}
	c.data[id], c.order = entry.Data, append(c.order, id)
	c.byteCount += len(entry.Data) + entryOverheadBytes
	return nil, false
}

// omitData returns m without the data that the stream has already carried.
func (c *entryCache) omitData(m *message) *message {
	if !m.flags.has(flagCached) {
		return m
	}
	result := *m
	result.entries = slices.Clone(m.entries)
	for index, entry := range m.entries {
		if _, isFound := c.findOrAdd(entry); isFound {
			result.entries[index].Data = nil
			result.hint++
		}
	}
	return &result
}

// restoreData is the inverse of omitData. It fails if the caches differ, so that an
// entry whose data was omitted can never pass for an empty one.
func (c *entryCache) restoreData(m *message) error {
	if !m.flags.has(flagCached) {
		return nil
	}
	var restoredCount uint64
	for index, entry := range m.entries {
		if data, isFound := c.findOrAdd(entry); isFound && len(entry.Data) == 0 {
			m.entries[index].Data = data
			restoredCount++
		}
	}
	if restoredCount != m.hint {
		return fmt.Errorf("append after raft index %d omits the data of %d entries, and %d are cached", m.index, m.hint, restoredCount)
	}
	m.hint = 0
	return nil
}
