package transport_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

// grantRecovery gives the recover grant to the client called name, and to no other.
func grantRecovery(name string) func([]membership.Member) []membership.Member {
	return func(members []membership.Member) []membership.Member {
		for index := range members {
			members[index].Recover = members[index].Name == name
		}
		return members
	}
}

// startSuccessor starts voterName as the only voter of a successor that client1 has signed.
func (c *cluster) startSuccessor(voterName string) succession.Chain {
	voter := c.nodes[voterName]
	next := &succession.Succession{Plan: succession.Plan{Number: 1, Parent: c.id, Term: 1000}}
	isRetired := func(member membership.Member) bool {
		return member.Role == membership.RoleVoter && member.Name != voterName
	}
	members, err := c.members.Replace(slices.DeleteFunc(slices.Clone(c.members.Members()), isRetired))
	require.NoError(c.t, err)
	next.SetMembers(members)
	next.Participants, next.RetiredVoters = voterchain.Keys{voter.key}, voterchain.NewVoterList(c.members).Keys
	next.Sign(c.nodes["client1"].config.PrivateKey)
	endorsement := succession.Endorsement{MembersVersion: c.members.Version()}
	endorsement.Sign(&next.Plan, voter.config.PrivateKey)
	next.Endorsements = []succession.Endorsement{endorsement}
	voter.shutDown()
	voter.config.Succession.Adopted = succession.Chain{next}
	c.startWithMembers(voterName, members.WithVersion(next.Term))
	return voter.config.Succession.Adopted
}

// dialUntilAdoption dials targets for 20 s, and returns the chain that the node n selects meanwhile, or nil.
func (n *node) dialUntilAdoption(targets ...*node) succession.Chain {
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, target := range targets {
			_, _ = n.tryConnect(target, transport.StreamFeed)
		}
		select {
		case chain := <-n.Succeeded():
			return chain
		default:
		}
	}
	return nil
}

func TestFollowerAdoptsOnlyOnceItsVotersHaveNoLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 follower1 client1", func(t *testing.T, c *cluster) {
		var hasLeader atomic.Bool
		hasLeader.Store(true)
		c.nodes["voter2"].config.Succession.HasLeader = hasLeader.Load
		c.changeMembers(grantRecovery("client1"))
		c.startAll()
		chain, follower := c.startSuccessor("voter1"), c.nodes["follower1"]
		require.Nil(t, follower.dialUntilAdoption(c.nodes["voter1"]))
		// The old voter stops although it has a leader.
		require.Equal(t, chain, c.nodes["voter2"].dialUntilAdoption())
		hasLeader.Store(false)
		require.Equal(t, chain, follower.dialUntilAdoption(c.nodes["voter1"]))
	})
}

func TestRemovedSignerMovesNoNodeThatReachesACurrentVoter(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 follower1 client1 client2", func(t *testing.T, c *cluster) {
		c.changeMembers(grantRecovery("client1"))
		c.startAll()
		c.startSuccessor("voter1")
		// Only voter2 learns that client1 has lost the grant.
		newer, err := c.members.Replace(grantRecovery("client2")(slices.Clone(c.members.Members())))
		require.NoError(t, err)
		c.nodes["voter2"].SetMembers(newer)
		for _, name := range []string{"voter2", "voter3", "follower1"} {
			require.Nil(t, c.nodes[name].dialUntilAdoption(c.nodes["voter1"]), name)
		}
	})
}

func TestFollowerAdoptsNeitherOfTwoSuccessors(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 follower1 client1", func(t *testing.T, c *cluster) {
		c.changeMembers(grantRecovery("client1"))
		c.network.BlackHole("voter3")
		c.startSuccessor("voter1")
		c.startSuccessor("voter2")
		require.Nil(t, c.start("follower1").dialUntilAdoption(c.nodes["voter1"], c.nodes["voter2"]))
	})
}

func TestClientAdoptsInPlaceAndRemembersTheSuccessor(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 client1 client2", func(t *testing.T, c *cluster) {
		c.changeMembers(grantRecovery("client1"))
		c.nodes["client2"].config.PeerCache = &memoryCache{}
		client := c.start("client2")
		chain := c.startSuccessor("voter1")
		client.reconnect(t, c.nodes["voter1"], transport.StreamRequest)
		client.shutDown()
		c.nodes["voter1"].shutDown()

		// An old voter returns, and must not serve the client's next process.
		c.start("voter2")
		client = c.startWithMembers("client2", nil)
		require.Equal(t, chain, client.GetSuccessions())
		_, err := client.tryConnect(c.nodes["voter2"], transport.StreamRequest)
		require.ErrorIs(t, err, transport.ErrOtherSuccession)
		require.Equal(t, chain, c.nodes["voter2"].dialUntilAdoption())
	})
}

func TestSuccessorGivesItsChainOnlyToMembersThatCanFollowIt(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 follower1 client1", func(t *testing.T, c *cluster) {
		c.changeMembers(grantRecovery("client1"))
		c.startSuccessor("voter1")
		voter := c.nodes["voter1"]
		c.addNode("follower9").config.Seeds = voter.config.Seeds
		require.Nil(t, c.start("follower9").dialUntilAdoption(voter))

		c.nodes["follower1"].config.MaxVersion = version.V2
		_, err := c.start("follower1").tryConnect(voter, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrWrongCluster)
		c.nodes["client1"].config.ClusterID = identity.NewClusterID()
		_, err = c.start("client1").tryConnect(voter, transport.StreamFeed)
		require.ErrorIs(t, err, transport.ErrWrongCluster)
	})
}
