package client_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/client"
)

func openBenchmarkClient(b *testing.B) *client.Client {
	opened := must(client.Open(os.Getenv("PEERLOG_CONFIG")))
	b.Cleanup(func() { assert.NoError(b, opened.Close()) })
	return opened
}

// runConcurrently shares b.N calls of operation among 256 goroutines.
func runConcurrently(b *testing.B, operation func(goroutineIndex int) error) {
	var callCount atomic.Int64
	var goroutines sync.WaitGroup
	b.ResetTimer()
	for goroutineIndex := range 256 {
		goroutines.Go(func() {
			for callCount.Add(1) <= int64(b.N) {
				assert.NoError(b, operation(goroutineIndex))
			}
		})
	}
	goroutines.Wait()
}

func BenchmarkUncontendedLock(b *testing.B) {
	prefix, ctx := newPrefix(), context.Background()
	lease := must(openBenchmarkClient(b).NewLease(ctx, time.Minute))
	runConcurrently(b, func(goroutineIndex int) error {
		return must(lease.Lock(ctx, fmt.Sprint(prefix, goroutineIndex))).Unlock(ctx)
	})
}

// BenchmarkLockQueue queues b.N waiters of four clients behind one holder, and then lets each take the lock.
func BenchmarkLockQueue(b *testing.B) {
	name, ctx := newPrefix()+"lock", context.Background()
	var clients [4]*client.Client
	for index := range clients {
		clients[index] = openBenchmarkClient(b)
	}
	holder := must(clients[0].Lock(ctx, name, 5*time.Second))
	var waiters sync.WaitGroup
	start := time.Now()
	for index := range b.N {
		waiters.Go(func() { assert.NoError(b, must(clients[index%len(clients)].Lock(ctx, name, time.Minute)).Unlock(ctx)) })
	}
	var longestPut time.Duration
	for queuedCount := uint64(0); queuedCount <= uint64(b.N); {
		putStart := time.Now()
		must(clients[0].Put(ctx, name+"-state", nil, client.If(holder.Guard())))
		longestPut = max(longestPut, time.Since(putStart))
		queuedCount, _, _ = clients[0].Count(ctx, client.Prefix(name+"/"))
	}
	b.ResetTimer()
	b.ReportMetric(time.Since(start).Seconds(), "s-to-queue")
	b.ReportMetric(float64(longestPut.Milliseconds()), "ms-longest-put")
	assert.NoError(b, holder.Unlock(ctx))
	waiters.Wait()
}
