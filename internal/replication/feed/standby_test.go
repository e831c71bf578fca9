package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// startBusyLeaf starts three voters and a leaf with an 80 ms round trip, which gets 50 of 200 writes a second.
func (c *testCluster) startBusyLeaf() (truck *testNode, stopLoad func()) {
	c.addNodes(3, voter)
	truck = c.addNode(leaf, "", "truck/0/")
	c.network.SetDefaultDelay(500 * time.Microsecond)
	c.network.SetAccessDelay(truck.host, churnLeafDelay)
	c.useFastDisks()
	c.start()
	c.checkConverges(10*time.Second, truck)
	stopLoad = c.startLoad(5*time.Millisecond, 4, 100)
	c.waitUntil(20*time.Second, "the leaf has a standby", func() bool {
		return truck.subscriber.GetStatus().NeighborCount == 1
	})
	time.Sleep(time.Second)
	return truck, stopLoad
}

// getMaxLag returns the longest time for which node lacked a committed entry within duration.
func (c *testCluster) getMaxLag(node *testNode, duration time.Duration) (maxLag time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		maxLag = max(maxLag, time.Since(c.startTime)-node.store.Position().ClusterTime)
	}
	return maxLag
}

// checkEachChangeOnce compares the changes in the log of a leaf with those committed after its snapshot.
func (c *testCluster) checkEachChangeOnce(node *testNode) {
	baseIndex, _ := node.log.Base()
	var expected, actual []uint64
	for _, entry := range c.entries[baseIndex:] {
		batch, _, err := record.DecodeMetadata(entry.Data)
		require.NoError(c.t, err)
		for _, change := range batch.Changes {
			if !change.Kind.IsSystem() && node.Read.ContainsKey(change.Key) {
				expected = append(expected, change.ModIndex)
			}
		}
	}
	for _, change := range listChanges(c.t, node.log) {
		actual = append(actual, change.ModIndex)
	}
	require.Equal(c.t, expected, actual)
}

func TestBusyLeafPullsFromItsStandbyWhileItsVoterFails(t *testing.T) {
	t.Parallel()
	faults := map[string]func(c *testCluster, upstream, truck *testNode, isActive bool){
		"it applies nothing": func(_ *testCluster, upstream, _ *testNode, isActive bool) {
			upstream.isCutOff.Store(isActive)
		},
		"its messages are late": func(c *testCluster, upstream, truck *testNode, isActive bool) {
			c.network.SetDelay(upstream.host, truck.host, map[bool]time.Duration{true: 500 * time.Millisecond}[isActive])
		},
		"it is cut off": func(c *testCluster, upstream, _ *testNode, isActive bool) {
			if isActive {
				c.network.Isolate(upstream.host)
			} else {
				c.network.Rejoin(upstream.host)
			}
		},
	}
	for name, setFault := range faults {
		for _, duration := range []time.Duration{700 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(name, "/", duration), func(t *testing.T) {
				runTest(t, func(t *testing.T, c *testCluster) {
					truck, stopLoad := c.startBusyLeaf()
					require.Less(t, c.getMaxLag(truck, 2*time.Second), 100*time.Millisecond)
					require.Zero(t, truck.subscriber.GetStatus().PullCount)

					upstream := truck.findUpstream()
					setFault(c, upstream, truck, true)
					maxLag := c.getMaxLag(truck, duration)
					setFault(c, upstream, truck, false)
					maxLag = max(maxLag, c.getMaxLag(truck, 5*time.Second))
					t.Logf("maximum lag: %v", maxLag)
					require.Less(t, maxLag, 220*time.Millisecond)
					require.Zero(t, truck.subscriber.GetStatus().PullSource)
					stopLoad()
					c.checkConverges(time.Second, truck)
					c.checkEachChangeOnce(truck)
				})
			})
		}
	}
}

func TestStaleStandbyAcceptsPullsOnlyWhileItReceivesNewEntries(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter)
		depot := c.addNode(follower, "")
		c.useFastDisks()
		c.start()
		c.checkConverges(10*time.Second, depot)
		stopLoad := c.startLoad(5*time.Millisecond, 4, 100)
		defer stopLoad()
		c.waitUntil(20*time.Second, "the follower has a neighbor", func() bool {
			return depot.subscriber.GetStatus().NeighborCount > 0
		})
		// The probe has the follower's entries, and a staleness that no heartbeat lowers.
		checkPullAt := func(staleness time.Duration) *refusal {
			probe := &Server{config: depot.server.config, origin: depot.server.origin, freshness: newFreshness()}
			probe.freshness.advance(probe.freshness.getClock() - staleness)
			require.True(t, probe.isStale())
			return probe.checkPull(leaf, 0)
		}
		require.Nil(t, checkPullAt(5*time.Second))
		require.NotNil(t, checkPullAt(maxPullStaleness+time.Second))
		stopLoad()
		time.Sleep(2 * heartbeatInterval)
		require.NotNil(t, checkPullAt(5*time.Second))
	})
}

func TestSilentSourceIsNotReplacedByAnotherSilentOne(t *testing.T) {
	selector, startTime := newSourceSelector(follower), time.Now()
	getNoBytes := func() int64 { return 0 }
	upstream := newSource(identity.Key{1}, follower, getNoBytes)
	neighbor := newSource(identity.Key{2}, follower, getNoBytes)
	selector.setUpstream(upstream, startTime)
	selector.addNeighbor(neighbor)
	announced, position := announcement{raftIndex: 2, isAvailable: true}, store.Position{RaftIndex: 1}
	selector.observeAnnouncement(upstream, announced, startTime)
	selector.observeAnnouncement(neighbor, announced, startTime)
	now := startTime.Add(2 * silenceDelay)
	selector.updateSelection(position, now)
	require.True(t, selector.isSelected(upstream))
	selector.observeAnnouncement(neighbor, announced, now)
	selector.updateSelection(position, now)
	require.True(t, selector.isSelected(neighbor))
}

func TestLeafWithFewChangesHasNoStandby(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		truck, stopLoad := c.startBusyLeaf()
		stopLoad()
		defer c.startLoad(25*time.Millisecond, 40, 100)()
		time.Sleep(busyDuration + 3*busyWindow)
		for _, node := range c.nodes[:3] {
			require.Zero(t, node.server.GetStatus().StandbyCount)
		}
		const duration = 5 * time.Second
		startIndex := truck.store.Position().RaftIndex
		time.Sleep(duration)
		entries, err := truck.log.Read(startIndex+1, truck.store.Position().RaftIndex, 1<<30)
		require.NoError(t, err)
		require.Less(t, len(entries), int(duration/leafIndexInterval)*3/2)
	})
}

func TestStandbyStopsAtAChangeOfTheGrant(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		truck, stopLoad := c.startBusyLeaf()
		upstream, oldFilter := truck.findUpstream(), truck.store.Filter()
		upstream.isCutOff.Store(true)
		c.waitUntil(time.Second, "the leaf pulls", func() bool { return !truck.subscriber.GetStatus().PullSource.IsZero() })
		truck.Read = []string{"truck/1/"}
		c.commitMembers(c.listMembers())
		c.put(10, "truck/0/secret")
		for range 500 {
			_, isFound, _ := truck.store.Get([]byte("truck/0/secret"), store.Query{})
			require.False(t, isFound)
			time.Sleep(testDelay)
		}
		upstream.isCutOff.Store(false)
		stopLoad()
		c.put(10, "truck/1/a")
		c.checkConverges(10*time.Second, truck)
		late := []wal.Entry{{Index: c.lastIndex.Load() + 1, Term: c.term}}
		require.ErrorContains(t, truck.subscriber.receiver.replica.commitPulled(late, oldFilter), "prefixes have changed")
	})
}

func TestCoalescedEntriesAreTrimmedOnlyWithinOneHistory(t *testing.T) {
	newEntry := func(raftIndex, term, baseLogIndex, lastLogIndex uint64) wal.Entry {
		batch := record.Batch{BaseLogIndex: baseLogIndex, LastLogIndex: lastLogIndex}
		var spans record.Attribution
		for logIndex := baseLogIndex + 1; logIndex <= lastLogIndex; logIndex++ {
			name := fmt.Sprint(logIndex)
			event := record.KeyValue{Key: []byte(name), Value: []byte(name), ModIndex: logIndex}
			batch.Changes = append(batch.Changes, record.Change{Kind: record.KindEvent, KeyValue: event})
			stamp := record.Stamp{Writer: name, UnixMillis: int64(logIndex)}
			spans = append(spans, record.Span{Stamp: stamp, LastIndex: logIndex, ClockRunBase: 3})
		}
		batch.AddAttribution(spans)
		return wal.Entry{Index: raftIndex, Term: term, Data: batch.Encode()}
	}
	position := store.Position{RaftIndex: 10, Term: 2, LogIndex: 20}
	received := []wal.Entry{
		newEntry(7, 1, 10, 15), newEntry(12, 2, 15, 24), newEntry(11, 2, 20, 22), newEntry(13, 2, 22, 24),
		newEntry(14, 3, 24, 25),
	}
	trimmed, err := trimCoalesced(slices.Clone(received), position)
	require.NoError(t, err)
	require.Equal(t, []wal.Entry{newEntry(12, 2, 20, 24), newEntry(13, 2, 24, 24), received[4]}, trimmed)

	for name, entry := range map[string]wal.Entry{
		"a later term before the position": newEntry(9, 3, 15, 19),
		"an earlier term at the position":  newEntry(10, 1, 15, 20),
		"an overlap across two terms":      newEntry(12, 3, 15, 24),
		"a lower log index":                newEntry(12, 2, 15, 19),
	} {
		_, err := trimCoalesced([]wal.Entry{entry}, position)
		require.Error(t, err, name)
	}
}

func TestStandbyAnnouncesOnlyOwnChanges(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		truck, stopLoad := c.startBusyLeaf()
		stopLoad()
		ownIndex := c.put(10, "truck/0/last")
		for range 200 {
			time.Sleep(5 * time.Millisecond)
			c.put(10, "truck/1/other")
		}
		sources := truck.subscriber.receiver.sources
		sources.update(func() { require.Equal(t, ownIndex, sources.neighbors[0].announced.raftIndex) })
		require.Zero(t, truck.subscriber.GetStatus().PullCount)
		c.checkConverges(time.Second, truck)
		c.checkEachChangeOnce(truck)
	})
}

func TestLeafOnARemoteFeedServerDrawsItsStandbyFromAThirdSite(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNodes(3, voter, testSites...)
		servers := c.addFeedServers(6)
		truck := c.addNodes(1, leaf, testSites...)[0]
		c.useFastDisks()
		c.start(slices.DeleteFunc(slices.Clone(servers), func(server *testNode) bool { return server.Site != truck.Site })...)
		c.waitUntil(time.Minute, "the leaf is live on a feed server", func() bool {
			upstream := truck.findUpstream()
			return upstream != nil && upstream.FeedServer && truck.subscriber.GetStatus().State == StateLive
		})
		receiver := truck.subscriber.receiver
		for range 100 {
			neighbors := &neighborSet{receiver: receiver, exclusions: map[identity.Key]time.Time{}}
			key, isFound := neighbors.drawNeighbor(0)
			require.True(t, isFound)
			require.NotContains(t, []string{truck.Site, truck.findUpstream().Site}, receiver.getMembers().FindByKey(key).Site)
		}
	})
}
