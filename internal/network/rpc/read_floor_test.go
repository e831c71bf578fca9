package rpc_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func requireReadFrom(t *testing.T, client *rpc.Client, isLocal bool, expectedNode string, expectedIndex uint64) {
	t.Helper()
	response := requireSuccess(t, client, newRead(isLocal))
	require.Equal(t, expectedNode, string(response.Status))
	require.Equal(t, expectedIndex, response.LogIndex)
}

func TestLocalReadsSkipALaggingNodeUntilAProbeSucceeds(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "v2"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireReadFrom(t, client, true, "v2", 2)
		cluster.update(func() { cluster.voters[2].stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by v2"))
		requireReadFrom(t, client, true, "v0", 3)
		for range 5 {
			time.Sleep(2 * time.Second)
			start := time.Now()
			requireReadFrom(t, client, true, "v0", 3)
			require.Equal(t, 2*oneWayDelay, time.Since(start), "the read waited for v2")
		}
		cluster.update(func() { cluster.voters[2].stalledAt = 0 })
		time.Sleep(2 * time.Second)
		requireReadFrom(t, client, true, "v0", 3)
		time.Sleep(oneWayDelay)
		requireReadFrom(t, client, true, "v2", 3)
	})
}

func TestLocalReadFailsWithBothIndexesIfNoNodeIsUsable(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "v2"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.voters[2].stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by v2"))
		cluster.network.Partition([]string{"client", "v2"}, []string{"v0", "v1"})
		_, err := client.Execute(t.Context(), newRead(true))
		behind, _ := errors.AsType[*protocol.Error](err)
		require.Equal(t, protocol.CodeBehind, behind.Code, "%v", err)
		require.Equal(t, []uint64{3, 2}, []uint64{behind.Index, behind.LogIndex})
	})
}

func TestLocalReadsStayOnTheLeaf(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() { cluster.leaf.stalledAt = 2 })
		requireSuccess(t, client, newPut("unseen by the leaf"))
		requireReadFrom(t, client, false, "v0", 3)
		cluster.update(func() { cluster.leaf.stalledAt = 0 })
		requireReadFrom(t, client, true, "leaf", 3)

		cluster.update(func() { cluster.leaf.stalledAt = 2 }) // as after the loss of its disk
		_, err := client.Execute(t.Context(), newRead(true))
		require.Equal(t, protocol.CodeBehind, protocol.GetCode(err))
		response, err := client.OnNode(identity.Key{}).WithAnyNode().Execute(t.Context(), newRead(true))
		require.NoError(t, err)
		require.Equal(t, "v0", string(response.Status))
	})
}

func TestLocalReadOutlastsTheLagOfANodeThatRaisesItsMinIndex(t *testing.T) {
	for name, isPinned := range map[string]bool{"pinned": true, "only reachable node": false} {
		t.Run(name, func(t *testing.T) {
			config := rpc.Config{NodeName: "v2", NodeOnly: isPinned}
			runWithClient(t, config, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				const lag = time.Second
				requireReadFrom(t, client, true, "v2", 2)
				cluster.network.Partition([]string{"client", "v2"}, []string{"v0", "v1"})
				cluster.voters[2].setIntercept(func(request *protocol.Request, done doneFunc) bool {
					if !request.Read.Local || request.Kind != protocol.KindTxn {
						return false
					}
					if maxWait := request.Read.MaxWait; maxWait != 0 && maxWait < lag {
						time.AfterFunc(maxWait, func() { done(nil, &protocol.Error{Code: protocol.CodeBehind, Index: 9, LogIndex: 2}) })
					} else {
						time.AfterFunc(lag, func() { done(&protocol.Response{LogIndex: 9}, nil) })
					}
					return true
				})
				require.Equal(t, uint64(9), requireSuccess(t, client, newRead(true)).LogIndex)
			})
		})
	}
}
