package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// rollBack gives children lostCount entries and stops them. It then restarts source without those, in a later term.
func (c *testCluster) rollBack(source *testNode, lostCount int, children ...*testNode) {
	old, entryCount, logIndex := source.copyDisk(), len(c.entries), c.logIndex
	for range lostCount {
		c.put(10, "key/lost")
	}
	c.checkConverges(5*time.Second, children...)
	for _, child := range children {
		child.stop()
	}
	source.stop()
	source.disk, c.entries, c.logIndex, c.term = old, c.entries[:entryCount], logIndex, c.term+1
	source.start()
}

// requireDivergence starts child, which must fail without having confirmed a read.
func (c *testCluster) requireDivergence(child *testNode) {
	child.start()
	for startTime := time.Now(); child.subscriber.Err() == nil; time.Sleep(testDelay) {
		require.Less(c.t, time.Since(startTime), 30*time.Second, "%s has not failed", child.Name)
		_, err := child.subscriber.ReadIndex(c.t.Context())
		require.Error(c.t, err, "%s confirmed a read", child.Name)
	}
	require.ErrorIs(c.t, child.subscriber.Err(), ErrDiverged)
}

func TestChildWithLostHistoryConfirmsNoRead(t *testing.T) {
	for name, newCount := range map[string]int{"ahead": 1, "level": 10, "behind": 20} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(_ *testing.T, c *testCluster) {
				source, children := c.addNode(voter, ""), []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
				c.start()
				c.rollBack(source, 10, children...)
				for range newCount {
					c.put(10, "key/other")
				}
				for _, child := range children {
					c.requireDivergence(child)
				}
			})
		})
	}
}

func TestLostHistoryIsReportedAfterCompaction(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, children := c.addNode(voter, ""), []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
		absent := c.addNode(follower, "")
		source.retentionBytes = 64 << 10
		c.start()
		c.checkConverges(5*time.Second, absent)
		absent.stop()
		c.rollBack(source, 3, children...)
		boundary := record.TermBoundary{RaftIndex: uint64(len(c.entries) + 1), Term: c.term}
		c.commit(&record.Batch{Changes: []record.Change{{Kind: record.KindSystemPut, KeyValue: boundary.Encode()}}})
		time.Sleep(3 * time.Minute) // a restarted store holds its whole log for a while
		for index := range 16 {
			c.put(1<<16, fmt.Sprint("big", index%2))
		}
		require.Greater(t, source.compactLog(), boundary.RaftIndex+3)
		for _, child := range children {
			c.requireDivergence(child)
		}
		delete(c.expected, "key/lost")
		absent.start()
		c.checkConverges(20*time.Second, absent)
	})
}

// repeatLostTerm gives children a lost write of "key/lost". It then restarts source in the same term and with no term
// boundary, writes newKey at the lost log index, and compacts the log. Two old disks or the first release can do that.
func (c *testCluster) repeatLostTerm(source *testNode, newKey string, children ...*testNode) {
	c.rollBack(source, 1, children...)
	c.term--
	delete(c.expected, "key/lost")
	c.put(10, newKey)
	c.extendAndCompactLog(source)
}

func TestSnapshotRevealsALostHistoryWithRepeatedTerms(t *testing.T) {
	for _, clusterVersion := range []version.Protocol{version.V1, version.V2} {
		for _, newKey := range []string{"key/lost", "key/other"} {
			t.Run(fmt.Sprintf("version=%d/%s", clusterVersion, newKey), func(t *testing.T) {
				runTest(t, func(_ *testing.T, c *testCluster) {
					source := c.addNode(voter, "")
					children := []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
					source.retentionBytes = 64 << 10
					c.start()
					c.commit(&record.Batch{Changes: []record.Change{store.NewClusterVersionChange(clusterVersion, 0)}})
					c.repeatLostTerm(source, newKey, children...)
					for _, child := range children {
						child.start()
						c.waitUntil(30*time.Second, "the child fails", func() bool { return child.subscriber.Err() != nil })
						require.ErrorIs(c.t, child.subscriber.Err(), ErrDiverged)
						// So it has reached no ReadIndex.
						require.Less(c.t, child.store.Position().RaftIndex, getReplayBase(source.store))
					}
				})
			})
		}
	}
}

func TestStagedSnapshotOfLostHistoryIsNotResumed(t *testing.T) {
	for name, newCount := range map[string]int{"ahead": 1, "behind": 10} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(_ *testing.T, c *testCluster) {
				source, depot := c.addNode(voter, ""), c.addNode(follower, "")
				c.start(depot)
				c.preload("big", 3<<20)
				old, entryCount, logIndex := source.copyDisk(), len(c.entries), c.logIndex
				for range 5 {
					c.put(10, "a/lost") // sorts into the first chunk
				}
				c.limitDownlink(depot, 1<<20)
				depot.start()
				c.waitUntil(5*time.Second, "the snapshot starts", func() bool { return getDoneBytes(depot) > 0 })
				depot.stop()
				source.stop()
				source.disk, c.entries, c.logIndex, c.term = old, c.entries[:entryCount], logIndex, c.term+1
				delete(c.expected, "a/lost")
				source.start()
				for range newCount {
					c.put(10, "other")
				}
				depot.start()
				c.checkConverges(30*time.Second, depot)
			})
		})
	}
}

func TestUpstreamThatCannotConfirmItsHistoryStopsNoChild(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		source, depot := c.addNode(voter, ""), c.addNode(follower, "")
		c.start()
		c.rollBack(source, 3, depot)
		for range 5 {
			c.put(10, "key/other")
		}
		source.isCutOff.Store(true)
		depot.start()
		time.Sleep(20 * time.Second)
		require.NoError(t, depot.subscriber.Err())
	})
}

func TestReadIndexBelowTheAppliedIndexEndsTheSubscription(t *testing.T) {
	queue := newReadQueue()
	queue.unsent = &readBatch{done: make(chan struct{})}
	id, _ := queue.takeRequest(100)
	require.ErrorContains(t, queue.handleReply(readReply{id: id, raftIndex: 99}), "has applied raft index 100")
	require.NoError(t, queue.handleReply(readReply{id: id, raftIndex: 100}))
}

// extendAndCompactLog makes source drop every entry that is committed so far.
func (c *testCluster) extendAndCompactLog(source *testNode) {
	lastIndex := c.lastIndex.Load()
	time.Sleep(3 * time.Minute) // a restarted store holds its whole log for a while
	for index := range 16 {
		c.put(1<<16, fmt.Sprint("big", index%2))
	}
	require.Greater(c.t, source.compactLog(), lastIndex)
}

func TestHealthyChildSurvivesAContradictingSnapshot(t *testing.T) {
	for name, test := range map[string]struct {
		firstLostKey    string
		termIncrement   uint64
		upstreamVersion version.Protocol
		confirmsReads   bool
	}{
		"lower term":                 {"other", 1, version.Current, false},
		"lower term, older upstream": {"other", 1, version.V2, false},
		"lower term, another value":  {"key/a", 1, version.Current, false},
		"same term, another value":   {"key/a", 0, version.Current, false},
		"one current upstream":       {"key/a", 0, version.Current, true},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *testCluster) {
				healthy, wrong, child := c.addNode(voter, ""), c.addNode(voter, ""), c.addNode(leaf, "", "key/")
				wrong.retentionBytes, wrong.maxVersion = 64<<10, test.upstreamVersion
				c.start(child)
				healthy.stop()
				entryCount, logIndex := len(c.entries), c.logIndex
				c.put(10, test.firstLostKey)
				c.put(10, "key/lost")
				c.extendAndCompactLog(wrong)
				wrong.stop()
				c.entries, c.logIndex, c.term = c.entries[:entryCount], logIndex, c.term+test.termIncrement
				clear(c.expected)
				healthy.start()
				c.put(10, "key/a")
				child.start()
				c.checkConverges(20*time.Second, child)
				expected := child.store.Position()

				healthy.stop()
				wrong.isCutOff.Store(!test.confirmsReads)
				wrong.start()
				time.Sleep(time.Minute)
				require.NoError(t, child.subscriber.Err())
				require.Equal(t, expected, child.store.Position())
				require.Equal(t, wrong.Key, child.subscriber.GetStatus().LastUpstream)

				wrong.isCutOff.Store(true)
				healthy.start()
				c.put(10, "key/b")
				c.checkConverges(time.Minute, child)
			})
		})
	}
}

func TestTwoCurrentUpstreamsRevealALostHistory(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCluster) {
		first, second, child := c.addNode(voter, ""), c.addNode(voter, ""), c.addNode(leaf, "", "key/")
		first.retentionBytes = 64 << 10
		c.start(second)
		c.checkConverges(20*time.Second, child)
		c.repeatLostTerm(first, "key/lost", child)
		second.disk = first.copyDisk()
		second.start()
		child.start()
		c.waitUntil(30*time.Second, "the child fails", func() bool { return child.subscriber.Err() != nil })
		require.ErrorIs(t, child.subscriber.Err(), ErrDiverged)
		require.ErrorIs(t, child.subscriber.Err(), store.ErrHeldValuesDiffer)
	})
}

func TestSnapshotRevealsALostHistoryAfterAnUpgrade(t *testing.T) {
	for _, lostCount := range []int{1, 10} {
		for termIncrement := range uint64(2) {
			t.Run(fmt.Sprintf("lost=%d/term increment=%d", lostCount, termIncrement), func(t *testing.T) {
				runTest(t, func(t *testing.T, c *testCluster) {
					source := c.addNode(voter, "")
					children := []*testNode{c.addNode(follower, ""), c.addNode(leaf, "", "key/")}
					source.retentionBytes = 64 << 10
					c.start()
					c.rollBack(source, lostCount, children...)
					c.term--
					c.put(20, "key/lost")
					c.term += termIncrement
					c.commit(&record.Batch{Changes: []record.Change{store.NewClusterVersionChange(version.V2, 0)}})
					for range lostCount {
						c.put(10, "other")
					}
					c.extendAndCompactLog(source)
					for _, child := range children {
						child.start()
						c.waitUntil(30*time.Second, "the child fails", func() bool { return child.subscriber.Err() != nil })
						require.ErrorIs(t, child.subscriber.Err(), ErrDiverged)
						require.Less(t, child.store.Position().RaftIndex, getReplayBase(source.store))
					}
				})
			})
		}
	}
}
