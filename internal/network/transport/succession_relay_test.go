package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport"
)

// The leaf's only seed voter has endorsed nothing, as if it had joined after the succession.
func TestEmptyNodeBehindARelayAdoptsOnlyWhatItsSeedVoterHasAdopted(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 voter2 relay1 leaf1 client1", func(t *testing.T, c *cluster) {
		c.changeMembers(grantRecovery("client1"))
		chain := c.startSuccessor("voter1")
		startInSuccessor := func(name string) *node {
			c.nodes[name].config.Succession.Adopted = chain
			return c.startWithMembers(name, c.members.WithVersion(chain.GetLast().Term))
		}
		relay, seedVoter, leaf := startInSuccessor("relay1"), c.nodes["voter2"], c.nodes["leaf1"]
		leaf.config.RelayOnly, leaf.config.Seeds = true, []transport.Seed{seedVoter.getSeed(), relay.getSeed()}
		c.startWithMembers("leaf1", nil)
		time.Sleep(time.Second)
		require.Nil(t, leaf.dialUntilAdoption(relay, seedVoter), "the word of the relay and of voter1 is not enough")

		startInSuccessor("voter2")
		require.Equal(t, chain, leaf.dialUntilAdoption(relay, seedVoter))
	})
}
