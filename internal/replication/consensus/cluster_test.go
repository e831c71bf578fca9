package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/simnet"
	"github.com/delvane/peerlog/internal/testkit/testprocess"
)

const (
	testSyncDelay = time.Millisecond
	// testTailBytes is small, so that a voter that was briefly down needs the feed.
	testTailBytes = 16 << 10
)

func TestMain(m *testing.M) {
	if race.IsEnabled && testprocess.IsWholePackage() { // one process would use only one core
		os.Exit(testprocess.RunEach(4))
	}
	race.SerializeGoroutines()
	m.Run()
}

// testCluster runs voters with the real transport, log, store and feed, on a
// simulated network and disks, in fake time.
type testCluster struct {
	t         *testing.T
	random    *rand.Rand
	network   *simnet.Network
	clusterID identity.ClusterID
	founders  *membership.List
	voters    []*testVoter
	history   history

	initialVersion  version.Protocol
	placementDelay  time.Duration
	forwardsAppends bool
}

// testVoter is one machine.
type testVoter struct {
	cluster    *testCluster
	name       string
	privateKey identity.PrivateKey
	key        identity.Key
	isFounder  bool
	hasStarted bool // a founder gets its permit only once
	dataFS     *vfs.MemFS
	markerFS   *vfs.MemFS
	// limitedDisk, if set, wraps dataFS.
	limitedDisk *storetest.LimitedDisk
	*process    // nil while it is down
}

// process is one start of a voter.
type process struct {
	node      *Node
	transport *transport.Transport
	log       *wal.Log
	store     *store.Store
	marker    *wal.MarkerFile
	feed      *feed.Server

	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	startedNode atomic.Pointer[Node]
	// isSyncStalled and isSyncFailing affect the log's files only.
	isSyncStalled, isSyncFailing atomic.Bool
}

// runCluster runs test on a cluster whose voters have not started.
func runCluster(t *testing.T, voterCount int, seed uint64, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), network: simnet.New(), clusterID: identity.NewClusterID()}
		c.initialVersion = version.Current
		c.network.SetDefaultDelay(5 * time.Millisecond)
		var members []membership.Member
		for range voterCount {
			v := c.addMachine()
			v.isFounder, members = true, append(members, v.describeMember())
		}
		var err error
		c.founders, err = membership.NewList(members)
		require.NoError(t, err)
		defer func() {
			for _, v := range c.getRunning() {
				v.kill()
			}
		}()
		test(c)
	})
}

// runStartedCluster runs test once every voter is readable.
func runStartedCluster(t *testing.T, voterCount int, test func(c *testCluster, leader *testVoter)) {
	t.Parallel()
	runCluster(t, voterCount, 1, func(c *testCluster) {
		startVoters(c.voters)
		c.waitUntilReadable(c.voters)
		test(c, c.waitForLeader(c.voters))
	})
}

func (c *testCluster) addMachine() *testVoter {
	v := &testVoter{
		cluster: c, name: fmt.Sprintf("voter-%d", len(c.voters)+1), privateKey: identity.GeneratePrivateKey(),
		dataFS: vfs.NewCrashableMem(), markerFS: vfs.NewCrashableMem(),
	}
	v.key, c.voters = v.privateKey.Public(), append(c.voters, v)
	return v
}

// placeInSites gives seven voters the reference layout: 3/2/2, with round trips of 20, 30 and 45 ms.
func (c *testCluster) placeInSites() {
	sites := []int{0, 0, 0, 1, 1, 2, 2}
	roundTrips := [3][3]time.Duration{{1, 20, 30}, {20, 1, 45}, {30, 45, 1}}
	for i, from := range c.voters {
		for j, to := range c.voters {
			c.network.SetDelay(from.name, to.name, roundTrips[sites[i]][sites[j]]*time.Millisecond/2)
		}
	}
}

func (v *testVoter) describeMember() membership.Member {
	return membership.Member{Name: v.name, Key: v.key, Role: membership.RoleVoter, Addresses: []string{v.name + ":1"}}
}

// newLogger prints only if PEERLOG_TEST_LOG is set.
func (v *testVoter) newLogger() *slog.Logger {
	if os.Getenv("PEERLOG_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(v.cluster.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("voter", v.name)
}

func (v *testVoter) newTransport() *transport.Transport {
	c := v.cluster
	var seeds []transport.Seed
	for _, other := range exclude(c.voters, v) {
		if other.isFounder {
			seeds = append(seeds, transport.Seed{Key: other.key, Role: membership.RoleVoter, Addresses: other.describeMember().Addresses})
		}
	}
	created, err := transport.New(transport.Config{
		PrivateKey: v.privateKey, ClusterID: c.clusterID, Role: membership.RoleVoter, Seeds: seeds, Network: c.network.Host(v.name),
		ListenAddress: v.name + ":1", AdvertiseAddresses: v.describeMember().Addresses,
	})
	require.NoError(c.t, err)
	return created
}

func (p *process) injectSyncFaults(operation errorfs.Op) error {
	if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
		return nil
	}
	// Fake time stops while a goroutine waits for a mutex, and the store holds one
	// across the syncs of a snapshot install.
	if node := p.startedNode.Load(); node == nil || node.GetStatus().State == StateCatchingUp {
		return nil
	}
	time.Sleep(testSyncDelay)
	for p.isSyncStalled.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	if p.isSyncFailing.Load() {
		return errorfs.ErrInjected
	}
	return nil
}

func (v *testVoter) start() {
	c, p, logger := v.cluster, &process{transport: v.newTransport()}, v.newLogger()
	p.ctx, p.cancel = context.WithCancel(context.Background())
	var dataFS vfs.FS = v.dataFS
	if v.limitedDisk != nil {
		dataFS = v.limitedDisk
	}
	var err error
	logFS := errorfs.Wrap(dataFS, errorfs.InjectorFunc(p.injectSyncFaults))
	p.log, err = wal.Open(wal.Options{FS: logFS, Directory: "log", SegmentBytes: 256 << 10})
	require.NoError(c.t, err)
	storeOptions := store.Options{FS: dataFS, Directory: "store", Log: p.log}
	if v.isFounder && !v.hasStarted {
		storeOptions.InitialMembers, storeOptions.InitialVersion = c.founders, c.initialVersion
	}
	v.hasStarted = true
	p.store, err = store.Open(storeOptions)
	require.NoError(c.t, err)
	p.marker, err = wal.OpenMarker(v.markerFS, "run/marker")
	require.NoError(c.t, err)
	var seeds []identity.Key
	for _, member := range c.founders.Members() {
		seeds = append(seeds, member.Key)
	}
	catchUp := feed.NewCatchUp(feed.CatchUpConfig{Transport: p.transport, Log: p.log, Store: p.store, Seeds: seeds, Logger: logger})
	p.node, err = Start(Config{
		Transport: p.transport, Log: p.log, Store: p.store, Marker: p.marker, ClusterID: c.clusterID,
		CatchUp: catchUp, DiskStatusRecord: DiskStatusRecord{FS: v.dataFS, Path: "trust"}, TailBytes: testTailBytes,
		PlacementDelay: c.placementDelay, ConfirmsVoters: true, Logger: logger,
		ForwardAppends: c.forwardsAppends,
	})
	require.NoError(c.t, err)
	p.startedNode.Store(p.node)
	p.feed = feed.NewServer(feed.ServerConfig{
		Transport: p.transport, Log: p.log, Store: p.store, ReadIndex: p.node.ReadIndex, Logger: logger,
		IsServing: func() bool { return p.node.GetStatus().IsVerified }, GetLeader: func() identity.Key { return p.node.GetStatus().Leader },
	})
	p.goroutines.Go(p.followMembers)
	require.NoError(c.t, p.transport.Start())
	p.goroutines.Go(func() { c.history.generateWrites(p) })
	p.goroutines.Go(func() { c.history.generateReads(c.t, p) })
	v.process = p
}

func (p *process) followMembers() {
	var current *membership.List
	for p.ctx.Err() == nil {
		changed := p.store.Changed()
		if members := p.store.Members(); members != current {
			current = members
			p.transport.SetMembers(members)
		}
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
	}
}

// crash stops the voter at once, and keeps unsyncedPercent of what it had not synced.
func (v *testVoter) crash(unsyncedPercent int) {
	p := v.process
	synctest.Wait()
	p.node.cancel()
	v.markerFS = v.markerFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: v.cluster.random})
	v.dataFS = v.dataFS.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: v.cluster.random})
	v.process = nil
	p.cancel()
	p.transport.Close()
	p.isSyncStalled.Store(false)
	require.NoError(v.cluster.t, p.node.Shutdown(context.Background()))
	p.goroutines.Wait()
	p.feed.Close()
	p.store.Close()
	p.log.Close()
	p.marker.Close()
}

// kill is SIGKILL: the marker and the page cache survive.
func (v *testVoter) kill() { v.crash(100) }

// cutPower loses the marker and everything unsynced.
func (v *testVoter) cutPower() {
	v.crash(0)
	v.markerFS = vfs.NewCrashableMem()
}

func (v *testVoter) copyDisk() *vfs.MemFS {
	synctest.Wait()
	return v.dataFS.CrashClone(vfs.CrashCloneCfg{})
}

func startVoters(voters []*testVoter) {
	for _, v := range voters {
		v.start()
	}
}

func exclude(voters []*testVoter, excluded ...*testVoter) []*testVoter {
	return slices.DeleteFunc(slices.Clone(voters), func(v *testVoter) bool { return slices.Contains(excluded, v) })
}

func (c *testCluster) getRunning() []*testVoter {
	return slices.DeleteFunc(slices.Clone(c.voters), func(v *testVoter) bool { return v.process == nil })
}

// isolate cuts group off from the other voters.
func (c *testCluster) isolate(group ...*testVoter) {
	for _, inside := range group {
		for _, outside := range exclude(c.voters, group...) {
			c.network.Partition([]string{inside.name}, []string{outside.name})
		}
	}
}

// waitUntil returns the fake time that passed until condition held.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !condition() {
		if time.Since(start) > 30*time.Second {
			for _, v := range c.getRunning() {
				c.t.Logf("%s: %+v, applied %+v, error %v", v.name, v.node.GetStatus(), v.store.Position(), v.node.Err())
			}
			c.t.Fatalf("timeout waiting until %s", description)
		}
		time.Sleep(2 * time.Millisecond)
	}
	return time.Since(start)
}

func (c *testCluster) waitUntilReadable(voters []*testVoter) {
	c.t.Helper()
	c.waitUntil("every voter is readable", func() bool {
		return !slices.ContainsFunc(voters, func(v *testVoter) bool { return v.node.CheckReadable() != nil })
	})
}

// findLeader returns the voter that accepts proposals in the highest term, or nil.
func findLeader(voters []*testVoter) (leader *testVoter) {
	var term uint64
	for _, v := range voters {
		if leadership := v.getLeadership(); leadership != nil && leadership.Term() > term {
			leader, term = v, leadership.Term()
		}
	}
	return leader
}

func (v *testVoter) getLeadership() *Leadership {
	if v.process == nil {
		return nil
	}
	expired, cancel := context.WithCancel(context.Background())
	cancel()
	leadership, _ := v.node.WaitForLeadership(expired)
	return leadership
}

func (v *testVoter) requireLeadership(expected *Leadership) {
	v.cluster.t.Helper()
	require.True(v.cluster.t, v.getLeadership() == expected, "the leadership of %s in term %d has ended", v.name, expected.Term())
}

func (c *testCluster) waitForLeader(voters []*testVoter) (leader *testVoter) {
	c.t.Helper()
	c.waitUntil("a voter leads", func() bool { leader = findLeader(voters); return leader != nil })
	return leader
}

// requireNoLeader fails if one of voters accepts proposals within duration.
func (c *testCluster) requireNoLeader(voters []*testVoter, duration time.Duration) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if leader := findLeader(voters); leader != nil {
			c.t.Fatalf("%s became the leader", leader.name)
		}
	}
}

// changeMembers proposes an edited member list and returns the outcome.
func (v *testVoter) changeMembers(edit func([]membership.Member) []membership.Member) error {
	current := v.store.Members()
	next, err := current.Replace(edit(slices.Clone(current.Members())))
	require.NoError(v.cluster.t, err)
	leadership := v.getLeadership()
	if leadership == nil {
		return errors.New("not the leader")
	}
	return <-v.cluster.history.propose(leadership, v.store, next, 0)
}
