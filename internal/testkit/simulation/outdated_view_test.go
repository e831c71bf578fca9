package simulation

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// addGuest adds a client that may read and write prefix, and returns it with its configuration.
func (c *cluster) addGuest(prefix string) (client.Member, client.Config) {
	guest := client.Member{Name: "guest", Role: client.RoleClient}
	guest.Read, guest.Write = client.Prefixes{prefix}, client.Prefixes{prefix}
	config := c.clientConfig
	config.KeyFile, guest.Key = c.createKeyFile(guest.Name)
	require.True(c.t, c.changeMembers("addition of guest", client.MemberChange{Add: []client.Member{guest}}))
	time.Sleep(time.Second)
	return guest, config
}

// startKeyWatch returns a channel that gets nil for each event of key, and then the error that ends the watch.
func startKeyWatch(t *testing.T, watcher *siteClient, key string) <-chan error {
	results := make(chan error, 16)
	events := watcher.Watch(t.Context(), client.Key(key))
	go func() {
		for _, err := range events {
			results <- err
		}
	}()
	time.Sleep(time.Second)
	return results
}

func TestLaggingNodeDoesNotDenyANewGrant(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, _ *observedClient, isolateDepot func()) {
		guest, config := c.addGuest("old/")
		config.Node = "depot"
		depot := c.listMachines(membership.RoleFollower)[0]
		c.network.partition(getHosts(depot), getHosts(c.listVoters()...))
		guest.Read = client.Prefixes{"new/"}
		require.True(t, c.changeMembers("new grant", client.MemberChange{Update: []client.Member{guest}}))
		writtenIndex := c.requirePut("new/key")

		_, err := c.openClient("linearizable", "B", config).Get(t.Context(), "new/key")
		require.NoError(t, err)
		_, err = c.openClient("local", "B", config).Get(t.Context(), "new/key", client.Local())
		require.NoError(t, err)
		watcher := c.openClient("watcher", "B", config)
		for _, err := range watcher.Watch(t.Context(), client.Key("new/key"), client.FromIndex(writtenIndex)) {
			require.NoError(t, err)
			break
		}
		_, err = watcher.Get(t.Context(), "old/key")
		require.ErrorIs(t, err, client.ErrPermissionDenied, "a current node denies the withdrawn grant")

		config.NodeOnly = true
		_, err = c.openClient("pinned", "B", config).Get(t.Context(), "new/key")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "may not read")
	})
}

func TestOutdatedVoterDoesNotEndWatchesAndLocks(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		outdated := exclude(c.listVoters(), c.getLeader())[0]
		current := exclude(c.listVoters(), outdated)
		c.network.partition(getHosts(outdated), getHosts(current...))
		guest, config := c.addGuest("app/")
		application := c.openClient("application", "A", config)
		lock, err := application.Lock(t.Context(), "app/dock", 30*time.Second)
		require.NoError(t, err)
		results := startKeyWatch(t, application, "app/key")

		heal := c.network.partition([]*host{application.host}, getHosts(current...))
		time.Sleep(12 * time.Second)
		_, err = application.Get(t.Context(), "app/key")
		require.ErrorIs(t, err, client.ErrUnavailable)
		heal()
		c.requirePut("app/key")
		require.NoError(t, <-results)
		require.NoError(t, lock.Err())

		c.network.partition([]*host{application.host}, getHosts(outdated))
		require.True(t, c.changeMembers("removal of guest", client.MemberChange{Remove: []string{guest.Name}}))
		require.ErrorIs(t, <-results, client.ErrPermissionDenied)
	})
}

func TestVotersTakeOverFromARemovedNode(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, _ *observedClient, _ func()) {
		config := c.clientConfig
		config.Node, config.PeerCacheFile = "depot", filepath.Join(c.directory, "reader.peers")
		reader := c.openClient("reader", "B", config)
		results := startKeyWatch(t, reader, "key")
		c.listMachines(membership.RoleFollower)[0].kill()
		require.True(t, c.changeMembers("removal of depot", client.MemberChange{Remove: []string{"depot"}}))
		time.Sleep(time.Second)
		c.requirePut("key")
		require.NoError(t, <-results)
		_, err := reader.Get(t.Context(), "key", client.Local())
		require.NoError(t, err)

		require.NoError(t, reader.Close())
		_, err = c.openClient("next run", "B", config).Get(t.Context(), "key")
		require.NoError(t, err)
		config.Node = "depto"
		_, err = c.openClient("mistyped", "B", config).Get(t.Context(), "key")
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestOutdatedSeedDoesNotHideTheConfiguredLeaf(t *testing.T) {
	spec := describeNode("leaf", membership.RoleLeaf, "B")
	spec.Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		leaf, outdated := c.listMachines(membership.RoleLeaf)[0], exclude(c.listVoters(), c.getLeader())[0]
		current := exclude(c.listVoters(), outdated)
		leaf.kill()
		require.True(t, c.changeMembers("removal of leaf", client.MemberChange{Remove: []string{leaf.name}}))
		time.Sleep(time.Second)
		c.network.partition(getHosts(outdated), getHosts(append(current, leaf)...))
		require.True(t, c.changeMembers("addition of leaf", client.MemberChange{Add: []client.Member{leaf.member}}))
		leaf.restart()
		c.requirePut(registerKeys[0])
		time.Sleep(10 * time.Second)

		config := c.clientConfig
		config.Node = leaf.name
		config.Nodes = map[string]client.Seed{
			leaf.name: {Key: leaf.member.Key, Role: leaf.member.Role, Addresses: leaf.member.Addresses},
		}
		truck := c.openClient("truck", "B", config)
		c.network.partition([]*host{truck.host}, getHosts(current...))
		_, err := truck.Get(ctx, registerKeys[0], client.Local())
		require.NoError(t, err)

		c.network.isolate(leaf.host)
		require.True(t, c.changeMembers("second removal of leaf", client.MemberChange{Remove: []string{leaf.name}}))
		_, err = c.openClient("connected", observerSite, config).Get(ctx, registerKeys[0], client.Local())
		require.ErrorIs(t, err, client.ErrInvalidArgument, "the leader's list proves the removal")
	})
}

func TestFirstBatchOfALaggingNodeIsEmpty(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, _ *observedClient, _ func()) {
		depot, config := c.listMachines(membership.RoleFollower)[0], c.clientConfig
		config.Node, config.NodeOnly = depot.name, true
		watcher := c.openClient("watcher", "B", config)
		heal := c.network.partition(getHosts(depot), getHosts(c.listVoters()...))
		c.requirePut("other")
		writtenIndex := c.requirePut("key")
		time.AfterFunc(3*time.Second, heal)
		var eventCounts []int
		options := []client.WatchOption{client.FromIndex(writtenIndex), client.ThroughIndex(writtenIndex)}
		for batch, err := range watcher.WatchBatches(t.Context(), client.Key("key"), options...) {
			require.NoError(t, err)
			eventCounts = append(eventCounts, len(batch.Events))
		}
		require.Equal(t, []int{0, 1}, eventCounts)
	})
}

func TestOutdatedSeedWithoutQuorumDoesNotDenyANewClient(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		outdated := exclude(c.listVoters(), c.getLeader())[0]
		heal := c.network.partition(getHosts(outdated), getHosts(exclude(c.listVoters(), outdated)...))
		_, config := c.addGuest("app/")
		seed := outdated.member
		config.Seeds = []client.Seed{{Key: seed.Key, Role: seed.Role, Addresses: seed.Addresses}}
		guest := c.openClient("guest", "A", config)
		_, err := guest.Get(t.Context(), "app/key")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotContains(t, err.Error(), "not a member")

		heal()
		c.requireWithin(progressTimeout, "read of the guest", func(ctx context.Context) error {
			_, err := guest.GetLogIndex(ctx)
			return err
		})
		config.KeyFile, _ = c.createKeyFile("stranger")
		_, err = c.openClient("stranger", "A", config).Get(t.Context(), "app/key")
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	})
}
