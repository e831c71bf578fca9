package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// runScript runs script, with no workload, on a cluster that has acknowledged a write of the key "initial".
// It has chosen.VoterCount voters in site A, and extraMembers.
func runScript(t *testing.T, chosen settings, extraMembers []node.MemberSpec, script func(*testing.T, *cluster)) {
	chosen.RetentionBytes = cmp.Or(chosen.RetentionBytes, 4<<20)
	chosen.SyncDelay = cmp.Or(chosen.SyncDelay, time.Millisecond)
	chosen.LosesAllUnsynced = true
	var specs []node.MemberSpec
	for index := range chosen.VoterCount {
		specs = append(specs, describeNode(fmt.Sprint("voter-", index+1), membership.RoleVoter, "A"))
	}
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, rand.New(rand.NewPCG(1, 0)), directory, t.Output(), chosen)
		c.startMembers(append(specs, extraMembers...))
		c.requirePut("initial")
		time.Sleep(time.Second)
		script(t, c)
	})
}

// putKey repeats an unrecorded put until it is acknowledged or timeout has passed.
func (c *cluster) putKey(sender *siteClient, key string, timeout time.Duration) (logIndex uint64, err error) {
	err = retryUntil(timeout, func(ctx context.Context) (err error) {
		logIndex, err = sender.Put(ctx, key, []byte("value"))
		return err
	})
	return logIndex, err
}

// requireWithin ends the test unless check succeeds within timeout.
func (c *cluster) requireWithin(timeout time.Duration, description string, check func(context.Context) error) {
	c.t.Helper()
	require.True(c.t, c.waitUntil(description, timeout, check), "no %s within %v", description, timeout)
}

func (c *cluster) requirePut(key string) uint64 {
	c.t.Helper()
	logIndex, err := c.putKey(c.admin, key, recoveryLimit)
	if err != nil {
		c.printStatuses()
	}
	require.NoError(c.t, err, "no put of %q within %v", key, recoveryLimit)
	return logIndex
}

// requireKeyOn requires each of replicas to answer a linearizable read of key, and to have it.
func (c *cluster) requireKeyOn(key string, replicas ...*machine) {
	c.t.Helper()
	for _, m := range replicas {
		reader := c.openSeededClient(append(c.listVoters(), exclude([]*machine{m}, c.listVoters()...)...), m)
		var page client.Page
		c.requireWithin(progressTimeout, "read on "+m.name, func(ctx context.Context) (err error) {
			page, err = reader.List(ctx, client.Prefix(key))
			return err
		})
		require.NotEmpty(c.t, page.KeyValues, "%v lacks the key %q at log index %d", m, key, page.LogIndex)
		reader.Close()
	}
}

// openSeededClient returns a new admin client that no network fault affects. It reads only from
// server unless that is nil.
func (c *cluster) openSeededClient(seeds []*machine, server *machine) *siteClient {
	config := c.clientConfig
	config.Seeds = nil
	for _, m := range seeds {
		seed := client.Seed{Key: m.member.Key, Role: m.member.Role, Addresses: m.member.Addresses}
		config.Seeds = append(config.Seeds, seed)
	}
	if server != nil {
		config.Node, config.NodeOnly = server.name, true
	}
	return c.openClient(fmt.Sprint("client-", c.newRandom().Uint32()), observerSite, config)
}

// dropInFlight resets the connections of machines, so that a partition delivers nothing when it heals.
func (c *cluster) dropInFlight(machines ...*machine) {
	for _, m := range machines {
		c.network.applyToHost(m.host, (*simnet.Network).Reset)
	}
}

func killMachines(machines ...*machine) {
	for _, m := range machines {
		m.kill()
	}
}

func restartMachines(machines ...*machine) {
	for _, m := range machines {
		m.restart()
	}
}
