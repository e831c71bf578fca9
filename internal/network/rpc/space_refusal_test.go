package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// A refusal for space stores no outcome, so it does not keep an earlier attempt from applying later.
func TestRefusalForSpaceAfterALostAttemptIsAnUnknownOutcome(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		code := protocol.CodeUnknownOutcome
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.Kind != protocol.KindTxn {
				return false
			}
			done(nil, protocol.Errorf(code, "injected"))
			code = protocol.CodeQuotaExceeded
			return true
		})
		epoch := client.GetFence().Epoch
		_, err := client.Execute(t.Context(), newPut("dock"))
		require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
		require.Greater(t, client.GetFence().Epoch, epoch)
	})
}
