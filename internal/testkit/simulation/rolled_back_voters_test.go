package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A bare quorum has the write. All but one of its voters reboot from an image, and every voter is reachable.
func TestOldDisksLoseNoWriteWhileEveryVoterIsReachable(t *testing.T) {
	for _, oldCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(oldCount, " of 7"), func(t *testing.T) {
			runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
				leader := c.getLeader()
				others := exclude(c.listVoters(), leader)
				quorum, lagging := append([]*machine{leader}, others[:3]...), others[3:]
				images := map[*machine]vfs.FS{}
				for _, m := range quorum[:oldCount] {
					images[m] = m.copyDisk()
				}
				killMachines(lagging...)
				lastIndex := c.requirePut("acknowledged")
				killMachines(quorum...)
				for m, image := range images {
					m.replaceDisk(image, false)
				}
				// The voters that have the write answer last.
				witnesses := getHosts(quorum[oldCount:]...)
				defer c.network.impose(witnesses, c.network.listHosts(), conditions{delay: 40 * time.Millisecond})()
				restartMachines(c.listVoters()...)
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

// The leader still has the match index of the newer disk, and its heartbeats carry that as the commit index.
func TestHeartbeatCommitsNoReplacedEntryOfOldDisk(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		deposed := c.getLeader()
		heal := c.network.isolate(deposed.host)
		c.executeOnNode(deposed, c.newPut("uncommitted"), electionTimeout/3)
		image := deposed.copyDisk()
		deposed.kill()
		c.dropInFlight(deposed)
		heal()
		c.requirePut("acknowledged")
		deposed.restart()
		c.requireKeyOn("acknowledged", deposed)

		deposed.kill()
		deposed.replaceDisk(image, false)
		deposed.restart()
		c.requireKeyOn("acknowledged", deposed)
		require.True(t, c.verifyConvergence())
	})
}
