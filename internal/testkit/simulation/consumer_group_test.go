package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

const groupTTL = 3 * time.Second

// testMember copies each event of "in/KEY" to "out/KEY".
type testMember struct {
	*siteClient
	handledCount atomic.Int64
	// pauseDuration is how long the next call of the handler takes.
	pauseDuration atomic.Int64
	leave         func()
}

func (c *cluster) startGroupMember(name string) *testMember {
	ctx, cancel := context.WithCancel(c.t.Context())
	member := &testMember{siteClient: c.openClient(name, "B", c.clientConfig)}
	var running sync.WaitGroup
	member.leave = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(member.leave)
	running.Go(func() {
		group := client.Group{Name: "copy", PartitionCount: 7, TTL: groupTTL}
		err := member.ConsumeGroup(ctx, group, client.Prefix("in/"), func(event client.Event) ([]client.Op, error) {
			member.handledCount.Add(1)
			time.Sleep(time.Duration(member.pauseDuration.Swap(0)))
			return []client.Op{client.OpAppend("out/"+event.Key[len("in/"):], event.Value)}, nil
		})
		if ctx.Err() == nil {
			assert.ErrorIs(c.t, err, client.ErrClosed)
		}
	})
	return member
}

// startGroupInput appends three events every 100 ms until stop is called.
func (c *cluster) startGroupInput() (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for number := 0; !isStopped.Load(); number += 3 {
			var txn client.Txn
			for offset := range 3 {
				topic := fmt.Sprint("in/", (number+offset)/2%20)
				txn.Then = append(txn.Then, client.OpAppend(topic, fmt.Append(nil, number+offset)))
			}
			_, _ = c.admin.Txn(c.t.Context(), txn) // the check reads the input from the log
			time.Sleep(100 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func (c *cluster) readValuesByKey(prefix string) (valuesByKey map[string][]string, eventCount int64) {
	lastIndex, err := c.admin.GetLogIndex(c.t.Context())
	require.NoError(c.t, err)
	valuesByKey = map[string][]string{}
	for event, err := range c.admin.FollowLog(c.t.Context(), client.Prefix(prefix), 0, client.ThroughIndex(lastIndex)) {
		require.NoError(c.t, err)
		key := event.Key[len(prefix):]
		valuesByKey[key] = append(valuesByKey[key], string(event.Value))
		eventCount++
	}
	return valuesByKey, eventCount
}

// requireCopiedOnce returns the number of events.
func (c *cluster) requireCopiedOnce() int64 {
	time.Sleep(3 * groupTTL)
	expected, eventCount := c.readValuesByKey("in/")
	actual, _ := c.readValuesByKey("out/")
	require.NotZero(c.t, eventCount)
	require.Equal(c.t, expected, actual)
	return eventCount
}

func (c *cluster) requirePartitionShares(expected ...int) {
	page, err := c.admin.List(c.t.Context(), client.Prefix("peerlog-group/copy/owners/"))
	require.NoError(c.t, err)
	countByLease := map[client.LeaseID]int{}
	for _, owner := range page.KeyValues {
		countByLease[owner.Lease]++
	}
	var actual []int
	for _, count := range countByLease {
		actual = append(actual, count)
	}
	require.ElementsMatch(c.t, expected, actual)
}

func TestJoiningMembersTakeEqualSharesAndHandleNoEventTwice(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		stopInput := c.startGroupInput()
		var members []*testMember
		for index, expectedShares := range [][]int{{7}, {4, 3}, {3, 2, 2}, {2, 2, 2, 1}} {
			members = append(members, c.startGroupMember(fmt.Sprint("member-", index)))
			time.Sleep(2 * time.Second)
			c.requirePartitionShares(expectedShares...)
		}
		stopInput()
		unhandledCount := c.requireCopiedOnce()
		for _, member := range members {
			require.NotZero(t, member.handledCount.Load())
			unhandledCount -= member.handledCount.Load()
		}
		require.Zero(t, unhandledCount)

		members[0].leave()
		time.Sleep(groupTTL / 3)
		c.requirePartitionShares(3, 2, 2)
	})
}

func TestGroupAppliesEachEffectOnceThroughFaults(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		first, second, third := c.startGroupMember("first"), c.startGroupMember("second"), c.startGroupMember("third")
		stopInput := c.startGroupInput()
		time.Sleep(2 * time.Second)

		// The commits of the first member arrive after the others have taken over, and so does the handler's result.
		first.pauseDuration.Store(int64(3 * groupTTL))
		heal := c.network.isolate(first.host)
		time.Sleep(2 * groupTTL)
		c.requirePartitionShares(4, 3)
		heal()
		time.Sleep(4 * groupTTL)
		c.requirePartitionShares(3, 2, 2)

		leader := c.getLeader()
		leader.cutPower()
		require.NoError(t, second.Close()) // like a crash, it releases nothing
		time.Sleep(3 * groupTTL)
		leader.restart()
		c.requirePartitionShares(4, 3)

		killMachines(c.listVoters()...)
		time.Sleep(3 * groupTTL)
		restartMachines(c.listVoters()...)
		c.requirePut("after the outage")
		third.leave()
		time.Sleep(groupTTL)
		stopInput()
		c.requireCopiedOnce()
		c.requirePartitionShares(7)
	})
}

// The member receives nothing, so it does not learn that its lease has ended, and its commit reaches the leader.
func TestCommitOfAReplacedMemberChangesNothing(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		replaced := c.startGroupMember("replaced")
		time.Sleep(time.Second)
		leases, err := c.admin.ListLeases(t.Context())
		require.NoError(t, err)
		replaced.pauseDuration.Store(int64(150 * time.Millisecond))
		_, err = c.admin.Append(t.Context(), "in/1", []byte("only"))
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
		heal := c.network.block(getHosts(c.getLeader()), []*host{replaced.host})
		require.NoError(t, c.admin.RevokeLease(t.Context(), leases[0]))
		time.Sleep(time.Second)
		_, copiedCount := c.readValuesByKey("out/")
		require.Zero(t, copiedCount)
		successor := c.startGroupMember("successor")
		time.Sleep(time.Second)
		heal()
		c.requireCopiedOnce()
		require.Equal(t, []int64{1, 1}, []int64{replaced.handledCount.Load(), successor.handledCount.Load()})
	})
}

// The member asks for a new lease, and gets the result only after that lease has expired.
func TestMemberJoinsAgainIfItsLeaseExpiresBeforeTheResultOfTheGrant(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		listLeases := func() []client.LeaseID {
			leases, err := c.admin.ListLeases(t.Context())
			require.NoError(t, err)
			return leases
		}
		member := c.startGroupMember("member")
		time.Sleep(time.Second)
		require.NoError(t, c.admin.RevokeLease(t.Context(), listLeases()[0]))
		time.Sleep(200 * time.Millisecond) // less than the member's delay before it joins again
		heal := c.network.block(getHosts(c.getLeader()), []*host{member.host})
		time.Sleep(groupTTL / 3)
		require.Len(t, listLeases(), 1)
		time.Sleep(groupTTL)
		require.Empty(t, listLeases())
		heal()
		time.Sleep(groupTTL)
		c.requirePartitionShares(7)
	})
}
