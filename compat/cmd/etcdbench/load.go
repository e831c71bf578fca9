package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	warmUp = time.Second
	// drainTimeout bounds the requests that are in flight when a workload ends.
	drainTimeout   = 30 * time.Second
	leaseSeconds   = 3600
	preloadTxnSize = 100
)

// load is a closed-loop load on one cluster.
type load struct {
	clients    []*clientv3.Client
	serverPIDs []int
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
			w := newWorker(l.clients[first%len(l.clients)], first)
			for index := first; index < count && err == nil; index += concurrency {
				err = step(ctx, w, index)
			}
			return err
		})
	}
	return group.Wait()
}

// prepare writes every key, grants the leases, and opens watchers that last until ctx ends.
func (l *load) prepare(ctx context.Context) error {
	err := l.forEach(ctx, (*keyCount+preloadTxnSize-1)/preloadTxnSize, 16, func(ctx context.Context, w *worker, index int) error {
		var puts []clientv3.Op
		for number := index * preloadTxnSize; number < min((index+1)*preloadTxnSize, *keyCount); number++ {
			puts = append(puts, clientv3.OpPut(formatKey(number), w.newValue(formatKey(number))))
		}
		_, err := w.client.Txn(ctx).Then(puts...).Commit()
		return err
	})
	if err != nil {
		return err
	}
	for index := range *watcherCount {
		responses := l.clients[index%len(l.clients)].Watch(ctx, formatKey(index%*keyCount))
		go func() {
			for range responses {
			}
		}()
	}
	return l.forEach(ctx, *leaseCount, *workerCount, func(ctx context.Context, w *worker, _ int) error {
		_, err := w.client.Grant(ctx, leaseSeconds)
		return err
	})
}

func (l *load) measure(ctx context.Context, operation workload) (result, error) {
	start := time.Now().Add(warmUp)
	end := start.Add(*duration)
	ctx, cancel := context.WithDeadline(ctx, end.Add(drainTimeout))
	defer cancel()
	cpu := make(chan [2]float64, 1) // seconds of the servers and of this process
	go func() {
		time.Sleep(time.Until(start))
		server, client := sumCPUSeconds(l.serverPIDs...), sumCPUSeconds(os.Getpid())
		time.Sleep(time.Until(end))
		cpu <- [2]float64{sumCPUSeconds(l.serverPIDs...) - server, sumCPUSeconds(os.Getpid()) - client}
	}()
	var errorCount atomic.Int64
	var lastError atomic.Pointer[error]
	latencies := make([][]time.Duration, *workerCount)
	err := l.forEach(ctx, *workerCount, *workerCount, func(ctx context.Context, w *worker, index int) error {
		for callTime := time.Now(); callTime.Before(end) && ctx.Err() == nil; {
			err := operation(w, ctx)
			returnTime := time.Now()
			switch {
			case errors.Is(err, errWrongAnswer):
				return err
			case err != nil:
				errorCount.Add(1)
				lastError.Store(&err)
			case returnTime.After(start) && returnTime.Before(end):
				latencies[index] = append(latencies[index], returnTime.Sub(callTime))
			}
			callTime = returnTime
		}
		return ctx.Err()
	})
	if err != nil {
		return result{}, err
	}
	if last := lastError.Load(); last != nil {
		fmt.Fprintln(os.Stderr, "last error:", *last)
	}
	sorted := slices.Concat(latencies...)
	if len(sorted) == 0 {
		return result{}, errors.New("no request succeeded")
	}
	slices.Sort(sorted)
	count, seconds := float64(len(sorted)), <-cpu
	return result{
		rate:                  count / duration.Seconds(),
		p50Milliseconds:       sorted[len(sorted)/2].Seconds() * 1e3,
		p99Milliseconds:       sorted[len(sorted)*99/100].Seconds() * 1e3,
		serverCPUMicroseconds: seconds[0] / count * 1e6,
		clientCPUMicroseconds: seconds[1] / count * 1e6,
		errorCount:            errorCount.Load(),
	}, nil
}

// sumCPUSeconds returns 0 on a system without /proc.
func sumCPUSeconds(pids ...int) (seconds float64) {
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}
