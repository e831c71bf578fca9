package node

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (v *testVoter) getPartPath(name string) string {
	return v.dataFS.PathJoin(v.config.DataDirectory, replicaName, name)
}

func TestVotersWaitForALateMount(t *testing.T) {
	for _, names := range [][]string{{logName}, {stateName}, {logName, stateName}} {
		t.Run(strings.Join(names, " and "), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.mustExecute(c.waitForLeader(c.voters), makeCreate("key", ""))
				for _, v := range c.voters {
					require.NoError(t, v.stop())
				}
				for _, v := range c.voters {
					for _, name := range names {
						require.NoError(t, v.dataFS.Rename(v.getPartPath(name), "/volume-"+name))
						require.NoError(t, v.dataFS.MkdirAll(v.getPartPath(name), 0o700))
					}
					v.markerFS = vfs.NewMem()
					c.start(v)
				}
				time.Sleep(5*reopenDelay + reopenDelay/2) // between two openings
				for _, v := range c.voters {
					require.Contains(t, v.readLog(), "mount the right volumes")
					for _, name := range names {
						require.NoError(t, v.dataFS.Remove(v.getPartPath(name))) // fails unless it is still empty
						require.NoError(t, v.dataFS.Rename("/volume-"+name, v.getPartPath(name)))
					}
				}
				require.Contains(t, c.readModIndexes(c.waitForLeader(c.voters)), "key")
			})
		})
	}
}

func TestVoterRepairsAReplicaWithOnePartLost(t *testing.T) {
	for _, lostName := range []string{logName, stateName, stateName + "/CHECKPOINT"} {
		t.Run(lostName, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				leader := c.waitForLeader(c.voters)
				c.mustExecute(leader, makeCreate("key", ""))
				v := c.listOthers(leader)[0]
				require.NoError(t, v.stop())
				partName, _, _ := strings.Cut(lostName, "/")
				mounted := newMountedFS(t, v.getPartPath(partName))
				require.NoError(t, v.dataFS.RemoveAll(v.getPartPath(lostName)))
				require.NoError(t, v.dataFS.MkdirAll(mounted.mountPoint, 0o700))
				mounted.FS, v.dataFS = v.dataFS, &mounted
				c.start(v)
				c.waitForLeader(c.voters)
				require.Contains(t, v.readLog(), "data is damaged")
				require.Contains(t, c.readModIndexes(v), "key")
			})
		})
	}
}
