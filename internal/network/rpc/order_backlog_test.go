package rpc_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// backlogWriteCount is over twice the number of writes that an order releases at once.
const backlogWriteCount = 40_000

// submitBacklog submits ordered puts of the keys from 0 on. The put of cancelledKey has a context that then ends.
func submitBacklog(t *testing.T, client *rpc.Client, cancelledKey int) <-chan error {
	results := make(chan error, backlogWriteCount)
	target := client.OnNode(identity.Key{}).WithOrder(client.NewOrder())
	cancelledCtx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for key := range backlogWriteCount {
		ctx := t.Context()
		if key == cancelledKey {
			ctx = cancelledCtx
		}
		target.Submit(ctx, newPut(key), func(_ *protocol.Response, err error) { results <- err })
	}
	return results
}

func TestOrderSendsItsBacklogInPartsAndInOrder(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const cancelledKey = 16_384 // the first that is held
		var maxWindow uint64
		cluster.voters[0].setIntercept(func(request *protocol.Request, _ doneFunc) bool {
			maxWindow = max(maxWindow, request.ID.Sequence-request.ID.FirstPending)
			return false
		})
		results := submitBacklog(t, client, cancelledKey)
		expectedKeys := cluster.listAppliedKeys()[:1]
		for key := range backlogWriteCount {
			if err := <-results; err != nil {
				require.ErrorIs(t, err, context.Canceled)
			}
			if key != cancelledKey {
				expectedKeys = append(expectedKeys, fmt.Sprint(key))
			}
		}
		require.Equal(t, expectedKeys, cluster.listAppliedKeys())
		cluster.update(func() { require.Less(t, maxWindow, uint64(backlogWriteCount/2)) })
	})
}

func TestWholeBacklogOfAnOrderFailsAfterOneRetryTimeout(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.elect(nil, cluster.voters...)
		startTime := time.Now()
		results := submitBacklog(t, client, -1)
		for range backlogWriteCount {
			require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(<-results))
		}
		require.Less(t, time.Since(startTime), rpc.DefaultRetryTimeout+time.Second)
	})
}
