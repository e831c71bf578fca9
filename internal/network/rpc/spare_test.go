package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestLocalLeaseReadReflectsARefusalOnTheSpareConnection(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "v2"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const revocationIndex, backlogCount = 50, 20
		requireSuccess(t, client, newPut("opens the session"))
		leader := cluster.voters[0]
		var primaryConnection uint64
		cluster.update(func() { primaryConnection = leader.lastCaller.Connection })
		leader.setIntercept(func(_ *protocol.Request, done doneFunc) bool {
			refusal := &protocol.Error{Code: protocol.CodeLeaseNotFound, RaftIndex: revocationIndex}
			if leader.lastCaller.Connection != primaryConnection {
				done(nil, refusal)
			} else {
				t.Cleanup(func() { done(nil, refusal) })
			}
			return true
		})
		for key := range backlogCount {
			client.Submit(t.Context(), newPut(key), func(*protocol.Response, error) {})
		}
		time.Sleep(time.Second)
		spare, result := rpc.NewSpare(client), make(chan error, 1)
		defer spare.Close()
		renewal := protocol.Request{Kind: protocol.KindRenewLease, Lease: 1}
		spare.SubmitRenewal(t.Context(), renewal, func(_ *protocol.Response, err error) { result <- err })
		require.Equal(t, protocol.CodeLeaseNotFound, protocol.GetCode(<-result))

		cluster.voters[2].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			done(&protocol.Response{RaftIndex: max(revocationIndex-1, request.Read.MinRaftIndex)}, nil)
			return true
		})
		read := &protocol.Request{Kind: protocol.KindGetLease, Lease: 1, Read: protocol.ReadOptions{Local: true}}
		require.EqualValues(t, revocationIndex, requireSuccess(t, client, read).RaftIndex)
	})
}
