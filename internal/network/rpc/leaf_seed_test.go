package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestOnlyAChosenLeafEndsAReadOfDataThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.leaf.setIntercept(func(_ *protocol.Request, done doneFunc) bool {
			done(nil, protocol.Errorf(protocol.CodeNotHeld, "this node holds no leases"))
			return true
		})
		for _, voter := range cluster.voters {
			cluster.network.Isolate(voter.name)
			time.AfterFunc(500*time.Millisecond, func() { cluster.network.Rejoin(voter.name) })
		}
		requireSuccess(t, cluster.newSeededClient(rpc.Config{}, cluster.voters[1], cluster.leaf), newRead(false))

		_, err := cluster.newClient(rpc.Config{NodeName: "leaf"}).Execute(t.Context(), newRead(false))
		require.Equal(t, protocol.CodeNotHeld, protocol.GetCode(err))
	})
}

func TestOnlyAChosenLeafEndsAWatchOfKeysThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.update(func() {
			cluster.serveWatch = func(node *fakeNode, send sendFunc) error {
				if node == cluster.leaf {
					return protocol.Errorf(protocol.CodeNotHeld, "this node does not hold the keys")
				}
				return send(&protocol.WatchResponse{LogIndex: 1})
			}
		})
		for _, voter := range cluster.voters {
			cluster.network.Isolate(voter.name)
			time.AfterFunc(500*time.Millisecond, func() { cluster.network.Rejoin(voter.name) })
		}
		request, ignore := &protocol.WatchRequest{EndIndex: 1}, func(*protocol.WatchResponse) error { return nil }
		seeded := cluster.newSeededClient(rpc.Config{}, cluster.voters[1], cluster.leaf)
		require.NoError(t, seeded.Watch(t.Context(), request, ignore))

		err := cluster.newClient(rpc.Config{NodeName: "leaf"}).Watch(t.Context(), request, ignore)
		require.Equal(t, protocol.CodeNotHeld, protocol.GetCode(err))
	})
}
