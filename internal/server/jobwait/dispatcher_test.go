package jobwait

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// fakeQueue has jobs that no worker ever claims.
type fakeQueue struct {
	jobCount atomic.Uint64
	puts     chan struct{}
}

func (f *fakeQueue) Position() store.Position { return store.Position{} }

func (f *fakeQueue) Get([]byte, store.Query) (record.KeyValue, bool, error) {
	return record.KeyValue{}, false, nil
}

func (f *fakeQueue) Scan(start, _ []byte, _ store.Query, visit func(record.KeyValue) bool) error {
	for number := range f.jobCount.Load() {
		if !visit(record.KeyValue{Key: start, CreateIndex: number}) {
			break
		}
	}
	return nil
}

func (f *fakeQueue) watch(
	ctx context.Context, _ *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	for send(nil) == nil {
		select {
		case <-f.puts:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func TestEachJobWakesOneWaiterUntilItsOfferTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &fakeQueue{puts: make(chan struct{})}
		dispatcher := NewDispatcher(state, state.watch)
		ctx, cancel := context.WithCancel(t.Context())
		var wokenCount atomic.Int64
		var waiters sync.WaitGroup
		for range 100 {
			waiters.Go(func() {
				if dispatcher.Wait(ctx, Prefixes{Queue: "jobs/", Claims: "running/"}) == nil {
					wokenCount.Add(1)
				}
			})
		}
		time.Sleep(time.Minute)
		require.Zero(t, wokenCount.Load())
		for range 3 {
			state.jobCount.Add(1)
			state.puts <- struct{}{}
			time.Sleep(offerTimeout / 10)
			require.EqualValues(t, state.jobCount.Load(), wokenCount.Load())
		}
		time.Sleep(offerTimeout * 3 / 2)
		require.EqualValues(t, 6, wokenCount.Load())
		cancel()
		waiters.Wait()
		require.Empty(t, dispatcher.queues)
	})
}

// claimedQueue has jobs whose keys are claimed until isClaimed is cleared.
type claimedQueue struct {
	fakeQueue
	isClaimed       atomic.Bool
	claimDeletes    chan struct{}
	claimWatchCount atomic.Int64
}

func (c *claimedQueue) Get([]byte, store.Query) (record.KeyValue, bool, error) {
	return record.KeyValue{}, c.isClaimed.Load(), nil
}

func (c *claimedQueue) watch(
	ctx context.Context, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	if !request.OmitPuts {
		return c.fakeQueue.watch(ctx, request, send)
	}
	c.claimWatchCount.Add(1)
	defer c.claimWatchCount.Add(-1)
	return (&fakeQueue{puts: c.claimDeletes}).watch(ctx, request, send)
}

func TestQueueWatchesItsClaimsOnlyWhileOneBlocksAJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &claimedQueue{fakeQueue: fakeQueue{puts: make(chan struct{})}, claimDeletes: make(chan struct{})}
		dispatcher, results := NewDispatcher(state, state.watch), make(chan error, 2)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range cap(results) {
			go func() { results <- dispatcher.Wait(ctx, Prefixes{Queue: "jobs/", Claims: "running/"}) }()
		}
		time.Sleep(offerTimeout / 10)
		require.Zero(t, state.claimWatchCount.Load())

		state.isClaimed.Store(true)
		state.jobCount.Add(1)
		state.puts <- struct{}{}
		time.Sleep(offerTimeout / 10)
		require.Empty(t, results)

		state.isClaimed.Store(false)
		state.claimDeletes <- struct{}{}
		time.Sleep(offerTimeout / 10)
		require.Len(t, results, 1)
		require.Zero(t, state.claimWatchCount.Load())
	})
}
