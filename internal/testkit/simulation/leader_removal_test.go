package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// Only the removed leader knows that its removal has committed, so the others must copy it from there.
func TestVotersCopyTheRemovalFromTheRemovedLeader(t *testing.T) {
	const delay = 50 * time.Millisecond
	for _, voterCount := range []int{4, 6} {
		for _, isLeaderRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("voters=%d/restarted=%t", voterCount, isLeaderRestarted), func(t *testing.T) {
				runScript(t, settings{VoterCount: voterCount}, nil, func(t *testing.T, c *cluster) {
					leader := c.getLeader()
					others := exclude(c.listVoters(), leader)
					remaining := others[:voterCount/2]
					killMachines(others[voterCount/2:]...)
					time.Sleep(time.Second)
					defer c.network.impose(getHosts(leader), getHosts(others...), conditions{delay: delay})()
					leader.isLeaving.Store(true)
					getCommitIndex := func() uint64 {
						marker, _ := c.readMarker(leader.getProcess().markerFS)
						return marker.Commit
					}
					commitIndex := getCommitIndex()
					c.nodeRequests.Go(func() {
						_, _ = c.admin.ChangeMembers(t.Context(), client.MemberChange{Remove: []string{leader.name}, Force: true})
					})
					for startTime := time.Now(); getCommitIndex() <= commitIndex; time.Sleep(time.Millisecond) {
						require.Less(t, time.Since(startTime), recoveryLimit, "the removal has not committed")
					}
					killMachines(remaining...)
					if isLeaderRestarted {
						leader.kill()
						leader.restart()
					}
					time.Sleep(time.Second)
					restartMachines(remaining...)
					c.requirePut("later")
					require.ErrorContains(t, c.requireExit(leader), "removed")
				})
			})
		}
	}
}
