package service

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxConfirmingRenewals bounds the renewals that await a read round. Further ones wait for a batch instead.
const maxConfirmingRenewals = 1 << 16

// holdCoveredRenewal reports whether write is a renewal that needs no entry, which confirmRenewals then answers.
func (l *leader) holdCoveredRenewal(write *queuedWrite) bool {
	if write.Request.IsBarrier() {
		l.holdBarrier(write)
		return true
	}
	if write.Request.Kind != protocol.KindRenewLease || l.confirmingCount.Load() >= maxConfirmingRenewals {
		return false
	}
	lease := l.evaluator.FindCoveredRenewal(&write.Write)
	if lease != nil {
		l.renewals = append(l.renewals, reply{response: &protocol.Response{Lease: lease}, done: write.done})
	}
	return lease != nil
}

var (
	errBarrierPassed = protocol.Errorf(protocol.CodeLeaseNotFound, "lease 0 has expired or does not exist")
	errManyBarriers  = protocol.Errorf(protocol.CodeOverloaded, "too many renewals await a read round")
)

// holdBarrier never logs write, whose member may have no write grant.
func (l *leader) holdBarrier(write *queuedWrite) {
	if l.confirmingCount.Load() >= maxConfirmingRenewals/2 { // the rest is for real renewals
		write.done(nil, errManyBarriers)
		return
	}
	l.barriers = append(l.barriers, reply{err: errBarrierPassed, done: write.done})
}

// confirmRenewals answers the held renewals after a read round that shows no entry of a later term. A deposed leader
// would otherwise renew a lease that its successor has ended. A later leader's clock continues from a logged time,
// so it is never ahead of the clock that the deadlines were compared with.
func (l *leader) confirmRenewals(ctx context.Context) {
	var lastApplied <-chan struct{}
	if len(l.inFlight) > 0 {
		lastApplied = l.inFlight[len(l.inFlight)-1].applied
	}
	l.confirmAfterBatch(ctx, l.renewals, nil)
	l.confirmAfterBatch(ctx, l.barriers, lastApplied) // the open batch has no time yet
	l.renewals, l.barriers = nil, nil
}

// confirmAfterBatch first waits for applied, unless that is nil.
func (l *leader) confirmAfterBatch(ctx context.Context, replies []reply, applied <-chan struct{}) {
	if len(replies) == 0 {
		return
	}
	l.confirmingCount.Add(int64(len(replies)))
	l.running.Go(func() {
		defer l.confirmingCount.Add(-int64(len(replies)))
		if err := l.waitForBatch(ctx, applied); err != nil {
			refuseReplies(replies, err)
			return
		}
		position, err := l.confirmLeadership(ctx)
		if err != nil {
			refuseReplies(replies, err)
			return
		}
		for _, held := range replies {
			if held.err == nil {
				held.response.LogIndex = position.LogIndex
			}
			held.done(attachPosition(held.response, held.err, position))
		}
	})
}
