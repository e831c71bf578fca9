package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/relay"
	"github.com/delvane/peerlog/internal/network/transport"
)

func TestCircuitTargetPassesAnMTUBlackHoleThatBeginsLater(t *testing.T) {
	t.Parallel()
	clientKey, voterKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	config := transport.Config{ClusterID: identity.NewClusterID(), Seeds: []transport.Seed{
		{Key: clientKey.Public(), Role: membership.RoleClient}, {Key: voterKey.Public(), Role: membership.RoleVoter},
	}}
	start := func(key identity.PrivateKey, role membership.Role, listenAddress string) *node {
		config.PrivateKey, config.Role, config.ListenAddress = key, role, listenAddress
		started := startClient(t, config)
		started.key = key.Public()
		t.Cleanup(started.stop)
		return started
	}
	relayNode := start(identity.GeneratePrivateKey(), membership.RoleRelay, "127.0.0.1:0")
	var err error
	relayNode.relay, err = relay.New(relayNode.Transport, relay.Config{})
	require.NoError(t, err)
	config.Seeds = append(config.Seeds,
		transport.Seed{Key: relayNode.key, Role: membership.RoleRelay, Addresses: []string{relayNode.ListenAddress()}})
	voter := start(voterKey, membership.RoleVoter, "")
	require.Eventually(t, func() bool { return relayNode.getPath(voter) == transport.PathDirect },
		time.Minute, time.Millisecond)
	transport.DropLargePackets(t, relayNode.Transport) // the voter's control connection is not affected
	client := start(clientKey, membership.RoleClient, "")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		_, err := client.OpenStream(ctx, voter.key, transport.StreamRequest)
		if err == nil {
			return
		}
		require.NoError(t, ctx.Err(), "the last dial failed with %v", err)
	}
}
