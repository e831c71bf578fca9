package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/node"
)

// runWithDepot passes script a client whose configured node is the follower "depot".
// isolateDepot cuts that follower off from the voters, but not from the client.
func runWithDepot(t *testing.T, script func(t *testing.T, c *cluster, reader *observedClient, isolateDepot func())) {
	depot := describeNode("depot", membership.RoleFollower, "B")
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{depot}, func(t *testing.T, c *cluster) {
		follower := c.listMachines(membership.RoleFollower)[0]
		c.requireKeyOn("initial", follower)
		script(t, c, c.openObservedClient("depot", false), func() {
			time.Sleep(time.Second)
			c.network.isolate(follower.host)
		})
	})
}

func TestLocalReadReflectsEarlierReadInWriteTransaction(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, reader *observedClient, isolateDepot func()) {
		isolateDepot()
		c.requirePut("job/42/owner")
		claim, err := reader.Txn(t.Context(), client.Txn{
			If:   []client.Compare{client.Missing("job/42/owner")},
			Then: []client.Op{client.OpPut("job/42/owner", []byte("truck-8"))},
			Else: []client.Op{client.OpGet("job/42/owner")},
		})
		require.NoError(t, err)
		require.False(t, claim.Succeeded)
		// Only the first read waits for the depot.
		for _, expectedWait := range []time.Duration{protocol.FallbackWait, 0, 0} {
			start := time.Now()
			later, err := reader.Get(t.Context(), "job/42/owner", client.Local())
			require.NoError(t, err)
			require.Equal(t, claim.LogIndex, later.LogIndex)
			require.InDelta(t, expectedWait.Seconds(), time.Since(start).Seconds(), 0.03, "in simulated time")
			time.Sleep(2 * time.Second)
		}
	})
}

func TestLocalLeaseReadReflectsEarlierResults(t *testing.T) {
	for name, observeEnd := range map[string]func(*cluster, *observedClient, client.LeaseID){
		"list": func(c *cluster, reader *observedClient, id client.LeaseID) {
			require.NoError(c.t, c.admin.RevokeLease(c.t.Context(), id))
			leases, err := reader.ListLeases(c.t.Context())
			require.NoError(c.t, err)
			require.Empty(c.t, leases)
		},
		"revocation": func(c *cluster, reader *observedClient, id client.LeaseID) {
			require.NoError(c.t, reader.RevokeLease(c.t.Context(), id))
		},
		"failed read": func(c *cluster, reader *observedClient, id client.LeaseID) {
			require.NoError(c.t, c.admin.RevokeLease(c.t.Context(), id))
			_, err := reader.GetLease(c.t.Context(), id)
			require.ErrorIs(c.t, err, client.ErrLeaseNotFound)
		},
		"failed renewal": func(c *cluster, reader *observedClient, id client.LeaseID) {
			require.NoError(c.t, c.admin.RevokeLease(c.t.Context(), id))
			_, err := reader.RenewLease(c.t.Context(), id)
			require.ErrorIs(c.t, err, client.ErrLeaseNotFound)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDepot(t, func(t *testing.T, c *cluster, reader *observedClient, isolateDepot func()) {
				revoked, err := c.admin.GrantLease(t.Context(), time.Hour)
				require.NoError(t, err)
				isolateDepot()
				observeEnd(c, reader, revoked.ID)
				later, err := reader.ListLeases(t.Context(), client.Local())
				require.NoError(t, err)
				require.Empty(t, later)
			})
		})
	}
}

func TestLocalMemberListReflectsEarlierRead(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, reader *observedClient, isolateDepot func()) {
		isolateDepot()
		guest := client.Member{Name: "guest", Role: client.RoleClient}
		_, guest.Key = c.createKeyFile(guest.Name)
		require.True(t, c.changeMembers("addition of guest", client.MemberChange{Add: []client.Member{guest}}))
		reader.readMembers(t.Context(), "linearizable read")
		reader.readMembers(t.Context(), "local read", client.Local())
		require.Equal(t, 2, c.counters.add("observed reads of members", 0))
	})
}

func TestLocalReadReflectsEarlierWatchEvent(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, reader *observedClient, isolateDepot func()) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		firstIndex := c.requirePut("other") + 1
		isolateDepot()
		writtenIndex, start := c.requirePut("route"), time.Now()
		for event, err := range reader.Watch(ctx, client.Key("route"), client.FromIndex(firstIndex)) {
			require.NoError(t, err)
			require.Equal(t, writtenIndex, event.ModIndex)
			break
		}
		watchDelay := time.Since(start)
		time.Sleep(3 * time.Second)
		_, err := reader.Get(ctx, "route", client.Local())
		require.NoError(t, err)
		require.Less(t, watchDelay, 4500*time.Millisecond, "in simulated time")
	})
}

func TestOfflineTruckReadsItsLeaf(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		ctx, leaf, config := t.Context(), c.listMachines(membership.RoleLeaf)[0], c.clientConfig
		config.Node = leaf.name
		truck := c.openClient("truck", "B", config)
		c.requirePut(registerKeys[0])
		c.requireKeyOn(registerKeys[0], leaf)

		// The truck sees newer state than its leaf has, in every way that it can.
		c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))
		writtenIndex, err := truck.Put(ctx, "unrelated", nil)
		require.NoError(t, err)
		_, err = truck.Get(ctx, registerKeys[0])
		require.NoError(t, err)
		lock, err := truck.Lock(ctx, lockName, time.Minute)
		require.NoError(t, err)
		require.NoError(t, lock.Unlock(ctx))
		_, err = truck.ListMembers(ctx)
		require.NoError(t, err)

		c.network.isolate(leaf.host, truck.host)
		_, err = truck.Get(ctx, registerKeys[0], client.Local())
		require.ErrorIs(t, err, client.ErrBehind)
		require.ErrorContains(t, err, "AllowOlder")
		_, err = truck.ListMembers(ctx, client.Local())
		require.ErrorIs(t, err, client.ErrBehind)
		route, err := truck.Get(ctx, registerKeys[0], client.AllowOlder())
		require.NoError(t, err)
		_, err = truck.ListMembers(ctx, client.AllowOlder())
		require.NoError(t, err)
		_, err = truck.Get(ctx, registerKeys[0], client.AllowOlder(), client.MinIndex(writtenIndex))
		require.ErrorIs(t, err, client.ErrBehind)
		require.ErrorIs(t, err, client.ErrUnavailable)
		var behind *client.Error
		require.ErrorAs(t, err, &behind)
		require.Equal(t, []uint64{writtenIndex, route.LogIndex}, []uint64{behind.MinIndex, behind.NodeIndex})
	})
}
