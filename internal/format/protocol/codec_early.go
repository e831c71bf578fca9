package protocol

import "github.com/delvane/peerlog/internal/base/wire"

// EntryID names a Raft entry and, by log matching, every entry before it.
//
//	entry ID: term | raft index
type EntryID struct{ Term, Index uint64 }

// Confirms reports whether entry is committed, given that e is. A later
// term proves nothing, because its leader may have replaced entry.
func (e EntryID) Confirms(entry EntryID) bool { return e.Term == entry.Term && e.Index >= entry.Index }

// IsAfter reports whether a log that ends at e is more recent than one that ends at other.
func (e EntryID) IsAfter(other EntryID) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}

// AppendEntryID appends the encoding of entry.
func AppendEntryID(buffer []byte, entry EntryID) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, entry.Term), entry.Index)
}

// SplitEntryID separates the entry ID at the start of a message from the rest.
func SplitEntryID(message []byte) (entry EntryID, rest []byte, err error) {
	decoder := wire.NewDecoder(message)
	entry = EntryID{Term: decoder.ReadUint(), Index: decoder.ReadUint()}
	if entry.Term == 0 {
		decoder.Failf("entry ID has term 0")
	}
	return entry, message[len(message)-decoder.Len():], decoder.Err()
}
