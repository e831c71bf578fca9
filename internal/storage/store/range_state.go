package store

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// losslessJumpKey marks the batch of NewLosslessJump. No store applies that batch, so the key never exists.
var losslessJumpKey = []byte("lossless jump")

// NewLosslessJump returns the batch for an events-only history entry which states that no write has ever had a log
// index after base and through span.LastIndex.
func NewLosslessJump(base Position, span record.Span) *record.Batch {
	batch := &record.Batch{
		BaseLogIndex: base.LogIndex, LastLogIndex: span.LastIndex, ClusterTime: base.ClusterTime,
		Changes: []record.Change{{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: losslessJumpKey}}},
	}
	batch.AddAttribution(record.Attribution{span})
	return batch
}

// IsLosslessJump reports whether batch, which is of an events-only entry, comes from NewLosslessJump.
func IsLosslessJump(batch *record.Batch) bool {
	return slices.ContainsFunc(batch.Changes, func(change record.Change) bool {
		return change.Kind == record.KindSystemPut && bytes.Equal(change.Key, losslessJumpKey)
	})
}

// Jump is the log indexes in (BaseIndex, LastIndex], which a restore or a succession has skipped.
type Jump struct{ BaseIndex, LastIndex uint64 }

// CountAfter returns how many of the skipped log indexes follow logIndex.
func (j Jump) CountAfter(logIndex uint64) uint64 {
	return j.LastIndex - min(max(j.BaseIndex, logIndex), j.LastIndex)
}

// ListJumps returns the jumps within the log, each of which is at the end of an events-only range.
func (s *historyManager) ListJumps() (jumps []Jump, err error) {
	err = s.inspectRanges(func(ranges []wal.Range, _ Position) error {
		jumps = nil
		for index := 1; index < len(ranges); index++ {
			before, after := ranges[index-1], ranges[index]
			if !before.IsEventsOnly || before.ThroughIndex != after.AfterIndex {
				continue
			}
			last, hasLast, err := s.findBatch(before.ThroughIndex, before.ThroughIndex)
			if err != nil {
				return err
			}
			first, hasFirst, err := s.findBatch(after.AfterIndex+1, after.ThroughIndex)
			if err != nil {
				return err
			}
			if !hasLast || !hasFirst {
				continue
			}
			jump := Jump{BaseIndex: last.LastLogIndex, LastIndex: first.BaseLogIndex}
			if _, isLossless := s.readLosslessJump(last.raftIndex); isLossless {
				jump.BaseIndex = last.BaseLogIndex
			}
			jumps = append(jumps, jump)
		}
		return nil
	})
	return jumps, err
}

// FindLosslessJump returns the end of the entry of NewLosslessJump that has logIndex, if the node holds one.
func (s *historyManager) FindLosslessJump(logIndex uint64) (end HistoryBound, isFound bool) {
	raftIndex, err := s.FindEventRaftIndex(logIndex)
	if err != nil {
		return HistoryBound{}, false
	}
	return s.readLosslessJump(raftIndex)
}

func (s *historyManager) readLosslessJump(raftIndex uint64) (end HistoryBound, isFound bool) {
	entries, isEventsOnly, err := s.ReadHistory(raftIndex, raftIndex, 1)
	if err != nil || !isEventsOnly || len(entries) == 0 {
		return HistoryBound{}, false
	}
	batch, _, err := record.DecodeMetadata(entries[0].Data)
	if err != nil || !IsLosslessJump(batch) {
		return HistoryBound{}, false
	}
	return HistoryBound{RaftIndex: raftIndex, Term: entries[0].Term, LogIndex: batch.LastLogIndex}, true
}

// MarkExpired is MarkUnavailable for a gap that the voters have dropped by retention.
func (s *historyManager) MarkExpired(gap Gap) {
	s.backfill.mutex.Lock()
	s.backfill.expired = append(subtractGap(s.backfill.expired, gap), gap)
	s.backfill.mutex.Unlock()
	s.MarkUnavailable(gap.After.RaftIndex, gap.Through.RaftIndex)
}

// SetLost declares whether every voter has denied gap, which is above the floor. The gap stays in ListGaps, because
// a disk with it may return, and its readers get a PendingGapError with IsLost.
func (s *historyManager) SetLost(gap Gap, isLost bool) {
	s.backfill.mutex.Lock()
	defer s.backfill.mutex.Unlock()
	s.backfill.lost = subtractGap(s.backfill.lost, gap)
	if isLost {
		s.backfill.lost = append(s.backfill.lost, gap)
	}
}

// isLost reports whether a gap of SetLost overlaps the Raft indexes in (afterIndex, throughIndex].
func (s *historyManager) isLost(afterIndex, throughIndex uint64) bool {
	s.backfill.mutex.Lock()
	defer s.backfill.mutex.Unlock()
	return overlapsAny(s.backfill.lost, afterIndex, throughIndex)
}

func overlapsAny(gaps []Gap, afterIndex, throughIndex uint64) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.overlaps(afterIndex, throughIndex) })
}

// FindRetainedStart returns the log index after the last expired gap, or 0. The older entries that the node still
// holds lead only to that gap, so they do not count as retained. A leaf knows no floor, so it fails with a
// PendingGapError until the voters have answered about each later gap.
func (s *historyManager) FindRetainedStart() (startIndex uint64, err error) {
	err = s.inspectRanges(func(ranges []wal.Range, position Position) error {
		startIndex = 0
		policy, hasPolicy := s.retention.GetRetentionPolicy()
		pending, _ := s.listPendingGaps(ranges)
		s.backfill.mutex.Lock()
		expired := s.backfill.expired
		s.backfill.mutex.Unlock()
		for next := len(ranges) - 1; next > 0; next-- {
			afterIndex, throughIndex := ranges[next-1].ThroughIndex, ranges[next].AfterIndex
			if afterIndex == throughIndex {
				continue
			}
			gap := Gap{After: HistoryBound{RaftIndex: afterIndex}, Through: HistoryBound{RaftIndex: throughIndex}}
			if err := s.findLogIndexes(&gap, ranges, position); err != nil {
				return err
			}
			switch {
			case gap.After.LogIndex == gap.Through.LogIndex && gap.After.LogIndex != 0: // it has no write
			case hasPolicy && afterIndex < policy.Floor.RaftIndex:
				startIndex = policy.Floor.LogIndex + 1
				if gap.Through.LogIndex != 0 {
					startIndex = min(startIndex, gap.Through.LogIndex+1)
				}
				return nil
			case hasPolicy:
			case overlapsAny(pending, afterIndex, throughIndex) && !s.Filter().IncludeSystem:
				return PendingGapError{FirstIndex: gap.After.LogIndex + 1, LastIndex: gap.Through.LogIndex}
			case overlapsAny(expired, afterIndex, throughIndex):
				startIndex = gap.Through.LogIndex + 1
				return nil
			}
		}
		return nil
	})
	return startIndex, err
}
