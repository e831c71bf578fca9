package client_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

type eventHandler = func(client.Event) ([]client.Op, error)

// consumerBenchmark bills b.N events of 1 KB on seven voters in three sites, with one put of 1 KB for each.
type consumerBenchmark struct {
	*testing.B
	cluster *devcluster.Cluster
}

func startConsumerBenchmark(b *testing.B) consumerBenchmark {
	siteRTT := devcluster.SiteRTT{20 * time.Millisecond, 30 * time.Millisecond, 45 * time.Millisecond}
	return consumerBenchmark{B: b, cluster: clustertest.Start(b, devcluster.Options{Voters: 7, SiteRTT: siteRTT})}
}

func (b consumerBenchmark) openSiteClient(site string) *client.Client {
	opened := must(client.Open(b.cluster.GetClientConfigPath(site)))
	b.Cleanup(func() { assert.NoError(b, opened.Close()) })
	return opened
}

// produceEvents appends each event in a write of its own. A few of the 1,000 trucks have most of them.
func (b consumerBenchmark) produceEvents(eventsPerSecond int) {
	producer, start := b.openSiteClient("A"), time.Now()
	var pending sync.WaitGroup
	for number := range b.N {
		time.Sleep(time.Until(start.Add(time.Duration(number) * time.Second / time.Duration(eventsPerSecond))))
		value := make([]byte, 1024)
		_, _ = rand.Read(value[:512]) // it never fails
		topic := fmt.Sprintf("truck/%d/done/%d", 1000/(1+number%1000), number)
		pending.Add(1)
		producer.TxnAsync(b.Context(), client.Txn{Then: []client.Op{client.OpAppend(topic, value)}},
			func(_ client.TxnResult, err error) {
				assert.NoError(b, err)
				pending.Done()
			})
	}
	pending.Wait()
}

// measure runs memberCount calls of consume until every invoice exists, and verifies that each was put once.
func (b consumerBenchmark) measure(memberCount int, consume consumeFunc) {
	ctx, cancel := context.WithCancel(b.Context())
	var members sync.WaitGroup
	defer members.Wait()
	defer cancel()
	var handledCount atomic.Int64
	handled := make(chan struct{})
	bill := func(event client.Event) ([]client.Op, error) {
		if handledCount.Add(1) == int64(b.N) {
			close(handled)
		}
		return []client.Op{client.OpPut("invoice/"+event.Key, event.Value)}, nil
	}
	b.ResetTimer()
	for index := range memberCount {
		member := b.openSiteClient(devcluster.Sites[(index+1)%len(devcluster.Sites)])
		members.Go(func() {
			if err := consume(ctx, member, bill); ctx.Err() == nil {
				panic(err)
			}
		})
	}
	<-handled
	reader := b.openSiteClient("A")
	for invoiceCount := uint64(0); invoiceCount < uint64(b.N); {
		invoiceCount, _, _ = reader.Count(ctx, client.Prefix("invoice/"))
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
	for invoice, err := range reader.Scan(ctx, client.Prefix("invoice/"), client.KeysOnly()) {
		require.NoError(b, err)
		require.EqualValues(b, 1, invoice.Version, invoice.Key)
	}
}

type consumeFunc = func(context.Context, *client.Client, eventHandler) error

func newLogConsumer(options ...client.WatchOption) consumeFunc {
	return func(ctx context.Context, member *client.Client, handle eventHandler) error {
		return member.ConsumeLog(ctx, "cursor", client.Prefix("truck/"), handle, options...)
	}
}

func newGroupConsumer(options ...client.WatchOption) consumeFunc {
	options = append(options, client.Match("truck/*/done/"))
	return func(ctx context.Context, member *client.Client, handle eventHandler) error {
		return member.ConsumeGroup(ctx, client.Group{Name: "billing"}, client.Prefix("truck/"), handle, options...)
	}
}

func measureBacklog(b *testing.B, memberCount int, consume consumeFunc) {
	benchmark := startConsumerBenchmark(b)
	benchmark.produceEvents(50_000)
	benchmark.measure(memberCount, consume)
}

func BenchmarkUnbatchedLog(b *testing.B)   { measureBacklog(b, 1, newLogConsumer()) }
func BenchmarkUnbatchedGroup(b *testing.B) { measureBacklog(b, 3, newGroupConsumer()) }

func BenchmarkConsumerBacklog(b *testing.B) {
	measureBacklog(b, 1, newLogConsumer(client.WithBatchedCommits()))
}

func BenchmarkGroupBacklog(b *testing.B) {
	measureBacklog(b, 3, newGroupConsumer(client.WithBatchedCommits()))
}

// BenchmarkGroupLive reports just under 30,000 events/s if the group keeps up with its producer.
func BenchmarkGroupLive(b *testing.B) {
	benchmark := startConsumerBenchmark(b)
	var producer sync.WaitGroup
	defer producer.Wait()
	producer.Go(func() { benchmark.produceEvents(30_000) })
	benchmark.measure(3, newGroupConsumer(client.WithBatchedCommits()))
}
