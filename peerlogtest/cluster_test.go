package peerlogtest_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/peerlogtest"
)

func TestClusterSurvivesTheRestartOfEachVoter(t *testing.T) {
	leaves := map[string][]string{"truck-7": {"truck/7/"}}
	cluster := peerlogtest.Start(t, peerlogtest.Options{Voters: 3, Leaves: leaves})
	cluster.Config.RetryTimeout.Duration = time.Minute // the machine may be loaded
	writer := cluster.NewClient()
	for _, name := range []string{"voter-1", "voter-2", "voter-3"} {
		cluster.StopNode(name)
		_, err := writer.Put(t.Context(), "truck/7/route", []byte(name))
		require.NoError(t, err)
		cluster.StartNode(name)
	}
	cluster.Config.Node, cluster.Config.NodeOnly = "truck-7", true
	route, err := cluster.NewClient().Get(t.Context(), "truck/7/route")
	require.NoError(t, err)
	require.Equal(t, "voter-3", string(route.Value))
	require.Len(t, cluster.EtcdEndpoints, 3)
}

func TestClientWithAKeyInMemoryHasItsGrants(t *testing.T) {
	cluster := peerlogtest.Start(t, peerlogtest.Options{})
	cluster.Config.RetryTimeout.Duration = time.Minute
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, err = cluster.NewClient().ChangeMembers(t.Context(), client.MemberChange{Add: []client.Member{
		{Name: "billing", Key: client.PublicKey(publicKey), Role: client.RoleClient, Write: client.Prefixes{"billing/"}},
	}})
	require.NoError(t, err)
	cluster.Config.KeyFile, cluster.Config.PrivateKey = "", privateKey
	billing := cluster.NewClient()
	_, err = billing.Put(t.Context(), "billing/1", nil)
	require.NoError(t, err)
	_, err = billing.Put(t.Context(), "route/1", nil)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}
