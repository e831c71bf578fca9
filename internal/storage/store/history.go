package store

import (
	"errors"
	"fmt"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// ErrBackfillPending reports a log index that this node lacks, and expects to copy from a peer.
var ErrBackfillPending = errors.New("this node is still copying that part of the log")

// PendingGapError wraps ErrBackfillPending, and names the log indexes from the requested one to the end of its gap.
type PendingGapError struct {
	FirstIndex, LastIndex uint64
	// IsLost means that no voter has the gap, so only a disk that returns can fill it.
	IsLost bool
}

func (e PendingGapError) Error() string {
	if e.IsLost {
		return fmt.Sprintf("no voter has the log indexes %d to %d; see `peerlog retention show`", e.FirstIndex, e.LastIndex)
	}
	return fmt.Sprintf("log indexes %d to %d are not readable yet: %v", e.FirstIndex, e.LastIndex, ErrBackfillPending)
}

func (PendingGapError) Unwrap() error { return ErrBackfillPending }

// historyManager finds and reads the ranges that the log holds, and lists the gaps that a peer should fill.
type historyManager struct {
	*storeCore
	space     *spaceManager
	retention *retentionManager

	backfill    backfillState
	unconfirmed unconfirmedState
}

// ListRanges returns the Raft indexes that the history and the applied log hold; see wal.Log.ListRanges.
func (s *historyManager) ListRanges() []wal.Range {
	s.engineMutex.RLock() // an install resets the log before it moves the position
	defer s.engineMutex.RUnlock()
	return s.listRangesLocked(s.Position())
}

func (s *historyManager) listRangesLocked(position Position) []wal.Range {
	ranges := s.log.ListRanges()
	live := &ranges[len(ranges)-1]
	if position.RaftIndex >= live.AfterIndex { // retention may have passed a position that the caller read earlier
		live.ThroughIndex, live.ThroughTerm = position.RaftIndex, position.Term
	}
	return ranges
}

// ReadHistory reads the history or the live log, as wal.Log.ReadHistory does. It returns no entry and no error if
// a sparse range has none in [from, through].
func (s *historyManager) ReadHistory(
	from, through uint64, maxBytes int,
) (entries []wal.Entry, isEventsOnly bool, err error) {
	entries, isEventsOnly, err = s.log.ReadHistory(from, through, maxBytes)
	return entries, isEventsOnly, s.classifyLogError(err, isEventsOnly)
}

// IsMissingFromLog reports whether err says that a Raft index is in a gap or before the history.
func IsMissingFromLog(err error) bool {
	return errors.Is(err, wal.ErrCompacted) || errors.Is(err, wal.ErrGap)
}

// GetHistoryTerm returns the term of an entry of the history or the live log, or of the entry before a range.
// The error wraps wal.ErrUnavailable if a sparse range skips raftIndex.
func (s *historyManager) GetHistoryTerm(raftIndex uint64) (uint64, error) {
	for _, held := range s.log.ListRanges() {
		if held.AfterIndex == raftIndex && (held.AfterTerm != 0 || raftIndex == 0) {
			return held.AfterTerm, nil
		}
	}
	entries, _, err := s.log.ReadHistory(raftIndex, raftIndex, 1)
	if err != nil {
		return 0, err
	}
	return entries[0].Term, nil
}

// FindRaftIndex returns the Raft index of the entry with the changes of logIndex, or of an earlier entry
// with no batch in between. For a logIndex above the position, it is that of the next entry.
//
// If the node lacks logIndex, the error wraps ErrBackfillPending, or else has protocol.CodeCompacted and the
// next available index. Entries that hold only events count as lacking.
func (s *historyManager) FindRaftIndex(logIndex uint64) (uint64, error) {
	return s.findRaftIndex(logIndex, false)
}

// FindEventRaftIndex is FindRaftIndex for a reader that needs no puts or deletes.
func (s *historyManager) FindEventRaftIndex(logIndex uint64) (uint64, error) {
	return s.findRaftIndex(logIndex, true)
}

func (s *historyManager) findRaftIndex(logIndex uint64, acceptsEventsOnly bool) (raftIndex uint64, err error) {
	err = s.inspectRanges(func(ranges []wal.Range, position Position) (err error) {
		raftIndex, err = s.searchRanges(ranges, position, max(logIndex, record.InitialLogIndex+1), acceptsEventsOnly)
		return err
	})
	return raftIndex, err
}

// GetOldestLogIndex returns the lowest log index whose events the node holds. Gaps may follow it.
func (s *historyManager) GetOldestLogIndex() (oldestIndex uint64, err error) {
	err = s.inspectRanges(func(ranges []wal.Range, position Position) error {
		oldestIndex = position.LogIndex + 1
		for _, held := range ranges {
			first, isFound, err := s.findBatch(held.AfterIndex+1, held.ThroughIndex)
			if isFound {
				oldestIndex = first.BaseLogIndex + 1
			}
			if isFound || err != nil {
				return err
			}
		}
		return nil
	})
	return oldestIndex, err
}

// inspectRanges calls inspect with the current ranges, and again if retention or damage removed one meanwhile.
func (s *historyManager) inspectRanges(inspect func(ranges []wal.Range, position Position) error) error {
	s.engineMutex.RLock() // an install would reset the log
	defer s.engineMutex.RUnlock()
	for {
		if err := s.checkOpen(); err != nil {
			return err
		}
		position := s.Position()
		if err := inspect(s.listRangesLocked(position), position); !IsMissingFromLog(err) {
			return err
		}
	}
}

func (s *historyManager) searchRanges(
	ranges []wal.Range, position Position, logIndex uint64, acceptsEventsOnly bool,
) (uint64, error) {
	if logIndex > position.LogIndex {
		return position.RaftIndex + 1, nil
	}
	// The Raft indexes in (afterIndex, next.RaftIndex] contain the entry, and the node holds none of their batches.
	var afterIndex uint64
	next := HistoryBound{RaftIndex: position.RaftIndex, LogIndex: position.LogIndex}
	for remaining := len(ranges); remaining > 0; remaining-- {
		held := ranges[remaining-1]
		if held.IsEventsOnly && !acceptsEventsOnly {
			continue
		}
		found, err := s.searchRange(held, logIndex)
		switch {
		case err != nil:
			return 0, err
		case found.hasBefore && found.before.LastLogIndex >= logIndex:
			return found.before.raftIndex, nil
		case found.hasAfter:
			next = HistoryBound{RaftIndex: held.AfterIndex, LogIndex: found.after.BaseLogIndex}
		}
		if found.hasBefore {
			afterIndex = held.ThroughIndex
			break
		}
	}
	if s.isBackfillPending(ranges, afterIndex, next, logIndex) {
		if policy := s.retention.floor.getBindingPolicy(); policy != nil && logIndex <= policy.Floor.LogIndex {
			return 0, protocol.NewCompactedError(logIndex, min(policy.Floor.LogIndex, next.LogIndex)+1)
		}
		isLost := s.isLost(afterIndex, next.RaftIndex)
		return 0, PendingGapError{FirstIndex: logIndex, LastIndex: next.LogIndex, IsLost: isLost}
	}
	return 0, protocol.NewCompactedError(logIndex, next.LogIndex+1)
}

// locatedBatch is the header of a batch and the index of its entry.
type locatedBatch struct {
	record.Header
	raftIndex uint64
}

// adjacentBatches are the last batch of a range that starts below some log index, and the first that does not.
type adjacentBatches struct {
	before, after       locatedBatch
	hasBefore, hasAfter bool
}

func (s *historyManager) searchRange(held wal.Range, logIndex uint64) (found adjacentBatches, err error) {
	// Most watches start within the last recentEntryCount entries, which the log has in memory.
	const recentEntryCount = 64
	// No batch in [low, high] has been classified.
	low, high := held.AfterIndex+1, held.ThroughIndex
	for probeCount := 0; low <= high; probeCount++ {
		probe := low + (high-low)/2
		switch probeCount {
		case 0:
			probe = high - min(high-low, recentEntryCount)
		case 1:
			probe = low // which often ends the search
		}
		batch, isFound, err := s.findBatch(probe, high)
		switch {
		case err != nil:
			return adjacentBatches{}, err
		case !isFound:
			high = probe - 1
		case batch.BaseLogIndex < logIndex:
			found.before, found.hasBefore = batch, true
			low = batch.raftIndex + 1
		default:
			found.after, found.hasAfter = batch, true
			high = probe - 1
		}
	}
	return found, nil
}

// findBatch returns the first batch in the entries [from, through].
func (s *historyManager) findBatch(from, through uint64) (batch locatedBatch, isFound bool, err error) {
	for from <= through {
		entries, _, err := s.ReadHistory(from, through, 1)
		if err != nil || len(entries) == 0 {
			return locatedBatch{}, false, err
		}
		if entry := entries[0]; len(entry.Data) > 0 {
			header, err := record.DecodeHeader(entry.Data)
			if err != nil {
				return locatedBatch{}, false, s.fail(fmt.Errorf("decode entry %d: %w", entry.Index, err))
			}
			return locatedBatch{Header: header, raftIndex: entry.Index}, true, nil
		}
		from = entries[0].Index + 1
	}
	return locatedBatch{}, false, nil
}
