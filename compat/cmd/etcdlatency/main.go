// Command etcdlatency measures the latency of one etcd v3 endpoint under an open-loop load, from each
// request's scheduled time. Run one in each site, against etcd and against peerlog.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const (
	valueBytes     = 1024
	requestTimeout = 5 * time.Second
	warmUpDuration = 2 * time.Second
)

var (
	endpoint = flag.String("endpoint", "127.0.0.1:2379", "host:port of the etcd API")
	rate     = flag.Int("rate", 500, "sequences per second; each is a put, a compare-and-swap and a linearizable get")
	duration = flag.Duration("duration", 20*time.Second, "measured time")
)

var operationNames = [...]string{"put", "compare-and-swap", "get"}

// sample holds the latency of each operation of one sequence.
type sample [len(operationNames)]time.Duration

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "etcdlatency:", err)
		os.Exit(1)
	}
}

func run() error {
	if *rate < 1 || *duration < time.Second {
		return fmt.Errorf("rate is %d and duration is %v, expected at least 1 and 1s", *rate, *duration)
	}
	client, err := cluster.NewClient(*endpoint)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := generateLoad(client, warmUpDuration); err != nil {
		return err
	}
	samples, err := generateLoad(client, *duration)
	if err != nil {
		return err
	}
	for index, name := range operationNames {
		slices.SortFunc(samples, func(a, b sample) int { return int(a[index] - b[index]) })
		median, tail := samples[len(samples)/2][index], samples[len(samples)*99/100][index]
		fmt.Printf("%s: p50 %.1f ms, p99 %.1f ms\n", name, median.Seconds()*1000, tail.Seconds()*1000)
	}
	return nil
}

// generateLoad stops at the first error or wrong answer.
func generateLoad(client *clientv3.Client, duration time.Duration) (samples []sample, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(context.Background())
	start, interval := time.Now(), time.Second/time.Duration(*rate)
	for offset := time.Duration(0); offset < duration && ctx.Err() == nil; offset += interval {
		scheduled := start.Add(offset)
		time.Sleep(time.Until(scheduled))
		group.Go(func() error {
			measured, err := runSequence(ctx, client, scheduled)
			mutex.Lock()
			defer mutex.Unlock()
			samples = append(samples, measured)
			return err
		})
	}
	err = group.Wait()
	return samples, err
}

func runSequence(ctx context.Context, client *clientv3.Client, scheduled time.Time) (measured sample, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := "latency/" + uuid.NewString()
	firstValue, secondValue := strings.Repeat("a", valueBytes), strings.Repeat("b", valueBytes)
	put, err := client.Put(ctx, key, firstValue)
	if err != nil {
		return measured, err
	}
	putTime := time.Now()
	isUnchanged := clientv3.Compare(clientv3.ModRevision(key), "=", put.Header.Revision)
	swap, err := client.Txn(ctx).If(isUnchanged).Then(clientv3.OpPut(key, secondValue)).Commit()
	if err != nil {
		return measured, err
	}
	swapTime := time.Now()
	read, err := client.Get(ctx, key)
	if err != nil {
		return measured, err
	}
	if !swap.Succeeded || len(read.Kvs) != 1 || string(read.Kvs[0].Value) != secondValue {
		return measured, errors.New("a read missed the acknowledged writes of key " + key)
	}
	return sample{putTime.Sub(scheduled), swapTime.Sub(putTime), time.Since(swapTime)}, nil
}
