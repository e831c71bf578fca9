package simulation

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

// runWithSlowFollower passes a follower that has applied the job jobs/1, and whose syncs then take syncDelay.
func runWithSlowFollower(t *testing.T, syncDelay time.Duration, script func(*testing.T, *cluster, *machine)) {
	follower := describeNode("follower-1", membership.RoleFollower, "B")
	follower.Member.Write = membership.AllPrefixes
	runScript(t, settings{VoterCount: 1}, []node.MemberSpec{follower}, func(t *testing.T, c *cluster) {
		server := c.listMachines(membership.RoleFollower)[0]
		c.requirePut("jobs/1")
		c.requireKeyOn("jobs/1", server)
		require.NoError(t, server.getDisk().SetFaults(faultfs.Faults{SyncDelay: syncDelay}))
		script(t, c, server)
	})
}

func TestRestartedFollowerReadsTheClaimThatItHasAnswered(t *testing.T) {
	runWithSlowFollower(t, time.Second, func(t *testing.T, c *cluster, server *machine) {
		server.editConfig(func(config *node.Config) { config.TrustDiskOffline = true })
		const body = `{"queue_prefix": "jobs/", "claim_prefix": "running/"}`
		require.Equal(t, http.StatusOK, c.postJobCall(server, "/v1/claim", body).StatusCode)
		server.cutPower()
		c.network.isolate(server.host)
		require.NoError(t, server.getDisk().SetFaults(faultfs.Faults{}))
		server.restart()
		time.Sleep(10 * time.Second)
		read := fmt.Sprintf(`{"key": %q, "serializable": true}`, base64.StdEncoding.EncodeToString([]byte("running/1")))
		require.Equal(t, jobReply{StatusCode: http.StatusOK, Count: "1"}, c.postJobCall(server, "/v3/kv/range", read))
	})
}

func TestClaimOnASlowFollowerKeepsItsTTL(t *testing.T) {
	runWithSlowFollower(t, 4*time.Second, func(t *testing.T, c *cluster, server *machine) {
		const body = `{"queue_prefix": "jobs/", "claim_prefix": "running/", "ttl": "2s"}`
		require.Equal(t, http.StatusOK, c.postJobCall(server, "/v1/claim", body).StatusCode)
		time.Sleep(1700 * time.Millisecond)
		requireResult(c.admin.Get(t.Context(), "running/1"))
		time.Sleep(2 * time.Second)
		requireResult(c.admin.Get(t.Context(), "jobs/1"))
	})
}
