package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// A leader of version 2 checks only the fence of the attempt, and a command of version 2 raises only the shared one.
func TestLinkedFenceIsTheSharedOneBelowClusterVersion3(t *testing.T) {
	for _, firstVersion := range []version.Protocol{version.V2, version.V3} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startFakeCluster(t)
			cluster.update(func() { cluster.clusterVersion = firstVersion })
			fences := make(chan protocol.Fence, 10)
			cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
				switch request.Kind {
				case protocol.KindTxn:
				case protocol.KindRevokeLease:
					done(nil, protocol.Errorf(protocol.CodeLeaseNotFound, "no lease has the ID 0"))
				default:
					return false
				}
				fences <- request.ID.Fence
				return true
			})
			abandonPut := func(client *rpc.Client) {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				_, err := client.Execute(ctx, newPut("abandoned"))
				require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
			}
			first := cluster.newClient(rpc.Config{HasLinkedFence: true})
			abandonPut(first)
			abandoned := <-fences
			require.Equal(t, firstVersion == version.V2, abandoned.ID == protocol.SharedFenceID)
			require.Equal(t, firstVersion == version.V3, abandoned.IsLinked())

			// The next process excludes that attempt also after the cluster version has risen.
			cluster.update(func() { cluster.clusterVersion = version.V3 })
			abandonPut(cluster.newClient(rpc.Config{HasLinkedFence: true, InheritedFences: first.ListUnrecordedFences()}))
			require.Equal(t, protocol.Fence{ID: abandoned.ID, Epoch: abandoned.Epoch + 1}, <-fences)
			require.True(t, (<-fences).IsLinked())
		})
	}
}
