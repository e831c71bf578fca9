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
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func TestOnlyAVoterSignsAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, relayKey, voterKey := simnet.New(), identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
		relay, err := transport.New(transport.Config{
			PrivateKey: relayKey, Role: membership.RoleRelay, ListenAddress: "relay:443", Network: network.Host("relay"),
		})
		require.NoError(t, err)
		require.NoError(t, relay.Start())
		defer relay.Close()
		cluster := Client{Network: network.Host("device"), Seeds: []transport.Seed{
			{Key: voterKey.Public(), Role: membership.RoleVoter},
			{Key: relayKey.Public(), Role: membership.RoleRelay, Addresses: []string{"relay:443"}},
		}}
		rotateWithSigner := func(signer identity.PrivateKey) error {
			handlers := relay.NewHandlerGroup()
			defer handlers.Close()
			handlers.HandleEnrolment(func(_ context.Context, query []byte) ([]byte, error) {
				request, err := enrolment.OpenRequest(query)
				if err != nil {
					return nil, err
				}
				return request.SignVerdict(signer, ""), nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			return cluster.RotateKey(ctx, identity.GeneratePrivateKey(), identity.GeneratePrivateKey())
		}
		require.NoError(t, rotateWithSigner(voterKey))
		err = rotateWithSigner(relayKey)
		require.ErrorIs(t, err, ErrNoVerdict)
		require.ErrorContains(t, err, "relay relay:443: the verdict is signed by key")
	})
}
