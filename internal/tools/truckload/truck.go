// Package truckload runs thousands of leaves in one process, for benchmarks.
//
// A Truck has the transport, the feed subscriber, the status reporter and the write path of a leaf. Its log and its
// store are in memory and are never cleaned. It has no listener and serves no request.
package truckload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/server/outbox"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	segmentBytes      = 16 << 10
	historyChanges    = 16
	statePollInterval = 250 * time.Millisecond
)

// ErrWrongValue is in the chain of an error that reports a replica which differs from an acknowledged write.
var ErrWrongValue = errors.New("wrong value")

// Config configures a Truck.
type Config struct {
	PrivateKey identity.PrivateKey
	// Cluster supplies the cluster ID and the seeds.
	Cluster                *client.Config
	IsRelayOnly, IsMetered bool
	// QueuesWrites makes Put use an outbox.
	QueuesWrites bool
	// RoundTrip is the delay of the truck's Link.
	RoundTrip time.Duration
	// Addresses maps a node's address to the one that the truck dials instead, as for a node behind a delay proxy.
	Addresses map[string]string
}

// Truck is one leaf. It is safe for concurrent use.
type Truck struct {
	Link *Link

	transport  *transport.Transport
	log        *wal.Log
	store      *store.Store
	subscriber *feed.Subscriber
	reporter   *fleet.Server
	forwarder  *rpc.Client
	outbox     *outbox.Outbox // nil without Config.QueuesWrites
}

// Start returns a truck with an empty store, which has begun to look for an upstream.
func Start(config Config) (*Truck, error) {
	t, logger := &Truck{Link: newLink(config.RoundTrip)}, slog.New(slog.DiscardHandler)
	t.Link.addresses = config.Addresses
	transportConfig := transport.Config{
		PrivateKey: config.PrivateKey, ClusterID: config.Cluster.ClusterID, Role: membership.RoleLeaf,
		RelayOnly: config.IsRelayOnly, Network: t.Link, Logger: logger,
	}
	var replicaSeeds []identity.Key
	for _, seed := range config.Cluster.Seeds {
		transportConfig.Seeds = append(transportConfig.Seeds, transport.Seed(seed))
		if seed.Role.IsFullReplica() {
			replicaSeeds = append(replicaSeeds, seed.Key)
		}
	}
	var err error
	if t.transport, err = transport.New(transportConfig); err != nil {
		return nil, err
	}
	if err := t.openStorage(logger); err != nil {
		return nil, err
	}
	t.subscriber = feed.StartSubscriber(feed.SubscriberConfig{
		Transport: t.transport, Log: t.log, Store: t.store, ClusterID: config.Cluster.ClusterID,
		Role: membership.RoleLeaf, Seeds: replicaSeeds, IsMetered: config.IsMetered, Logger: logger,
	})
	t.forwarder = rpc.New(rpc.Config{
		Transport: t.transport, Seeds: replicaSeeds, GetMembers: t.store.Members, Logger: logger,
		GetGateway: t.subscriber.GetGateway, IsOnLeaf: true, IsMetered: config.IsMetered,
	})
	t.reporter = fleet.Start(fleet.Config{
		Transport: t.transport, GetReport: t.getReport, GetLogIndex: t.getLogIndex, Logger: logger,
	})
	if config.QueuesWrites {
		t.outbox, err = t.StartOutbox(config)
	}
	if err := errors.Join(err, t.transport.Start()); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Truck) openStorage(logger *slog.Logger) (err error) {
	memory := vfs.NewMem()
	t.log, err = wal.Open(wal.Options{
		FS: memory, Directory: "log", Sparse: true, SegmentBytes: segmentBytes, CacheBytes: -1, Logger: logger,
	})
	if err != nil {
		return err
	}
	t.store, err = store.Open(store.Options{
		FS: memory, Directory: "state", Log: t.log, LeafKey: t.transport.Self(),
		HistoryChanges: historyChanges, DefersMaintenance: true, Logger: logger,
	})
	if err != nil {
		return errors.Join(err, t.log.Close())
	}
	return nil
}

// Close stops the truck. The error includes a failure of its feed.
func (t *Truck) Close() error {
	if t.outbox != nil {
		t.outbox.Close()
	}
	t.reporter.Close()
	t.forwarder.Close()
	t.subscriber.Close()
	defer t.Link.ResetConnections()
	return errors.Join(t.subscriber.Err(), t.transport.Close(), t.store.Close(), t.log.Close())
}

func (t *Truck) getLogIndex() uint64 { return t.store.Position().LogIndex }

func (t *Truck) getReport() fleet.Report {
	status := t.subscriber.GetStatus()
	return fleet.Report{
		Key: t.transport.Self(), LogIndex: t.getLogIndex(), IsReady: t.getLogIndex() > 0,
		Upstream: status.Upstream, IsCatchingUp: status.CatchUp != nil,
		Staleness:         time.Duration(status.StalenessSeconds * float64(time.Second)),
		PollInterval:      time.Duration(status.PollSeconds * float64(time.Second)),
		SubscriptionCount: status.SubscriptionCount,
	}
}

// GetFeedStatus returns the state of the truck's subscription.
func (t *Truck) GetFeedStatus() feed.Status { return t.subscriber.GetStatus() }

// GetHandshakeCount returns the number of TLS handshakes that the truck has completed.
func (t *Truck) GetHandshakeCount() uint64 { return t.transport.HandshakeCount() }

// AnnounceAddress tells the truck that its address has changed.
func (t *Truck) AnnounceAddress() { t.transport.NotifyNetworkChange(nil) }

// WaitUntilCurrent returns once the store has every write that was acknowledged before the call, or ctx's error.
func (t *Truck) WaitUntilCurrent(ctx context.Context) error {
	for {
		// ReadIndex retries so often that thousands of detached trucks would take the CPU that their dials need.
		for t.GetFeedStatus().State != feed.StateLive {
			if err := syncutil.Sleep(ctx, statePollInterval); err != nil {
				return err
			}
		}
		raftIndex, err := t.subscriber.ReadIndex(ctx)
		if err == nil {
			err = t.store.WaitForRaftIndex(ctx, raftIndex)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// Put writes with the truck's own key, as the etcd listener of a leaf does. After a queued write, logIndex is 0.
func (t *Truck) Put(ctx context.Context, key string, value []byte) (logIndex uint64, err error) {
	put := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte(key)}, Value: value}
	request := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}}
	if t.outbox != nil {
		return 0, t.queueAndFlush(ctx, request.Txn)
	}
	response, err := t.forwarder.Execute(ctx, request)
	if err != nil {
		return 0, err
	}
	return response.LogIndex, nil
}

// WaitForValue returns once the store has reached logIndex, at which key was set to expected.
func (t *Truck) WaitForValue(ctx context.Context, key string, expected []byte, logIndex uint64) error {
	if err := t.store.WaitForLogIndex(ctx, logIndex); err != nil {
		return err
	}
	stored, _, err := t.store.Get([]byte(key), store.Query{Space: store.SpaceUser})
	if err != nil {
		return err
	}
	if stored.ModIndex < logIndex || stored.ModIndex == logIndex && !bytes.Equal(stored.Value, expected) {
		return fmt.Errorf("%w: %s has %d bytes from log index %d, expected the write at log index %d",
			ErrWrongValue, key, len(stored.Value), stored.ModIndex, logIndex)
	}
	return nil
}
