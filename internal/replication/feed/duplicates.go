package feed

import (
	"fmt"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// dropDuplicates removes the entries that another stream delivered first, or this one before a pause.
// It fails if they belong to another history than the store's, so that the rest is never appended to that.
func (r *replica) dropDuplicates(entries []wal.Entry) ([]wal.Entry, error) {
	writtenIndex := r.getWrittenPositionLocked().RaftIndex
	lastIndex, remaining := writtenIndex, entries[:0]
	var overlap wal.Entry // the highest written one; equal terms there imply equal entries before it
	for _, entry := range entries {
		if entry.Index > lastIndex {
			lastIndex, remaining = entry.Index, append(remaining, entry)
		} else if entry.Index <= writtenIndex && entry.Index > overlap.Index {
			overlap = entry
		}
	}
	if overlap.Index == 0 {
		return remaining, nil
	}
	// The term is unknown if a snapshot has skipped the entry.
	if term, err := r.store.GetHistoryTerm(overlap.Index); err == nil && term != overlap.Term {
		return nil, fmt.Errorf("raft index %d arrived with term %d, but was applied with term %d",
			overlap.Index, overlap.Term, term)
	}
	return remaining, nil
}

// trimCoalesced is dropDuplicates for a leaf at position. Each stream coalesces the log at its own
// boundaries, so an entry can also overlap in part.
func trimCoalesced(entries []wal.Entry, position store.Position) ([]wal.Entry, error) {
	remaining := entries[:0]
	for _, entry := range entries {
		if entry.Index <= position.RaftIndex {
			isSameHistory := entry.Term == position.Term || (entry.Index < position.RaftIndex && entry.Term < position.Term)
			if !isSameHistory {
				return nil, newOverlapError(entry, position)
			}
			continue
		}
		if len(entry.Data) > 0 {
			header, err := record.DecodeHeader(entry.Data)
			if err == nil && header.BaseLogIndex < position.LogIndex {
				// Only one term proves one history. After an election, a new start checks the history instead.
				if entry.Term != position.Term {
					return nil, newOverlapError(entry, position)
				}
				entry.Data, err = leaffilter.TrimBatch(entry.Data, position.LogIndex)
			}
			if err != nil {
				return nil, fmt.Errorf("raft index %d: %w", entry.Index, err)
			}
			position.LogIndex = header.LastLogIndex
		}
		position.RaftIndex, position.Term = entry.Index, entry.Term
		remaining = append(remaining, entry)
	}
	return remaining, nil
}

func newOverlapError(entry wal.Entry, position store.Position) error {
	return fmt.Errorf("raft index %d of term %d overlaps the entries through raft index %d of term %d",
		entry.Index, entry.Term, position.RaftIndex, position.Term)
}
