package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRepairKeepsNoForeignLogThatEndsBeforeTheLogsOfTheVoters(t *testing.T) {
	runUpgradedClusterWithWrites(t, 30, func(t *testing.T, c *testCluster, foreignDisks []vfs.FS) {
		for _, v := range c.voters {
			c.start(v)
		}
		c.requireOnlyAcknowledgedKey()
		c.setRetention(1 << 20)
		c.overwrite(6)
		for _, v := range c.voters[1:] {
			c.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.OldestLogIndex > 30 })
		}
		wrong := c.voters[0]
		require.NoError(t, wrong.stop())
		wrong.removeLabels(t)
		wrong.replacePart(t, foreignDisks[0], "replica/log")
		wrong.damageLog(t, "PLOGMANI")
		c.start(wrong)
		c.requireOnlyAcknowledgedKey()
		c.waitForStatus([]*testVoter{wrong}, func(status Status) bool { return status.Backfill.IsComplete })
		require.NoError(t, wrong.stop())
		path, _, _ := wrong.findInLog(t, "foreign")
		require.Empty(t, path)
	})
}
