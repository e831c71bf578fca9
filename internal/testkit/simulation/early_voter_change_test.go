package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// After a reboot, the leader accepts writes a round trip before it learns that its electors are verified.
func TestVoterChangeSucceedsRightAfterAllVotersReboot(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		voters, added := c.listVoters(), c.startNewVoter("A")
		defer c.network.impose(getHosts(voters...), getHosts(voters...), conditions{delay: 40 * time.Millisecond})()
		defer addDiskFault(voters, int64(50*time.Millisecond), getExtraSyncDelay)()
		cutPowerOf(voters...)
		restartMachines(voters...)
		c.requireNextElection()
		// With a request ID, no write that opens a session precedes the change.
		change := client.MemberChange{Add: []client.Member{added.member}}
		_, err := c.admin.ChangeMembers(t.Context(), change, client.RequestID("addition"))
		require.NoError(t, err)
	})
}
