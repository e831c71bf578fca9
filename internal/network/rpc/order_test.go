package rpc_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestOrderedWriteIsNotSentOnAConnectionOfVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.clientVersion = version.V1
		client := cluster.newClient(rpc.Config{})
		target := client.OnNode(identity.Key{})
		for _, refused := range []rpc.Target{target.WithOrder(client.NewOrder()), target.WithMinVersion(version.V2)} {
			_, err := refused.Execute(t.Context(), newPut("refused"))
			require.Equal(t, protocol.CodeUnsupported, protocol.GetCode(err))
		}
		requireSuccess(t, client, newPut("accepted"))
		require.Equal(t, []string{"accepted"}, cluster.listAppliedKeys())
	})
}
