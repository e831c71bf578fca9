package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// A voter learns of a commit after the client does, so the entries above its commit index may be the last copy of
// acknowledged events. An install or a repair saves them as an unconfirmed suffix, which no reader or peer sees.
//
// One leader wrote all entries of a term. So an entry of the suffix is committed, with all before it, once a committed
// entry of the same term is known at the same or a higher index. The suffix stays on the disk until the history has
// its whole range, or retention has passed it.

// UnconfirmedName is the manifest of the unconfirmed suffixes:
//
//	count | (term of the entry before the suffix | count | wal.Entry...)...
const UnconfirmedName = "UNCONFIRMED"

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

// isNeeded reports whether ranges lack an entry of u above expiredIndex.
func (u unconfirmedSuffix) isNeeded(ranges []wal.Range, expiredIndex uint64) bool {
	afterIndex := max(u.getAfterIndex(), expiredIndex)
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

func readSuffixes(directory *datafile.Directory) (suffixes []unconfirmedSuffix, err error) {
	err = directory.ReadManifest(UnconfirmedName, func(decoder *wire.Decoder) {
		for range decoder.ReadCount(wal.MinEncodedEntryBytes) {
			suffix := unconfirmedSuffix{afterTerm: decoder.ReadUint(), entries: wal.ReadEntries(decoder)}
			if len(suffix.entries) == 0 {
				decoder.Failf("suffix %d has no entry", len(suffixes))
			}
			suffixes = append(suffixes, suffix)
		}
	})
	if err != nil {
		return nil, err
	}
	return suffixes, nil
}

func writeSuffixes(directory *datafile.Directory, suffixes []unconfirmedSuffix) error {
	if len(suffixes) == 0 {
		return directory.RemoveManifest(UnconfirmedName)
	}
	payload := wire.AppendUint(nil, uint64(len(suffixes)))
	for _, suffix := range suffixes {
		payload = wire.AppendUint(wire.AppendUint(payload, suffix.afterTerm), uint64(len(suffix.entries)))
		for _, entry := range suffix.entries {
			payload = entry.Append(payload)
		}
	}
	return directory.WriteManifest(UnconfirmedName, payload)
}

// saveDamagedSuffixes adds runs, the uncommitted entries of a damaged log, to the manifest of a closed store.
// It is idempotent.
func saveDamagedSuffixes(directory *datafile.Directory, runs [][]wal.Entry) error {
	suffixes, err := readSuffixes(directory)
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, syscall.EIO) {
		return err
	}
	for _, run := range runs {
		added, last := unconfirmedSuffix{entries: run}, run[len(run)-1]
		isSaved := func(saved unconfirmedSuffix) bool {
			isSameEnd := saved.getLastIndex() == last.Index && saved.entries[len(saved.entries)-1].Term == last.Term
			return isSameEnd && saved.getAfterIndex() <= added.getAfterIndex()
		}
		if !slices.ContainsFunc(suffixes, isSaved) {
			suffixes = append(suffixes, added)
		}
	}
	if err := disk.CreateDirectory(directory.FS, directory.Path); err != nil {
		return err
	}
	return writeSuffixes(directory, suffixes)
}

func (s *historyManager) loadSuffixesLocked() error {
	if s.unconfirmed.isLoaded {
		return nil
	}
	suffixes, err := readSuffixes(s.directory)
	if errors.Is(err, ErrCorrupt) {
		s.logger.Warn("dropping the unconfirmed log entries, because their file is damaged", "error", err)
		err = s.directory.RemoveManifest(UnconfirmedName)
	}
	s.unconfirmed.suffixes, s.unconfirmed.isLoaded = suffixes, err == nil
	return err
}

func (s *historyManager) writeSuffixesLocked(suffixes []unconfirmedSuffix) error {
	if err := writeSuffixes(s.directory, suffixes); err != nil {
		return err
	}
	s.unconfirmed.suffixes, s.unconfirmed.isLoaded = suffixes, true
	return nil
}

// DropSuffixes durably deletes the unconfirmed suffixes. Those of another history could have this cluster's terms.
func (s *historyManager) DropSuffixes() error {
	s.unconfirmed.mutex.Lock()
	defer s.unconfirmed.mutex.Unlock()
	return s.writeSuffixesLocked(nil)
}

// getExpiredIndex returns the Raft index through which no suffix is needed. A repair can leave a log that begins above
// the floor, so the start of ranges alone does not show what retention has passed.
func (s *historyManager) getExpiredIndex(ranges []wal.Range) uint64 {
	if policy := s.retention.floor.policy.Load(); policy != nil {
		return min(policy.Floor.RaftIndex, ranges[0].AfterIndex)
	}
	return ranges[0].AfterIndex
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
	// The log has or has replaced the entries of such a suffix, which is from a repair or from a failed install.
	baseIndex, _ := s.log.Base()
	isInLiveLog := func(suffix unconfirmedSuffix) bool {
		return suffix.getAfterIndex() >= baseIndex && suffix.getLastIndex() <= lastIndex
	}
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
	isObsolete := func(suffix unconfirmedSuffix) bool { return !suffix.isNeeded(ranges, s.getExpiredIndex(ranges)) }
	if !slices.ContainsFunc(s.unconfirmed.suffixes, isObsolete) {
		return nil
	}
	return s.writeSuffixesLocked(slices.DeleteFunc(slices.Clone(s.unconfirmed.suffixes), isObsolete))
}

// FindConfirmedIndex returns the highest index of entries that the store's own ranges, or the Raft indexes and terms in
// committed, prove to be committed, or 0. entries are consecutive, and from one log of this cluster.
func (s *historyManager) FindConfirmedIndex(entries []wal.Entry, committed ...HistoryBound) (uint64, error) {
	if len(entries) == 0 {
		return 0, nil
	}
	suffix := unconfirmedSuffix{entries: entries}
	committed = slices.Clip(committed)
	for _, held := range s.ListRanges() {
		if held.IsEventsOnly || held.AfterIndex < suffix.getAfterIndex() {
			continue // a restore or a lost range gives an events-only entry any term
		}
		committed = append(committed, HistoryBound{RaftIndex: held.AfterIndex, Term: held.AfterTerm})
		if held.AfterIndex < held.ThroughIndex {
			firstTerm, err := s.GetHistoryTerm(held.AfterIndex + 1)
			if err != nil {
				return 0, err
			}
			committed = append(committed, HistoryBound{RaftIndex: held.AfterIndex + 1, Term: firstTerm})
		}
	}
	return suffix.findConfirmedIndex(committed), nil
}

func (s *historyManager) confirmSuffix(suffix unconfirmedSuffix, committed []HistoryBound) error {
	confirmedIndex, err := s.FindConfirmedIndex(suffix.entries, committed...)
	if err != nil {
		return err
	}
	ranges := s.ListRanges()
	gapStartIndex := s.getExpiredIndex(ranges)
	for _, held := range ranges {
		afterIndex := max(gapStartIndex, suffix.getAfterIndex())
		throughIndex := min(held.AfterIndex, confirmedIndex)
		gapStartIndex = held.ThroughIndex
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
