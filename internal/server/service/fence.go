package service

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

const (
	// Up to maxImmediateScanCount pending writes, each new write scans them itself. Above that, new writes share one
	// scan after scanDelayPerWrite for each pending write, so scans take a fixed fraction of the time. The delay is
	// 1.5% of the latency of that many writes at 30,000 per second.
	maxImmediateScanCount = 128
	scanDelayPerWrite     = 500 * time.Nanosecond
)

// fenceTracker raises the fence before a write if the context of an earlier one has ended. gRPC cancels a reset call
// before it starts the next one of that connection, but the next handler can run before the first has woken.
type fenceTracker struct {
	forwarder Forwarder

	mutex    sync.Mutex    // guards the fields below
	pending  list.List     // of the context.Context of each write
	nextScan chan struct{} // closed after the scheduled scan; nil if there is none
}

// addWrite returns once the write with ctx may be submitted. removeWrite must follow.
func (t *fenceTracker) addWrite(ctx context.Context) *list.Element {
	if scanned := t.requestScan(); scanned != nil {
		<-scanned
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pending.PushBack(ctx)
}

// removeWrite requires that the forwarder has finished write, or that the fence was raised after its context ended.
func (t *fenceTracker) removeWrite(write *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending.Remove(write) // does nothing if a scan has removed it
}

// requestScan returns nil if it has scanned, and otherwise a channel that is closed after the next scan.
func (t *fenceTracker) requestScan() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending.Len() <= maxImmediateScanCount {
		t.scanLocked()
		return nil
	}
	if t.nextScan == nil {
		t.nextScan = make(chan struct{})
		time.AfterFunc(time.Duration(t.pending.Len())*scanDelayPerWrite, t.runScheduledScan)
	}
	return t.nextScan
}

func (t *fenceTracker) runScheduledScan() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scanLocked()
	close(t.nextScan)
	t.nextScan = nil
}

// scanLocked removes the writes whose contexts have ended, and raises the fence if there are any.
func (t *fenceTracker) scanLocked() {
	initialCount := t.pending.Len()
	for write := t.pending.Front(); write != nil; {
		next := write.Next()
		if write.Value.(context.Context).Err() != nil {
			t.pending.Remove(write)
		}
		write = next
	}
	if t.pending.Len() < initialCount {
		t.forwarder.RaiseFence()
	}
}

// forwardRenewal scans first, because the renewals of a keep-alive stream do not pass through Execute.
func (s *Service) forwardRenewal(
	ctx context.Context, caller Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	scanned := s.fence.requestScan()
	if scanned == nil {
		s.forward(ctx, caller, request, done)
		return
	}
	go func() {
		<-scanned
		s.forward(ctx, caller, request, done)
	}()
}

// ListUnrecordedFences returns the fences below which a write whose caller has left may still apply.
func (s *Service) ListUnrecordedFences() []protocol.Fence {
	if scanned := s.fence.requestScan(); scanned != nil {
		<-scanned
	}
	if client, isRemote := s.forwarder.(*rpc.Client); isRemote {
		return client.ListUnrecordedFences()
	}
	return nil
}
