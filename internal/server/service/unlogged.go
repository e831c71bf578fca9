package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

// maxUnloggedBytes bounds the replies without an entry, as the commit window bounds the others.
const maxUnloggedBytes = 16 << 20

// needsEntry reports whether the batch under construction is proposed. While the disks are short of space, one that
// has only replies is not: an entry for each refusal or replay would fill them.
func (l *leader) needsEntry() bool {
	if l.minPriority == kv.PriorityGrowth || l.evaluator.HasChanges() {
		return true
	}
	isClockStale := time.Since(l.lastPropose) >= kv.ClockInterval && l.minPriority <= kv.PriorityCleanup
	return isClockStale && slices.ContainsFunc(l.replies, func(held reply) bool { return findAgeRefusal(held.err) != nil })
}

// findAgeRefusal returns err if it gives its caller a cluster time, which must be a committed one.
func findAgeRefusal(err error) *protocol.Error {
	if refusal, isTyped := errors.AsType[*protocol.Error](err); isTyped && refusal.ClusterTime != 0 {
		return refusal
	}
	return nil
}

// confirmUnloggedReplies ends a batch that needs no entry. Its replies may depend on the batches in flight, and a later
// leader may have applied their request IDs. So they wait for those batches, and for a read round.
func (l *leader) confirmUnloggedReplies(ctx context.Context) {
	if len(l.replies) == 0 || l.needsEntry() {
		return
	}
	replies := l.replies
	heldBytes := int64(l.evaluator.FinishBatch().Size + len(replies)*queuedWriteOverhead)
	l.replies, l.batchWork, l.timing = nil, 0, batchTiming{}
	var lastApplied <-chan struct{}
	if len(l.inFlight) > 0 {
		lastApplied = l.inFlight[len(l.inFlight)-1].applied
	}
	l.unloggedBytes.Add(heldBytes)
	l.running.Go(func() {
		defer l.unloggedBytes.Add(-heldBytes)
		if err := l.waitForBatch(ctx, lastApplied); err != nil {
			refuseReplies(replies, err)
			return
		}
		position, err := l.confirmLeadership(ctx)
		if err != nil {
			refuseReplies(replies, err)
			return
		}
		for _, held := range replies {
			if refusal := findAgeRefusal(held.err); refusal != nil {
				refusal.ClusterTime = min(refusal.ClusterTime, position.ClusterTime)
			}
			held.done(attachPosition(held.response, held.err, position))
		}
	})
}

// waitForBatch returns nil once applied is closed, or if it is nil.
func (l *leader) waitForBatch(ctx context.Context, applied <-chan struct{}) error {
	if applied == nil {
		return nil
	}
	select {
	case <-applied:
		return nil
	case <-l.leadership.Done():
	case <-ctx.Done():
	}
	// A reply may be the replay of a write in that batch.
	return protocol.Errorf(protocol.CodeUnknownOutcome, "leadership ended before the earlier writes were committed")
}

// confirmLeadership returns the applied position after a read round, unless that shows an entry of a later term.
func (l *leader) confirmLeadership(ctx context.Context) (store.Position, error) {
	err := waitForAcknowledgedWrites(ctx, l.config)
	position := l.config.Store.Position()
	if err == nil && position.Term != l.leadership.Term() {
		err = newNotLeaderError(l.config)
	}
	return position, err
}
