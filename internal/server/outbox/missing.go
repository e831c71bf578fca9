package outbox

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// The first files of an epoch can be missing because they were lost, or because their writes were resolved while a full
// disk kept the progress from being saved. Only the cluster's mark tells which.

// findMissingRange returns the first pending writes if they have no file, and otherwise nil.
func (s *Store) findMissingRange() *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if first := s.findPendingSegmentLocked(s.progress.resolved); first != nil && first.isMissing {
		return first
	}
	return nil
}

// resolveMissingRange ends the writes of missing. appliedEpoch is theirs if the cluster has applied the last of them.
// With nil they are listed as rejected.
func (s *Store) resolveMissingRange(missing *segment, appliedEpoch *queued.Epoch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	if err := s.checkDirectoryLocked(); err != nil {
		return err
	}
	if err := s.deleteResolvedSegmentsLocked(); err != nil {
		return err
	}
	if appliedEpoch != nil {
		s.recordAppliedLocked(appliedEpoch, missing.first.Sequence, missing.lastSequence)
	} else {
		s.options.Logger.Error("a file of the outbox is missing, so its writes are rejected as unknown",
			"first_id", missing.first, "last_id", missing.getLastPosition())
		if err := s.storeRejectionLocked(missing.first, missing.lastSequence, nil); err != nil {
			return err
		}
	}
	s.advanceLocked(missing.getLastPosition(), missing.nonce, missing.countWritesAfter(s.progress.resolved))
	return s.deleteResolvedSegmentsLocked()
}

// checkMissingRange asks for the outcome of the last write of missing. name is empty if the leaf does not know its own.
func (u *Uploader) checkMissingRange(ctx context.Context, name string, missing *segment) error {
	if err := u.config.Store.CheckDirectory(); err != nil { // the file may have returned, and the query uses up a position
		return err
	}
	if name == "" {
		name = u.config.Store.findOutboxName(missing.getLastPosition())
	}
	switch {
	case missing.nonce == 0: // no mark can be found without it
		return u.config.Store.resolveMissingRange(missing, nil)
	case name == "":
		return errOffline
	}
	epoch := queued.Epoch{
		ClusterID: u.config.ClusterID, Outbox: name, Number: missing.first.EpochNumber, Nonce: missing.nonce,
	}
	result, err := u.queryPositions(ctx, epoch, missing.lastSequence, make([]queued.Write, 1))
	if err != nil {
		return err
	}
	u.config.Store.setLogIndex(result.LogIndex)
	// The leaf stores a refusal before it deletes the segment, so its callers have not seen one that it lacks.
	if len(result.Refusals) > 0 {
		return u.config.Store.resolveMissingRange(missing, nil)
	}
	return u.config.Store.resolveMissingRange(missing, &epoch)
}

// findOutboxName returns the name under which the write after position was queued, or "".
func (s *Store) findOutboxName(position queued.Position) string {
	if writes, _ := s.readPending(position); len(writes) > 0 { // the upload reports an error
		return writes[0].Epoch.Outbox
	}
	return ""
}

// queryPositions uploads the unsigned writes in queries. The cluster repeats the outcome of a position if its mark has
// passed it, and otherwise refuses the write. The result has a frontier if both queries and that mark have lineages.
func (u *Uploader) queryPositions(
	ctx context.Context, epoch queued.Epoch, firstSequence uint64, queries []queued.Write,
) (queued.Result, error) {
	query := queued.Batch{Epoch: epoch, FirstSequence: firstSequence, Writes: queries}
	result, err := u.sendBatch(ctx, &query)
	if err == nil && result.ResolvedCount == 0 {
		err = protocol.Errorf(protocol.CodeUnavailable, "the query of a mark has no result: %s", result.Delay)
	}
	return result, err
}
