package backfill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// missEvents makes n install a snapshot before and after eventCount events, which only holders commit.
// It returns the log index of the first of them.
func (c *testCluster) missEvents(n *testNode, eventCount int, holders ...*testNode) uint64 {
	c.appendEvents(0, c.voters...)
	if n.Position().RaftIndex == 0 {
		n.installFrom(holders[0])
	}
	firstLogIndex := c.logIndex + 1
	c.appendEvents(eventCount, holders...)
	for _, other := range append([]*testNode{n}, c.voters...) {
		if other.Position() != holders[0].Position() {
			other.installFrom(holders[0])
		}
	}
	return firstLogIndex
}

func (n *testNode) requireCompacted(logIndex uint64) {
	n.cluster.t.Helper()
	_, err := n.FindRaftIndex(logIndex)
	require.Equal(n.cluster.t, protocol.CodeCompacted, protocol.GetCode(err), "%v", err)
}

func TestEveryRoleFillsItsGapWithoutTheLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		nodes := []*testNode{c.voters[2], c.follower, c.leaf}
		c.appendEvents(0, c.voters...)
		c.follower.installFrom(c.voters[0])
		c.leaf.installFrom(c.voters[0])
		c.appendEvents(30, c.voters[0], c.voters[1], c.voters[2], c.follower)
		for range 2 {
			c.appendEvents(300, c.voters[:2]...)
			for _, n := range nodes {
				n.installFrom(c.voters[0])
			}
			c.appendEvents(10, c.voters[0], c.voters[1], c.voters[2], c.follower)
		}
		c.leaf.installFrom(c.voters[0])
		c.leaf.upstream, c.follower.upstream = c.follower.member.Key, c.voters[0].member.Key
		c.startNodes(slices.Concat(c.voters[:2], nodes)...)
		for _, n := range nodes {
			n.waitUntilComplete(2 * time.Second)
			n.requireEventsFrom(0)
		}
		require.Zero(t, c.voters[0].getSentBytes())
	})
}

func TestLeafWithChangedPrefixesCopiesItsLogAgain(t *testing.T) {
	for _, prefixes := range []membership.Prefixes{{leafPrefix, "truck/2/"}, {"truck/2/"}} {
		t.Run(strings.Join(prefixes, ","), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.appendEvents(10, c.voters...)
				firstLogIndex := c.missEvents(c.leaf, 100, c.voters...)
				c.leaf.member.Read = prefixes
				var err error
				c.members, err = c.members.Replace(c.listMembers())
				require.NoError(t, err)
				c.addEntry(&record.Batch{Members: c.members})
				c.missEvents(c.leaf, 100, c.voters...)
				c.startNodes(append([]*testNode{c.leaf}, c.voters...)...)
				c.leaf.waitUntilComplete(2 * time.Second)
				c.leaf.requireEventsFrom(firstLogIndex)
			})
		})
	}
}

func TestLeaderIsTheSourceOfLastResort(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.missEvents(c.voters[1], 100, c.voters[0])
		c.startNodes(c.voters[:2]...)
		c.voters[1].waitUntilComplete(5 * time.Second)
		c.voters[1].requireEventsFrom(0)
	})
}

func TestLeaderSendsOnlyWhatNoOtherPeerHas(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.missEvents(c.follower, 100, c.voters[0])
		c.missEvents(c.follower, 900, c.voters...)
		c.startNodes(c.voters[0], c.follower)
		for _, voter := range c.voters[1:] {
			voter.MarkUnavailable(0, voter.Position().RaftIndex) // so that it copies nothing itself
			c.startNodes(voter)
		}
		c.follower.waitUntilComplete(5 * time.Second)
		c.follower.requireEventsFrom(0)
		require.InEpsilon(t, c.follower.filler.GetStatus().ReceivedBytes/10, c.voters[0].getSentBytes(), 0.2)
	})
}

func TestNewVoterCopiesTheWholeLogNewestFirst(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		added := c.voters[2]
		c.appendEvents(3*firstStepEntryCount, c.voters[:2]...)
		added.installFrom(c.voters[0])
		c.network.SetBandwidth("voter-1", "voter-2", 200<<10)
		c.startNodes(c.voters...)
		time.Sleep(2500 * time.Millisecond)
		require.False(t, added.filler.GetStatus().IsComplete)
		_, err := added.FindRaftIndex(c.logIndex - firstStepEntryCount/2)
		require.NoError(t, err)
		_, err = added.FindRaftIndex(c.logIndex - 3*firstStepEntryCount/2)
		require.ErrorIs(t, err, store.ErrBackfillPending)

		added.waitUntilComplete(time.Minute)
		added.requireEventsFrom(0)
		time.Sleep(oldestInterval)
		require.EqualValues(t, record.InitialLogIndex+1, added.filler.GetOldest().LogIndex)
	})
}

func TestNewVoterStopsAtItsRetentionLimit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const retentionBytes = 512 << 10
		added := c.voters[2]
		added.Options.RetentionBytes = retentionBytes
		added.Reopen(t, added.Options.FS)
		c.appendEvents(20*retentionBytes/eventBytes, c.voters[:2]...)
		added.installFrom(c.voters[0])
		c.startNodes(c.voters...)
		added.waitUntilComplete(10 * time.Second)
		time.Sleep(time.Minute)
		require.Less(t, added.filler.GetStatus().ReceivedBytes, int64(2*retentionBytes))
		require.Greater(t, added.Log.GetHistoryBytes(), int64(retentionBytes*3/4))
		added.requireEventsFrom(added.filler.GetOldest().LogIndex)
	})
}

func TestNewFollowerAndLeafCopyOnlyTheEventOfTheirSnapshot(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(99)
		c.addEntry(&record.Batch{}) // moves only the Raft index
		c.appendEvents(0, c.voters...)
		c.startNodes(c.voters...)
		for _, n := range []*testNode{c.follower, c.leaf} {
			n.installFrom(c.voters[0])
			c.startNodes(n)
			n.waitUntilComplete(time.Second)
			require.Len(t, n.listEvents(), 1)
			n.requireEventsFrom(c.logIndex)
			n.requireCompacted(c.logIndex - 1)
		}
	})
}

func TestFetchResumesFromAnotherSource(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const eventCount = 40_000
		c.missEvents(c.follower, eventCount, c.voters...)
		c.follower.upstream = c.voters[1].member.Key
		c.network.SetBandwidth("voter-1", "follower", 1<<20)
		c.startNodes(append(c.voters, c.follower)...)
		time.Sleep(5 * time.Second)
		require.False(t, c.follower.filler.GetStatus().IsComplete)
		c.voters[1].stop()
		c.follower.waitUntilComplete(10 * time.Second)
		c.follower.requireEventsFrom(0)
		require.Less(t, c.voters[2].getSentBytes(), 0.8*float64(c.follower.filler.GetStatus().ReceivedBytes))
	})
}

func TestGapThatNoVoterHasIsPermanentAtOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		lostLogIndex := c.missEvents(c.leaf, 30, c.voters[0])
		c.voters[0].installFrom(c.voters[1])
		require.NoError(t, c.voters[0].DropHistory(c.voters[0].Position().RaftIndex))
		keptLogIndex := c.missEvents(c.leaf, 30, c.voters...)
		c.startNodes(append(c.voters, c.leaf)...)
		c.leaf.waitUntilComplete(time.Second)
		c.leaf.requireCompacted(lostLogIndex)
		c.leaf.requireEventsFrom(keptLogIndex)
	})
}

func TestGapWaitsForItsOnlyHolder(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		logIndex := c.missEvents(c.follower, 30, c.voters[2])
		c.startNodes(c.voters[0], c.follower)
		time.Sleep(time.Minute)
		_, err := c.follower.FindRaftIndex(logIndex)
		require.ErrorIs(t, err, store.ErrBackfillPending)
		require.Contains(t, c.follower.filler.GetStatus().Error, "waiting for voter-1, voter-2")

		c.startNodes(c.voters[1])
		time.Sleep(time.Minute)
		for _, n := range []*testNode{c.voters[1], c.follower} { // no voter that answers is complete
			_, err = n.FindRaftIndex(logIndex)
			require.ErrorIs(t, err, store.ErrBackfillPending)
		}

		c.startNodes(c.voters[2])
		time.Sleep(time.Minute)
		for _, n := range append(c.voters, c.follower) {
			n.requireEventsFrom(0)
		}
	})
}

func TestHistoryThatTheClusterLostIsDropped(t *testing.T) {
	for name, lostTerm := range map[string]uint64{"another term": 2, "the same term": 1} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.appendEvents(5, append(c.voters, c.follower)...)
				lost := record.Batch{BaseLogIndex: c.logIndex, LastLogIndex: c.logIndex + 2, Changes: []record.Change{{
					Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte("lost"), ModIndex: c.logIndex + 2},
				}}}
				lostEntry := wal.Entry{Index: uint64(len(c.entries) + 1), Term: lostTerm, Data: lost.Encode()}
				require.NoError(t, c.follower.Commit([]wal.Entry{lostEntry}))
				c.appendEvents(1)
				c.term = 3
				c.appendEvents(20, c.voters...)
				c.follower.installFrom(c.voters[0])
				c.startNodes(append(c.voters, c.follower)...)
				c.follower.waitUntilComplete(2 * time.Second)
				c.follower.requireEventsFrom(0)
			})
		})
	}
}

func TestNewVoterCopiesRestoredEventsAndTheirPermanentGap(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.appendEvents(50)
		original := &testNode{Replica: storetest.NewReplica(t, store.Options{}), cluster: c}
		require.NoError(t, original.Commit(c.entries))
		backupEntries, lostLogIndex := slices.Clone(c.entries), c.logIndex+1
		c.logIndex += 1000
		c.appendEvents(1)
		restoreEntry := c.entries[len(c.entries)-1]
		rebase := record.Batch{BaseLogIndex: lostLogIndex - 1, LastLogIndex: c.logIndex}
		require.NoError(t, original.Commit([]wal.Entry{{Index: restoreEntry.Index, Term: c.term, Data: rebase.Encode()}}))
		for _, voter := range c.voters {
			voter.installFrom(original)
		}
		for _, voter := range c.voters[:2] {
			for position, entries := range [][]wal.Entry{backupEntries, {restoreEntry}} {
				writer, err := voter.NewHistoryWriter(entries[0].Index-1, 0, position == 0)
				require.NoError(t, err)
				require.NoError(t, writer.Append(entries))
				require.NoError(t, writer.Commit())
			}
		}
		c.startNodes(c.voters...)
		c.voters[2].waitUntilComplete(time.Second)
		c.voters[2].requireEventsFrom(0)
		c.voters[2].requireCompacted(lostLogIndex)
		require.True(t, c.voters[2].ListRanges()[0].IsEventsOnly)
	})
}

func TestEntryThatOutlastsEverySocketIsCopied(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.missEvents(c.follower, 0, c.voters...)
		value := make([]byte, 400_000)
		_, _ = c.random.Read(value) // never fails
		event := record.KeyValue{Key: []byte("photo"), Value: value}
		c.addEntry(&record.Batch{Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}}})
		c.missEvents(c.follower, 10, c.voters...)
		c.network.UseSmallPackets()
		c.network.SetConnectionRate(c.follower.member.Name, 50_000)
		c.startNodes(append(c.voters, c.follower)...)
		for range 6 {
			time.Sleep(3 * time.Second)
			c.network.Reset(c.follower.member.Name)
		}
		require.True(t, c.follower.filler.GetStatus().IsComplete)
		c.follower.requireEventsFrom(0)
	})
}
