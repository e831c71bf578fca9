package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const (
	// drainTimeout bounds the requests that are in flight when a workload ends.
	drainTimeout       = 30 * time.Second
	leaseTTL           = time.Hour
	preloadTxnSize     = 100
	preloadWorkerCount = 64
)

// load is a closed-loop load on one API of a cluster.
type load struct {
	*dataset
	api         string
	connections []connection
	serverPIDs  []int
}

type result struct {
	rate, p50Milliseconds, p99Milliseconds       float64
	serverCPUMicroseconds, clientCPUMicroseconds float64
	errorCount                                   int64
}

// forEach calls step for each index below count, on concurrency goroutines.
func (l *load) forEach(ctx context.Context, count, concurrency int, step func(ctx context.Context, w *worker, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(count, concurrency) {
		group.Go(func() (err error) {
			w := newWorker(l.connections[first%len(l.connections)], l.dataset, first)
			for index := first; index < count && err == nil; index += concurrency {
				err = step(ctx, w, index)
			}
			return err
		})
	}
	return group.Wait()
}

// preload writes every key and grants the leases.
func (l *load) preload(ctx context.Context) error {
	err := l.forEach(ctx, (*keyCount+preloadTxnSize-1)/preloadTxnSize, preloadWorkerCount, func(ctx context.Context, w *worker, index int) error {
		var batch []keyValue
		for number := index * preloadTxnSize; number < min((index+1)*preloadTxnSize, *keyCount); number++ {
			key := formatKey(number)
			batch = append(batch, keyValue{key, w.newValue(key)})
		}
		return w.connection.putAll(ctx, batch)
	})
	if err != nil {
		return err
	}
	l.leases = make([]int64, *leaseCount)
	return l.forEach(ctx, *leaseCount, *workerCount, func(ctx context.Context, w *worker, index int) (err error) {
		l.leases[index], err = w.connection.grantLease(ctx)
		return err
	})
}

// startWatchers opens watchers that last until ctx ends.
func (l *load) startWatchers(ctx context.Context) error {
	return l.forEach(ctx, *watcherCount, *workerCount, func(_ context.Context, w *worker, index int) error {
		receive, err := w.connection.watchKey(ctx, formatKey(index%*keyCount))
		if err != nil {
			return err
		}
		go func() {
			for {
				if _, err := receive(); err != nil {
					return
				}
			}
		}()
		return nil
	})
}

func (l *load) measure(ctx context.Context, operation workload) (result, error) {
	concurrency := min(*workerCount, cmp.Or(operation.maxWorkerCount, *workerCount))
	start := time.Now().Add(*warmUp)
	end := start.Add(*duration)
	ctx, cancel := context.WithDeadline(ctx, end.Add(drainTimeout))
	defer cancel()
	readCPU := func() [2]float64 {
		return [2]float64{cluster.SumCPUSeconds(l.serverPIDs...), cluster.SumCPUSeconds(os.Getpid())}
	}
	startCPU := make(chan [2]float64, 1)
	time.AfterFunc(*warmUp, func() { startCPU <- readCPU() })
	var errorCount atomic.Int64
	var lastError atomic.Pointer[error]
	latencies := make([][]time.Duration, concurrency)
	err := l.forEach(ctx, concurrency, concurrency, func(ctx context.Context, w *worker, index int) error {
		for callTime := time.Now(); callTime.Before(end) && ctx.Err() == nil; {
			err := operation.run(w, ctx)
			returnTime := time.Now()
			switch {
			case errors.Is(err, errWrongAnswer), errors.Is(err, errors.ErrUnsupported):
				return err
			case err != nil:
				errorCount.Add(1)
				lastError.Store(&err)
			case returnTime.After(start): // the last one too, since it may take longer than the whole run
				latencies[index] = append(latencies[index], returnTime.Sub(callTime))
			}
			callTime = returnTime
		}
		return ctx.Err()
	})
	if err != nil {
		return result{}, err
	}
	elapsed, after := time.Since(start), readCPU()
	if last := lastError.Load(); last != nil {
		fmt.Fprintln(os.Stderr, "last error:", *last)
	}
	sorted := slices.Concat(latencies...)
	if len(sorted) == 0 {
		return result{}, errors.New("no request succeeded after the warm-up")
	}
	slices.Sort(sorted)
	count, before := float64(len(sorted)), <-startCPU
	return result{
		rate:                  count / elapsed.Seconds(),
		p50Milliseconds:       sorted[len(sorted)/2].Seconds() * 1e3,
		p99Milliseconds:       sorted[len(sorted)*99/100].Seconds() * 1e3,
		serverCPUMicroseconds: (after[0] - before[0]) / count * 1e6,
		clientCPUMicroseconds: (after[1] - before[1]) / count * 1e6,
		errorCount:            errorCount.Load(),
	}, nil
}
