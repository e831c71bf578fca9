package client

import (
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// repeatLateRenewal runs while the renewal of sentAt is pending. isRepeating is set until the repetition ends.
// The pending renewal reports any failure.
func (l *Lease) repeatLateRenewal(sentAt time.Time, isRepeating *atomic.Bool) {
	isLate := time.Since(sentAt) >= rpc.SpareRenewalDelay && l.getAge() >= l.ttl/3
	if !isLate || isRepeating.Load() || !l.client.rpc.HasBacklog() {
		return
	}
	spare := l.client.spare.GetClient()
	if spare == nil {
		return
	}
	isRepeating.Store(true)
	repeatedAt := suspend.Now()
	request := &protocol.Request{Kind: protocol.KindRenewLease, Lease: int64(l.id)}
	spare.Submit(l.ctx, request, func(_ *protocol.Response, err error) {
		if err == nil {
			l.recordRenewal(repeatedAt)
		}
		isRepeating.Store(false)
	})
}
