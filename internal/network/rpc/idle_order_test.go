package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestFirstWriteOfAnIdleOrderSurvivesALostReply(t *testing.T) {
	for _, hasExpired := range []bool{false, true} {
		runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
			ordered := client.OnLeader().WithOrder(client.NewOrder())
			_, err := ordered.Execute(t.Context(), newPut("before"))
			require.NoError(t, err)
			time.Sleep(6 * time.Minute)
			expectedCount := 2 // the client has one besides that of the order
			if hasExpired {
				expectedCount = 1
				cluster.update(func() { clear(cluster.sessions) })
			}
			hasLostReply := false
			cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
				switch {
				case request.Kind == protocol.KindCloseSession && hasExpired:
					done(nil, protocol.Errorf(protocol.CodeRequestIDExpired, "the session has expired"))
				case request.Kind == protocol.KindTxn && !hasLostReply:
					hasLostReply = true
					done(nil, protocol.Errorf(protocol.CodeUnknownOutcome, "the leadership has ended"))
				default:
					return false
				}
				return true
			})
			_, err = ordered.Execute(t.Context(), newPut("after"))
			require.NoError(t, err)
			require.Equal(t, []string{"first", "before", "after"}, cluster.listAppliedKeys())
			cluster.update(func() { require.Len(t, cluster.sessions, expectedCount, "the idle session has ended") })
		})
	}
}
