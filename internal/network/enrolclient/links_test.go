package enrolclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func TestDeviceFollowsTheLinksOfASuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, successorID := simnet.New(), identity.NewClusterID()
		relayKey := identity.GeneratePrivateKey()
		known, current := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
		relay, err := transport.New(transport.Config{
			PrivateKey: relayKey, Role: membership.RoleRelay, ListenAddress: "relay:443", Network: network.Host("relay"),
		})
		require.NoError(t, err)
		require.NoError(t, relay.Start())
		defer relay.Close()
		cluster := Client{Network: network.Host("device"), Seeds: []transport.Seed{
			{Key: known.Public(), Role: membership.RoleVoter},
			{Key: relayKey.Public(), Role: membership.RoleRelay, Addresses: []string{"relay:443"}},
		}}
		rotateWithLinkOf := func(previous identity.PrivateKey) error {
			next := voterchain.VoterList{Version: 5, Keys: voterchain.Keys{current.Public()}}
			link := voterchain.NewLink(voterchain.Keys{previous.Public()}, next).Sign(successorID, previous)
			handlers := relay.NewHandlerGroup()
			defer handlers.Close()
			handlers.HandleEnrolment(func(_ context.Context, query []byte) ([]byte, error) {
				if _, isLinkQuery := enrolment.CutLinkQuery(query); isLinkQuery {
					return enrolment.EncodeLinkReply(successorID, []voterchain.Link{link}), nil
				}
				request, err := enrolment.OpenRequest(query)
				if err != nil {
					return nil, err
				}
				return request.SignVerdict(current, ""), nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return cluster.RotateKey(ctx, identity.GeneratePrivateKey(), identity.GeneratePrivateKey())
		}
		require.NoError(t, rotateWithLinkOf(known))
		require.ErrorIs(t, rotateWithLinkOf(relayKey), ErrNoVerdict)
	})
}
