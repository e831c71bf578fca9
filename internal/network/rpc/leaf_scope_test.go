package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestLeafSendsNoUnscopedRequestIDBelowClusterVersion3(t *testing.T) {
	runWithClient(t, rpc.Config{IsOnLeaf: true}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.clusterVersion = version.V2 })
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.ID.Name != "" {
				done(&protocol.Response{}, nil)
			}
			return request.ID.Name != ""
		})
		for name, expected := range map[string]protocol.Code{"load": protocol.CodeInvalidArgument, "load;scope=gate-1": 0} {
			put := newPut("dock")
			put.ID.Name, put.Origin.Forwarded = name, true
			_, err := client.Execute(t.Context(), put)
			require.Equal(t, expected, protocol.GetCode(err), name)
		}
	})
}
