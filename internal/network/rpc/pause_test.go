package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestPausedNodeForwardsNoWriteWhoseWindowMayHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		var names []string
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.ID.Name != "" {
				names = append(names, request.ID.Name)
				done(&protocol.Response{}, nil)
			}
			return request.ID.Name != ""
		})
		client := cluster.newClient(rpc.Config{Pauses: suspend.NewPauseMonitor()})
		time.Sleep(35 * time.Second) // with no heartbeat
		short, long := newPut("short"), newPut("long")
		short.ID.Name, long.ID.Name = "peerlog:window:30s:a", "peerlog:window:1h:a"
		_, err := client.Execute(t.Context(), short)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		requireSuccess(t, client, long)
		cluster.update(func() { require.Equal(t, []string{long.ID.Name}, names) })
	})
}

func TestPausedVoterCopiesNoFrameOfATunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, client := startTunnelCluster(t, rpc.Config{})
		pauses := suspend.NewPauseMonitor()
		for _, voter := range cluster.voters {
			voter.server.SetPauseMonitor(pauses)
		}
		time.Sleep(35 * time.Second) // with no heartbeat
		cluster.network.Partition([]string{"client"}, []string{"v0"})
		result := submitPut(t, client)
		go pauses.Run(t.Context())
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"first"}, cluster.listAppliedKeys())
		require.NoError(t, <-result, "the tunnels work again once the voters have read their sockets")
	})
}

func TestWriteFromBeforeAPauseIsRefusedAfterASlowReconnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, pauses := startFakeCluster(t), suspend.NewPauseMonitor()
		client := cluster.newClient(rpc.Config{Pauses: pauses, RetryTimeout: time.Minute})
		cluster.network.Isolate("client")
		put, result := newPut("held"), make(chan error, 1)
		put.ID.Name = "peerlog:window:30s:a"
		client.Submit(t.Context(), put, func(_ *protocol.Response, err error) { result <- err })
		time.Sleep(10 * time.Second) // with no heartbeat
		go pauses.Run(t.Context())
		time.Sleep(4 * time.Second)
		require.Zero(t, pauses.GetInputAge())
		cluster.network.Rejoin("client")
		require.ErrorContains(t, <-result, "the node was paused")
	})
}
