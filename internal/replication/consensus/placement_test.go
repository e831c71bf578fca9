package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

const testPlacementDelay = 2 * time.Second

// runWithRemoteLeader starts three voters whose elected leader is 40 ms from the
// other two, which are 10 ms apart.
func runWithRemoteLeader(t *testing.T, test func(c *testCluster, remote *testVoter, near []*testVoter)) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		remote, near := c.voters[0], c.voters[1:]
		c.placementDelay = testPlacementDelay
		for _, v := range near {
			c.network.SetDelay(remote.name, v.name, 20*time.Millisecond)
			c.network.SetDelay(v.name, remote.name, 20*time.Millisecond)
		}
		startVoters(c.voters)
		require.Equal(c.t, remote.name, c.waitForLeader(c.voters).name, "the lowest Raft ID wins the first election")
		c.history.isLoaded.Store(true)
		test(c, remote, near)
		c.verify()
	})
}

func (v *testVoter) requireStableLeadership() {
	v.cluster.t.Helper()
	leadership := v.cluster.waitForLeader([]*testVoter{v}).getLeadership()
	time.Sleep(2 * testPlacementDelay)
	v.requireLeadership(leadership)
}

func TestRemoteLeaderHandsOverOnce(t *testing.T) {
	runWithRemoteLeader(t, func(c *testCluster, _ *testVoter, near []*testVoter) {
		time.Sleep(testPlacementDelay / 2)
		require.Nil(c.t, findLeader(near))
		start := time.Now()
		c.waitForLeader(near).requireStableLeadership()
		require.Less(c.t, c.history.getLongestGap(start), 150*time.Millisecond)
	})
}

func TestChosenLeaderStays(t *testing.T) {
	runWithRemoteLeader(t, func(c *testCluster, remote *testVoter, near []*testVoter) {
		leader := c.waitForLeader(near)
		time.Sleep(100 * time.Millisecond)
		require.NoError(c.t, leader.node.TransferLeadership(context.Background(), remote.key))
		remote.requireStableLeadership()
	})
}

func TestFlappingVoterCausesNoHandover(t *testing.T) {
	runWithRemoteLeader(t, func(c *testCluster, remote *testVoter, near []*testVoter) {
		leadership := remote.getLeadership()
		c.waitUntilReadable(c.voters)
		for range 3 {
			near[0].kill()
			time.Sleep(testPlacementDelay / 2)
			near[0].start()
			time.Sleep(testPlacementDelay / 2)
		}
		remote.requireLeadership(leadership)
	})
}

func TestHandoverLeavesRemoteSite(t *testing.T) {
	runSitedCluster(t, func(c *testCluster) {
		remoteSite := c.voters[5:]
		require.NoError(c.t, c.waitForLeader(c.voters).node.TransferLeadership(context.Background(), remoteSite[0].key))
		time.Sleep(time.Second)
		require.NoError(c.t, remoteSite[0].node.TransferLeadership(context.Background(), identity.Key{}))
		require.NotEqual(c.t, remoteSite[1].name, c.waitForLeader(c.voters).name)
	})
}
