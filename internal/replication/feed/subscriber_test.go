package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	voter    = membership.RoleVoter
	follower = membership.RoleFollower
	leaf     = membership.RoleLeaf
)

var readOnlyRoles = []membership.Role{follower, leaf}

func runTestForRoles(t *testing.T, test func(t *testing.T, c *testCluster, node *testNode)) {
	t.Parallel()
	for _, role := range readOnlyRoles {
		t.Run(role.String(), func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				c.addNodes(3, voter)
				test(t, c, c.addNodes(1, role)[0])
			})
		})
	}
}

func listChanges(t *testing.T, log *wal.Log) (changes []record.Change) {
	baseIndex, _ := log.Base()
	lastIndex, _ := log.Last()
	for baseIndex < lastIndex {
		entries, err := log.Read(baseIndex+1, lastIndex, maxReadBytes)
		require.NoError(t, err)
		for _, entry := range entries {
			batch, err := record.Decode(entry.Data)
			require.NoError(t, err)
			spans, err := batch.DecodeAttribution()
			require.NoError(t, err)
			if len(spans) > 0 { // the last change holds them
				batch.Changes = batch.Changes[:len(batch.Changes)-1]
			}
			changes, baseIndex = append(changes, batch.Changes...), entry.Index
		}
	}
	return changes
}

func TestEachRoleReceivesWhatItIsGranted(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter)
		depot, truck, relay := c.addNode(follower, ""), c.addNode(leaf, "", "truck/0/"), c.addNode(membership.RoleRelay, "")
		c.start()
		c.checkConverges(5*time.Second, depot, truck)
		c.waitUntil(5*time.Second, "the relay has the members", func() bool { return relay.subscriber.CheckReadable() == nil })
		relayPosition := relay.store.Position()

		c.put(100, "truck/0/a", "truck/1/a", "truck/0/b")
		c.put(0, "truck/0/empty")
		c.put(200<<10, "truck/0/fragmented")
		c.deleteKey("truck/0/a")
		c.commit(&record.Batch{Changes: []record.Change{{Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte("truck/0/event"), Value: []byte("v")}}}})
		c.checkConverges(2*time.Second, depot, truck)
		var keys []string
		for _, change := range listChanges(t, truck.log) {
			keys = append(keys, string(change.Key))
		}
		require.Equal(t, []string{"truck/0/a", "truck/0/b", "truck/0/empty", "truck/0/fragmented", "truck/0/a", "truck/0/event"}, keys)

		time.Sleep(5 * time.Second)
		require.Equal(t, relayPosition, relay.store.Position(), "writes must not reach a relay's disk")
		c.addNode(membership.RoleClient, "")
		c.commitMembers(c.listMembers())
		c.waitUntil(200*time.Millisecond, "the relay has the new list", func() bool { return relay.store.Members().Version() == 2 })
		require.Empty(t, listChanges(t, relay.log))
		c.checkConverges(time.Second, depot, truck)
	})
}

func TestLeafGetsFewEntriesPromptly(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(2, voter)
		busy, idle := c.addNode(leaf, "", "truck/0/"), c.addNode(leaf, "", "idle/")
		c.start()
		c.checkConverges(5*time.Second, busy, idle)
		stopLoad := c.startLoad(2*time.Millisecond, 1, 10)
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			raftIndex := c.put(10, "truck/0/probe")
			startTime := time.Now()
			c.waitForIndex(leafScanInterval+2*testDelay, raftIndex, busy)
			c.waitForIndex(leafIndexInterval+3*testDelay-time.Since(startTime), raftIndex, idle)
		}
		for range 5 { // a leaf with few changes does not wait for leafIndexInterval
			time.Sleep(2*leafScanInterval + 7*time.Millisecond)
			c.waitForIndex(leafScanInterval+testDelay, c.put(10, "idle/probe"), idle)
		}
		stopLoad()
		c.checkConverges(2*time.Second, busy, idle)
		for node, interval := range map[*testNode]time.Duration{busy: leafScanInterval, idle: leafIndexInterval / 2} {
			entries, err := node.log.Read(2, c.lastIndex.Load(), 1<<30)
			require.NoError(t, err)
			require.LessOrEqual(t, len(entries), int(time.Since(c.startTime)/interval)+sendBurst)
		}

		position := idle.store.Position()
		for range 10 { // lease renewals and the like have no log index
			c.put(0)
			time.Sleep(2 * leafScanInterval)
		}
		require.Equal(t, position, idle.store.Position())
		c.checkConverges(progressInterval, idle)
	})
}

func TestReadIndexThroughTheTree(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters := c.addNodes(2, voter)
		depot, truck := c.addNode(follower, ""), c.addNode(leaf, "", "idle/")
		truck.pinnedUpstream = depot.Name
		c.start()
		c.waitUntil(20*time.Second, "the leaf uses the follower", func() bool { return truck.findUpstream() == depot })
		for range 10 {
			expected := c.put(10, "other")
			raftIndex, err := truck.subscriber.ReadIndex(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, raftIndex)
			c.waitForIndex(2*testDelay, raftIndex, truck)
		}
		require.Less(t, truck.subscriber.GetStaleness(), time.Second)

		for _, node := range voters {
			node.isCutOff.Store(true)
		}
		cutTime := time.Now()
		_, err := truck.subscriber.ReadIndex(t.Context())
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.GreaterOrEqual(t, truck.subscriber.GetStaleness(), time.Since(cutTime))
		require.NoError(t, truck.subscriber.CheckReadable(), "local reads go on without a quorum")
	})
}

func TestRestartWithCurrentDiskIsReadableOffline(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.start()
		c.checkConverges(5*time.Second, node)
		c.waitForIndex(time.Second, c.put(10, "truck/0/a"), node)
		synced := node.copyDisk()
		node.stop()
		c.network.Isolate(node.host)
		node.disk = synced
		node.start()
		c.checkConverges(0, node)
		require.Equal(t, UnknownStaleness, node.subscriber.GetStaleness())
	})
}

func TestOldOrEmptyDiskIsNotReadableUntilCaughtUp(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.start()
		c.checkConverges(5*time.Second, node)
		stale := c.nodes[1]
		stale.isCutOff.Store(true)
		old := node.copyDisk()
		c.waitForIndex(10*time.Second, c.put(10, "truck/0/a"), node)
		for _, test := range []struct{ isEmpty, hasMarker bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
			node.stop()
			node.disk, node.trustsDisk = old.CrashClone(vfs.CrashCloneCfg{}), test.hasMarker || test.isEmpty
			if test.isEmpty {
				node.disk = vfs.NewCrashableMem()
			}
			if !test.hasMarker {
				node.markerDisk = vfs.NewMem()
			}
			// The only reachable upstream also lacks the write that the node has shown.
			c.network.Partition([]string{node.host}, []string{c.nodes[0].host, c.nodes[2].host})
			node.start()
			time.Sleep(10 * time.Second)
			require.Equal(t, stale, node.findUpstream())
			require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(node.subscriber.CheckReadable()), "%+v", test)
			c.network.Heal()
			c.checkConverges(20*time.Second, node)
		}
	})
}

func TestTrustDiskOffline(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.start()
		c.checkConverges(5*time.Second, node)
		node.stop()
		c.network.Isolate(node.host)
		node.markerDisk, node.trustsDisk = vfs.NewMem(), true
		node.start()
		c.checkConverges(0, node)
	})
}

func TestChildAheadOfItsUpstreamWaits(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.start()
		behind := c.nodes[1]
		behind.isCutOff.Store(true)
		c.put(10, "truck/0/a")
		c.checkConverges(10*time.Second, node)
		position := node.store.Position()
		c.network.Partition([]string{node.host}, []string{c.nodes[0].host, c.nodes[2].host})
		c.waitUntil(20*time.Second, "the node uses the voter that is behind", func() bool { return node.findUpstream() == behind })
		time.Sleep(5 * time.Second)
		require.Equal(t, position, node.store.Position())
		behind.isCutOff.Store(false)
		c.put(10, "truck/0/b")
		c.checkConverges(time.Second, node)
		require.Equal(t, 1, node.subscriber.GetStatus().SnapshotCount)
	})
}

func TestLeafAppliesEntriesThatLostTheirCommitIndex(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(2, voter)
		truck := c.addNode(leaf, "", "truck/")
		c.start()
		c.checkConverges(5*time.Second, truck)
		truck.stop()
		c.put(10, "truck/a")
		pending := leaffilter.Batch{Prefixes: truck.Read}
		require.NoError(t, pending.AddEntries(&leaffilter.Cache{}, c.entries[1:], nil))
		truck.openStorage()
		require.NoError(t, truck.log.Append([]wal.Entry{pending.TakeEntry()}, wal.HardState{}))
		require.NoError(t, truck.log.Sync())
		truck.stop()
		c.put(10, "truck/b")
		for range 2 { // the second start replays the log
			truck.start()
			c.checkConverges(5*time.Second, truck)
			truck.stop()
		}
	})
}

func TestPrefixChangeForcesSnapshot(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(2, voter)
		truck := c.addNode(leaf, "", "a/")
		c.start()
		c.put(10, "a/old", "b/old")
		c.checkConverges(5*time.Second, truck)

		truck.Read = []string{"a/", "b/"}
		c.commitMembers(c.listMembers())
		c.put(10, "b/new")
		c.checkConverges(2*time.Second, truck)

		// The write after the narrowing is committed before any sender can run.
		truck.Read = []string{"b/"}
		c.commitMembers(c.listMembers())
		c.put(4<<20, "a/secret")
		c.checkConverges(2*time.Second, truck)
		require.Less(t, truck.getReceivedBytes(), uint64(1<<20))
		require.Equal(t, 3, truck.subscriber.GetStatus().SnapshotCount)
	})
}

func TestUpstreamEnforcesItsOwnMemberList(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(2, voter)
		misconfigured, removed := c.addNode(leaf, "", "a/"), c.addNode(follower, "")
		c.start(misconfigured)
		misconfigured.Role = follower
		misconfigured.start()
		c.checkConverges(5*time.Second, removed)
		c.commitMembers(c.members.Members()[:3])
		c.put(10, "a/secret")
		time.Sleep(10 * time.Second)
		require.Less(t, removed.store.Position().LogIndex, c.logIndex)
		require.Nil(t, removed.findUpstream())
		require.Zero(t, misconfigured.store.Position().RaftIndex)
		require.Error(t, misconfigured.subscriber.CheckReadable())
	})
}

func TestDivergedHistoryIsReported(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, depot := c.addNode(voter, ""), c.addNode(follower, "")
		c.start()
		old := source.copyDisk()
		c.put(10, "lost")
		c.checkConverges(5*time.Second, depot)
		source.stop()
		source.disk, c.entries, c.logIndex, c.term = old, c.entries[:1], record.InitialLogIndex, 2
		source.start()
		c.put(10, "other")
		c.waitUntil(10*time.Second, "the follower fails", func() bool { return depot.subscriber.Err() != nil })
		require.ErrorIs(t, depot.subscriber.Err(), ErrDiverged)
		require.Error(t, depot.subscriber.CheckReadable())
	})
}

// A forced recovery from old disks can repeat a term, so the two histories have the same terms and log indexes.
func TestDivergedHistoryWithARepeatedTermIsReported(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, children := c.addNode(voter, ""), []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
		c.start()
		old := source.copyDisk()
		c.put(10, "key/lost")
		c.checkConverges(5*time.Second, children...)
		source.stop()
		time.Sleep(time.Second)
		source.disk, c.entries, c.logIndex = old, c.entries[:1], record.InitialLogIndex
		source.start()
		c.put(10, "key/other")
		c.put(10, "key/later")
		for _, child := range children {
			c.waitUntil(30*time.Second, child.Name+" fails", func() bool { return child.subscriber.Err() != nil })
			require.ErrorIs(t, child.subscriber.Err(), ErrDiverged)
		}
	})
}

func TestBatchWithoutClusterTimeIsNoDivergence(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, children := c.addNode(voter, ""), []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
		c.start()
		c.checkConverges(5*time.Second, children...)
		for _, child := range children {
			child.stop()
		}
		time.Sleep(time.Second)
		c.put(10, "key/timed")
		c.startTime = time.Now() // gives the next batch the time 0, like that of a voter's start
		c.commit(&record.Batch{})
		for range 2 { // the second subscriptions begin at that batch
			for _, child := range children {
				child.stop()
				child.start()
			}
			c.waitUntil(10*time.Second, "the children have the batch", func() bool {
				return !slices.ContainsFunc(children, func(child *testNode) bool {
					return child.store.Position().RaftIndex < source.store.Position().RaftIndex
				})
			})
			time.Sleep(5 * time.Second)
		}
		for _, child := range children {
			require.NoError(t, child.subscriber.Err())
		}
	})
}

func TestOneVoterOfAnotherClusterIsNotFatal(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		voters, depot := c.addNodes(3, voter), c.addNode(follower, "")
		c.start()
		c.checkConverges(5*time.Second, depot)
		for _, node := range voters {
			node.stop()
		}
		c.clusterID = identity.NewClusterID()
		voters[0].start()
		time.Sleep(30 * time.Second)
		require.NoError(t, depot.subscriber.CheckReadable())
	})
}

func TestOneRelayOfAnotherClusterIsNotFatal(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, relays, truck := c.addNode(voter, ""), c.addNodes(2, membership.RoleRelay), c.addNode(leaf, "", "a")
		truck.isRelayOnly, truck.Addresses = true, nil
		c.start()
		c.checkConverges(10*time.Second, truck)
		source.stop()
		relays[0].stop()
		c.clusterID = identity.NewClusterID()
		relays[0].start()
		time.Sleep(30 * time.Second)
		require.NoError(t, truck.subscriber.CheckReadable())

		relays[1].stop()
		relays[1].start()
		c.waitUntil(30*time.Second, "the leaf fails", func() bool { return truck.subscriber.Err() != nil })
		require.ErrorIs(t, truck.subscriber.Err(), ErrDiverged)
		require.ErrorContains(t, truck.subscriber.Err(), "relay "+relays[1].Key.ShortString())
	})
}

func TestLeafSyncsOnlyForItsOwnKeys(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		truck, trusting := c.addNode(leaf, "", "a"), c.addNode(leaf, "", "a")
		trusting.trustsDisk = true
		c.start()
		c.checkConverges(5*time.Second, truck, trusting)
		ownIndex := c.put(10, "a")
		c.checkConverges(time.Second, truck, trusting)
		lastIndex := c.put(10, "b")
		c.checkConverges(time.Second, truck, trusting)
		for node, expectedIndex := range map[*testNode]uint64{truck: ownIndex, trusting: lastIndex} {
			synced := node.copyDisk()
			node.stop()
			c.network.Isolate(node.host)
			node.start()
			c.checkConverges(0, node) // a process restart loses nothing

			node.stop()
			node.disk, node.markerDisk = synced, vfs.NewMem()
			node.start()
			require.Equal(t, expectedIndex, node.store.Position().RaftIndex)
			require.Equal(t, node.trustsDisk, node.subscriber.CheckReadable() == nil)
		}
		c.network.Heal()
		c.checkConverges(10*time.Second, truck, trusting)
	})
}

func TestChildrenLeaveARemovedFollowerAtOnce(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter)
		truck, depot := c.addNode(leaf, "", "a"), c.addNode(follower, "")
		truck.pinnedUpstream = depot.Name
		c.start()
		c.waitUntil(20*time.Second, "the leaf uses the follower", func() bool { return truck.findUpstream() == depot })
		time.Sleep(5 * time.Second)
		c.commitMembers(c.members.Members()[:4])
		c.checkConverges(1500*time.Millisecond, truck)
	})
}

func TestRestoredClusterIsReported(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, readOnly := c.addNode(voter, ""), []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "a")}
		c.start()
		c.checkConverges(5*time.Second, readOnly...)
		source.stop()
		c.clusterID = identity.NewClusterID()
		source.start()
		c.put(10, "a")
		time.Sleep(20 * time.Second)
		for _, node := range readOnly {
			require.ErrorIs(t, node.subscriber.Err(), ErrDiverged)
			require.ErrorContains(t, node.subscriber.CheckReadable(), "restored")
			require.Less(t, node.store.Position().LogIndex, c.logIndex)
		}
	})
}

func TestFeedResumesAfterAddressChange(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, node *testNode) {
		c.network.SetDefaultDelay(40 * time.Millisecond)
		c.start()
		c.checkConverges(10*time.Second, node)
		for trial := range 10 {
			time.Sleep(5*time.Second + time.Duration(trial)*53*time.Millisecond)
			c.network.Roam(node.host, node.host+"x")
			node.host += "x"
			limit := 3 * time.Second
			if isSeen := trial%2 == 0; isSeen {
				limit = time.Second
				node.transport.NotifyNetworkChange([]string{node.host + ":1"})
			}
			startTime := time.Now()
			c.waitForIndex(limit, c.put(10, "truck/0/a"), node)
			t.Logf("resumed after %v, with a limit of %v", time.Since(startTime), limit)
		}
	})
}
