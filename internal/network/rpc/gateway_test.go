package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestLeafRetryOfANamedWriteExcludesTheAttemptThatAGatewayMayHold(t *testing.T) {
	config := rpc.Config{GetGateway: func() rpc.Gateway { return rpc.Gateway{} }}
	runWithClient(t, config, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		var fences []protocol.Fence
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.Kind != protocol.KindTxn {
				return false
			}
			if fences = append(fences, request.ID.Fence); len(fences) == 1 {
				done(nil, protocol.Errorf(protocol.CodeUnknownOutcome, "the answer was lost"))
			} else {
				done(&protocol.Response{}, nil)
			}
			return true
		})
		put := newPut("named")
		put.ID.Name = "peerlog:window:30s:scan-1"
		_, err := client.Execute(t.Context(), put)
		require.NoError(t, err)
		cluster.update(func() {
			require.Len(t, fences, 2)
			require.Equal(t, protocol.Fence{ID: fences[0].ID, Epoch: fences[0].Epoch + 1}, fences[1])
		})
	})
}
