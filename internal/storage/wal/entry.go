package wal

import "github.com/delvane/peerlog/internal/base/wire"

// Entry is one Raft entry. Its slices are shared with the log's cache, so
// nobody may modify them after Append or Read.
type Entry struct {
	Index, Term uint64
	// Control is private to consensus and usually nil.
	Control []byte
	// Data is an encoded batch, or empty.
	Data []byte
}

// Append appends the network encoding of e. The enclosing format carries the
// version.
//
//	index | term | control length | control | data length | data
func (e Entry) Append(buffer []byte) []byte { return append(e.AppendPrefix(buffer), e.Data...) }

// AppendPrefix appends all of the encoding except the final e.Data, so a sender
// can pass e.Data as a separate part without copying it.
func (e Entry) AppendPrefix(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, e.Index)
	buffer = wire.AppendUint(buffer, e.Term)
	buffer = wire.AppendBytes(buffer, e.Control)
	return wire.AppendUint(buffer, uint64(len(e.Data)))
}

// MinEncodedEntryBytes is the size of the shortest output of Entry.Append.
const MinEncodedEntryBytes = 4

// ReadEntry reads the output of Entry.Append without copying.
func ReadEntry(decoder *wire.Decoder) Entry {
	return Entry{Index: decoder.ReadUint(), Term: decoder.ReadUint(), Control: decoder.ReadBytes(), Data: decoder.ReadBytes()}
}

// HardState is the Raft state that must survive a restart.
type HardState struct{ Term, Vote, Commit uint64 }

// Segment describes one segment file, which is the unit of Compact.
type Segment struct {
	// FirstIndex is one above the previous segment's LastIndex, so in a sparse
	// log it may have no entry. An empty segment has LastIndex = FirstIndex - 1.
	FirstIndex, LastIndex uint64
	Bytes                 int64
}
