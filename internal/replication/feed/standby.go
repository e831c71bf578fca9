package feed

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// A leaf is busy for busyDuration after each busyWindow in which it committed changes minBusyCommits times.
// Only a busy leaf has a standby, which is a neighbor stream to a second voter or feed server, because that
// doubles the traffic of an idle leaf.
const (
	busyWindow     = 2 * time.Second
	minBusyCommits = 10
	// busyDuration outlasts most outages, after which the leaf should need no new window.
	busyDuration = 30 * time.Second
)

// runStandby keeps a standby whenever the leaf is busy.
func (n *neighborSet) runStandby(ctx context.Context) {
	for ctx.Err() == nil && !n.receiver.idle.isMetered {
		if n.receiver.observeBusyWindow(ctx) {
			n.keepStandbyWhileBusy(ctx)
		}
	}
}

func (n *neighborSet) keepStandbyWhileBusy(ctx context.Context) {
	r := n.receiver
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goroutines.Go(func() { n.maintainNeighbor(ctx, 0) })
	for busyTime := time.Now(); time.Since(busyTime) < busyDuration && ctx.Err() == nil; {
		if r.observeBusyWindow(ctx) {
			busyTime = time.Now()
		}
	}
}

// observeBusyWindow waits for busyWindow, and reports whether the leaf was busy in it.
func (r *receiver) observeBusyWindow(ctx context.Context) bool {
	startCount := r.replica.changeCommitCount.Load()
	if syncutil.Sleep(ctx, busyWindow) != nil {
		return false
	}
	return r.replica.changeCommitCount.Load()-startCount >= minBusyCommits
}
