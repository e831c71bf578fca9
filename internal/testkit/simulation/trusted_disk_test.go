package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

func TestTrustedDiskDoesNotServeAnUnverifiedCopy(t *testing.T) {
	specs := []node.MemberSpec{
		describeNode("depot", membership.RoleFollower, "B"), describeNode("leaf", membership.RoleLeaf, "B"),
	}
	specs[1].Member.Read = membership.Prefixes{leafPrefix}
	runScript(t, settings{VoterCount: 3}, specs, func(t *testing.T, c *cluster) {
		depot, leaf := c.listMachines(membership.RoleFollower)[0], c.listMachines(membership.RoleLeaf)[0]
		voters := getHosts(c.listVoters()...)
		readLocally := func() error {
			reader := c.openSeededClient(c.listVoters(), leaf)
			defer reader.Close()
			_, err := reader.Get(t.Context(), registerKeys[0], client.Local())
			return err
		}
		c.requireKeyOn("initial", depot)
		healDepot := c.network.partition(getHosts(depot), voters)
		c.requirePut(registerKeys[0])
		c.requireKeyOn(registerKeys[0], leaf)

		leaf.editConfig(func(config *node.Config) {
			config.TrustDiskOffline = true
			config.Seeds = append(config.Seeds[:len(config.Seeds):len(config.Seeds)],
				transport.Seed{Key: depot.member.Key, Role: depot.member.Role, Addresses: depot.member.Addresses})
		})
		leaf.kill()
		leaf.replaceDisk(vfs.NewMem(), false)
		healLeaf := c.network.partition(getHosts(leaf), voters)
		leaf.restart()
		time.Sleep(20 * time.Second) // it copies the depot's state, which lacks the key
		for _, stop := range []func(){leaf.kill, leaf.cutPower} {
			stop()
			leaf.restart()
			time.Sleep(time.Second)
			require.ErrorIs(t, readLocally(), client.ErrUnavailable)
		}

		healDepot()
		healLeaf()
		c.requireKeyOn(registerKeys[0], leaf)
		c.network.isolate(leaf.host)
		leaf.cutPower()
		leaf.restart()
		require.NoError(t, readLocally(), "a verified copy is trusted after a reboot")
	})
}
