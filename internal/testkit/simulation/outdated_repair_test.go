package simulation

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestDamagedFollowerRepairsAfterMissingTheReplacementOfEveryVoter(t *testing.T) {
	runWithDepot(t, func(t *testing.T, c *cluster, _ *observedClient, _ func()) {
		depot := c.listMachines(membership.RoleFollower)[0]
		depot.kill()
		for _, founder := range c.listVoters() {
			_, isPromoted := c.addVoter("A")
			require.True(t, isPromoted)
			require.True(t, c.removeVoter(founder))
		}
		c.verifyRemovedVotersExit()
		config, _ := depot.editConfig(func(config *node.Config) { // a new voter has taken over one founder's address
			config.Seeds = slices.Clone(config.Seeds)
			config.Seeds[0].Addresses = c.listVoters()[0].member.Addresses
		})
		damaged := depot.copyDisk()
		path := filepath.Join(config.DataDirectory, "replica", "state", "CHECKPOINT")
		require.NoError(t, disk.ReplaceFile(damaged, path, []byte("damaged")))
		depot.isDamaged.Store(true)
		depot.replaceDisk(damaged, false)
		depot.restart()
		c.requireKeyOn("initial", depot)
	})
}
