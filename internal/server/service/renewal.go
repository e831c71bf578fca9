package service

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxConfirmingRenewals bounds the renewals that await a read round. Further ones wait for a batch instead.
const maxConfirmingRenewals = 1 << 16

// holdCoveredRenewal reports whether write is a renewal that needs no entry, which confirmRenewals then answers.
func (l *leader) holdCoveredRenewal(write *queuedWrite) bool {
	if write.Request.Kind != protocol.KindRenewLease || l.confirmingCount.Load() >= maxConfirmingRenewals {
		return false
	}
	lease := l.evaluator.FindCoveredRenewal(&write.Write)
	if lease != nil {
		l.renewals = append(l.renewals, reply{response: &protocol.Response{Lease: lease}, done: write.done})
	}
	return lease != nil
}

// confirmRenewals answers the held renewals after a read round that shows no entry of a later term. A deposed leader
// would otherwise renew a lease that its successor has ended. A later leader's clock continues from a logged time,
// so it is never ahead of the clock that the deadlines were compared with.
func (l *leader) confirmRenewals(ctx context.Context) {
	renewals := l.renewals
	if len(renewals) == 0 {
		return
	}
	l.renewals = nil
	l.confirmingCount.Add(int64(len(renewals)))
	l.running.Go(func() {
		defer l.confirmingCount.Add(-int64(len(renewals)))
		position, err := l.confirmLeadership(ctx)
		if err != nil {
			refuseReplies(renewals, err)
			return
		}
		for _, held := range renewals {
			held.response.LogIndex = position.LogIndex
			held.done(attachPosition(held.response, nil, position))
		}
	})
}
