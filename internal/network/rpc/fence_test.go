package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestCancelledWriteIsNotResentWithTheRaisedFence(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		for range 10 { // at different phases of the sweep
			ctx, cancel := context.WithCancel(t.Context())
			var epochs []uint64
			cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
				if epochs = append(epochs, request.ID.Fence.Epoch); len(epochs) == 1 {
					cancel()
					client.RaiseFence()
				}
				done(nil, protocol.Errorf(protocol.CodeUnavailable, "not now"))
				return true
			})
			client.Submit(ctx, newPut("cancelled"), func(*protocol.Response, error) {})
			time.Sleep(time.Second + 7*time.Millisecond)
			cluster.update(func() { require.Len(t, epochs, 1) })
			fence, _ := client.GetFence()
			require.Greater(t, fence.Epoch, epochs[0])
		}
	})
}

func TestFencedWriteIsResentAfterTheRetryTimeout(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const refusalCount, responseDelay = 3, 3 * time.Second
		attemptCount := 0
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.Kind != protocol.KindTxn {
				return false
			}
			if attemptCount++; attemptCount > refusalCount {
				return false
			}
			epoch := request.ID.Fence.Epoch
			time.AfterFunc(responseDelay, func() { done(nil, protocol.NewFencedError(epoch, epoch+1)) })
			return true
		})
		requireSuccess(t, client, newPut("overtaken"))
	})
}
