package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// skipTerms raises the term in image, as a forced recovery of protocol version 2 does.
func skipTerms(t *testing.T, image vfs.FS) {
	log, err := wal.Open(wal.Options{FS: image, Directory: diskRoot + "/data/replica/log"})
	require.NoError(t, err)
	state := log.HardState()
	state.Term += 2 * record.MinForcedTermSkip
	require.NoError(t, log.Append(nil, state))
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
}

// Both holders of the removal get old disks, and the skipped terms make their recovery a forced one.
func TestRemovalThatAForcedRecoveryLostStopsNoMember(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		holder := c.getLeader()
		others := exclude(c.listVoters(), holder)
		rolledBack, removed := others[0], others[1]
		c.requirePut("initial")
		time.Sleep(time.Second)
		holderImage, image := holder.copyDisk(), rolledBack.copyDisk()
		removed.cutPower()
		require.True(t, c.changeMembers("lost removal", client.MemberChange{Remove: []string{removed.name}, Force: true}))
		lostList, err := c.admin.ListMembers(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Second)
		cutPowerOf(holder, rolledBack)
		c.dropInFlight(holder, rolledBack)
		lostDisk := holder.copyDisk()
		skipTerms(t, image)
		holder.replaceDisk(holderImage, false)
		rolledBack.replaceDisk(image, false)
		restartMachines(holder, rolledBack, removed)
		c.requireWithin(progressTimeout, "read by the client with the lost list", func(ctx context.Context) error {
			_, err := c.admin.ListMembers(ctx)
			return err
		})

		time.Sleep(time.Second) // every voter is verified
		holder.cutPower()
		holder.replaceDisk(lostDisk, false)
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
