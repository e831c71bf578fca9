package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/consensus"
)

func TestClusterOfOneOrTwoVotersChangesNone(t *testing.T) {
	for _, voterCount := range []int{1, 2} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runScript(t, settings{VoterCount: voterCount}, nil, func(t *testing.T, c *cluster) {
				added := client.Member{Name: "added", Key: identity.GeneratePrivateKey().Public(), Role: client.RoleVoter}
				_, err := c.admin.ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{added}, Force: true})
				require.ErrorIs(t, err, client.ErrMembershipRefused)
				require.ErrorContains(t, err, "peerlog recover --add-voters")

				removal := client.MemberChange{Remove: []string{c.listVoters()[0].name}, Force: true}
				_, err = c.admin.ChangeMembers(t.Context(), removal)
				require.ErrorIs(t, err, client.ErrMembershipRefused)

				added.Role = client.RoleFollower
				_, err = c.admin.ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{added}})
				require.NoError(t, err)
			})
		})
	}
}

// listVacantSeats also requires that the list has three voters.
func (c *cluster) listVacantSeats() (names []string) {
	var list client.MemberList
	c.requireWithin(progressTimeout, "member list", func(ctx context.Context) (err error) {
		list, err = c.admin.ListMembers(ctx)
		return err
	})
	voters := slices.DeleteFunc(list.Members, func(member client.Member) bool { return member.Role != client.RoleVoter })
	require.Len(c.t, voters, 3)
	for _, voter := range voters {
		if voter.IsVacantSeat() {
			names = append(names, voter.Name)
		}
	}
	return names
}

func TestForcedRemovalFromThreeVotersLeavesAVacantSeat(t *testing.T) {
	for name, removesLeader := range map[string]bool{"the leader": true, "another voter": false} {
		t.Run(name, func(t *testing.T) {
			followers := []node.MemberSpec{describeNode("follower-1", membership.RoleFollower, "A")}
			runScript(t, settings{VoterCount: 3}, followers, func(t *testing.T, c *cluster) {
				follower, removed := c.listMachines(membership.RoleFollower)[0], c.getLeader()
				if !removesLeader {
					removed = exclude(c.listVoters(), removed)[0]
				}
				follower.kill()
				removal := client.MemberChange{Remove: []string{removed.name}}
				_, err := c.admin.ChangeMembers(t.Context(), removal)
				require.ErrorContains(t, err, "add the replacement")

				removal.Force = true
				require.True(t, c.removeVoterWith(removal, removed))
				require.ErrorContains(t, c.requireExit(removed), consensus.ErrRemoved.Error())
				c.requirePut("with two")
				seats := c.listVacantSeats()
				require.Len(t, seats, 1)
				_, err = c.admin.ChangeMembers(t.Context(), client.MemberChange{Remove: seats, Force: true})
				require.ErrorContains(t, err, "is a vacant seat")

				added := c.requireAddedVoter()
				require.Empty(t, c.listVacantSeats())
				time.Sleep(time.Second)
				exclude(c.listVoters(), added)[0].kill()
				c.requirePut("with the new voter")
				follower.restart()
				c.requireKeyOn("with the new voter", follower, added)
			})
		})
	}
}

// The rebooted voter may have an old disk, which a list of two would count.
func TestRebootBesideAVacantSeatElectsNoLeader(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		others := exclude(c.listVoters(), c.getLeader())
		removed, rebooted := others[0], others[1]
		require.True(t, c.removeVoterWith(client.MemberChange{Remove: []string{removed.name}, Force: true}, removed))
		rebooted.cutPower()
		time.Sleep(time.Second)
		rebooted.restart()
		c.requireRefusal()
	})
}
