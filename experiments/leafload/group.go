package main

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

var quietLogger = slog.New(slog.DiscardHandler)

// latencies is a histogram for concurrent use.
type latencies struct {
	mutex     sync.Mutex
	histogram bench.Histogram
}

func (l *latencies) record(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.histogram.RecordDuration(latency)
}

// reset returns the previous content.
func (l *latencies) reset() bench.Histogram {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.histogram
	l.histogram = bench.NewHistogram()
	return previous
}

// leafGroup has what all leaves of the process share.
type leafGroup struct {
	servers []*devcluster.Node
	// While isChurning, each leaf ends its streams for outageDuration once a minute. It keeps its connections.
	isChurning atomic.Bool
	// lags run from a write's scheduled time, and catchUps from a leaf's return until it has the server's index.
	lags, catchUps             latencies
	messageCount, failureCount atomic.Int64
}

// startLeaves returns once every leaf has subscribed. The cluster must be idle at logIndex.
func (g *leafGroup) startLeaves(ctx context.Context, privateKeys []identity.PrivateKey, logIndex uint64) {
	config, err := node.LoadConfig(g.servers[0].ConfigPath)
	check(err)
	position := fetchPosition(ctx, g.startTransport(privateKeys[0], config.ClusterID), g.servers[0].Key, logIndex)
	var starts errgroup.Group
	starts.SetLimit(16 * len(g.servers))
	startTime := time.Now()
	for number, privateKey := range privateKeys {
		starts.Go(func() error {
			leaf := newSyntheticLeaf(g, number, privateKey, config.ClusterID)
			leaf.position = position
			go leaf.run(ctx)
			<-leaf.subscribed
			return nil
		})
	}
	check(starts.Wait())
	fmt.Printf("%d leaves subscribed in %.1f s\n", len(privateKeys), time.Since(startTime).Seconds())
}

func (g *leafGroup) startTransport(key identity.PrivateKey, clusterID identity.ClusterID) *transport.Transport {
	config := transport.Config{PrivateKey: key, ClusterID: clusterID, Role: membership.RoleLeaf, Logger: quietLogger}
	for _, server := range g.servers {
		config.Seeds = append(config.Seeds, transport.Seed{Key: server.Key, Role: server.Role, Addresses: server.Addresses})
	}
	keyed, err := transport.New(config)
	check(err)
	check(keyed.Start())
	return keyed
}

// fetchPosition runs a real leaf in memory until it has logIndex, and closes keyed.
func fetchPosition(
	ctx context.Context, keyed *transport.Transport, server identity.Key, logIndex uint64,
) store.Position {
	defer keyed.Close()
	disk := vfs.NewMem()
	log, err := wal.Open(wal.Options{FS: disk, Directory: "log", Sparse: true, Logger: quietLogger})
	check(err)
	defer log.Close()
	local, err := store.Open(store.Options{FS: disk, Directory: "state", Log: log, OpenEngine: indexstore.Open})
	check(err)
	defer local.Close()
	defer feed.StartSubscriber(feed.SubscriberConfig{
		Transport: keyed, Log: log, Store: local, Role: membership.RoleLeaf, Seeds: []identity.Key{server},
	}).Close()
	for local.Position().LogIndex < logIndex {
		check(syncutil.Sleep(ctx, 10*time.Millisecond))
	}
	return local.Position()
}

func (g *leafGroup) sumCPUSeconds() (seconds float64) {
	for _, server := range g.servers {
		process, err := procfs.NewProc(server.PID())
		check(err)
		usage, err := process.Stat()
		check(err)
		seconds += usage.CPUTime()
	}
	return seconds
}

func (g *leafGroup) measurePhase(name string, run func()) {
	g.lags.reset()
	g.catchUps.reset()
	g.messageCount.Store(0)
	startTime, startCPUSeconds := time.Now(), g.sumCPUSeconds()
	run()
	seconds, lags, catchUps := time.Since(startTime).Seconds(), g.lags.reset(), g.catchUps.reset()
	fmt.Printf("%s: %.2f cores for each server; %.1f messages/s for each leaf; lag p50 %.0f, p99 %.0f ms of %d; "+
		"catch-up p50 %.1f, p99 %.1f ms of %d; %d failed streams\n",
		name, (g.sumCPUSeconds()-startCPUSeconds)/seconds/float64(len(g.servers)),
		float64(g.messageCount.Load())/seconds/float64(max(1, *leafCount)),
		lags.GetMillis(50), lags.GetMillis(99), lags.TotalCount(),
		catchUps.GetMillis(50), catchUps.GetMillis(99), catchUps.TotalCount(), g.failureCount.Swap(0))
}
