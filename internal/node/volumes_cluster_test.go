package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// volumeCluster has one part of each voter on a volume, and reboots the voters at each stop.
type volumeCluster struct {
	*testCluster
	paths     map[*testVoter]string
	unmounted map[*testVoter]vfs.FS
}

// runOnEachPart runs test with the log, the state and the whole replica as that part.
func runOnEachPart(t *testing.T, test func(t *testing.T, c volumeCluster), partNames ...string) {
	for _, partName := range partNames {
		t.Run(replicaName+" "+partName, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) { test(t, newVolumeCluster(c, partName)) })
		})
	}
}

func newVolumeCluster(c *testCluster, partName string) volumeCluster {
	cluster := volumeCluster{testCluster: c, paths: map[*testVoter]string{}, unmounted: map[*testVoter]vfs.FS{}}
	c.waitForLeader(c.voters)
	cluster.stopVoters()
	for _, v := range c.voters {
		mounted := newMountedFS(c.t, v.getPartPath(partName))
		cluster.paths[v] = mounted.mountPoint
		cluster.unmounted[v] = v.dataFS
		mounted.FS = v.dataFS
		v.dataFS = &mounted
	}
	return cluster
}

func (c volumeCluster) stopVoters() {
	for _, v := range c.voters {
		require.NoError(c.t, v.stop())
		v.markerFS = vfs.NewMem()
	}
}

func (c volumeCluster) startVoters() {
	for _, v := range c.voters {
		c.start(v)
	}
}

func (c volumeCluster) createKey(key string) {
	c.startVoters()
	c.mustExecute(c.waitForLeader(c.voters), makeCreate(key, ""))
	time.Sleep(time.Second) // of simulated time, in which each voter learns of the commit
	c.stopVoters()
}

func (c volumeCluster) copyVolumes(targetPath string) {
	for _, v := range c.voters {
		_, err := vfs.Clone(v.dataFS, c.unmounted[v], c.paths[v], targetPath)
		require.NoError(c.t, err)
	}
}

// swapVolumes saves the volume of each of voters at savedPath, and mounts the one at sourcePath, or an empty one.
func (c volumeCluster) swapVolumes(voters []*testVoter, savedPath, sourcePath string) {
	for _, v := range voters {
		unmounted := c.unmounted[v]
		require.NoError(c.t, unmounted.MkdirAll(sourcePath, 0o700))
		require.NoError(c.t, unmounted.Rename(c.paths[v], savedPath))
		require.NoError(c.t, unmounted.Rename(sourcePath, c.paths[v]))
	}
}

// requireWait runs the voters for 20 s, in which none of waiting becomes ready, or adds or moves a file of its replica.
func (c volumeCluster) requireWait(expectedMessage string, waiting ...*testVoter) {
	listFiles := func(v *testVoter) []string { return listReplicaFiles(c.t, v.dataFS, v.getPartPath("")) }
	expectedFiles := map[*testVoter][]string{}
	for _, v := range waiting {
		expectedFiles[v] = listFiles(v)
	}
	c.startVoters()
	time.Sleep(20*time.Second + time.Microsecond) // not during an opening
	c.stopVoters()
	for _, v := range waiting {
		output := v.readLog()
		output = output[strings.LastIndex(output, "msg=starting"):]
		require.NotContains(c.t, output, "msg=ready", v.name)
		require.Contains(c.t, output, expectedMessage)
		require.Equal(c.t, expectedFiles[v], listFiles(v))
	}
}

// requireKeys starts the voters, and reads keys from each.
func (c volumeCluster) requireKeys(keys ...string) {
	c.startVoters()
	c.waitForLeader(c.voters)
	for _, v := range c.voters {
		for _, key := range keys {
			require.Contains(c.t, c.readModIndexes(v), key)
		}
	}
	c.stopVoters()
}

func TestEveryVoterOnAnEarlierVolumeChangesNothing(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("first")
		c.copyVolumes("/earlier")
		c.createKey("second")
		c.swapVolumes(c.voters, "/latest", "/earlier")
		c.requireWait("earlier copy", c.voters...)
		c.swapVolumes(c.voters, "/earlier", "/latest")
		c.requireKeys("second")
	}, logName, "")
}

func TestEveryVoterOnAnEmptyVolumeChangesNothing(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("key")
		c.swapVolumes(c.voters, "/volume", "/empty")
		c.requireWait("missing or empty", c.voters...)
		c.swapVolumes(c.voters, "/empty", "/volume")
		c.requireKeys("key")
	}, logName, stateName, "")
}

func TestOneVoterRepairsAnEarlierOrEmptyVolume(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("first")
		c.copyVolumes("/earlier")
		c.createKey("second")
		c.startVoters()
		v := c.voters[0]
		for _, swap := range [][2]string{{"/original", "/earlier"}, {"/repaired", "/empty"}, {"/filled", "/original"}} {
			c.mustExecute(c.waitForLeader(c.voters), makeCreate(swap[0], ""))
			require.NoError(t, v.stop())
			v.markerFS = vfs.NewMem()
			c.swapVolumes(c.voters[:1], swap[0], swap[1])
			c.start(v)
			c.waitForLeader(c.voters)
			require.Contains(t, c.readModIndexes(v), swap[0])
			time.Sleep(time.Second) // in which the repair ends
		}
	}, logName, stateName, "")
}

func TestRepairWithoutAQuorumNeedsTheVotersOfARecovery(t *testing.T) {
	withData := Status{LastEntry: &EntryID{RaftIndex: 1}}
	copying := Status{LastEntry: &EntryID{RaftIndex: 1}, State: consensus.StateCatchingUp}
	tally := voterTally{voterCount: 7}
	for _, status := range []Status{withData, withData, withData, withData, copying, {LastEntry: &EntryID{}}} {
		require.False(t, tally.addStatus(membership.RoleVoter, status))
	}
	require.False(t, tally.addStatus(membership.RoleFollower, withData))
	require.True(t, tally.addStatus(membership.RoleVoter, withData))
}

func TestMajorityOnEarlierVolumesChangesNothingWhileTheLeaderRemains(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("first")
		c.copyVolumes("/earlier")
		c.createKey("second")
		c.startVoters()
		leader := c.waitForLeader(c.voters)
		others := slices.DeleteFunc(slices.Clone(c.voters), func(v *testVoter) bool { return v == leader })
		for _, v := range others {
			require.NoError(t, v.stop())
		}
		c.swapVolumes(others, "/latest", "/earlier")
		for _, v := range others {
			c.start(v)
		}
		time.Sleep(20*time.Second + time.Microsecond) // not during an opening
		c.stopVoters()
		for _, v := range others {
			require.NotContains(t, v.readLog(), "replacing it", v.name)
		}
		c.swapVolumes(others, "/earlier", "/latest")
		c.requireKeys("second")
	}, "")
}

func TestCopyOfARunningVoterIsBehindAfterAFewSeconds(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.startVoters()
		leader := c.waitForLeader(c.voters)
		c.copyVolumes("/earlier")
		for _, key := range []string{"first", "second", "third"} {
			c.mustExecute(leader, makeCreate(key, ""))
		}
		time.Sleep(2 * commitRecordInterval)
		records := map[*testVoter][]byte{} // as a power loss leaves them
		for _, v := range c.voters {
			var err error
			records[v], err = disk.ReadFile(v.dataFS, v.config.DataDirectory+"/replica.json")
			require.NoError(t, err)
		}
		c.stopVoters()
		for v, content := range records {
			require.NoError(t, disk.ReplaceFile(v.dataFS, v.config.DataDirectory+"/replica.json", content))
		}
		c.swapVolumes(c.voters, "/latest", "/earlier")
		c.requireWait("earlier copy", c.voters...)
	}, logName)
}

// The logs of one cluster's voters have the same indexes and terms, like those of a staging cluster.
func TestVoterNeverUsesOrRepairsTheFilesOfAnotherNode(t *testing.T) {
	for _, partName := range []string{logName, stateName} {
		for _, hasOwnerFile := range []bool{true, false} {
			runCluster(t, func(t *testing.T, base *testCluster) {
				c := volumeCluster{testCluster: base}
				c.mustExecute(c.waitForLeader(c.voters), makeCreate("key", ""))
				c.stopVoters()
				v, other := c.voters[0], c.voters[1]
				path := v.getPartPath(partName)
				require.NoError(t, v.dataFS.Rename(path, "/own"))
				_, err := vfs.Clone(other.dataFS, v.dataFS, other.getPartPath(partName), path)
				require.NoError(t, err)
				if !hasOwnerFile { // as an earlier release has written them
					require.NoError(t, v.dataFS.Remove(path+"/owner.json"))
				}
				c.requireWait("does not hold this node's volume", v)

				require.NoError(t, v.dataFS.RemoveAll(path))
				require.NoError(t, v.dataFS.Rename("/own", path))
				c.requireKeys("key")
			})
		}
	}
}

func TestVotersAcceptTheirVolumesAfterARollbackOfTheDataDirectory(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("first")
		v := c.voters[0]
		earlier, err := disk.ReadFile(v.dataFS, v.config.DataDirectory+"/replica.json")
		require.NoError(t, err)
		c.createKey("second")
		require.NoError(t, disk.ReplaceFile(v.dataFS, v.config.DataDirectory+"/replica.json", earlier))
		c.requireKeys("second")
		require.NotContains(t, v.readLog(), "damaged")
	}, logName)
}

func TestVoterWaitsForARecordedVolumeDespiteACopyBelowIt(t *testing.T) {
	runOnEachPart(t, func(t *testing.T, c volumeCluster) {
		c.createKey("key")
		v := c.voters[0]
		mounted := v.dataFS
		v.dataFS = c.unmounted[v]
		c.requireWait("delete "+v.config.DataDirectory+"/mounted-log", v)
		v.dataFS = mounted
		c.requireKeys("key")
	}, logName)
}
