package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A renewal cannot overtake the watch events and writes that are already in its connection's buffers, which on a
// slow link hold many seconds of them. So a late renewal is repeated on connections that carry nothing else.

// spareRenewalDelay is how late a renewal must be.
const spareRenewalDelay = 200 * time.Millisecond

// spareConnection opens with its first use.
type spareConnection struct {
	config transport.Config
	seeds  []PublicKey

	openOnce  sync.Once
	transport *transport.Transport
	rpc       *rpc.Client // nil if it has not opened
}

// getSpareRPC returns nil if the spare transport cannot start. Only the client's own goroutines may call it.
func (c *Client) getSpareRPC() *rpc.Client {
	spare := &c.spare
	spare.openOnce.Do(func() {
		keyed, err := startTransport(spare.config)
		if err != nil {
			return // the first transport has started with the same configuration
		}
		spare.transport = keyed
		spare.rpc = rpc.New(rpc.Config{
			Transport: keyed, Seeds: spare.seeds, GetMembers: keyed.Members, Logger: spare.config.Logger,
		})
	})
	if spare.rpc != nil {
		spare.transport.SetMembers(c.transport.Members())
	}
	return spare.rpc
}

// close follows the end of the client's goroutines.
func (s *spareConnection) close() error {
	if s.rpc == nil {
		return nil
	}
	s.rpc.Close()
	return s.transport.Close()
}

// repeatLateRenewal runs while the renewal of sentAt is pending. isRepeating is set until the repetition ends.
// The pending renewal reports any failure.
func (l *Lease) repeatLateRenewal(sentAt time.Time, isRepeating *atomic.Bool) {
	isLate := time.Since(sentAt) >= spareRenewalDelay && l.getAge() >= l.ttl/3
	if !isLate || isRepeating.Load() || !l.client.rpc.HasBacklog() {
		return
	}
	spare := l.client.getSpareRPC()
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
