package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The removed voter and the absent ones are half of the previous list, and all verified.
func TestEmptyDiskAfterVoterRemovalLosesNoWrite(t *testing.T) {
	for _, founderCount := range []int{3, 7} {
		t.Run(fmt.Sprint(founderCount, " voters"), func(t *testing.T) {
			runScript(t, settings{VoterCount: founderCount}, nil, func(t *testing.T, c *cluster) {
				c.requireAddedVoter()
				leader := c.getLeader()
				others := exclude(c.listVoters(), leader)
				erased, removed := others[0], others[1]
				majority := append([]*machine{leader, erased}, others[2:founderCount/2+1]...) // only of the new list
				absent := exclude(others[2:], majority...)

				// The removed voter acknowledges its removal, and is cut off before it learns of the commit.
				healAbsent := c.network.partition(getHosts(majority...), getHosts(absent...))
				healDelay := c.network.impose(getHosts(removed), getHosts(leader), conditions{delay: 40 * time.Millisecond})
				heals := make(chan func(), 1)
				time.AfterFunc(20*time.Millisecond, func() { heals <- c.network.block(getHosts(majority...), getHosts(removed)) })
				require.True(t, c.removeVoter(removed))
				healRemoved := <-heals
				lastIndex := c.requirePut("acknowledged")

				cutPowerOf(majority...)
				healAbsent()
				healDelay()
				healRemoved()
				intactDisk := erased.copyDisk()
				erased.replaceDisk(vfs.NewMem(), false)
				erased.restart()
				c.requireRefusal()

				restartMachines(exclude(majority, erased)...)
				if founderCount == 3 { // one lost and one rebooted disk of three need a succession, or the disk
					c.requireRefusal()
					erased.kill()
					erased.replaceDisk(intactDisk, false)
					erased.restart()
				}
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

// The founders alone are a quorum of the founding list. A quorum of the other voters stays verified.
func TestFoundersWithLostDisksRejoinGrownCluster(t *testing.T) {
	for name, testCase := range map[string]struct {
		founderCount, voterCount int
		isOldCopy, keepsMarker   bool
	}{
		"3 to 7, empty disks and no reboot": {founderCount: 3, voterCount: 7, keepsMarker: true},
		"3 to 7, old disks and no reboot":   {founderCount: 3, voterCount: 7, isOldCopy: true, keepsMarker: true},
		"3 to 7, empty disks and reboot":    {founderCount: 3, voterCount: 7},
		"3 to 7, old disks and reboot":      {founderCount: 3, voterCount: 7, isOldCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: testCase.founderCount}, nil, func(t *testing.T, c *cluster) {
				founders, disks := c.listVoters(), map[*machine]vfs.FS{}
				for _, m := range founders {
					disks[m] = vfs.NewMem()
					if testCase.isOldCopy {
						disks[m] = m.copyDisk()
					}
				}
				for range testCase.voterCount - testCase.founderCount {
					c.requireAddedVoter()
				}
				killMachines(founders...)
				lastIndex := c.requirePut("acknowledged")
				for _, m := range founders {
					m.replaceDisk(disks[m], testCase.keepsMarker)
					m.restart()
				}
				time.Sleep(refusalDuration)

				// This client has the config that `peerlog init` wrote.
				logIndex, err := c.putKey(c.openSeededClient(founders, nil), "through-founders", recoveryLimit)
				require.NoError(t, err)
				require.Greater(t, logIndex, lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
				c.requireKeyOn("through-founders", c.listVoters()...)
			})
		})
	}
}

// Two voters of a bare quorum lose the write, copy what the lagging voters have, and reboot.
func TestPartlyRepairedDisksDoNotCountAfterReboot(t *testing.T) {
	for name, loseData := range map[string]func(m *machine, image vfs.FS){
		"damaged":           func(m *machine, _ vfs.FS) { m.damageCheckpoint() },
		"behind the marker": func(m *machine, image vfs.FS) { m.replaceDisk(image, true) },
		"empty":             func(m *machine, _ vfs.FS) { m.replaceDisk(vfs.NewMem(), false) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
				leader := c.getLeader()
				others := exclude(c.listVoters(), leader)
				lost, intact, lagging := others[:2], []*machine{leader, others[2]}, others[3:]
				images := []vfs.FS{lost[0].copyDisk(), lost[1].copyDisk()}
				killMachines(lagging...)
				lastIndex := c.requirePut("acknowledged")
				killMachines(slices.Concat(lost, intact)...)
				time.Sleep(time.Second)
				for index, m := range lost {
					loseData(m, images[index])
				}
				restartMachines(slices.Concat(lost, lagging)...)
				c.requireRefusal()
				cutPowerOf(lost...)
				restartMachines(lost...)
				c.requireRefusal()

				restartMachines(intact...)
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

// With the lagging voters, the founders that are deployed again would be a recovery quorum.
func TestRedeliveredPermitsCompleteNoQuorum(t *testing.T) {
	for _, voterCount := range []int{5, 7} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runScript(t, settings{VoterCount: voterCount}, nil, func(t *testing.T, c *cluster) {
				leader := c.getLeader()
				others := exclude(c.listVoters(), leader)
				redeployed, lagging := others[:voterCount/2], others[voterCount/2:]
				killMachines(lagging...)
				lastIndex := c.requirePut("acknowledged")
				killMachines(append([]*machine{leader}, redeployed...)...)
				for _, m := range redeployed {
					m.replaceDisk(vfs.NewMem(), false)
					m.redeliverPermit()
				}
				restartMachines(others...)
				c.requireRefusal()
				cutPowerOf(redeployed...) // they have copied what the lagging voters have
				restartMachines(redeployed...)
				c.requireRefusal()

				leader.restart()
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

// damageCheckpoint must be called between a kill and its restart.
func (m *machine) damageCheckpoint() {
	content := m.copyDisk()
	file, err := content.OpenReadWrite(diskRoot+"/data/replica/state/CHECKPOINT", vfs.WriteCategoryUnspecified)
	require.NoError(m.cluster.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0xff}, 3)
	require.NoError(m.cluster.t, err)
	m.isDamaged.Store(true)
	m.replaceDisk(content, true)
}

// The first machine of the moved voter is never rebooted, so its marker matches its old disk.
func TestOutdatedMarkerOfMovedVoterCompletesNoQuorum(t *testing.T) {
	for name, copiesDisk := range map[string]bool{"with an empty disk": false, "with a copy of its disk": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
				leader := c.getLeader()
				others := exclude(c.listVoters(), leader)
				moved, lagging := others[0], others[1]
				moved.kill()
				moveBack := moved.moveToNewMachine(copiesDisk)
				moved.restart()
				c.requireKeyOn("initial", moved)
				time.Sleep(time.Second)

				lagging.kill()
				lastIndex := c.requirePut("acknowledged")
				killMachines(leader, moved)
				moveBack()
				restartMachines(moved, lagging)
				c.requireRefusal()

				leader.restart()
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

func TestVotersWithDeletedDataDirectoriesAcknowledgeNothing(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		for _, m := range c.listVoters() {
			require.NoError(t, m.getDisk().Unwrap().RemoveAll(diskRoot+"/data"))
		}
		_, err := c.putKey(c.admin, "refused", refusalDuration)
		require.Error(t, err, "a write was acknowledged that no restart can find")
		for _, m := range c.listVoters() {
			status, err := c.fetchStatus(t.Context(), m)
			require.NoError(t, err)
			require.Contains(t, status.Problem, "deleted or replaced")
		}
	})
}
