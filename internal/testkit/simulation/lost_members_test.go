package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
)

func TestRemovalThatAForcedRecoveryLostStopsNoMember(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		holder := c.getLeader()
		others := exclude(c.listVoters(), holder)
		rolledBack, removed := others[0], others[1]
		c.requirePut("initial")
		time.Sleep(time.Second)
		image := rolledBack.copyDisk()
		removed.cutPower()
		require.True(t, c.changeMembers("lost removal", client.MemberChange{Remove: []string{removed.name}}))
		lostList, err := c.admin.ListMembers(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Second)
		cutPowerOf(holder, rolledBack)
		c.dropInFlight(holder, rolledBack)
		rolledBack.replaceDisk(image, false)
		rolledBack.isForced.Store(true)
		restartMachines(others...)
		c.requireWithin(progressTimeout, "read by the client with the lost list", func(ctx context.Context) error {
			_, err := c.admin.ListMembers(ctx)
			return err
		})

		holder.isLeaving.Store(true)
		holder.restart()
		for range 5 { // the holder compares histories once another voter has applied more
			c.requirePut("current")
		}
		require.Regexp(t, consensus.ErrDiverged.Error()+"|"+feed.ErrDiverged.Error(), c.requireExit(holder).Error())
		time.Sleep(20 * time.Second)
		status, err := c.fetchStatus(t.Context(), removed)
		require.NoError(t, err)
		require.True(t, status.IsReady, status.Problem)
		require.Greater(t, status.MembersVersion, lostList.Version)
		c.requireReplacedVoter(holder)
		c.requirePut("later")
	})
}
