package consensus

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/wal"
)

// The first byte of wal.Entry.Control. The values are part of the disk format.
//
//	voter change:  1                     Data is a batch whose member list changes the Raft group
//	boot entry:    2 | boot ID (16 bytes)   Data is empty
const (
	controlVoterChange = 1
	controlBoot        = 2
)

// A raftpb.Entry has one payload, so its type says which field of the wal.Entry
// that is. The library treats types that it does not know as normal entries. Its
// own configuration change types are unusable here: it parses their payload.
const (
	typeVoterChange raftpb.EntryType = 16 + iota // the payload is Data
	typeControl                                  // the payload is Control
)

var voterChangeControl = []byte{controlVoterChange}

// entryOverheadBytes approximates the memory of an entry beyond its payload.
const entryOverheadBytes = 160

func encodeBootControl(bootID identity.BootID) []byte {
	return append([]byte{controlBoot}, bootID[:]...)
}

func isValidControl(entry wal.Entry) bool {
	isBootEntry := len(entry.Control) == 1+len(identity.BootID{}) && entry.Control[0] == controlBoot && len(entry.Data) == 0
	return len(entry.Control) == 0 || isBootEntry || bytes.Equal(entry.Control, voterChangeControl)
}

// convertToRaft converts entries without copying their payloads.
func convertToRaft(entries []wal.Entry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for position, entry := range entries {
		result := &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term), Data: entry.Data}
		if bytes.Equal(entry.Control, voterChangeControl) {
			result.Type = typeVoterChange.Enum()
		} else if len(entry.Control) > 0 {
			result.Type, result.Data = typeControl.Enum(), entry.Control
		}
		converted[position] = result
	}
	return converted
}

// convertFromRaft is the inverse of convertToRaft.
func convertFromRaft(entries []*raftpb.Entry) []wal.Entry {
	converted := make([]wal.Entry, len(entries))
	for position, entry := range entries {
		result := wal.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.GetData()}
		switch entry.GetType() {
		case typeVoterChange:
			result.Control = voterChangeControl
		case typeControl:
			result.Control, result.Data = entry.GetData(), nil
		}
		converted[position] = result
	}
	return converted
}

// entryID identifies an entry and, by log matching, every entry before it.
type entryID struct{ term, index uint64 }

// isAfter is Raft's comparison of logs by their last entries.
func (e entryID) isAfter(other entryID) bool {
	return e.term > other.term || e.term == other.term && e.index > other.index
}
