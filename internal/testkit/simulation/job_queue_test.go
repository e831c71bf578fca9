package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// startWaiter makes worker wait for one job, and complete it.
func (c *cluster) startWaiter(worker *siteClient, claimed chan<- string) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	c.t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	running.Go(func() {
		claim, err := worker.Claim(ctx, "jobs/", "running/", time.Minute, client.Wait())
		if ctx.Err() == nil && assert.NoError(c.t, err) {
			assert.NoError(c.t, claim.Complete(ctx))
			claimed <- claim.JobKey
		}
	})
}

func (c *cluster) getRaftIndex() uint64 {
	status, err := c.admin.GetStatus(c.t.Context(), c.getLeader().member.Key)
	require.NoError(c.t, err)
	var position struct {
		RaftIndex uint64 `json:"raft_index"`
	}
	require.NoError(c.t, json.Unmarshal(status.Document, &position))
	return position.RaftIndex
}

func TestWaitingWorkersWriteNothingAndOutlastAnOutage(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		const waiterCount = 30
		worker, claimed := c.openClient("worker", "B", c.clientConfig), make(chan string, waiterCount)
		for range waiterCount {
			c.startWaiter(worker, claimed)
		}
		time.Sleep(3 * time.Second)
		idleIndex := c.getRaftIndex()
		time.Sleep(10 * time.Second)
		require.Equal(t, idleIndex, c.getRaftIndex())

		c.requirePut("jobs/first")
		time.Sleep(500 * time.Millisecond)
		require.Len(t, claimed, 1)

		killMachines(c.listVoters()...)
		time.Sleep(10 * time.Second)
		restartMachines(c.listVoters()...)
		for number := range waiterCount - 1 {
			c.requirePut(fmt.Sprint("jobs/", number))
		}
		time.Sleep(5 * time.Second)
		require.Len(t, claimed, waiterCount)
	})
}

func TestJobPassesOverAWaiterThatIsCutOff(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		isolated, claimed := c.openClient("isolated", "B", c.clientConfig), make(chan string, 2)
		c.startWaiter(isolated, claimed)
		time.Sleep(time.Second)
		c.startWaiter(c.admin, claimed)
		time.Sleep(time.Second)
		defer c.network.isolate(isolated.host)()
		c.requirePut("jobs/1")
		time.Sleep(1500 * time.Millisecond)
		require.Len(t, claimed, 1)
	})
}

func TestWaiterGetsAJobOnceTheEarlierClaimOfItsKeyHasEnded(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		c.requirePut("jobs/1")
		earlier, err := c.admin.Claim(t.Context(), "jobs/", "running/", time.Minute)
		require.NoError(t, err)
		c.requirePut("jobs/1")
		claimed := make(chan string, 1)
		c.startWaiter(c.admin, claimed)
		time.Sleep(3 * time.Second)
		require.Empty(t, claimed)
		require.NoError(t, earlier.Complete(t.Context()))
		time.Sleep(200 * time.Millisecond)
		require.Len(t, claimed, 1)
	})
}

// The first attempt reaches the leader only after another, through a tunnel, has found the queue empty.
func TestLateAttemptOfAnEmptyClaimTakesNoJob(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		worker := c.openClient("worker", "B", c.clientConfig)
		claimJob := func(id client.RequestID) error {
			_, err := worker.Claim(t.Context(), "jobs/", "running/", time.Hour, id, client.MaxAttempts(3, "dead/"))
			return err
		}
		require.ErrorIs(t, claimJob("first"), client.ErrKeyNotFound)
		time.Sleep(time.Second)
		heal := c.network.block([]*host{worker.host}, getHosts(c.getLeader()))
		require.ErrorIs(t, claimJob("second"), client.ErrKeyNotFound)
		c.requirePut("jobs/1")
		heal()
		time.Sleep(3 * time.Second)
		_, err := c.admin.Get(t.Context(), "jobs/1")
		require.NoError(t, err)
		replayed, _ := errors.AsType[*client.Error](claimJob("second"))
		require.ErrorIs(t, replayed, client.ErrKeyNotFound)
		require.True(t, replayed.IsReplay)
		require.NoError(t, claimJob("third"))
	})
}

func TestWaiterLeavesAVoterThatIsCutOff(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		worker, claimed := c.openClient("worker", "B", c.clientConfig), make(chan string, 3)
		for index, voter := range c.listVoters() {
			c.startWaiter(worker, claimed)
			time.Sleep(2 * time.Second)
			heal := c.network.partition(getHosts(voter), getHosts(exclude(c.listVoters(), voter)...))
			c.requirePut(fmt.Sprint("jobs/", index))
			time.Sleep(5 * time.Second)
			require.Len(t, claimed, index+1)
			heal()
		}
	})
}

func TestHTTPWaitOnAnOfflineNodeReportsNoEmptyQueue(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
			return follower.simulated.Dial(ctx, c.network.getAddress(follower.host)+etcdPort)
		}
		web := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		time.AfterFunc(time.Second, func() { c.network.isolate(follower.host) })
		const body = `{"queue_prefix": "app/jobs/", "claim_prefix": "app/running/", "wait": "30s"}`
		response, err := web.Post("http://localhost/v1/claim", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode)
	})
}
