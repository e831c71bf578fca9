package simulation

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

// jobReply is a response of the HTTP API or of the JSON gateway.
type jobReply struct {
	StatusCode int    `json:"-"`
	IsReplay   bool   `json:"-"`
	Guard      string `json:"guard"`
	Count      string `json:"count"`
}

// postJobCall sends body to path on the etcd listener of server, from the same host.
func (c *cluster) postJobCall(server *machine, path, body string) (reply jobReply) {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return server.simulated.Dial(ctx, c.network.getAddress(server.host)+etcdPort)
	}
	web := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
	response, err := web.Post("http://localhost"+path, "application/json", strings.NewReader(body))
	require.NoError(c.t, err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		require.NoError(c.t, json.NewDecoder(response.Body).Decode(&reply))
	}
	reply.StatusCode, reply.IsReplay = response.StatusCode, response.Header.Get("Request-Id-Replay") == "true"
	return reply
}

func TestEmptyClaimIsStoredUnderItsRequestID(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		for index, fields := range []string{`"ttl": "1h"`, `"wait": "2s"`, `"max_attempts": 3, "dead_letter": "app/dead/"`} {
			queue := fmt.Sprint("app/jobs-", index, "/")
			body := fmt.Sprintf(`{"queue_prefix": %q, "claim_prefix": "app/run/", "request_id": %[1]q, %s}`, queue, fields)
			require.Equal(t, jobReply{StatusCode: http.StatusNoContent}, c.postJobCall(follower, "/v1/claim", body), fields)
			c.requirePut(queue + "1")
			startTime := time.Now()
			expected := jobReply{StatusCode: http.StatusNoContent, IsReplay: true}
			require.Equal(t, expected, c.postJobCall(follower, "/v1/claim", body), fields)
			require.Less(t, time.Since(startTime), time.Second, "a replay does not wait")
		}
	})
}

func TestNodeReadsTheJobWritesThatItHasAnswered(t *testing.T) {
	follower := describeNode("follower-1", membership.RoleFollower, "B")
	follower.Member.Write = membership.AllPrefixes
	for _, syncDelay := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
		runScript(t, settings{VoterCount: 1}, []node.MemberSpec{follower}, func(t *testing.T, c *cluster) {
			server := c.listMachines(membership.RoleFollower)[0]
			c.requirePut("jobs/1")
			c.requireKeyOn("jobs/1", server)
			require.NoError(t, server.getDisk().SetFaults(faultfs.Faults{SyncDelay: syncDelay}))
			writeAndRead := func(path, body, key string) jobReply {
				written := c.postJobCall(server, path, body)
				require.Equal(t, http.StatusOK, written.StatusCode, path)
				read := fmt.Sprintf(`{"key": %q, "serializable": true}`, base64.StdEncoding.EncodeToString([]byte(key)))
				require.Equal(t, "1", c.postJobCall(server, "/v3/kv/range", read).Count, path)
				return written
			}
			claim := writeAndRead("/v1/claim", `{"queue_prefix": "jobs/", "claim_prefix": "running/"}`, "running/1")
			writeAndRead("/v1/retry", fmt.Sprintf(`{"guard": %q}`, claim.Guard), "jobs/1")
			writeAndRead("/v1/put", `{"key": "jobs/2", "value": "", "delay": "1h"}`, "peerlog-delayed/jobs/2")
		})
	}
}

func TestWaitingClaimGetsAJobThatItsNodeHasMissed(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		config := c.clientConfig
		config.Node, config.NodeOnly = follower.name, true
		worker := c.openClient("worker", "B", config)
		time.AfterFunc(2*time.Second, func() {
			follower.kill()
			c.requirePut("jobs/1")
		})
		_, err := worker.Claim(t.Context(), "jobs/", "running/", time.Minute, client.MaxWait(10*time.Second))
		require.NoError(t, err)
	})
}

func TestWaitingClaimOutlastsAnOutageAtItsStart(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		c.requirePut("jobs/1")
		killMachines(c.listVoters()...)
		claimed := make(chan string, 1)
		c.startWaiter(c.openClient("worker", "B", c.clientConfig), claimed)
		time.Sleep(20 * time.Second)
		restartMachines(c.listVoters()...)
		time.Sleep(10 * time.Second)
		require.Len(t, claimed, 1)
	})
}

func TestClaimThatHasMovedADeadLetterIsNotReportedAsNotApplied(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		claimJob := func() (*client.Claim, error) {
			return c.admin.Claim(t.Context(), "jobs/", "running/", time.Minute, client.MaxAttempts(1, "dead/"))
		}
		c.requirePut("jobs/1")
		require.NoError(t, requireResult(claimJob()).Retry(t.Context(), 0))
		for _, isNotApplied := range []bool{false, true} {
			_, err := claimJob()
			require.ErrorIs(t, err, client.ErrKeyNotFound)
			require.Equal(t, isNotApplied, errors.Is(err, client.ErrNotApplied))
			requireResult(c.admin.Get(t.Context(), "dead/1"))
		}
	})
}

func TestJobReturnsAfterItsCompletionHasFailed(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		const ttl = 6 * time.Second
		failCompletion := func() *client.Claim {
			claim := requireResult(c.admin.Claim(t.Context(), "jobs/", "running/", ttl))
			require.ErrorIs(t, claim.Complete(t.Context(), client.OpPut("", nil)), client.ErrInvalidArgument)
			return claim
		}
		c.requirePut("jobs/1")
		failCompletion()
		time.Sleep(2 * ttl)
		claim := failCompletion()
		require.EqualValues(t, 2, claim.Attempt)
		time.Sleep(ttl / 2)
		require.NoError(t, claim.Complete(claim.GetLease().Context()), "a repetition within the TTL works")
	})
}

func TestClaimPassesAnyNumberOfJobsWhoseKeysAreClaimed(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		for group := range 21 {
			var txn client.Txn
			for number := range 100 {
				name := fmt.Sprint("claimed-", group, "-", number)
				txn.Then = append(txn.Then, client.OpPut("jobs/"+name, nil), client.OpPut("running/"+name, nil))
			}
			requireResult(c.admin.Txn(t.Context(), txn))
		}
		claimJob := func(options ...client.ClaimOption) (*client.Claim, error) {
			return c.admin.Claim(t.Context(), "jobs/", "running/", time.Minute, options...)
		}
		require.ErrorIs(t, getError(claimJob()), client.ErrKeyNotFound)

		c.requirePut("jobs/last")
		claim := requireResult(claimJob(client.RequestID("claim-1")))
		replayed := requireResult(claimJob(client.RequestID("claim-1")))
		require.Equal(t, []any{"jobs/last", claim.KeyValue, true}, []any{claim.JobKey, replayed.KeyValue, replayed.IsReplay})
		require.NoError(t, claim.Retry(t.Context(), 0))
		require.ErrorIs(t, getError(claimJob(client.MaxAttempts(1, "dead/"))), client.ErrKeyNotFound)
		requireResult(c.admin.Get(t.Context(), "dead/last"))

		claimed := make(chan string, 1)
		c.startWaiter(c.admin, claimed)
		time.Sleep(time.Second)
		c.requirePut("jobs/last")
		time.Sleep(500 * time.Millisecond)
		require.Len(t, claimed, 1)
	})
}
