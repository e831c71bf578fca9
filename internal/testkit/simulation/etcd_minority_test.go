package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestLeafInAMinorityRefusesAnEtcdWriteOutsideItsGrantsWithinASecond(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read, spec.Member.Write = []string{"app/"}, []string{"app/"}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		leaf, voters := c.listMachines(membership.RoleLeaf)[0], c.listVoters()
		c.requirePut("app/key")
		c.requireKeyOn("app/key", leaf)
		connection := c.openEtcdConnection(leaf)
		_, err := putThroughEtcd(t.Context(), connection, "other")
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)

		defer c.network.partition(getHosts(leaf, voters[0]), getHosts(voters[1:]...))()
		time.Sleep(5 * time.Second)
		for _, key := range []string{"other", "app/key"} {
			startTime := time.Now()
			_, err = putThroughEtcd(t.Context(), connection, key)
			require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
			require.Less(t, time.Since(startTime), time.Second, "the put of %q", key)
		}
	})
}
