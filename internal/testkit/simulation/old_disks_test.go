package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// rollBackHolders commits "acknowledged" on four of seven voters, kills them, and reboots oldCount of them from
// earlier images. It returns the holders that stay down, and the log index of the write.
func rollBackHolders(c *cluster, oldCount int) (holders []*machine, logIndex uint64) {
	nonLeaders := exclude(c.listVoters(), c.getLeader())
	lagging, old := nonLeaders[:3], nonLeaders[3:3+oldCount]
	holders = exclude(c.listVoters(), slices.Concat(lagging, old)...)
	images := map[*machine]vfs.FS{}
	for _, m := range old {
		images[m] = m.copyDisk()
	}
	killMachines(lagging...)
	logIndex = c.requirePut("acknowledged")
	killMachines(slices.Concat(holders, old)...)
	for _, m := range old {
		m.replaceDisk(images[m], false)
	}
	restartMachines(slices.Concat(old, lagging)...)
	return holders, logIndex
}

func listMachineNames(machines ...*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.member.Name)
	}
	return names
}

func TestMinorityOfOldDisksWaitsForTheHolders(t *testing.T) {
	for _, oldCount := range []int{2, 3} {
		t.Run(fmt.Sprint(oldCount, " old disks"), func(t *testing.T) {
			runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
				holders, lastIndex := rollBackHolders(c, oldCount)
				c.requireRefusal()
				for _, m := range exclude(c.listVoters(), holders...) {
					status, err := c.admin.GetStatus(t.Context(), m.member.Key)
					require.NoError(t, err)
					require.Equal(t, listMachineNames(holders...), status.AwaitedVoters)
				}
				restartMachines(holders...)
				require.Greater(t, c.requirePut("later"), lastIndex)
				c.requireKeyOn("acknowledged", c.listVoters()...)
			})
		})
	}
}

func TestDeclarationOmitsOnlyTheNamedVoter(t *testing.T) {
	runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
		holders, lastIndex := rollBackHolders(c, 2)
		declared, remaining := holders[0], holders[1]
		time.Sleep(2 * time.Second)
		require.Equal(t, 5, c.declareLost(declared))
		c.requireRefusal()

		remaining.replaceDisk(remaining.copyDisk(), false)
		remaining.restart()
		c.declareLost(declared)
		require.Greater(t, c.requirePut("later"), lastIndex)
		running := exclude(c.listVoters(), declared)
		c.requireKeyOn("acknowledged", running...)

		// The commit has ended the declaration.
		for _, m := range running {
			status, err := c.admin.GetStatus(t.Context(), m.member.Key)
			require.NoError(t, err)
			require.Empty(t, status.DeclaredLostVoters)
			require.Equal(t, "verified", status.Disk)
		}
		declared.restart()
		c.requireKeyOn("later", c.listVoters()...)
	})
}

func TestInvalidDeclarationsAreRefused(t *testing.T) {
	runScript(t, settings{VoterCount: 5}, nil, func(t *testing.T, c *cluster) {
		voters := c.listVoters()
		declare := func(recipient *machine, names ...string) error {
			return c.admin.DeclareVotersLost(t.Context(), recipient.member.Key, names)
		}
		c.requireKeyOn("initial", voters...)
		require.ErrorContains(t, declare(voters[0], voters[1].member.Name), "have a leader")
		require.ErrorContains(t, declare(voters[0], "absent"), `no voter is named "absent"`)
		require.ErrorContains(t, declare(voters[0], voters[0].member.Name), "is this voter")
		require.ErrorIs(t, declare(voters[0], listMachineNames(voters[1:3]...)...), client.ErrMembershipRefused)
		require.ErrorIs(t, declare(voters[0], "a,b"), client.ErrInvalidArgument)

		_, config := c.addGuest("guest/")
		guest := c.openClient("guest", observerSite, config)
		err := guest.DeclareVotersLost(t.Context(), voters[0].member.Key, listMachineNames(voters[1]))
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	})
}
