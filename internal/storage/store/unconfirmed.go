package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A voter learns of a commit after the client does, so the entries above its commit index may be the last copy of
// acknowledged events. An install therefore saves them as an unconfirmed suffix, which no reader or peer sees.
//
// One leader wrote all entries of a term. So an entry of the suffix is committed, with all before it, once a committed
// entry of the same term is known at the same or a higher index. The suffix stays on the disk until the history has
// its whole range, or retention has passed it.
//
//	manifest: count | (term of the entry before the suffix | count | wal.Entry...)...
const unconfirmedManifestName = "UNCONFIRMED"

// unconfirmedSuffix has at least one entry, and consecutive indexes.
type unconfirmedSuffix struct {
	afterTerm uint64
	entries   []wal.Entry
}

func (u unconfirmedSuffix) getAfterIndex() uint64 { return u.entries[0].Index - 1 }

func (u unconfirmedSuffix) getLastIndex() uint64 { return u.entries[len(u.entries)-1].Index }

// findConfirmedIndex returns the highest index of u that one of the committed entries confirms, or 0.
func (u unconfirmedSuffix) findConfirmedIndex(committed []HistoryBound) uint64 {
	for _, entry := range slices.Backward(u.entries) {
		confirmsEntry := func(bound HistoryBound) bool { return bound.Term == entry.Term && bound.RaftIndex >= entry.Index }
		if slices.ContainsFunc(committed, confirmsEntry) {
			return entry.Index
		}
	}
	return 0
}

// isNeeded reports whether ranges lack an entry of u that retention has not passed.
func (u unconfirmedSuffix) isNeeded(ranges []wal.Range) bool {
	afterIndex := max(u.getAfterIndex(), ranges[0].AfterIndex)
	for _, held := range ranges {
		if !held.IsEventsOnly && held.AfterIndex <= afterIndex {
			afterIndex = max(afterIndex, held.ThroughIndex)
		}
	}
	return afterIndex < u.getLastIndex()
}

// unconfirmedState caches the manifest.
type unconfirmedState struct {
	mutex    syncutil.Mutex // guards the fields below, and precedes engineMutex
	isLoaded bool
	suffixes []unconfirmedSuffix
}

func (s *historyManager) loadSuffixesLocked() error {
	if s.unconfirmed.isLoaded {
		return nil
	}
	var suffixes []unconfirmedSuffix
	err := s.directory.ReadManifest(unconfirmedManifestName, func(decoder *wire.Decoder) {
		for range decoder.ReadCount(wal.MinEncodedEntryBytes) {
			suffix := unconfirmedSuffix{afterTerm: decoder.ReadUint(), entries: wal.ReadEntries(decoder)}
			if len(suffix.entries) == 0 {
				decoder.Failf("suffix %d has no entry", len(suffixes))
			}
			suffixes = append(suffixes, suffix)
		}
	})
	if errors.Is(err, ErrCorrupt) {
		s.logger.Warn("dropping the unconfirmed log entries, because their file is damaged", "error", err)
		suffixes, err = nil, s.directory.RemoveManifest(unconfirmedManifestName)
	}
	s.unconfirmed.suffixes, s.unconfirmed.isLoaded = suffixes, err == nil
	return err
}

func (s *historyManager) writeSuffixesLocked(suffixes []unconfirmedSuffix) (err error) {
	if len(suffixes) == 0 {
		err = s.directory.RemoveManifest(unconfirmedManifestName)
	} else {
		payload := wire.AppendUint(nil, uint64(len(suffixes)))
		for _, suffix := range suffixes {
			payload = wire.AppendUint(wire.AppendUint(payload, suffix.afterTerm), uint64(len(suffix.entries)))
			for _, entry := range suffix.entries {
				payload = entry.Append(payload)
			}
		}
		err = s.directory.WriteManifest(unconfirmedManifestName, payload)
	}
	if err == nil {
		s.unconfirmed.suffixes = suffixes
	}
	return err
}

// saveUnconfirmedSuffix precedes an install at snapshotIndex that resets the log. Nothing appends to the log meanwhile.
func (s *historyManager) saveUnconfirmedSuffix(snapshotIndex uint64) error {
	commitIndex := s.log.HardState().Commit
	lastIndex, _ := s.log.Last()
	throughIndex := min(lastIndex, snapshotIndex)
	if throughIndex <= commitIndex {
		return nil
	}
	var saved unconfirmedSuffix
	saved.afterTerm, _ = s.log.Term(commitIndex) // 0 means unknown
	for index := commitIndex; index < throughIndex; index = saved.getLastIndex() {
		entries, err := s.log.Read(index+1, throughIndex, math.MaxInt32)
		if err != nil {
			return err
		}
		saved.entries = append(saved.entries, entries...)
	}
	s.unconfirmed.mutex.Lock()
	defer s.unconfirmed.mutex.Unlock()
	if err := s.loadSuffixesLocked(); err != nil {
		return err
	}
	// A suffix above the base is from an install that has failed, and the log has or has replaced its entries.
	baseIndex, _ := s.log.Base()
	isInLiveLog := func(suffix unconfirmedSuffix) bool { return suffix.getAfterIndex() >= baseIndex }
	return s.writeSuffixesLocked(append(slices.DeleteFunc(slices.Clone(s.unconfirmed.suffixes), isInLiveLog), saved))
}

// ConfirmSuffixes adds to the history those entries of the unconfirmed suffixes that are proven to be committed, by
// the store's own ranges or by the Raft indexes and terms in committed. It deletes the suffixes that are not needed.
func (s *historyManager) ConfirmSuffixes(committed ...HistoryBound) error {
	s.unconfirmed.mutex.Lock()
	defer s.unconfirmed.mutex.Unlock()
	if err := s.loadSuffixesLocked(); err != nil || len(s.unconfirmed.suffixes) == 0 {
		return err
	}
	// A newer suffix confirms an older one, and never the reverse.
	for _, suffix := range slices.Backward(s.unconfirmed.suffixes) {
		if err := s.confirmSuffix(suffix, committed); err != nil {
			return fmt.Errorf("add the confirmed entries after Raft index %d: %w", suffix.getAfterIndex(), err)
		}
	}
	ranges := s.ListRanges()
	isObsolete := func(suffix unconfirmedSuffix) bool { return !suffix.isNeeded(ranges) }
	if !slices.ContainsFunc(s.unconfirmed.suffixes, isObsolete) {
		return nil
	}
	return s.writeSuffixesLocked(slices.DeleteFunc(slices.Clone(s.unconfirmed.suffixes), isObsolete))
}

func (s *historyManager) confirmSuffix(suffix unconfirmedSuffix, committed []HistoryBound) error {
	ranges := s.ListRanges()
	committed = slices.Clip(committed)
	for _, held := range ranges {
		if held.IsEventsOnly || held.AfterIndex < suffix.getAfterIndex() {
			continue // a restore or a lost range gives an events-only entry any term
		}
		committed = append(committed, HistoryBound{RaftIndex: held.AfterIndex, Term: held.AfterTerm})
		if held.AfterIndex < held.ThroughIndex {
			firstTerm, err := s.GetHistoryTerm(held.AfterIndex + 1)
			if err != nil {
				return err
			}
			committed = append(committed, HistoryBound{RaftIndex: held.AfterIndex + 1, Term: firstTerm})
		}
	}
	confirmedIndex := suffix.findConfirmedIndex(committed)
	for position, held := range ranges[1:] {
		afterIndex := max(ranges[position].ThroughIndex, suffix.getAfterIndex())
		throughIndex := min(held.AfterIndex, confirmedIndex)
		if afterIndex >= throughIndex {
			continue
		}
		// A mismatch means that the suffix is of a history that a recovery has lost.
		if err := s.copyToHistory(suffix, afterIndex, throughIndex); err != nil && !errors.Is(err, ErrHistoryMismatch) {
			return err
		}
	}
	return nil
}

// copyToHistory adds the entries of suffix in (afterIndex, throughIndex].
func (s *historyManager) copyToHistory(suffix unconfirmedSuffix, afterIndex, throughIndex uint64) error {
	start, end := afterIndex-suffix.getAfterIndex(), throughIndex-suffix.getAfterIndex()
	afterTerm := suffix.afterTerm
	if start > 0 {
		afterTerm = suffix.entries[start-1].Term
	}
	writer, err := s.NewHistoryWriter(afterIndex, afterTerm, false)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.Append(suffix.entries[start:end]); err != nil {
		return err
	}
	return writer.Commit()
}

// CheckSuffixesCompared fails if an unconfirmed suffix has an entry in (afterIndex, throughIndex], and the store has
// yet to copy the entry after throughIndex, whose term may confirm it. The store must not deny that span meanwhile.
func (s *historyManager) CheckSuffixesCompared(afterIndex, throughIndex uint64) error {
	s.unconfirmed.mutex.Lock()
	defer s.unconfirmed.mutex.Unlock()
	if err := s.loadSuffixesLocked(); err != nil {
		return err
	}
	isInSpan := func(suffix unconfirmedSuffix) bool {
		return max(afterIndex, suffix.getAfterIndex()) < min(throughIndex, suffix.getLastIndex())
	}
	reachesSpan := func(held wal.Range) bool {
		return held.AfterIndex <= throughIndex && throughIndex <= held.ThroughIndex
	}
	if !slices.ContainsFunc(s.unconfirmed.suffixes, isInSpan) || slices.ContainsFunc(s.ListRanges(), reachesSpan) {
		return nil
	}
	return fmt.Errorf("the source has unconfirmed entries through Raft index %d, and is copying the entries after them",
		throughIndex)
}
