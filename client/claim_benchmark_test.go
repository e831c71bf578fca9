package client_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

type claimFunc func(context.Context, *client.Client) (*client.Claim, error)

func claimByWaiting(ctx context.Context, worker *client.Client) (*client.Claim, error) {
	return worker.Claim(ctx, "jobs/", "running/", time.Minute, client.Wait())
}

func claimByPolling(ctx context.Context, worker *client.Client) (*client.Claim, error) {
	claim, err := worker.Claim(ctx, "jobs/", "running/", time.Minute)
	if errors.Is(err, client.ErrKeyNotFound) {
		time.Sleep(time.Second)
	}
	return claim, err
}

func claimByWatching(ctx context.Context, worker *client.Client) (claim *client.Claim, err error) {
	for event, err := range worker.Watch(ctx, client.Prefix("jobs/")) {
		if err != nil {
			return nil, err
		}
		if event.Type == client.EventPut {
			break
		}
	}
	return worker.Claim(ctx, "jobs/", "running/", time.Minute)
}

func (b consumerBenchmark) countWrites() (writeCount float64) {
	pattern := regexp.MustCompile(`(?m)^peerlog_writes_committed_total (\S+)$`)
	for _, voter := range b.cluster.Nodes {
		metrics := must(voter.Fetch(b.Context(), "/metrics"))
		writeCount += must(strconv.ParseFloat(string(pattern.FindSubmatch(metrics)[1]), 64))
	}
	return writeCount
}

// BenchmarkIdleWorkers gives 300 workers in three sites ten jobs a second. A job needs four writes: its put, its claim,
// its completion and the revocation of its lease.
func BenchmarkIdleWorkers(b *testing.B) {
	for name, claimJob := range map[string]claimFunc{
		"wait": claimByWaiting, "poll": claimByPolling, "watch": claimByWatching,
	} {
		b.Run(name, func(b *testing.B) { startConsumerBenchmark(b).measureWorkers(claimJob) })
	}
}

func (b consumerBenchmark) measureWorkers(claimJob claimFunc) {
	ctx, cancel := context.WithCancel(b.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	latencies := make(chan time.Duration, b.N)
	for _, site := range devcluster.Sites {
		worker := b.openSiteClient(site)
		for index := range 100 {
			workers.Go(func() {
				time.Sleep(time.Duration(index) * 10 * time.Millisecond)
				for ctx.Err() == nil {
					if claim, err := claimJob(ctx, worker); err == nil {
						latencies <- time.Since(must(time.Parse(time.RFC3339Nano, string(claim.Value))))
						_ = claim.Complete(ctx) // the last one may be cancelled
					}
				}
			})
		}
	}
	producer := b.openSiteClient("A")
	time.Sleep(2 * time.Second)
	writesBefore := b.countWrites()
	var sorted []time.Duration
	for number := range b.N {
		next := time.After(100 * time.Millisecond)
		_, err := producer.Put(ctx, fmt.Sprint("jobs/", number), []byte(time.Now().Format(time.RFC3339Nano)))
		require.NoError(b, err)
		sorted = append(sorted, <-latencies)
		<-next
	}
	slices.Sort(sorted)
	b.ReportMetric((b.countWrites()-writesBefore)/float64(b.N), "writes/job")
	b.ReportMetric(float64(sorted[b.N/2].Milliseconds()), "ms-to-claim-p50")
	b.ReportMetric(float64(sorted[b.N-1].Milliseconds()), "ms-to-claim-max")
}
