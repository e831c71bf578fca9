package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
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
			require.Greater(t, client.ListUnrecordedFences()[0].Epoch, epochs[0])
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

func TestTimeoutOfAResentWriteDoesNotQuoteItsEarlierRefusal(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		attemptCount := 0
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.Kind != protocol.KindTxn {
				return false
			}
			if attemptCount++; attemptCount == 1 {
				done(nil, protocol.NewFencedError(0, 1))
			} else {
				time.AfterFunc(3*time.Second, func() { done(&protocol.Response{}, nil) })
			}
			return true
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := client.Execute(ctx, newPut("slow"))
		require.ErrorContains(t, err, "node v0 has not answered")
		time.Sleep(3 * time.Second)
	})
}

func TestNoWriteIsSentBeforeTheInheritedFencesAreRaised(t *testing.T) {
	inherited := []protocol.Fence{{ID: 3, Epoch: 1}, {ID: 5, Epoch: 7}}
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		client := cluster.newClient(rpc.Config{InheritedFences: inherited})
		refusal := protocol.CodeUnavailable
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			switch request.ID.Fence {
			case inherited[0]:
				done(nil, protocol.NewFencedError(1, 2))
			case inherited[1]:
				done(nil, protocol.Errorf(refusal, "refused"))
			default:
				return false
			}
			return true
		})
		for _, code := range []protocol.Code{protocol.CodeUnavailable, protocol.CodeQuotaExceeded} {
			cluster.update(func() { refusal = code })
			_, err := client.Execute(t.Context(), newPut("held"))
			require.Equal(t, code, protocol.GetCode(err))
			require.Equal(t, inherited[1:], client.ListUnrecordedFences())
		}
		cluster.update(func() { refusal = protocol.CodeLeaseNotFound })
		requireSuccess(t, client, newPut("sent"))
		require.Equal(t, []string{"sent"}, cluster.listAppliedKeys())
		require.Empty(t, client.ListUnrecordedFences())
	})
}
