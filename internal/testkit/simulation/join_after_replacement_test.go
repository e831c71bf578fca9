package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

func TestTokenOutlastsTheVotersThatItNames(t *testing.T) {
	members := []node.MemberSpec{describeNode("relay", membership.RoleRelay, "A")}
	runScript(t, settings{VoterCount: 3}, members, func(t *testing.T, c *cluster) {
		created, err := c.admin.CreateToken(t.Context(), client.TokenPolicy{
			Role: client.RoleLeaf, Read: client.Prefixes{"truck/{name}/"}, UseCount: 1, Lifetime: time.Hour,
		})
		require.NoError(t, err)
		token, err := enrolment.ParseToken(created.Text)
		require.NoError(t, err)
		relay, founders := c.listMachines(membership.RoleRelay)[0], c.listVoters()
		c.replaceVoters(founders, func() {})

		device := c.network.addHost("device", "A").simulated
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = node.Join(ctx, node.JoinOptions{Token: token, Name: "8", Directory: t.TempDir(), Network: device})
		require.NoError(t, err)

		keys := []identity.PrivateKey{identity.GeneratePrivateKey()}
		stranger := enrolment.NewRequest(identity.GeneratePrivateKey(), "9", keys, voterchain.Keys{founders[0].member.Key})
		_, err = transport.QueryEnrolment(
			ctx, device, relay.member.Key, relay.member.Addresses[0], stranger.EncodeLinkQuery())
		require.ErrorContains(t, err, "no voter has given its links")
	})
}
