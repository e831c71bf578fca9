package store

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// minBudgetShare is the inverse of the share of the retention limit that must be free for older history to be
// copied. Retention would drop it again at once otherwise.
const minBudgetShare = 16

// HistoryBound identifies an entry and the log index after it. A Term or LogIndex of 0 is unknown.
type HistoryBound struct{ RaftIndex, Term, LogIndex uint64 }

// Gap is the entries in (After, Through], which the node lacks and should copy from a peer.
type Gap struct {
	After, Through HistoryBound
	// IsOldest marks the range before everything that the node holds. If its After.LogIndex is set, the node
	// needs only the entries from the one with the next log index on.
	IsOldest bool
}

// backfillState says which gaps readers wait for, unless the store obeys the floor.
// It is in memory only, so a restart asks the peers again.
type backfillState struct {
	// limitBytes is the latest measured retention limit. A measurement takes engineMutex, so its holders read this.
	limitBytes atomic.Int64

	mutex        sync.Mutex // guards the fields below
	isEnabled    bool
	copiesOldest bool
	// joinIndex is the argument of SetJoinIndex, or 0.
	joinIndex uint64
	// hasReachedLimit is set once retention has dropped entries, which must not be copied again.
	hasReachedLimit bool
	// announcedLevel is the result of getBudgetLevel at the last announceBudgetChange.
	announcedLevel budgetLevel
	// lowestLimit is the lowest retention limit since the last one that reopened the oldest gap, or 0.
	lowestLimit int64
	// expired is a part of unavailable.
	unavailable, expired, lost []Gap
}

// budgetLevel says which older history the unused part of the retention limit suffices to copy.
type budgetLevel int

const (
	budgetForNothing budgetLevel = iota
	budgetForOldest
	budgetForLostOldest // also the log after joinIndex
)

func getBudgetLevel(budget, limit int64) budgetLevel {
	switch {
	// Ordinary retention leaves over half of the limit in use. A leaf must not copy what that dropped at each restart.
	case budget > limit/2:
		return budgetForLostOldest
	case budget > limit/minBudgetShare:
		return budgetForOldest
	default:
		return budgetForNothing
	}
}

// EnableBackfill declares that the caller fills or marks every gap of ListGaps, so readers wait for them.
// With copiesOldest the node also copies the log from before it joined. Without, it copies only the
// changes of its snapshot's log index, at which a watch may start.
func (s *historyManager) EnableBackfill(copiesOldest bool) {
	s.measureBackfillLimit()
	s.backfill.mutex.Lock()
	s.backfill.isEnabled, s.backfill.copiesOldest = true, copiesOldest
	s.backfill.mutex.Unlock()
	s.log.NotifyHistoryChanged()
}

// SetJoinIndex declares that the node once held the log after raftIndex. It copies
// that again if damage or a full disk has cost it the oldest part.
func (s *historyManager) SetJoinIndex(raftIndex uint64) {
	s.backfill.mutex.Lock()
	s.backfill.joinIndex = raftIndex
	s.backfill.mutex.Unlock()
	s.log.NotifyHistoryChanged()
}

// MarkUnavailable declares that no peer holds the Raft indexes in (afterIndex, throughIndex].
func (s *historyManager) MarkUnavailable(afterIndex, throughIndex uint64) {
	marked := Gap{After: HistoryBound{RaftIndex: afterIndex}, Through: HistoryBound{RaftIndex: throughIndex}}
	s.backfill.mutex.Lock()
	s.backfill.unavailable = append(subtractGap(s.backfill.unavailable, marked), marked)
	s.backfill.mutex.Unlock()
	s.log.NotifyHistoryChanged()
}

// ClearUnavailable undoes every MarkUnavailable.
func (s *historyManager) ClearUnavailable() {
	s.backfill.mutex.Lock()
	s.backfill.unavailable, s.backfill.expired = nil, nil
	s.backfill.mutex.Unlock()
	s.log.NotifyHistoryChanged()
}

// ListStoredRanges is like ListRanges, but includes unapplied entries, and does not wait for an install.
func (s *historyManager) ListStoredRanges() []wal.Range { return s.log.ListRanges() }

// HistoryChanged returns a channel that is closed at the next change of the history or its gaps.
func (s *historyManager) HistoryChanged() <-chan struct{} { return s.log.HistoryChanged() }

// DropHistory turns the history through throughRaftIndex, and the rest of that segment, into a gap.
func (s *historyManager) DropHistory(throughRaftIndex uint64) error {
	return s.log.DropHistory(throughRaftIndex)
}

// GetHistoryBudget returns how many more bytes of history retention allows.
// Above the floor only the disk limits it, and the copy leaves the working space twice over for the live log.
func (s *historyManager) GetHistoryBudget() int64 {
	if s.retention.ObeysFloor() {
		space := s.space.GetDiskSpace().getLogSpace()
		return max(0, space.getOwnHeadroomBytes()-space.WorkingBytes)
	}
	limit, _ := s.retention.getRetentionLimits()
	return s.getBudget(limit)
}

// Retention describes how much log a node keeps.
type Retention struct {
	ConfiguredBytes int64
	// LimitBytes is ConfiguredBytes, or less if the disk has no space for that.
	LimitBytes int64
}

// GetLastRetention returns the latest measured limits. It does not wait for an install.
func (s *historyManager) GetLastRetention() Retention {
	return Retention{ConfiguredBytes: s.retention.getRetentionBytes(), LimitBytes: s.backfill.limitBytes.Load()}
}

func (s *historyManager) getBudget(limit int64) int64 {
	return max(0, limit-s.log.Size()-s.log.GetHistoryBytes())
}

// measureBackfillLimit must not be called with engineMutex held.
func (s *historyManager) measureBackfillLimit() {
	limit, _ := s.retention.getRetentionLimits()
	s.backfill.limitBytes.Store(limit)
	s.announceBudgetChange(limit)
}

// announceBudgetChange wakes the backfill and the readers if the budget has opened or closed the oldest gap.
// After a restart, a small change of the free space can do that.
func (s *historyManager) announceBudgetChange(limit int64) {
	budget, state := s.getBudget(limit), &s.backfill
	state.mutex.Lock()
	level := getBudgetLevel(budget, limit)
	hasChanged := level != state.announcedLevel && !state.hasReachedLimit
	state.announcedLevel = level
	state.mutex.Unlock()
	if hasChanged {
		s.log.NotifyHistoryChanged()
	}
}

// followLimit reopens the oldest gap once the retention limit has grown by a quarter, as it does when a
// full disk is freed. The limit moves with the free space all the time, so a smaller growth must not.
func (s *historyManager) followLimit(limit int64) {
	state := &s.backfill
	state.limitBytes.Store(limit)
	state.mutex.Lock()
	lowestLimit := cmp.Or(state.lowestLimit, limit)
	hasGrown := limit-lowestLimit > lowestLimit/4
	state.lowestLimit = max(min(lowestLimit, limit), 1)
	if hasGrown {
		state.lowestLimit, state.hasReachedLimit = limit, false
	}
	state.mutex.Unlock()
	if hasGrown {
		s.log.NotifyHistoryChanged()
	}
}

// trimHistory drops the oldest history until the whole log fits in limit bytes, or none is left below the floor.
// A hold keeps its entries while the log fits in heldLimit.
func (s *historyManager) trimHistory(limit, heldLimit int64) error {
	s.followLimit(limit)
	s.announceBudgetChange(limit)
	liveBytes, historyBytes := s.log.Size(), s.log.GetHistoryBytes()
	if liveBytes+historyBytes <= limit {
		return nil
	}
	s.backfill.mutex.Lock()
	isFirstTrim := !s.backfill.hasReachedLimit
	s.backfill.hasReachedLimit = true
	s.backfill.mutex.Unlock()
	if isFirstTrim {
		s.log.NotifyHistoryChanged()
	}
	throughIndex := s.retention.getDeletableIndex()
	heldIndex, isHeld := s.log.GetOldestHold()
	if isHeld && liveBytes+historyBytes <= min(heldLimit, 2*limit) {
		throughIndex = min(throughIndex, heldIndex)
	}
	return s.log.TrimHistory(limit-liveBytes, throughIndex)
}

// ListGaps returns the gaps that are still to be filled, oldest first. It returns none before EnableBackfill.
func (s *historyManager) ListGaps() (gaps []Gap, err error) {
	s.measureBackfillLimit()
	err = s.inspectRanges(func(ranges []wal.Range, position Position) error {
		var isLimited bool
		gaps, isLimited = s.listPendingGaps(ranges)
		for index := range gaps {
			if err := s.findLogIndexes(&gaps[index], ranges, position); err != nil {
				return err
			}
		}
		if isLimited && len(gaps) > 0 && gaps[0].IsOldest {
			if gaps[0].Through.LogIndex <= record.InitialLogIndex {
				gaps = gaps[1:]
			} else {
				gaps[0].After.LogIndex = gaps[0].Through.LogIndex - 1
			}
		}
		return nil
	})
	return gaps, err
}

// listPendingGaps returns the gaps without their log indexes. If isLimited is set, the node needs only the last
// log index of the oldest gap.
func (s *historyManager) listPendingGaps(ranges []wal.Range) (gaps []Gap, isLimited bool) {
	limit := s.backfill.limitBytes.Load()
	budget := s.getBudget(limit)
	state := &s.backfill
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.isEnabled {
		return nil, false
	}
	if policy := s.retention.floor.getBindingPolicy(); policy != nil {
		return listGapsAbove(ranges, policy.Floor.RaftIndex), false
	}
	level := getBudgetLevel(budget, limit)
	baseIndex, _ := s.log.Base()
	hasHistory := ranges[0].AfterIndex < baseIndex // the log itself may have gained some since ranges was listed
	needsOldest := level >= budgetForOldest && !state.hasReachedLimit && (state.copiesOldest || !hasHistory)
	isLimited = !state.copiesOldest
	var after HistoryBound
	hasLostOldest := state.joinIndex > 0 && state.joinIndex < ranges[0].AfterIndex
	if hasLostOldest && level == budgetForLostOldest && !state.hasReachedLimit {
		needsOldest, isLimited = true, false
		after.RaftIndex = state.joinIndex
	}
	for position, held := range ranges {
		if held.AfterIndex > after.RaftIndex && (position > 0 || needsOldest) {
			through := HistoryBound{RaftIndex: held.AfterIndex, Term: held.AfterTerm}
			gaps = append(gaps, Gap{After: after, Through: through, IsOldest: position == 0})
		}
		after = HistoryBound{RaftIndex: held.ThroughIndex, Term: held.ThroughTerm}
	}
	for _, marked := range state.unavailable {
		gaps = subtractGap(gaps, marked)
	}
	return gaps, isLimited
}

// subtractGap returns the parts of gaps that are outside removed.
func subtractGap(gaps []Gap, removed Gap) (rest []Gap) {
	for _, gap := range gaps {
		if !gap.overlaps(removed.After.RaftIndex, removed.Through.RaftIndex) {
			rest = append(rest, gap)
			continue
		}
		if gap.After.RaftIndex < removed.After.RaftIndex {
			rest = append(rest, Gap{After: gap.After, Through: removed.After, IsOldest: gap.IsOldest})
		}
		if removed.Through.RaftIndex < gap.Through.RaftIndex {
			rest = append(rest, Gap{After: removed.Through, Through: gap.Through, IsOldest: gap.IsOldest})
		}
	}
	return rest
}

func (g Gap) overlaps(afterIndex, throughIndex uint64) bool {
	return max(g.After.RaftIndex, afterIndex) < min(g.Through.RaftIndex, throughIndex)
}

// findLogIndexes sets the log index at each end of gap that touches a range with a batch.
func (s *historyManager) findLogIndexes(gap *Gap, ranges []wal.Range, position Position) error {
	for _, held := range ranges {
		switch {
		case held.ThroughIndex == gap.After.RaftIndex && held.AfterIndex < held.ThroughIndex:
			found, err := s.searchRange(held, math.MaxUint64)
			if err != nil {
				return err
			}
			gap.After.LogIndex = found.before.LastLogIndex
		case held.AfterIndex == gap.Through.RaftIndex:
			first, isFound, err := s.findBatch(held.AfterIndex+1, held.ThroughIndex)
			if err != nil {
				return err
			}
			gap.Through.LogIndex = first.BaseLogIndex
			if !isFound && held.ThroughIndex == position.RaftIndex {
				gap.Through.LogIndex = position.LogIndex
			}
		}
	}
	return nil
}

// isBackfillPending reports whether a gap within (afterIndex, next.RaftIndex] may still yield logIndex.
func (s *historyManager) isBackfillPending(
	ranges []wal.Range, afterIndex uint64, next HistoryBound, logIndex uint64,
) bool {
	if s.log.HasUnreadableEntries(afterIndex, next.RaftIndex) { // the file may be readable again later
		return true
	}
	gaps, isLimited := s.listPendingGaps(ranges)
	return slices.ContainsFunc(gaps, func(gap Gap) bool {
		isNeeded := !gap.IsOldest || !isLimited || logIndex == next.LogIndex
		return isNeeded && gap.overlaps(afterIndex, next.RaftIndex)
	})
}
