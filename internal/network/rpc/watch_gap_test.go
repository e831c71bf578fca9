package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestBoundWatchIsCompactedAtAGapOfEveryNodeAfterItsStart(t *testing.T) {
	config := rpc.Config{NodeName: "leaf", NodeOnly: true}
	runWithClient(t, config, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.update(func() {
			cluster.serveWatch = func(_ *fakeNode, send sendFunc) error {
				if err := send(&protocol.WatchResponse{LogIndex: 9}); err != nil {
					return err
				}
				return protocol.NewCompactedError(15, 20)
			}
		})
		err := client.Watch(t.Context(), &protocol.WatchRequest{StartIndex: 10}, func(*protocol.WatchResponse) error {
			return nil
		})
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "%v", err)
	})
}
