package service

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const stalledLease = 1

// epochForwarder never answers a request for stalledLease. It answers the others with its epoch as the log index.
type epochForwarder struct{ epoch atomic.Uint64 }

func (f *epochForwarder) RaiseFence() { f.epoch.Add(1) }

func (f *epochForwarder) Submit(_ context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	if request.Lease != stalledLease {
		done(&protocol.Response{LogIndex: f.epoch.Load()}, nil)
	}
}

// delayedDoneContext models a handler that is not scheduled until done is closed.
type delayedDoneContext struct {
	context.Context
	done <-chan struct{}
}

func (c delayedDoneContext) Done() <-chan struct{} { return c.done }

func TestFenceIsRaisedBeforeTheCancelledHandlerRuns(t *testing.T) {
	for _, pendingCount := range []int{1, 2 * maxImmediateScanCount} {
		for _, kind := range []protocol.RequestKind{protocol.KindRevokeLease, protocol.KindRenewLease} {
			t.Run(fmt.Sprint(pendingCount, kind), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { requireFenceBeforeWrite(t, pendingCount, kind) })
			})
		}
	}
}

func requireFenceBeforeWrite(t *testing.T, pendingCount int, kind protocol.RequestKind) {
	config, caller := newVoterConfig(t), Caller{Forward: true}
	config.NewForwarder = func(*Service) Forwarder { return &epochForwarder{} }
	s := New(config)
	defer s.Close()
	getWriteEpoch := func() uint64 {
		request, responses := &protocol.Request{Kind: kind, Lease: 2}, make(chan *protocol.Response, 1)
		done := func(response *protocol.Response, _ error) { responses <- response }
		if kind == protocol.KindRenewLease {
			s.Submit(t.Context(), caller, request, done)
		} else {
			done(s.Execute(t.Context(), caller, request))
		}
		response := <-responses
		require.NotNil(t, response)
		return response.LogIndex
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range pendingCount {
		go func() {
			request := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: stalledLease}
			_, _ = s.Execute(delayedDoneContext{Context: ctx, done: t.Context().Done()}, caller, request)
		}()
	}
	time.Sleep(time.Second)
	require.Zero(t, getWriteEpoch())
	cancel()
	require.EqualValues(t, 1, getWriteEpoch())
	require.EqualValues(t, 1, getWriteEpoch(), "a cancelled write is scanned once")
}

// countingContext counts the calls of Err.
type countingContext struct {
	context.Context
	callCount atomic.Int64
}

func (c *countingContext) Err() error {
	c.callCount.Add(1)
	return c.Context.Err()
}

func TestFenceScansAreNotQuadratic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 5000
		var tracker fenceTracker
		var writers sync.WaitGroup
		ctx := &countingContext{Context: t.Context()}
		for range writeCount {
			writers.Go(func() { tracker.addWrite(ctx) })
			time.Sleep(time.Second / 30_000)
		}
		writers.Wait()
		require.Less(t, ctx.callCount.Load(), int64(writeCount*maxImmediateScanCount))
	})
}
