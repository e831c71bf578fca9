package core

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The first byte of wal.Entry.Control. The values are part of the disk format.
//
//	voter change:  1                        Data is a batch whose member list changes the Raft group
//	boot entry:    2 | boot ID (16 bytes)   Data is empty; the start entry of cluster version 1
//	start entry:   3                        Data is a batch of start keys (see start.go)
const (
	controlVoterChange = 1
	controlBoot        = 2
	controlStart       = 3
)

// A raftpb.Entry has one payload, so its type says which field of the wal.Entry
// that is. The library treats types that it does not know as normal entries. Its
// own configuration change types are unusable here: it parses their payload.
const (
	typeVoterChange raftpb.EntryType = 16 + iota // the payload is Data
	typeBoot                                     // the payload is Control
	typeStart                                    // the payload is Data
)

var (
	// VoterChangeControl is the Control of an entry that changes the Raft group.
	VoterChangeControl = []byte{controlVoterChange}
	startControl       = []byte{controlStart}
)

// EntryOverheadBytes approximates the memory of an entry beyond its payload.
const EntryOverheadBytes = 160

func encodeBootControl(bootID identity.BootID) []byte {
	return append([]byte{controlBoot}, bootID[:]...)
}

func isValidControl(entry wal.Entry) bool {
	if len(entry.Control) == 0 {
		return true
	}
	switch entry.Control[0] {
	case controlVoterChange:
		return len(entry.Control) == 1
	case controlBoot:
		return len(entry.Control) == 1+len(identity.BootID{}) && len(entry.Data) == 0
	case controlStart:
		_, err := decodeStartBatch(entry.Data)
		return len(entry.Control) == 1 && err == nil
	default:
		return false
	}
}

func isVoterChange(entry *raftpb.Entry) bool { return entry.GetType() == typeVoterChange }

// convertToRaft converts entries without copying their payloads.
func convertToRaft(entries []wal.Entry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for position, entry := range entries {
		result := &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term), Data: entry.Data}
		switch {
		case len(entry.Control) == 0:
		case bytes.Equal(entry.Control, VoterChangeControl):
			result.Type = typeVoterChange.Enum()
		case bytes.Equal(entry.Control, startControl):
			result.Type = typeStart.Enum()
		default:
			result.Type, result.Data = typeBoot.Enum(), entry.Control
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
			result.Control = VoterChangeControl
		case typeStart:
			result.Control = startControl
		case typeBoot:
			result.Control, result.Data = entry.GetData(), nil
		}
		converted[position] = result
	}
	return converted
}

// EntryID identifies an entry and, by log matching, every entry before it.
type EntryID struct{ Term, Index uint64 }

func getEntryID(entry *raftpb.Entry) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// isAfter is Raft's comparison of logs by their last entries.
func (e EntryID) isAfter(other EntryID) bool {
	return e.Term > other.Term || e.Term == other.Term && e.Index > other.Index
}
