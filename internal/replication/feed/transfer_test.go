package feed

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func (c *testCluster) limitDownlink(node *testNode, bytesPerSecond int) {
	for _, source := range c.nodes {
		c.network.SetBandwidth(source.host, node.host, bytesPerSecond)
	}
}

// compactLog runs the store's retention, and returns the new base of the log.
func (n *testNode) compactLog() uint64 {
	require.NoError(n.cluster.t, n.store.Maintain(n.cluster.t.Context()))
	baseIndex, _ := n.log.Base()
	return baseIndex
}

// useFastDisks gives up copyDisk, for which each sync copies the whole file.
func (c *testCluster) useFastDisks() {
	for _, node := range c.nodes {
		node.disk = vfs.NewMem()
	}
}

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}

func getDoneBytes(node *testNode) int64 {
	if progress := node.subscriber.GetStatus().CatchUp; progress != nil {
		return progress.DoneBytes
	}
	return 0
}

func TestSnapshotResumesAfterEachInterruption(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		const totalBytes = 12 << 20
		c.addNodes(3, voter)
		node := c.addNode(leaf, "", "truck/")
		c.useFastDisks()
		c.start(node)
		c.preload("truck/0/big", totalBytes)
		c.limitDownlink(node, 1<<20)
		stopLoad := c.startLoad(100*time.Millisecond, 1, 100)
		defer stopLoad()
		node.start()
		for _, interrupt := range []func(){
			func() { c.network.Reset(node.host) },
			func() { c.network.BlackHole(node.host) },
			func() { node.stop(); node.start() },
			func() { upstream := node.findUpstream(); upstream.stop(); upstream.start() },
		} {
			before := getDoneBytes(node)
			c.waitUntil(10*time.Second, "the snapshot advances", func() bool { return getDoneBytes(node) > before })
			before = getDoneBytes(node)
			interrupt()
			c.waitUntil(10*time.Second, "the snapshot continues", func() bool { return getDoneBytes(node) != 0 && getDoneBytes(node) != before })
			require.Greater(t, getDoneBytes(node), before)
		}
		time.Sleep(2500 * time.Millisecond)
		progress := node.subscriber.GetStatus().CatchUp
		require.InEpsilon(t, totalBytes, progress.TotalBytes, 0.2)
		require.InEpsilon(t, 1<<20, progress.BytesPerSecond, 0.3)
		require.Positive(t, progress.SecondsLeft)
		stopLoad()
		c.checkConverges(10*time.Second, node)
		require.Equal(t, 1, node.subscriber.GetStatus().SnapshotCount)
	})
}

func TestCompactionDuringSnapshotCausesNoSecondOne(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		source, depot := c.addNode(voter, ""), c.addNode(follower, "")
		source.retentionBytes = 4 << 20
		c.useFastDisks()
		c.start(depot)
		c.preload("big", 8<<20)
		startIndex := c.lastIndex.Load()
		require.NotZero(t, source.compactLog())
		c.limitDownlink(depot, 2<<20)
		depot.start()
		c.waitUntil(5*time.Second, "the snapshot starts", func() bool { return getDoneBytes(depot) > 0 })
		firstChunkBytes := getDoneBytes(depot)
		c.network.Isolate(depot.host)
		time.Sleep(snapshot.ResumeTimeout / 2)
		c.preload("big", 6<<20)
		require.LessOrEqual(t, source.compactLog(), startIndex)
		c.network.Heal()
		c.waitUntil(30*time.Second, "the snapshot continues", func() bool { return getDoneBytes(depot) != 0 })
		require.Greater(t, getDoneBytes(depot), firstChunkBytes+1<<16, "the transfer restarted")
		c.checkConverges(20*time.Second, depot)
		require.Equal(t, 1, depot.subscriber.GetStatus().SnapshotCount)

		time.Sleep(snapshot.ResumeTimeout / 2)
		c.put(10, "a")
		require.Greater(t, source.compactLog(), startIndex, "the hold must end")
	})
}

func TestSnapshotWaitsForTheUpstreamThatCanResumeIt(t *testing.T) {
	skipUnderRace(t)
	for name, isReturning := range map[string]bool{"sender returns": true, "sender is gone": false} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				others, sender, depot := c.addNodes(6, voter, "A"), c.addNode(voter, "B"), c.addNode(follower, "B")
				for _, other := range others {
					other.retentionBytes = 1 << 20
				}
				c.useFastDisks()
				c.start(depot)
				c.preload("big", 6<<20)
				c.limitDownlink(depot, 2<<20)
				depot.start()
				c.waitUntil(5*time.Second, "the snapshot advances", func() bool { return getDoneBytes(depot) > 2<<20 })
				require.NotNil(t, depot.transport.Members(), "an empty node must know who may ask for its status")
				depot.stop()
				sender.stop()
				startIndex := c.lastIndex.Load()
				c.preload("big", 2<<20)
				for _, other := range others {
					require.Greater(t, other.compactLog(), startIndex)
				}
				depot.start()
				time.Sleep(minResumeDelay - 3*time.Second)
				refusals := others[1].server.metrics.refusals // the first is the leader, which is asked late
				refusalCount := readCounter(t, refusals)
				time.Sleep(2 * time.Second)
				require.Equal(t, refusalCount, readCounter(t, refusals), "a voter that cannot resume the snapshot was asked again")
				require.Nil(t, depot.findUpstream())
				if isReturning {
					sender.start()
					c.put(10, "a")
				}
				c.waitUntil(10*time.Second, "the snapshot continues", func() bool { return getDoneBytes(depot) != 0 })
				require.Equal(t, isReturning, getDoneBytes(depot) > 2<<20)
				c.checkConverges(10*time.Second, depot)
			})
		})
	}
}

func TestReturningNodeGetsTheSmallerTransfer(t *testing.T) {
	skipUnderRace(t)
	t.Run("version 2", func(t *testing.T) { checkReturningNode(t, version.V2) })
	t.Run("current version", func(t *testing.T) { checkReturningNode(t, version.Current) })
}

func checkReturningNode(t *testing.T, clusterVersion version.Protocol) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, depot := c.addNode(voter, ""), c.addNode(follower, "")
		c.useFastDisks()
		c.start()
		c.commit(&record.Batch{Changes: []record.Change{store.NewClusterVersionChange(clusterVersion, 0)}})
		c.preload("cold", 4<<20)
		c.checkConverges(10*time.Second, depot)
		checkReturn := func(expectedSnapshots int, maxBytes uint64, write func()) {
			depot.stop()
			time.Sleep(time.Minute)
			write()
			depot.start()
			c.checkConverges(10*time.Second, depot)
			require.Equal(t, expectedSnapshots, depot.subscriber.GetStatus().SnapshotCount)
			require.Less(t, depot.getReceivedBytes(), maxBytes)
		}
		checkReturn(0, 2<<20, func() { c.preload("hot", 1<<20) })
		checkReturn(1, 2<<20, func() {
			c.deleteKey("cold0")
			for range 18 {
				c.preload("hot", 1<<20)
			}
		})
		checkReturn(1, 4<<20, func() { // the log no longer reaches back
			source.stop()
			source.retentionBytes = 1 << 20
			source.start()
			time.Sleep(3 * time.Minute) // a restarted store holds its whole log for a while
			lastIndex := c.lastIndex.Load()
			c.preload("hot", 3<<20)
			require.Greater(t, source.compactLog(), lastIndex)
		})
	})
}

func TestFollowerReplaysABacklogSmallerThanItsState(t *testing.T) {
	skipUnderRace(t)
	runTest(t, func(t *testing.T, c *testCluster) {
		c.addNode(voter, "")
		depot := c.addNode(follower, "")
		c.useFastDisks()
		c.start()
		c.preload("cold", 24<<20)
		c.checkConverges(10*time.Second, depot)
		depot.stop()
		time.Sleep(time.Minute)
		for range 18 {
			c.preload("hot", 1<<20)
		}
		depot.start()
		c.checkConverges(10*time.Second, depot)
		require.Zero(t, depot.subscriber.GetStatus().SnapshotCount)
	})
}

func TestSlowChildIsReportedAndDelaysNobody(t *testing.T) {
	runTestForRoles(t, func(t *testing.T, c *testCluster, slow *testNode) {
		c.nodes = c.nodes[2:]
		fast := c.addNode(leaf, "", "truck/")
		c.useFastDisks()
		c.start()
		c.checkConverges(5*time.Second, slow, fast)
		c.limitDownlink(slow, 100<<10)
		stopLoad := c.startLoad(100*time.Millisecond, 1, 40<<10)
		defer stopLoad()
		c.waitUntil(time.Minute, "the slow node reports its link", func() bool {
			time.Sleep(time.Second)
			if fast.findUpstream() != slow {
				c.waitForIndex(250*time.Millisecond, c.put(10, "truck/probe"), fast)
			}
			progress := slow.subscriber.GetStatus().CatchUp
			return progress != nil && progress.IsTooSlow
		})
		stopLoad()
		c.limitDownlink(slow, 0)
		c.checkConverges(time.Minute, slow, fast)
		c.waitUntil(2*time.Second, "the node is live", func() bool { return slow.subscriber.GetStatus().State == StateLive })
	})
}

// runCatchUp runs a CatchUp on a voter that was not started, until it has the last entry.
func (c *testCluster) runCatchUp(node *testNode) (status Status, received []wal.Entry) {
	_, seeds := node.listSeeds()
	catchUp := NewCatchUp(CatchUpConfig{Transport: node.transport, Log: node.log, Store: node.store, Seeds: seeds, Logger: quietLogger})
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- catchUp.Run(ctx, CatchUpHooks{AfterApply: func(entries []wal.Entry) error {
			received = append(received, entries...)
			return nil
		}})
	}()
	c.checkConverges(time.Second, node)
	cancel()
	require.ErrorIs(c.t, <-result, context.Canceled)
	return catchUp.GetStatus(), received
}

func TestVoterCatchUp(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		leader, node := c.addNode(voter, ""), c.addNode(voter, "")
		node.isCutOff.Store(true)
		c.start(node)
		c.put(10, "a")
		node.openStorage()
		node.startTransport()
		require.NoError(t, node.log.Append(nil, wal.HardState{Term: 9, Vote: 2}))
		status, _ := c.runCatchUp(node)
		require.Equal(t, 1, status.SnapshotCount)

		// An entry that the voter already has is applied, and the suffix after it survives.
		c.put(10, "b")
		suffix := wal.Entry{Index: 4, Term: 1, Data: (&record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex}).Encode()}
		require.NoError(t, node.log.Append([]wal.Entry{c.entries[2], suffix, {Index: 5, Term: 1}}, wal.HardState{}))
		_, received := c.runCatchUp(node)
		require.Equal(t, c.entries[2:], received)
		lastIndex, _ := node.log.Last()
		require.EqualValues(t, 5, lastIndex)

		// A conflict replaces the suffix, even while the source has no quorum.
		c.term = 2
		c.put(10, "c")
		leader.isCutOff.Store(true)
		time.Sleep(5 * time.Second)
		_, received = c.runCatchUp(node)
		require.Equal(t, c.entries[3:], received)
		lastIndex, lastTerm := node.log.Last()
		require.Equal(t, [2]uint64{4, 2}, [2]uint64{lastIndex, lastTerm})
		require.Equal(t, wal.HardState{Term: 9, Vote: 2, Commit: 4}, node.log.HardState())
	})
}
