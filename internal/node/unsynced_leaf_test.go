package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestLeafReportsNoLowerIndexAtItsFirstStartWithTrustDiskOffline(t *testing.T) {
	for name, isStopped := range map[string]bool{"power loss": false, "power loss after a stop": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				leaf, leader := c.startReader(vfs.NewCrashableMem()), c.waitForLeader(c.voters)
				c.mustExecute(leader, makeTxn(makePut("key/route")))
				time.Sleep(time.Second)
				shownIndex := c.mustExecute(leader, makeTxn(makePut("other"))).LogIndex
				c.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.LogIndex == shownIndex })
				voterNames := []string{"voter-1", "voter-2", "voter-3"}
				rebootOffline := func(isStopped bool) {
					c.network.Partition([]string{leaf.name}, voterNames)
					if isStopped {
						require.NoError(t, leaf.stop())
					}
					synctest.Wait()
					crashed := leaf.dataFS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
					require.NoError(t, leaf.stop())
					leaf.dataFS, leaf.markerFS, leaf.config.TrustDiskOffline = crashed, vfs.NewMem(), true
					c.start(leaf)
					time.Sleep(5 * time.Second)
				}
				isServing := func(status Status) bool {
					require.True(t, !status.IsReady || status.LogIndex >= shownIndex, "log index %d", status.LogIndex)
					return status.IsReady
				}

				rebootOffline(isStopped)
				c.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return isServing(status) == isStopped })
				c.network.Heal()
				c.waitForStatus([]*testVoter{leaf}, isServing)
				rebootOffline(false)
				c.waitForStatus([]*testVoter{leaf}, isServing)
			}, newReadOnlySpec(t, membership.RoleLeaf))
		})
	}
}
