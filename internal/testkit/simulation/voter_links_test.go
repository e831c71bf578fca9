package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// replaceVoters replaces each of leaving as in docs/runbook.md, and calls afterEach after each removal.
func (c *cluster) replaceVoters(leaving []*machine, afterEach func()) {
	c.t.Helper()
	for _, m := range leaving {
		_, isPromoted := c.addVoter("A")
		require.True(c.t, isPromoted && c.removeVoter(m), "%v was not replaced", m)
		m.kill()
		afterEach()
	}
}

// openFoundingClient returns a client with the seeds of the founding, and the peer cache cacheName.
func (c *cluster) openFoundingClient(cacheName string) *siteClient {
	config := c.clientConfig
	config.PeerCacheFile = filepath.Join(c.directory, cacheName)
	return c.openClient(fmt.Sprint("command-", c.counters.add("commands", 1)), observerSite, config)
}

func (c *cluster) requireFinalExit(m *machine) {
	c.t.Helper()
	_, running := m.editConfig(func(*node.Config) {})
	select {
	case <-running.exited:
	case <-time.After(progressTimeout):
		require.FailNow(c.t, "no exit", "%v still runs after %v", m, progressTimeout)
	}
	require.ErrorAs(c.t, running.err, new(*node.FinalError))
	require.ErrorContains(c.t, running.err, "removed")
}

func describeLeaf(name string, prefixes ...string) node.MemberSpec {
	leaf := describeNode(name, membership.RoleLeaf, "A")
	leaf.Member.Read = prefixes
	return leaf
}

func TestMembersWithFoundingSeedsReturnThroughARelay(t *testing.T) {
	truck := describeLeaf("truck", "acknowledged")
	truck.Member.Addresses, truck.Config = nil, node.Config{RelayOnly: true}
	members := []node.MemberSpec{
		describeNode("relay", membership.RoleRelay, "A"), describeNode("erased", membership.RoleFollower, "A"), truck,
	}
	runScript(t, settings{VoterCount: 3}, members, func(t *testing.T, c *cluster) {
		erased, leaf := c.listMachines(membership.RoleFollower)[0], c.listMachines(membership.RoleLeaf)[0]
		killMachines(erased, leaf)
		erased.replaceDisk(vfs.NewMem(), false)
		c.replaceVoters(c.listVoters(), func() {})
		logIndex, err := c.openFoundingClient("empty").Put(t.Context(), "acknowledged", nil)
		require.NoError(t, err)

		restartMachines(erased, leaf)
		for _, m := range []*machine{erased, leaf} {
			reader := c.openSeededClient(c.listVoters(), nil)
			c.requireWithin(recoveryLimit, "catch-up of "+m.name, func(ctx context.Context) error {
				_, err := reader.GetStateHash(ctx, m.member.Key, logIndex, client.Prefixes{"acknowledged"})
				return err
			})
		}
	})
}

// Each run of the client is a new process, as with the CLI. No node of its config file remains.
func TestClientKeepsTheNewestVotersAcrossRuns(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		runCommand := func(cacheName string) error {
			command := c.openFoundingClient(cacheName)
			defer command.Close()
			_, err := command.Put(t.Context(), "key", nil)
			return err
		}
		c.replaceVoters(c.listVoters(), func() { require.NoError(t, runCommand("kept")) })
		require.NoError(t, runCommand("kept"))
		require.ErrorContains(t, runCommand("empty"), "no node is reachable")
	})
}

func TestClientIgnoresFoundersThatReturnWithOldDisks(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		founders, images := c.listVoters(), map[*machine]vfs.FS{}
		for _, founder := range founders {
			images[founder] = founder.copyDisk()
		}
		for range 2 {
			_, isPromoted := c.addVoter("A")
			require.True(t, isPromoted)
		}
		c.requirePut("acknowledged")
		time.Sleep(time.Second)

		// A whole list of old disks is beyond the promise, so the founders lead a second history while they are cut off.
		killMachines(exclude(c.listVoters(), founders...)...)
		cutPowerOf(founders...)
		for _, founder := range founders {
			founder.replaceDisk(images[founder], false)
		}
		restartMachines(founders...)
		for _, reader := range []*siteClient{c.admin, c.openSeededClient(c.listVoters(), nil)} {
			err := retryUntil(10*time.Second, func(ctx context.Context) error {
				_, _, err := reader.Count(ctx, client.Prefix("acknowledged"))
				return err
			})
			require.Error(t, err, "a linearizable read was answered from the old disk")
		}
	})
}

func TestRemovedNodesExitAndStayDown(t *testing.T) {
	truck := describeLeaf("truck", "initial")
	members := []node.MemberSpec{
		describeNode("relay", membership.RoleRelay, "A"), describeNode("depot", membership.RoleFollower, "A"), truck,
	}
	runScript(t, settings{VoterCount: 4}, members, func(t *testing.T, c *cluster) {
		removed := append(exclude(c.listMachines(), c.listVoters()...), c.getLeader())
		for _, m := range removed {
			m.isLeaving.Store(true)
			change := client.MemberChange{Remove: []string{m.name}, Force: m.name == "relay"} // it is the last one
			require.True(t, c.changeMembers("removal of "+m.name, change))
			c.requireFinalExit(m)
			m.kill()
			m.restart()
			c.requireFinalExit(m)
		}
		c.requirePut("later")
	})
}

func TestRemovedRelayOnlyLeafExits(t *testing.T) {
	truck := describeLeaf("truck", "initial")
	truck.Member.Addresses, truck.Config = nil, node.Config{RelayOnly: true}
	members := []node.MemberSpec{describeNode("relay", membership.RoleRelay, "A"), truck}
	runScript(t, settings{VoterCount: 3}, members, func(t *testing.T, c *cluster) {
		leaf := c.listMachines(membership.RoleLeaf)[0]
		c.requireKeyOn("initial", leaf)
		leaf.isLeaving.Store(true)
		require.True(t, c.changeMembers("removal", client.MemberChange{Remove: []string{leaf.name}}))
		c.requireFinalExit(leaf)
	})
}

// The operator stops the removed voter as soon as the command returns, and the leader then fails.
func TestVoterRemovalReturnsOnlyOnceTheNewListCanElect(t *testing.T) {
	runScript(t, settings{VoterCount: 4}, nil, func(t *testing.T, c *cluster) {
		leader := c.getLeader()
		others := exclude(c.listVoters(), leader)
		defer c.network.impose(getHosts(leader), getHosts(others...), conditions{delay: 50 * time.Millisecond})()
		require.True(t, c.removeVoter(others[0]))
		leader.cutPower()
		others[0].cutPower()
		c.dropInFlight(others[1:]...)
		c.requirePut("later")
	})
}

func TestTruckKeyLearnsNothingOfAnotherTruck(t *testing.T) {
	application := membership.Member{Name: "truck-7-app", Role: membership.RoleClient, Read: []string{"truck/7/"}}
	members := []node.MemberSpec{
		describeLeaf("truck-7", "truck/7/"), describeLeaf("truck-8", "truck/8/"), {Member: application},
	}
	runScript(t, settings{VoterCount: 1}, members, func(t *testing.T, c *cluster) {
		leaves := c.listMachines(membership.RoleLeaf)
		getStatus := func(keyOwner string, target *machine) string {
			config := c.clientConfig
			config.KeyFile = filepath.Join(c.directory, keyOwner, node.KeyFileName)
			status, err := c.openClient(keyOwner+target.name, "A", config).GetStatus(t.Context(), target.member.Key)
			if err != nil {
				return err.Error()
			}
			return string(status.Document)
		}
		upstream := c.listVoters()[0].member.Key.String()
		for _, keyOwner := range []string{"truck-7", "truck-7-app"} {
			require.Contains(t, getStatus(keyOwner, leaves[0]), upstream, keyOwner)
			require.NotContains(t, getStatus(keyOwner, leaves[1]), upstream, keyOwner)
		}
	})
}
