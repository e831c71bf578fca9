package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// Durations in this package's tests are fake time, which the machine's load does not affect.

func TestClusterSizes(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 4, 15} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			if race.IsEnabled && voterCount > 4 {
				t.Skip("its connections take 10 s of CPU under the race detector")
			}
			runStartedCluster(t, voterCount, func(c *testCluster, leader *testVoter) {
				c.history.isLoaded.Store(true)
				time.Sleep(300 * time.Millisecond)
				leader.kill()
				leader.start()
				time.Sleep(time.Second)
				c.verify()
			})
		})
	}
}

func runSitedCluster(t *testing.T, test func(c *testCluster)) {
	t.Parallel()
	runCluster(t, 7, 1, func(c *testCluster) {
		c.placeInSites()
		startVoters(c.voters)
		c.waitUntilReadable(c.voters)
		c.history.isLoaded.Store(true)
		test(c)
		c.verify()
	})
}

func TestFailoverTime(t *testing.T) {
	runSitedCluster(t, func(c *testCluster) {
		var gaps []time.Duration
		for trial := range *trialCount {
			leader := c.waitForLeader(c.voters)
			time.Sleep(200*time.Millisecond + time.Duration(c.random.IntN(30))*time.Millisecond)
			start := time.Now()
			switch trial % 3 {
			case 0:
				leader.kill()
			case 1:
				c.isolate(leader)
			default: // it can send but not receive
				for _, v := range c.voters {
					c.network.SetBlocked(v.name, leader.name, true)
				}
			}
			c.waitForLeader(exclude(c.voters, leader))
			time.Sleep(100 * time.Millisecond)
			gaps = append(gaps, c.history.getLongestGap(start))
			c.network.Heal()
			if leader.process == nil {
				leader.start()
			}
			c.waitUntil("the old leader follows", func() bool {
				return !leader.node.GetStatus().Leader.IsZero() && leader.node.GetStatus().State == StateFollower
			})
		}
		slices.Sort(gaps)
		c.t.Logf("gap in %d trials: median %v, p90 %v, maximum %v", len(gaps), gaps[len(gaps)/2], gaps[len(gaps)*9/10], gaps[len(gaps)-1])
		require.Less(c.t, gaps[len(gaps)/2], 700*time.Millisecond)
		require.Less(c.t, gaps[len(gaps)-1], 1500*time.Millisecond)
	})
}

func TestHandoverFinishesProposalsInFlight(t *testing.T) {
	runSitedCluster(t, func(c *testCluster) {
		for _, v := range c.voters {
			require.NoError(c.t, c.waitForLeader(c.voters).node.TransferLeadership(context.Background(), v.key))
			require.Equal(c.t, v.name, c.waitForLeader(c.voters).name)
			time.Sleep(200 * time.Millisecond)
			start := time.Now()
			require.NoError(c.t, v.node.TransferLeadership(context.Background(), identity.Key{}))
			time.Sleep(300 * time.Millisecond)
			c.t.Logf("gap after %s: %v", v.name, c.history.getLongestGap(start))
			require.LessOrEqual(c.t, c.history.getLongestGap(start), 100*time.Millisecond+2*45*time.Millisecond)
		}
		require.Zero(c.t, c.history.countOutcomes(ErrUnknown))
	})
}

func TestHandoverAvoidsVoterThatJustReturned(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		c.network.SetDelay(leader.name, others[1].name, 20*time.Millisecond) // others[0] is nearer
		c.isolate(others[0])
		time.Sleep(time.Second)
		c.network.Heal()
		time.Sleep(2500 * time.Millisecond)
		require.NoError(c.t, leader.node.TransferLeadership(context.Background(), identity.Key{}))
		require.Equal(c.t, others[1].name, c.waitForLeader(c.voters).name)
	})
}

func TestHandoverAvoidsVoterThatCouldOnlySend(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		c.network.SetDelay(leader.name, others[1].name, 20*time.Millisecond) // others[0] is nearer
		c.network.SetBlocked(leader.name, others[0].name, true)
		c.network.SetBlocked(others[1].name, others[0].name, true)
		time.Sleep(500 * time.Millisecond) // its read requests and pre-votes still arrive
		c.network.Heal()
		time.Sleep(2 * time.Second)
		require.NoError(c.t, leader.node.TransferLeadership(context.Background(), identity.Key{}))
		require.Equal(c.t, others[1].name, c.waitForLeader(c.voters).name)
	})
}

func TestHandoverErrors(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		transfer := func(v *testVoter, target identity.Key) protocol.Code {
			return protocol.GetCode(v.node.TransferLeadership(context.Background(), target))
		}
		require.Equal(c.t, protocol.CodeNotLeader, transfer(others[0], identity.Key{}))
		require.Equal(c.t, protocol.CodeInvalidArgument, transfer(leader, identity.Key{1}))
		// Only a target that has acknowledged the whole log is told to campaign.
		time.Sleep(time.Second)
		// The target disappears after it was last heard, so the transfer starts and is then aborted. It may still campaign.
		before := leader.getLeadership()
		c.isolate(others[0])
		require.Equal(c.t, protocol.CodeUnknownOutcome, transfer(leader, others[0].key))
		require.Equal(c.t, leader.name, c.waitForLeader(c.voters).name)
		require.Equal(c.t, before.Term(), leader.getLeadership().Term())
		require.ErrorIs(c.t, <-c.history.propose(before, leader.store, nil, 0), ErrNotApplied)
		leader.commitWrites(1)
	})
}

func TestMinorityRefusesWithinOneSecond(t *testing.T) {
	runStartedCluster(t, 5, func(c *testCluster, leader *testVoter) {
		follower := exclude(c.voters, leader)[0]
		c.isolate(leader, follower)
		start, outcome := time.Now(), leader.propose()
		_, err := follower.node.ReadIndex(context.Background())
		require.Equal(c.t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.ErrorIs(c.t, <-outcome, ErrUnknown)
		require.LessOrEqual(c.t, time.Since(start), time.Second)
		c.requireNoLeader([]*testVoter{leader, follower}, 2*time.Second)
		c.network.Heal()
		c.verify()
	})
}

func TestOneCutLinkCausesNoElection(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		c.history.isLoaded.Store(true)
		leadership, follower := leader.getLeadership(), exclude(c.voters, leader)[0]
		for _, link := range [][2]string{{leader.name, follower.name}, {follower.name, leader.name}} {
			c.network.SetBlocked(link[0], link[1], true)
			time.Sleep(2 * time.Second)
			c.network.Heal()
			time.Sleep(time.Second)
		}
		c.verify()
		leader.requireLeadership(leadership)
	})
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		c.history.isLoaded.Store(true)
		leadership := leader.getLeadership()
		leader.isSyncStalled.Store(true)
		time.Sleep(500 * time.Millisecond)
		leader.isSyncStalled.Store(false)
		time.Sleep(time.Second)
		leader.requireLeadership(leadership)

		start, others := time.Now(), exclude(c.voters, leader)
		leader.isSyncStalled.Store(true)
		successor := c.waitForLeader(others)
		require.Less(c.t, time.Since(start), 1500*time.Millisecond)
		successor.kill()
		c.requireNoLeader(c.voters, 2*time.Second)
		leader.isSyncStalled.Store(false)
		c.verify()
	})
}

func TestStallOfEveryDiskCausesNoElection(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		c.history.isLoaded.Store(true)
		leadership := leader.getLeadership()
		for _, isStalled := range []bool{true, false} {
			for _, v := range c.voters {
				v.isSyncStalled.Store(isStalled)
			}
			time.Sleep(2 * time.Second)
		}
		leader.requireLeadership(leadership)
		c.verify()
	})
}

func TestLeaderWithDeadDataLanesIsReplaced(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		for _, v := range others {
			node := v.node
			v.transport.Handle(transport.StreamRaftAppend, func(stream *transport.Stream) {
				if stream.Peer() == leader.key {
					<-stream.Done() // accepts the stream but never reads it
				} else {
					node.receiveStream(stream)
				}
			})
		}
		c.network.Reset(leader.name)
		time.Sleep(200 * time.Millisecond)
		outcome := leader.propose()
		successor := c.waitForLeader(others)
		require.ErrorIs(c.t, <-outcome, ErrUnknown)
		successor.commitWrites(1)
		time.Sleep(100 * time.Millisecond)
		err := successor.node.TransferLeadership(context.Background(), leader.key)
		require.ErrorContains(c.t, err, "cannot lead")
		successor.kill()
		require.NotEqual(c.t, leader.name, c.waitForLeader(c.voters).name)
	})
}

func TestLargeEntryOnSlowLinksKeepsTheLeader(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		for _, v := range exclude(c.voters, leader) {
			node := v.node
			v.transport.Handle(transport.StreamRaftAppend, func(stream *transport.Stream) {
				select {
				case <-time.After(3 * time.Second): // the time of 1 MiB at 2.8 Mbit/s
					node.receiveStream(stream)
				case <-stream.Done():
				}
			})
		}
		c.network.Reset(leader.name)
		time.Sleep(200 * time.Millisecond)
		require.NoError(c.t, <-c.history.propose(leader.getLeadership(), leader.store, nil, 1<<20))
	})
}

func TestVoteRequestWaitsForCandidateSync(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		candidate, term := exclude(c.voters, leader)[0], leader.getLeadership().Term()
		leader.commitWrites(1)
		time.Sleep(time.Second)
		candidate.isSyncStalled.Store(true)
		require.Error(c.t, leader.node.TransferLeadership(context.Background(), candidate.key))
		require.Greater(c.t, candidate.node.GetStatus().Term, term, "the candidate never campaigned")
		require.Equal(c.t, term, leader.node.GetStatus().Term, "a vote request left before the candidate's sync")
		candidate.cutPower()
		candidate.start()
		c.verify()
	})
}
