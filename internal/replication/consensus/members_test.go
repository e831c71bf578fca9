package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

// addLearner adds a machine as a learner, and returns once it has caught up.
func (c *testCluster) addLearner(leader *testVoter) *testVoter {
	added := c.addMachine()
	added.start()
	require.NoError(c.t, leader.changeMembers(func(members []membership.Member) []membership.Member {
		learner := added.describeMember()
		learner.Learner = true
		return append(members, learner)
	}))
	index := leader.store.Position().RaftIndex
	c.waitUntil("the learner has caught up", func() bool {
		return slices.ContainsFunc(leader.node.GetStatus().Peers, func(progress PeerProgress) bool {
			return progress.Key == added.key && progress.IsLearner && progress.IsActive && progress.MatchIndex >= index
		})
	})
	return added
}

func (c *testCluster) addVoter(leader *testVoter) *testVoter {
	added := c.addLearner(leader)
	require.NoError(c.t, leader.changeMembers(func(members []membership.Member) []membership.Member {
		members[len(members)-1].Learner = false
		return members
	}))
	return added
}

func (v *testVoter) removeVoter(removed *testVoter) error {
	return v.changeMembers(func(members []membership.Member) []membership.Member {
		return slices.DeleteFunc(members, func(member membership.Member) bool { return member.Key == removed.key })
	})
}

func (v *testVoter) requireRemoved() {
	v.cluster.t.Helper()
	v.cluster.waitUntil(v.name+" stops", func() bool { return v.node.Err() != nil })
	require.ErrorIs(v.cluster.t, v.node.Err(), ErrRemoved)
	v.kill()
}

func TestGrowAndShrinkUnderLoad(t *testing.T) {
	runStartedCluster(t, 1, func(c *testCluster, founder *testVoter) {
		c.history.isLoaded.Store(true)
		c.addVoter(founder)
		c.addVoter(founder)
		time.Sleep(200 * time.Millisecond)
		start := time.Now()
		require.NoError(c.t, founder.removeVoter(founder))
		founder.requireRemoved()
		leader := c.waitForLeader(c.voters)
		require.Less(c.t, c.history.getLongestGap(start), DefaultElectionTimeout, "the removed leader did not hand over")
		follower := exclude(c.getRunning(), leader)[0]
		require.NoError(c.t, leader.removeVoter(follower))
		follower.requireRemoved()
		leader.cutPower()
		leader.start()
		c.verify()
	})
}

func TestVoterRemovedWhileDownStops(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		removed := exclude(c.voters, leader)[0]
		removed.kill()
		require.NoError(c.t, leader.removeVoter(removed))
		removed.start()
		removed.requireRemoved()
		c.verify()
	})
}

func TestVoterFindsLeaderThatItsListLacks(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		absent := exclude(c.voters, leader)[0]
		absent.kill()
		added := c.addVoter(leader)
		require.NoError(c.t, leader.node.TransferLeadership(context.Background(), added.key))
		absent.start()
		c.verify()
	})
}

func TestRemovedLeaderDoesNotCountItself(t *testing.T) {
	runStartedCluster(t, 5, func(c *testCluster, leader *testVoter) {
		leadership, others := leader.getLeadership(), exclude(c.voters, leader)
		others[0].kill()
		others[1].kill()
		require.NoError(c.t, leader.removeVoter(leader)) // two of the remaining four are up
		<-leadership.Done()
		c.requireNoLeader(c.voters, 2*time.Second)
		// The change is complete only once three of them have applied it.
		require.NoError(c.t, leader.node.Err())
		version := leader.store.Members().Version()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		require.ErrorIs(c.t, leader.node.WaitForVoterChange(ctx, version), context.DeadlineExceeded)
		others[0].start()
		require.NoError(c.t, leader.node.WaitForVoterChange(context.Background(), version))
		leader.requireRemoved()
		c.verify()
	})
}

func TestSecondVoterChangeWaitsForTheFirst(t *testing.T) {
	runStartedCluster(t, 5, func(c *testCluster, leader *testVoter) {
		leadership, members := leader.getLeadership(), c.founders
		var outcomes []<-chan error
		for _, removed := range exclude(c.voters, leader)[:2] {
			var err error
			members, err = members.Replace(slices.DeleteFunc(slices.Clone(members.Members()), func(member membership.Member) bool { return member.Key == removed.key }))
			require.NoError(c.t, err)
			outcomes = append(outcomes, c.history.propose(leadership, leader.store, members, 0))
		}
		require.NoError(c.t, <-outcomes[0])
		require.ErrorIs(c.t, <-outcomes[1], ErrNotApplied)
	})
}
