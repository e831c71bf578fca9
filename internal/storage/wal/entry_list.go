package wal

import "github.com/delvane/peerlog/internal/base/wire"

// EncodeEntries returns the parts of the network encoding of entries. It copies no batch.
//
//	count | entry...
func EncodeEntries(entries []Entry) [][]byte {
	prefixes := wire.AppendUint(make([]byte, 0, 16*len(entries)+2), uint64(len(entries)))
	parts := make([][]byte, 0, 2*len(entries))
	for _, entry := range entries {
		prefixes = entry.AppendPrefix(prefixes)
		parts = append(parts, prefixes, entry.Data)
		prefixes = prefixes[len(prefixes):]
	}
	return parts
}

// ReadEntries reads the concatenated output of EncodeEntries without copying.
func ReadEntries(d *wire.Decoder) []Entry {
	entries := make([]Entry, d.ReadCount(MinEncodedEntryBytes))
	for index := range entries {
		entries[index] = ReadEntry(d)
	}
	return entries
}
