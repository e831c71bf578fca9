package outbox

import (
	"context"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// A succession or a restore can lose writes that had applied, together with their mark. So the leaf then compares its
// applied ranges with the marks. It lists a lost write and does not upload it again, because it would apply after
// the later writes that other callers have made since.

// maxScannedWrites bounds the search for a mark without lineages to about 2 MB of queries.
const maxScannedWrites = 1 << 15

// needsSuccessionCheck reports whether writes have applied before the last succession or restore, and are unchecked.
func (s *Store) needsSuccessionCheck() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress.successionNumber < s.options.SuccessionNumber || s.progress.clusterID != s.options.ClusterID
}

// rejectLost lists the writes of applied that are above markSequence.
func (s *Store) rejectLost(applied appliedRange, markSequence uint64) error {
	if markSequence >= applied.last {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	remainder := segment{
		first:        queued.Position{EpochNumber: applied.epochNumber, Sequence: max(applied.first, markSequence+1)},
		lastSequence: applied.last,
	}
	s.options.Logger.Error("a succession or a restore has lost uploaded writes; `peerlog outbox list` shows them",
		"first_id", remainder.first, "last_id", remainder.getLastPosition())
	for remainder.first.Sequence <= applied.last {
		lastSequence, err := s.storeLostPrefixLocked(remainder)
		if err != nil {
			return err
		}
		remainder.first.Sequence = lastSequence + 1
	}
	if err := disk.SyncDirectory(s.options.FS, s.options.Directory); err != nil {
		return err
	}
	s.applied.truncate(applied, markSequence)
	s.progress.appliedChangeCount++
	return nil
}

// storeLostPrefixLocked lists the first writes of remainder, as far as one segment has them, or none does.
func (s *Store) storeLostPrefixLocked(remainder segment) (lastSequence uint64, err error) {
	lost := &rejection{segment: remainder, suffix: lostSuffix}
	for _, stored := range s.rejections { // of an interrupted check, or within a merged range
		switch {
		case stored.suffix == foreignSuffix:
		case stored.contains(remainder.first):
			return stored.lastSequence, nil
		case lost.contains(stored.first):
			lost.lastSequence = stored.first.Sequence - 1
		}
	}
	source := s.findResolvedFileLocked(remainder.first)
	var content []byte
	switch {
	case source == nil:
	case source.contains(remainder.first):
		lost.lastSequence = min(lost.lastSequence, source.lastSequence)
		if content, err = s.readRecordsLocked(source.name, &lost.segment); err != nil {
			return 0, err
		}
	default:
		lost.lastSequence = min(lost.lastSequence, source.first.Sequence-1)
	}
	lost.name, lost.sizeBytes = lost.makeName(), int64(len(content))
	err = disk.ReplaceFile(s.options.FS, s.getPath(lost.name), content)
	if index := slices.Index(s.retained, source); disk.IsFull(err) && index >= 0 && len(content) > 0 {
		if err = s.options.FS.Rename(s.getPath(source.name), s.getPath(lost.name)); err == nil {
			s.retained = slices.Delete(s.retained, index, index+1)
		}
	}
	if err != nil {
		return 0, err
	}
	s.addRejectionLocked(lost)
	return lost.lastSequence, nil
}

// readRecordsLocked returns a file with only the writes of selected from the file name.
func (s *Store) readRecordsLocked(name string, selected *segment) (records []byte, _ error) {
	content, err := s.readFileLocked(name)
	entries, _ := decodeRecords(content)
	for _, write := range selected.listWrites(entries, selected.first.Sequence) {
		records = append(records, encodeRecord(&write, int64(len(records)))...)
	}
	return records, err
}

// findResolvedFileLocked returns the first retained or live segment with position or a later write of its epoch.
func (s *Store) findResolvedFileLocked(position queued.Position) *rejection {
	sources := slices.Clone(s.retained)
	for _, live := range s.segments {
		sources = append(sources, &rejection{segment: *live, name: live.getName()})
	}
	for _, source := range sources {
		if source.first.EpochNumber == position.EpochNumber && source.lastSequence >= position.Sequence {
			return source
		}
	}
	return nil
}

func (s *Store) finishSuccessionCheck() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.successionNumber, s.progress.clusterID = s.options.SuccessionNumber, s.options.ClusterID
	if s.directory != nil {
		_ = s.saveProgressLocked() // otherwise the next start repeats the check
	}
	s.publishStatusLocked() // for a flush that waits
}

// checkSuccession precedes every other upload, which could raise a mark past lost writes.
func (u *Uploader) checkSuccession(ctx context.Context, name string) error {
	ranges := u.config.Store.cloneAppliedRanges()
	if name != "" && name != ranges.outbox {
		ranges = appliedRanges{}
	}
	for _, group := range ranges.groupByEpoch() {
		whole := group[0]
		whole.last = group[len(group)-1].last
		// A mark does not depend on the cluster ID, and the current one gets every query the same refusal.
		epoch := queued.Epoch{
			ClusterID: u.config.ClusterID, Outbox: ranges.outbox, Number: whole.epochNumber, Nonce: whole.nonce,
		}
		markSequence, err := u.findMark(ctx, epoch, whole)
		if err != nil {
			return err
		}
		for _, applied := range group {
			if err := u.config.Store.rejectLost(applied, markSequence); err != nil {
				return err
			}
		}
	}
	u.config.Store.finishSuccessionCheck()
	return nil
}

// isQueryRefusal reports whether refusal may be that of a query above the mark, which uses up its position.
func isQueryRefusal(refusal queued.IndexedRefusal) bool {
	return refusal.Code == protocol.CodePermissionDenied
}

// findMark returns a sequence through which the cluster has the writes of applied, which are of epoch.
func (u *Uploader) findMark(ctx context.Context, epoch queued.Epoch, applied appliedRange) (uint64, error) {
	// A query that skips a sequence makes the cluster forget the earlier outcomes, so this one is for sequence 1.
	// If the epoch has no mark, the first query creates one, and the second returns it.
	for range 2 {
		result, err := u.queryPositions(ctx, epoch, 1, []queued.Write{{HasLineage: true}})
		isRefused := slices.ContainsFunc(result.Refusals, isQueryRefusal)
		switch markSequence := result.Frontier.Sequence; {
		case err != nil, markSequence == 1 && isRefused:
			return 0, err
		case markSequence > 0:
			return markSequence, nil
		case !isRefused:
			return u.scanForMark(ctx, epoch, applied)
		}
	}
	return u.scanForMark(ctx, epoch, applied)
}

// scanForMark is findMark for a mark without lineages, which no result describes. It queries each position in order,
// and returns the last one whose outcome is not that of a query.
func (u *Uploader) scanForMark(ctx context.Context, epoch queued.Epoch, applied appliedRange) (uint64, error) {
	next := applied.last + 1 - min(applied.last+1-applied.first, maxScannedWrites)
	markSequence := next - 1
	for next <= applied.last {
		queries := make([]queued.Write, min(applied.last+1-next, queued.MaxBatchWrites))
		result, err := u.queryPositions(ctx, epoch, next, queries)
		if err != nil {
			return 0, err
		}
		knownCount := result.ResolvedCount
		for _, refusal := range slices.Backward(result.Refusals) {
			if refusal.Index == knownCount-1 && isQueryRefusal(refusal) {
				knownCount--
			}
		}
		if knownCount > 0 {
			markSequence = next + uint64(knownCount) - 1
		}
		next += uint64(result.ResolvedCount)
	}
	return markSequence, nil
}
