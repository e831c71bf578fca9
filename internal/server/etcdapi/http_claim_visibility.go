package etcdapi

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// firstClaimRenewalDelay is how much of a claim's TTL the wait for this node's copy may use without a renewal.
const firstClaimRenewalDelay = 250 * time.Millisecond

// makeClaimVisible is makeVisible for a claim. Its caller cannot renew leaseID before the reply, so the node does.
func (c *apiCall) makeClaimVisible(ctx context.Context, logIndex uint64, leaseID int64) error {
	waitCtx, endWait := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	hasRenewed := false
	renewer.Go(func() {
		for delay := firstClaimRenewalDelay; syncutil.Sleep(waitCtx, delay) == nil; {
			// ctx, because a cancelled write raises the node's fence.
			delay, hasRenewed = max(c.renewClaim(ctx, leaseID)/3, firstClaimRenewalDelay), true
		}
	})
	err := c.server.makeVisible(ctx, logIndex)
	endWait()
	renewer.Wait()
	if err == nil && hasRenewed {
		c.renewClaim(ctx, leaseID)
	}
	return err
}

// renewClaim returns the TTL, or 0 after an error. The guard of the claim tells its holder if the lease has ended.
func (c *apiCall) renewClaim(ctx context.Context, leaseID int64) time.Duration {
	renewal := &protocol.Request{Kind: protocol.KindRenewLease, Lease: leaseID}
	response, err := c.server.service.Execute(ctx, c.caller, renewal)
	if err != nil {
		return 0
	}
	return response.Lease.TTL
}
