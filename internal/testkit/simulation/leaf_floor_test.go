package simulation

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestLeafReadsReflectEarlierResultsUnlessTheyAllowOlder(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		leaf, config, key := c.listMachines(membership.RoleLeaf)[0], c.clientConfig, registerKeys[0]
		config.Node = leaf.name
		truck := c.openClient("truck", "B", config)
		c.requirePut(key)
		c.requireKeyOn(key, leaf)
		for _, timeout := range []time.Duration{100 * time.Millisecond, time.Second, time.Minute} {
			for number := range 5 {
				expected := fmt.Append(nil, timeout, number)
				_, err := truck.Put(t.Context(), key, expected)
				require.NoError(t, err)
				actual, err := truck.Get(t.Context(), key, client.Local())
				require.NoError(t, err)
				require.Equal(t, expected, actual.Value)
			}

			heal := c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))
			writtenIndex, err := truck.Put(t.Context(), "unrelated", nil)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, err = truck.Get(ctx, key, client.AllowOlder())
			require.NoError(t, err, "timeout %v", timeout)
			_, err = truck.Get(ctx, key, client.Local())
			cancel()
			require.Error(t, err, "timeout %v", timeout)
			heal()
			c.requireWithin(time.Minute, "the leaf catches up", func(ctx context.Context) error {
				_, err := truck.Get(ctx, key, client.Local(), client.MinIndex(writtenIndex))
				return err
			})
		}
	})
}

// runWithLeafClient runs script with a client of a leaf that holds key, on another host.
func runWithLeafClient(t *testing.T, script func(c *cluster, leaf *machine, truck *siteClient, key string)) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(_ *testing.T, c *cluster) {
		leaf, config, key := c.listMachines(membership.RoleLeaf)[0], c.clientConfig, registerKeys[0]
		config.Node, config.RetryTimeout.Duration = leaf.name, time.Minute
		truck := c.openClient("truck", "B", config)
		c.requirePut(key)
		c.requireKeyOn(key, leaf)
		_, err := truck.Get(c.t.Context(), key, client.Local())
		require.NoError(c.t, err)
		script(c, leaf, truck, key)
	})
}

func TestLocalReadWaitsForASlowLeaf(t *testing.T) {
	for name, delayLeaf := range map[string]func(*cluster, *machine) (heal func()){
		"large value": func(c *cluster, leaf *machine) func() {
			c.limitConnections(leaf.host, slowLinkRate)
			_, err := c.admin.Put(c.t.Context(), leafPrefix+"map", newIncompressibleValue(200_000))
			require.NoError(c.t, err)
			return func() {}
		},
		"slow TLS record": func(c *cluster, leaf *machine) func() {
			c.limitConnections(leaf.host, 48_000/8)
			_, err := c.admin.Put(c.t.Context(), leafPrefix+"map", newIncompressibleValue(30_000))
			require.NoError(c.t, err)
			return func() {}
		},
		"snapshot": func(c *cluster, leaf *machine) func() {
			c.putValues("bulk/", 200)
			c.limitConnections(leaf.host, slowLinkRate)
			widened := leaf.member
			widened.Read = []string{"bulk/", leafPrefix}
			_, err := c.admin.ChangeMembers(c.t.Context(), client.MemberChange{Update: []client.Member{widened}})
			require.NoError(c.t, err)
			return func() {}
		},
		"slow disk": func(_ *cluster, leaf *machine) func() {
			return addDiskFault([]*machine{leaf}, int64(6*time.Second), getFixedSyncDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLeafClient(t, func(c *cluster, leaf *machine, truck *siteClient, key string) {
				defer delayLeaf(c, leaf)()
				_, err := truck.Put(c.t.Context(), key, []byte("newer"))
				require.NoError(c.t, err)
				actual, err := truck.Get(c.t.Context(), key, client.Local())
				require.NoError(c.t, err)
				require.Equal(c.t, "newer", string(actual.Value))
			})
		})
	}
}

func TestLeafThatGoesOfflineWithinALargeValueIsReadable(t *testing.T) {
	runWithLeafClient(t, func(c *cluster, leaf *machine, truck *siteClient, key string) {
		c.limitConnections(leaf.host, slowLinkRate)
		_, err := truck.Put(c.t.Context(), key, newIncompressibleValue(200_000))
		require.NoError(c.t, err)
		time.Sleep(3 * time.Second)
		defer c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))()
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		actual, err := truck.Get(ctx, key, client.AllowOlder())
		require.NoError(c.t, err)
		require.Less(c.t, len(actual.Value), 200_000)
	})
}

func TestOfflineLeafWithAHungDiskIsReadable(t *testing.T) {
	runWithLeafClient(t, func(c *cluster, leaf *machine, truck *siteClient, key string) {
		defer stallDisks(leaf)()
		_, err := truck.Put(c.t.Context(), key, []byte("newer"))
		require.NoError(c.t, err)
		time.Sleep(500 * time.Millisecond)
		defer c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))()
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		actual, err := truck.Get(ctx, key, client.AllowOlder())
		require.NoError(c.t, err)
		require.NotEqual(c.t, "newer", string(actual.Value), "the leaf must have an unapplied entry")
	})
}

func TestFirstReadOfAnOfflineLeafMeetsAShortDeadline(t *testing.T) {
	runWithLeafClient(t, func(c *cluster, leaf *machine, truck *siteClient, key string) {
		defer c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))()
		time.Sleep(4 * time.Second)
		_, err := truck.Put(c.t.Context(), key, nil)
		require.NoError(c.t, err)
		ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err = truck.Get(ctx, key, client.AllowOlder())
		require.NoError(c.t, err)
	})
}

func TestWatchOfAnOfflineLeafStartsAfterTheEarlierResults(t *testing.T) {
	runWithLeafClient(t, func(c *cluster, leaf *machine, truck *siteClient, key string) {
		heal := c.network.partition(getHosts(leaf), getHosts(c.listVoters()...))
		_, err := truck.Put(c.t.Context(), key, []byte("before"))
		require.NoError(c.t, err)
		next, stop := iter.Pull2(truck.Watch(c.t.Context(), client.Key(key)))
		defer stop()
		heal()
		_, err = truck.Put(c.t.Context(), key, []byte("after"))
		require.NoError(c.t, err)
		event, err, _ := next()
		require.NoError(c.t, err)
		require.Equal(c.t, "after", string(event.Value))
	})
}
