package node

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	// acceptCheckInterval spans several of the listener's retries.
	acceptCheckInterval = time.Second
	// acceptHandoverInterval bounds the rate of handovers when no voter can accept.
	acceptHandoverInterval = 10 * time.Second
)

// watchAcceptFailures makes a leader that new clients cannot reach hand over, until ctx ends.
// Its connections to the voters still work, so no election would replace it.
func watchAcceptFailures(
	ctx context.Context, isFailingLeader func() bool, handOver func(context.Context),
) {
	wasFailing := false
	for syncutil.Sleep(ctx, acceptCheckInterval) == nil {
		isFailing := isFailingLeader()
		if isFailing && wasFailing {
			handOver(ctx)
			_ = syncutil.Sleep(ctx, acceptHandoverInterval)
		}
		wasFailing = isFailing
	}
}

func (i *instance) startAcceptWatch() {
	if i.consensus == nil {
		return
	}
	isFailingLeader := func() bool { return i.isLeader() && i.transport.IsAcceptFailing() }
	handOver := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		err := i.consensus.TransferLeadership(ctx, identity.Key{})
		i.logger.Warn("tried to hand over, because this leader cannot accept connections", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() { watchAcceptFailures(ctx, isFailingLeader, handOver) })
	i.onStop(func() {
		cancel()
		watcher.Wait()
	})
}
