package node

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// makeCreate returns a write that creates key, and whose compare fails if key exists.
func makeCreate(key, requestID string) *protocol.Request {
	request := makeTxn(makePut("%s", key))
	request.ID.Name = requestID
	request.Txn.Compares = []protocol.Compare{{KeyRange: request.Txn.Then[0].KeyRange, Field: protocol.FieldVersion}}
	return request
}

func TestDeposedLeaderNeitherAcknowledgesNorReusesItsOverlay(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		first := c.waitForLeader(c.voters)
		others := c.listOthers(first)
		c.mustExecute(first, makeCreate("before", ""))
		c.network.Partition([]string{first.name}, []string{others[0].name, others[1].name})

		// After the first, each outcome follows from the overlay alone: a replay, a conflict and a failed compare.
		var writers sync.WaitGroup
		for _, request := range []*protocol.Request{makeCreate("lost", "job"), makeCreate("lost", "job"), makeCreate("other", "job"), makeCreate("lost", "")} {
			writers.Go(func() {
				_, err := c.execute(first, request)
				assert.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err), "error: %v", err)
			})
			time.Sleep(5 * time.Millisecond)
		}
		writers.Wait()
		_, err := c.execute(first, makeCreate("refused", ""))
		require.Equal(t, protocol.CodeNotLeader, protocol.GetCode(err))

		second := c.waitForLeader(others)
		c.mustExecute(second, makeCreate("during", ""))
		c.network.Heal()
		c.waitForLeader(c.voters)
		time.Sleep(time.Second)
		c.mustExecute(second, &protocol.Request{Kind: protocol.KindTransferLeader, Name: first.name})

		require.True(t, c.mustExecute(first, makeCreate("lost", "")).Txn.Succeeded, "the lost put must not satisfy a compare")
		require.True(t, c.mustExecute(first, makeCreate("other", "job")).Txn.Succeeded, "the lost request ID must not conflict")
		for _, v := range c.voters {
			require.Equal(t, map[string]uint64{"before": 2, "during": 3, "lost": 4, "other": 5}, c.readModIndexes(v))
		}
	})
}

func TestAbortedTransferKeepsOutcomesExact(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader(c.voters)
		target := c.listOthers(leader)[0]
		var term uint64
		c.waitForStatus([]*testVoter{leader}, func(status Status) bool { term = status.Term; return true })

		var writers sync.WaitGroup
		var mutex sync.Mutex
		acknowledged, refusedCount := map[string]uint64{}, 0
		writers.Go(func() {
			for number := range 400 {
				interval := 8 * time.Millisecond
				if number < 100 { // a burst, so that the transfer interrupts an evaluated batch before its proposal
					interval = 100 * time.Microsecond
				}
				time.Sleep(interval)
				writers.Go(func() {
					put, count := makePut("key/%d", number), makePut("count")
					count.PreviousValue = true
					response, err := c.execute(leader, makeTxn(put, count))
					mutex.Lock()
					defer mutex.Unlock()
					if err != nil {
						refusedCount++
						assert.Equal(t, protocol.CodeNotLeader, protocol.GetCode(err), "error: %v", err)
						return
					}
					acknowledged[string(put.Key)] = response.LogIndex
					acknowledged["count"] = max(acknowledged["count"], response.LogIndex)
					for _, previous := range response.Txn.Results[1].KeyValues {
						assert.Equal(t, response.LogIndex-2, previous.Version, "only applied writes may count")
					}
				})
			}
		})
		time.Sleep(5550 * time.Microsecond)
		c.network.SetBlocked(leader.name, target.name, true) // the target still looks healthy, but is never told to campaign
		_, err := c.execute(leader, &protocol.Request{Kind: protocol.KindTransferLeader, Name: target.name})
		require.ErrorContains(t, err, "no voter took over")
		abortIndex := c.mustExecute(leader, makeTxn()).LogIndex
		writers.Wait()

		c.waitForStatus([]*testVoter{leader}, func(status Status) bool { return status.IsLeader && status.Term == term })
		require.Positive(t, refusedCount, "the transfer must have refused writes")
		require.Greater(t, acknowledged["count"], abortIndex, "writes must resume in the same term")
		require.Equal(t, acknowledged, c.readModIndexes(leader))
		c.network.Heal()
	})
}
