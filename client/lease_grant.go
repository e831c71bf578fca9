package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

// grantState is what a grantingBackend knows about its lease.
type grantState uint8

const (
	grantAbsent  grantState = iota // the next write asks for the lease
	grantUnknown                   // that write had an unknown outcome
	grantDone
	grantRevoked // by the withdrawal of the lock
)

// grantingBackend grants its lease with the first write that changes a key, which saves a commit. One goroutine at a
// time may execute writes.
type grantingBackend struct {
	lock.Backend
	lease *Lease
	state grantState
}

// newGrantingBackend chooses the ID of the lease here, because the key of a lock contains it.
func (c *Client) newGrantingBackend(backend lock.Backend, ttl time.Duration) *grantingBackend {
	id := LeaseID(rand.Int64() | protocol.MinRandomLeaseID)
	return &grantingBackend{Backend: backend, lease: c.newLease(id, max(ttl, protocol.MinLeaseTTL))}
}

func (b *grantingBackend) Execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	if request.Kind == protocol.KindRevokeLease {
		b.state = grantRevoked
	}
	if b.state != grantAbsent || !request.IsWrite() {
		return b.Backend.Execute(ctx, request)
	}
	combined := *request
	combined.Lease, combined.TTL = int64(b.lease.id), b.lease.ttl
	return b.executeGrant(ctx, &combined)
}

func (b *grantingBackend) executeGrant(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	sentAt := suspend.Now()
	response, err := b.Backend.Execute(ctx, request)
	if protocol.GetCode(err) == protocol.CodeUnknownOutcome {
		b.state = grantUnknown
	}
	if err != nil || response.Lease == nil {
		return response, err
	}
	b.state = grantDone
	if isGrantStale(sentAt, b.lease.ttl) {
		renewalSentAt := suspend.Now()
		if _, err := b.lease.client.RenewLease(b.lease.ctx, b.lease.id); err == nil {
			sentAt = renewalSentAt
		}
	}
	b.lease.startRenewals(sentAt)
	return response, nil
}

// revokeIfGranted follows the last write of a failed attempt, which leaves the lease if it had no key to withdraw.
func (b *grantingBackend) revokeIfGranted() {
	if b.state == grantDone {
		b.lease.startRevocation()
	}
}
