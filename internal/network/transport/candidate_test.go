package transport_test

import (
	"testing"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestEveryVoterReachesADemotedVoterThatOnlyDialsOut(t *testing.T) {
	runCluster(t, "voter1 voter2 follower1", func(t *testing.T, c *cluster) {
		demoted := c.nodes["follower1"]
		demoted.config.ListenAddress = ""
		c.changeMembers(func(members []membership.Member) []membership.Member {
			members[0].Addresses, members[1].Addresses = []string{"voter1:1"}, []string{"voter2:1"}
			members[2].Demoted = true
			return members
		})
		c.startAll()
		for _, name := range []string{"voter1", "voter2"} {
			c.nodes[name].connect(t, demoted, transport.StreamFeed)
		}
	})
}
