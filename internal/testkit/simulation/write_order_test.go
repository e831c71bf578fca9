package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/chaos"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const orderedTopic = "ordered"

// submitOrderedWrites appends the numbers below count, some with a request ID or a short timeout.
func submitOrderedWrites(writer *siteClient, random *rand.Rand, count int) []history.Outcome {
	inOrder, outcomes := client.InOrder(writer.NewOrder()), make([]history.Outcome, count)
	var pending sync.WaitGroup
	for number := range count {
		timeout := drawItem(random, 30*time.Millisecond, time.Minute, time.Minute, time.Minute)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		id := drawItem(random, "", "", client.RequestID(fmt.Sprint("ordered-", number)))
		txn := client.Txn{Then: []client.Op{client.OpAppend(orderedTopic, fmt.Append(nil, number))}}
		pending.Add(1)
		writer.TxnAsync(ctx, txn, func(_ client.TxnResult, err error) {
			outcomes[number] = chaos.GetOutcome(err)
			cancel()
			pending.Done()
		}, inOrder, id)
		time.Sleep(drawDuration(random, 10*time.Millisecond))
	}
	pending.Wait()
	return outcomes
}

func TestOrderedWritesKeepTheirOrderThroughFaults(t *testing.T) {
	const writeCount = 2000
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		writer := c.openClient("writer", "B", c.clientConfig)
		firstIndex := c.requirePut("start")
		var faults sync.WaitGroup
		faults.Go(func() {
			for range 2 {
				time.Sleep(time.Second)
				leader := c.getLeader()
				leader.kill()
				time.Sleep(time.Second)
				leader.restart()
				time.Sleep(time.Second)
				heal := c.network.block([]*host{writer.host}, getHosts(c.getLeader()))
				time.Sleep(800 * time.Millisecond)
				heal()
				time.Sleep(500 * time.Millisecond)
				c.dropInFlight(c.getLeader())
			}
		})
		outcomes := submitOrderedWrites(writer, c.newRandom(), writeCount)
		faults.Wait()

		var applied []int
		throughIndex := client.ThroughIndex(c.requirePut("end"))
		for event, err := range c.admin.FollowLog(t.Context(), client.Key(orderedTopic), firstIndex, throughIndex) {
			require.NoError(t, err)
			number, err := strconv.Atoi(string(event.Value))
			require.NoError(t, err)
			applied = append(applied, number)
		}
		require.Empty(t, history.CheckOrderedWrites(outcomes, applied))
		require.Greater(t, len(applied), writeCount*2/3, "only the writes with a short timeout may fail")
		require.Contains(t, outcomes, history.Unknown)
		require.Contains(t, outcomes, history.NotApplied)
	})
}

func TestOrderContinuesAfterItsSessionEnds(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		order := c.admin.NewOrder()
		logIndexes := make([]uint64, 100)
		var pending sync.WaitGroup
		for number := range logIndexes {
			pending.Add(1)
			txn := client.Txn{Then: []client.Op{client.OpAppend(orderedTopic, nil)}}
			c.admin.TxnAsync(t.Context(), txn, func(result client.TxnResult, _ error) {
				logIndexes[number] = result.LogIndex
				pending.Done()
			}, client.InOrder(order))
			if number%20 == 10 {
				pending.Go(func() { _ = order.Close(t.Context()) }) // a failure leaves the session open
			}
			time.Sleep(200 * time.Microsecond)
		}
		pending.Wait()
		require.NotZero(t, logIndexes[0])
		require.IsIncreasing(t, logIndexes)
	})
}

func TestOwnRetryIsNotAReplay(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		writer, leader := c.openClient("writer", "B", c.clientConfig), c.getLeader()
		_, err := c.putKey(writer, "connect", recoveryLimit)
		require.NoError(t, err)
		c.network.block(getHosts(leader), []*host{writer.host})
		var indexBeforeRetry uint64
		var fault sync.WaitGroup
		fault.Go(func() {
			time.Sleep(200 * time.Millisecond)
			indexBeforeRetry, _ = c.admin.GetLogIndex(t.Context())
			leader.kill()
		})
		for _, expected := range []bool{false, true} {
			isReplay := !expected
			logIndex, err := writer.Put(t.Context(), "job", nil, client.RequestID("job"), client.ReportReplay(&isReplay))
			fault.Wait()
			require.NoError(t, err)
			require.Equal(t, indexBeforeRetry, logIndex, "the first attempt applied")
			require.Equal(t, expected, isReplay)
		}
	})
}

func TestTimedOutWriteCannotOvertakeALaterOne(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		writer := c.openClient("writer", "B", c.clientConfig)
		order := writer.NewOrder()
		_, err := writer.Put(t.Context(), "route", nil, client.InOrder(order))
		require.NoError(t, err)

		// The old leader gets the first write only after it has become the leader again.
		oldLeader := c.getLeader()
		heal := c.network.block([]*host{writer.host}, getHosts(oldLeader))
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err = writer.Put(ctx, "route", []byte("first"), client.InOrder(order), client.RequestID("first"))
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		require.NoError(t, c.admin.MoveLeader(t.Context(), exclude(c.listVoters(), oldLeader)[0].name))
		_, err = writer.Put(t.Context(), "route", []byte("second"), client.InOrder(order))
		require.NoError(t, err)
		require.NoError(t, c.admin.MoveLeader(t.Context(), oldLeader.name))
		heal()
		time.Sleep(3 * time.Second)

		route, err := c.admin.Get(t.Context(), "route")
		require.NoError(t, err)
		require.Equal(t, "second", string(route.Value))
	})
}
