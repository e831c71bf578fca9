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
