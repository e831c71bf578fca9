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

// resolveMissingRange ends the writes of missing, and lists them as rejected unless the cluster has resolved them.
func (s *Store) resolveMissingRange(missing *segment, isResolved bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.publishStatusLocked()
	if err := s.deleteResolvedSegmentsLocked(); err != nil {
		return err
	}
	if !isResolved {
		s.options.Logger.Error("a file of the outbox is missing, so its writes are rejected as unknown",
			"first_id", missing.first, "last_id", missing.getLastPosition())
		if err := s.storeRejectionLocked(missing.first, missing.lastSequence, nil); err != nil {
			return err
		}
	}
	s.advanceLocked(missing.getLastPosition(), missing.nonce, missing.countWritesAfter(s.progress.resolved))
	return s.deleteResolvedSegmentsLocked()
}

// checkMissingRange uploads an unsigned write at the last position of missing. The cluster repeats the outcome of that
// position if its mark has passed it, and otherwise refuses the write.
func (u *Uploader) checkMissingRange(ctx context.Context, name string, missing *segment) error {
	if missing.nonce == 0 { // no mark can be found without it
		return u.config.Store.resolveMissingRange(missing, false)
	}
	query := queued.Batch{
		Epoch: queued.Epoch{
			ClusterID: u.config.ClusterID, Outbox: name, Number: missing.first.EpochNumber, Nonce: missing.nonce,
		},
		FirstSequence: missing.lastSequence, Writes: make([]queued.Write, 1),
	}
	encoded, err := u.sendBatch(ctx, &query)
	if err != nil {
		return err
	}
	result, err := queued.DecodeResult(encoded, 1)
	if err != nil {
		return err
	}
	// The leaf stores a refusal before it deletes the segment, so a refusal that it lacks is news to its callers.
	isResolved := result.ResolvedCount == 1 && len(result.Refusals) == 0
	if result.ResolvedCount == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "the check of missing writes has no result: %s", result.Delay)
	}
	u.config.Store.setLogIndex(result.LogIndex)
	return u.config.Store.resolveMissingRange(missing, isResolved)
}
