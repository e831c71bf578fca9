package wal

import "sort"

// cachedEntryOverheadBytes covers the Entry struct and its slice's spare capacity.
const cachedEntryOverheadBytes = 128

// entryCache holds a suffix of the log. It shares the appended slices.
type entryCache struct {
	entries    []Entry
	sizeBytes  int64
	limitBytes int64
}

func (e Entry) getContentBytes() int64 { return int64(len(e.Control)) + int64(len(e.Data)) }

// add appends entries, replacing those at and above the first one's index.
func (c *entryCache) add(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	if count := len(c.entries); count > 0 && c.entries[count-1].Index >= entries[0].Index {
		position := c.findPosition(entries[0].Index)
		c.release(c.entries[position:])
		c.entries = c.entries[:position]
	}
	for _, entry := range entries {
		if len(entry.Control) == 0 { // a disk read returns nil too
			entry.Control = nil
		}
		if len(entry.Data) == 0 {
			entry.Data = nil
		}
		c.entries = append(c.entries, entry)
		c.sizeBytes += entry.getContentBytes() + cachedEntryOverheadBytes
	}
	for c.sizeBytes > c.limitBytes && len(c.entries) > 0 {
		c.release(c.entries[:1])
		c.entries = c.entries[1:]
	}
}

func (c *entryCache) release(entries []Entry) {
	for _, entry := range entries {
		c.sizeBytes -= entry.getContentBytes() + cachedEntryOverheadBytes
	}
	clear(entries)
}

func (c *entryCache) findPosition(index uint64) int {
	return sort.Search(len(c.entries), func(position int) bool { return c.entries[position].Index >= index })
}

// getSuffix returns every entry at or above index, or nil if some may be missing.
// The result is valid until the next add.
func (c *entryCache) getSuffix(index uint64) []Entry {
	if len(c.entries) == 0 || index < c.entries[0].Index {
		return nil
	}
	if offset := index - c.entries[0].Index; offset < uint64(len(c.entries)) && c.entries[offset].Index == index {
		return c.entries[offset:]
	}
	return c.entries[c.findPosition(index):]
}
