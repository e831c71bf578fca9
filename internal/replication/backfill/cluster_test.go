package backfill

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

const (
	leafPrefix = "truck/0/"
	eventBytes = 200
)

var quietLogger = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) {
	race.SerializeGoroutines()
	m.Run()
}

// testCluster has real transports and stores on a simulated network. The tests move entries and
// snapshots by hand, in place of Raft and the feed. voters[0] leads.
type testCluster struct {
	t              *testing.T
	network        *simnet.Network
	clusterID      identity.ClusterID
	members        *membership.List
	voters         []*testNode
	follower, leaf *testNode

	term, logIndex uint64
	entries        []wal.Entry
	random         *rand.ChaCha8
}

type testNode struct {
	*storetest.Replica
	cluster    *testCluster
	member     membership.Member
	privateKey identity.PrivateKey
	maxVersion version.Protocol
	isLeader   atomic.Bool
	isUnready  atomic.Bool
	isBehind   atomic.Bool // keeps the Filler from copying
	upstream   identity.Key

	transport *transport.Transport
	server    *Server
	filler    *Filler
	stop      func()
}

func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, network: simnet.New(), clusterID: identity.NewClusterID(),
			term: 1, logIndex: record.InitialLogIndex, random: rand.NewChaCha8([32]byte{}),
		}
		c.network.SetDefaultDelay(10 * time.Millisecond)
		for number := range 3 {
			c.voters = append(c.voters, c.newNode(fmt.Sprint("voter-", number), membership.RoleVoter))
		}
		c.follower, c.leaf = c.newNode("follower", membership.RoleFollower), c.newNode("leaf", membership.RoleLeaf)
		c.leaf.member.Read = membership.Prefixes{leafPrefix}
		c.voters[0].isLeader.Store(true)
		var err error
		c.members, err = membership.NewList(c.listMembers())
		require.NoError(t, err)
		c.addEntry(&record.Batch{Members: c.members})
		test(t, c)
	})
}

func (c *testCluster) listMembers() (members []membership.Member) {
	for _, n := range append([]*testNode{c.follower, c.leaf}, c.voters...) {
		members = append(members, n.member)
	}
	return members
}

func (c *testCluster) newNode(name string, role membership.Role) *testNode {
	n := &testNode{cluster: c, privateKey: identity.GeneratePrivateKey(), stop: func() {}}
	n.member = membership.Member{Name: name, Key: n.privateKey.Public(), Role: role, Addresses: []string{name + ":1"}}
	n.Replica = storetest.NewReplica(c.t, store.Options{FS: vfs.NewMem(), Logger: quietLogger})
	if role == membership.RoleLeaf {
		n.LogOptions.Sparse = true
		n.Reopen(c.t, vfs.NewMem())
	}
	c.t.Cleanup(func() { n.stop() })
	return n
}

func (c *testCluster) addEntry(batch *record.Batch) {
	batch.BaseLogIndex = c.logIndex
	for position := range batch.Changes {
		c.logIndex++
		batch.Changes[position].ModIndex = c.logIndex
	}
	batch.LastLogIndex = c.logIndex
	c.entries = append(c.entries, wal.Entry{Index: uint64(len(c.entries) + 1), Term: c.term, Data: batch.Encode()})
}

// appendEvents adds count entries of one event each, a third of them within leafPrefix, and commits them on nodes.
func (c *testCluster) appendEvents(count int, nodes ...*testNode) {
	for range count {
		value := make([]byte, eventBytes)
		_, _ = c.random.Read(value) // never fails
		event := record.KeyValue{Key: fmt.Appendf(nil, "truck/%d/event", c.logIndex%3), Value: value}
		c.addEntry(&record.Batch{Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}}})
	}
	for _, n := range nodes {
		require.NoError(c.t, n.Commit(c.entries[n.Position().RaftIndex:]))
	}
}

func (n *testNode) installFrom(source *testNode) {
	n.InstallFrom(n.cluster.t, source.Replica, snapshot.GetGrantedFilter(&n.member), nil)
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		var err error
		n.transport, err = transport.New(transport.Config{
			PrivateKey: n.privateKey, ClusterID: c.clusterID, Role: n.member.Role, MaxVersion: n.maxVersion,
			ListenAddress: n.member.Addresses[0], Network: c.network.Host(n.member.Name), Logger: quietLogger,
		})
		require.NoError(c.t, err)
		n.transport.SetMembers(c.members)
		n.EnableBackfill(n.member.Role == membership.RoleVoter)
		require.NoError(c.t, n.transport.Start())
	}
	// A Filler dials at once, which must not race with the start of the other nodes.
	for _, n := range nodes {
		config := Config{
			Transport: n.transport, Store: n.Store, Logger: quietLogger,
			IsCurrent:   func() bool { return !n.isBehind.Load() },
			GetUpstream: func() identity.Key { return n.upstream },
		}
		n.filler = Start(config)
		n.server = NewServer(ServerConfig{
			Transport: n.transport, Store: n.Store, IsLeader: n.isLeader.Load,
			IsServing: func() bool { return !n.isUnready.Load() },
		})
		n.stop = sync.OnceFunc(func() {
			n.filler.Close()
			n.server.Close()
			n.transport.Close()
		})
	}
}

func (n *testNode) getSentBytes() float64 {
	var metric dto.Metric
	require.NoError(n.cluster.t, n.server.sentBytes.Write(&metric))
	return metric.GetCounter().GetValue()
}

// waitUntilComplete fails unless the node has nothing left to copy within timeout of simulated time.
func (n *testNode) waitUntilComplete(timeout time.Duration) {
	n.cluster.t.Helper()
	for deadline := time.Now().Add(timeout); !n.filler.GetStatus().IsComplete; time.Sleep(10 * time.Millisecond) {
		require.True(n.cluster.t, time.Now().Before(deadline), "%s has %+v", n.member.Name, n.filler.GetStatus())
	}
}

func decodeChanges(t *testing.T, entries []wal.Entry) (changes []record.Change) {
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			batch, err := record.Decode(entry.Data)
			require.NoError(t, err)
			changes = append(changes, batch.Changes...)
		}
	}
	return changes
}

// listEvents returns every change that the node holds, in any range.
func (n *testNode) listEvents() (events []record.Change) {
	for _, held := range n.ListRanges() {
		for index := held.AfterIndex; index < held.ThroughIndex; {
			entries, _, err := n.ReadHistory(index+1, held.ThroughIndex, maxReadBytes)
			require.NoError(n.cluster.t, err)
			events = append(events, decodeChanges(n.cluster.t, entries)...)
			index = entries[len(entries)-1].Index
		}
	}
	return events
}

// requireEventsFrom requires the node to hold exactly the events of its grant from firstLogIndex on.
func (n *testNode) requireEventsFrom(firstLogIndex uint64) {
	t := n.cluster.t
	t.Helper()
	var expected []record.Change
	for _, event := range decodeChanges(t, n.cluster.entries) {
		if event.ModIndex >= firstLogIndex && n.member.GetReadPrefixes().ContainsKey(event.Key) {
			expected = append(expected, event)
		}
	}
	actual := n.listEvents()
	require.Equal(t, len(expected), len(actual), "events on %s", n.member.Name)
	require.Equal(t, expected, actual)
}
