package consensus

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

func TestDroppedProposalEndsLeadership(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		leadership := leader.getLeadership()
		twoRemoved, err := c.founders.Replace([]membership.Member{*c.founders.FindByKey(leader.key)})
		require.NoError(c.t, err)
		accepted := leader.propose()
		dropped := c.history.propose(leadership, leader.store, twoRemoved, 0)
		dependent := c.history.propose(leadership, leader.store, nil, 0)
		<-leadership.Done()
		next, err := leader.node.WaitForLeadership(context.Background())
		require.NoError(c.t, err)
		require.Len(c.t, accepted, 1, "the next leadership began before the accepted proposal was applied")
		require.Equal(c.t, leadership.Term(), next.Term())
		require.NoError(c.t, <-accepted)
		require.ErrorIs(c.t, <-dropped, ErrNotApplied)
		require.ErrorIs(c.t, <-dependent, ErrNotApplied)
		c.verify()
	})
}

func TestNewLeaderAppliesEarlierTermsFirst(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		for _, v := range others {
			c.network.SetBlocked(v.name, leader.name, true) // they get the entry, but it cannot commit
		}
		expected, outcome := leader.store.Position().LogIndex+1, leader.propose()
		successor := c.waitForLeader(others)
		require.Equal(c.t, expected, successor.store.Position().LogIndex)
		require.ErrorIs(c.t, <-outcome, ErrUnknown)
		c.network.Heal()
		c.verify()
	})
}

func TestReplacedEntriesAreNeverAcknowledged(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		const count = 500
		// The old leader's appends and the acknowledgements of its successor's entries
		// are held, and arrive after the partition heals.
		c.isolate(leader)
		for range count {
			leader.propose()
		}
		c.waitForLeader(exclude(c.voters, leader)).commitWrites(count)
		c.network.Heal()
		c.verify()
		require.Equal(c.t, count, c.history.countOutcomes(ErrUnknown))
	})
}

func TestLeaderDoesNotCountItsUnsyncedEntry(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runStartedCluster(t, voterCount, func(c *testCluster, leader *testVoter) {
				if voterCount > 1 {
					exclude(c.voters, leader)[0].kill() // leaves exactly a quorum
				}
				leader.commitWrites(1)
				time.Sleep(100 * time.Millisecond)
				commitIndex := leader.node.GetStatus().CommitIndex
				leader.isSyncStalled.Store(true)
				outcome := leader.propose()
				time.Sleep(2 * time.Second)
				require.Empty(c.t, outcome)
				require.Equal(c.t, commitIndex, leader.node.GetStatus().CommitIndex)
				require.ErrorIs(c.t, <-outcome, ErrUnknown)
				leader.cutPower()
				startVoters(exclude(c.voters, c.getRunning()...))
				c.verify()
			})
		})
	}
}

func TestFollowerDoesNotAcknowledgeUnsyncedEntry(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		others[0].kill()
		others[1].isSyncStalled.Store(true)
		outcome := leader.propose()
		time.Sleep(2 * time.Second)
		require.Empty(c.t, outcome)
		others[1].isSyncStalled.Store(false)
		require.NoError(c.t, <-outcome)
	})
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		leader.isSyncFailing.Store(true)
		require.ErrorIs(c.t, <-leader.propose(), ErrUnknown)
		<-leader.node.Failed()
		require.ErrorIs(c.t, leader.node.Err(), errorfs.ErrInjected)
		leader.crash(0)
		leader.start()
		c.verify()
	})
}

func TestShutdownFinishesProposalsAndHandsOver(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		const count = 500
		leadership := leader.getLeadership()
		for range count {
			leader.propose()
		}
		require.NoError(c.t, leader.node.Shutdown(context.Background()))
		require.Equal(c.t, count, c.history.countOutcomes(nil))
		require.Less(c.t, c.waitUntil("a successor leads", func() bool { return findLeader(c.voters) != nil }), 50*time.Millisecond)
		require.ErrorIs(c.t, <-c.history.propose(leadership, leader.store, nil, 0), ErrNotApplied)
		_, err := leader.node.ReadIndex(context.Background())
		require.ErrorIs(c.t, err, ErrStopped)
		leader.cutPower()
		c.verify()
	})
}

func TestShutdownWithStuckDiskAnswersEveryWaiter(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		leader.isSyncStalled.Store(true)
		outcome := leader.propose()
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		require.ErrorIs(c.t, leader.node.Shutdown(ctx), context.DeadlineExceeded)
		require.Len(c.t, outcome, 1)
		require.ErrorIs(c.t, <-outcome, ErrUnknown)
		leader.cutPower()
		c.verify()
	})
}

func TestSoleVoterReadsItsWritesAfterRestart(t *testing.T) {
	runStartedCluster(t, 1, func(c *testCluster, leader *testVoter) {
		leader.commitWrites(1) // its commit index is not synced yet
		expected := leader.store.Position().RaftIndex
		leader.cutPower()
		leader.start()
		require.Less(c.t, leader.store.Position().RaftIndex, expected)
		require.Error(c.t, leader.node.CheckReadable())
		for {
			if index, err := leader.node.ReadIndex(context.Background()); err == nil {
				require.GreaterOrEqual(c.t, index, expected)
				return
			}
			time.Sleep(testSyncDelay / 4)
		}
	})
}

func TestLeaderWaitsForALaggingQuorumMemberThatProgresses(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		slowNode, leadership := others[0].node, leader.getLeadership()
		others[0].transport.Handle(transport.StreamRaftAppend, func(stream *transport.Stream) {
			for frameType, payload, err := stream.ReadFrame(); err == nil; frameType, payload, err = stream.ReadFrame() {
				m, err := core.DecodeMessage(frameType, payload)
				assert.NoError(c.t, err)
				select {
				case <-time.After(100 * time.Millisecond):
					slowNode.inbox <- envelope{m, stream.Peer(), stream.PeerBootID(), 0}
					slowNode.loop.step()
				case <-slowNode.ctx.Done():
					return
				}
			}
		})
		c.network.Reset(others[0].name)
		time.Sleep(time.Second)
		for range 80 {
			leader.commitWrites(1)
		}
		others[1].kill()
		startTime := time.Now()
		require.NoError(c.t, <-leader.propose())
		require.Greater(c.t, time.Since(startTime), 6*time.Second, "the backlog must outlast maxStallTicks")
		leader.requireLeadership(leadership)
	})
}
