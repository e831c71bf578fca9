package transport_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

// setLoggedRemoval makes the named voters, from their next start on, state a removal at membersVersion.
func (c *cluster) setLoggedRemoval(voterNames string, membersVersion uint64) {
	for name := range strings.FieldsSeq(voterNames) {
		config := &c.nodes[name].config
		config.IsListCurrent = func() bool { return true }
		config.FindLeafRemoval = func(identity.Key) (uint64, error) { return membersVersion, nil }
	}
}

func TestLeafRemovalNeedsAMajorityOfCurrentVoters(t *testing.T) {
	t.Parallel()
	const listedVersion, removalVersion = 1, 2
	tests := map[string]struct {
		prepare  func(c *cluster)
		isProven bool
	}{
		"every voter":               {isProven: true, prepare: func(*cluster) {}},
		"two of three":              {isProven: true, prepare: func(c *cluster) { c.setLoggedRemoval("voter3", 0) }},
		"one of three":              {prepare: func(c *cluster) { c.setLoggedRemoval("voter2 voter3", 0) }},
		"a key that is only absent": {prepare: func(c *cluster) { c.setLoggedRemoval("voter1 voter2 voter3", 0) }},
		"a removal before a lost addition": {prepare: func(c *cluster) {
			c.setLoggedRemoval("voter1 voter2 voter3", listedVersion)
		}},
		"voters without a quorum": {prepare: func(c *cluster) {
			for _, name := range []string{"voter2", "voter3"} {
				c.nodes[name].config.IsListCurrent = func() bool { return false }
			}
		}},
		"voters of version 2": {prepare: func(c *cluster) {
			for _, name := range []string{"voter1", "voter2", "voter3"} {
				c.nodes[name].config.MaxVersion = version.V2
			}
		}},
	}
	for name, test := range tests {
		for path, isRelayOnly := range map[string]bool{"direct": false, "relayed": true} {
			t.Run(name+"/"+path, func(t *testing.T) {
				t.Parallel()
				runCluster(t, "voter1 voter2 voter3 relay1 leaf1", func(t *testing.T, c *cluster) {
					c.nodes["leaf1"].config.RelayOnly = isRelayOnly
					c.setLoggedRemoval("voter1 voter2 voter3", removalVersion)
					test.prepare(c)
					c.startAll()
					outdated := c.members
					c.nodes["leaf1"].shutDown()
					c.changeMembers(removeMember("leaf1"))
					leaf := c.startWithMembers("leaf1", outdated)
					require.ErrorIs(t, leaf.checkRemovalAfterDials(), transport.ErrRemoved)
					require.Equal(t, test.isProven, leaf.ProveLeafRemoval(t.Context()))
				})
			})
		}
	}
}

func TestLeafRemovalIsProvenByVotersThatTheLeafHasMissed(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.startAll()
		outdated := c.members
		c.nodes["leaf1"].shutDown()
		c.changeMembers(removeMember("leaf1"))
		removalVersion := c.members.Version()
		for oldName, newName := range map[string]string{"voter1": "voter4", "voter2": "voter5"} {
			c.addNode(newName).config.Seeds = c.nodes[oldName].config.Seeds
			c.setLoggedRemoval(newName, removalVersion)
			c.start(newName)
			c.changeVoters(addMember(c.nodes[newName]))
			c.nodes[oldName].shutDown()
			c.changeVoters(removeMember(oldName))
		}
		leaf := c.startWithMembers("leaf1", outdated)
		require.ErrorIs(t, leaf.checkRemovalAfterDials(), transport.ErrRemoved)
		require.True(t, leaf.ProveLeafRemoval(t.Context()))
	})
}

func TestRefusalByARelayAloneLeadsToTheRemovalProof(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 voter3 relay1 leaf1", func(t *testing.T, c *cluster) {
		c.nodes["leaf1"].config.RelayOnly = true
		c.startAll()
		outdated := c.members
		c.nodes["leaf1"].shutDown()
		c.changeMembers(removeMember("leaf1"))
		removalVersion := c.members.Version()
		for oldName, newName := range map[string]string{"voter1": "voter4", "voter2": "voter5", "voter3": "voter6"} {
			c.addNode(newName).config.Seeds = c.nodes[oldName].config.Seeds
			c.setLoggedRemoval(newName, removalVersion)
			c.start(newName)
			c.changeVoters(addMember(c.nodes[newName]))
			c.nodes[oldName].shutDown()
			c.changeVoters(removeMember(oldName))
		}
		leaf := c.startWithMembers("leaf1", outdated)
		require.NoError(t, leaf.checkRemovalAfterDials())
		require.True(t, leaf.HasLastingRefusal())
		require.True(t, leaf.ProveLeafRemoval(t.Context()))
	})
}

func TestLeafRemovalIsProvenOnlyByAnAuthorizedSuccessor(t *testing.T) {
	t.Parallel()
	for grantee, isProven := range map[string]bool{"client1": true, "client2": false} {
		t.Run("recover grant for "+grantee, func(t *testing.T) {
			t.Parallel()
			runCluster(t, "voter1 leaf1 client1 client2", func(t *testing.T, c *cluster) {
				c.changeMembers(grantRecovery(grantee))
				outdated := c.members
				c.changeMembers(removeMember("leaf1"))
				c.setLoggedRemoval("voter1", c.members.Version())
				c.members = c.members.WithVersion(outdated.Version()) // a later version would make voter1 a witness
				c.startSuccessor("voter1")
				leaf := c.startWithMembers("leaf1", outdated)
				require.ErrorIs(t, leaf.checkRemovalAfterDials(), transport.ErrRemoved)
				require.Equal(t, isProven, leaf.ProveLeafRemoval(t.Context()))
			})
		})
	}
}
