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

func TestLateRenewalsAreNotAllRepeated(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const leaseCount, delay = 500, time.Second
		requireSuccess(t, client, newPut("opens the session"))
		attemptCount := 0
		cluster.voters[0].setIntercept(func(_ *protocol.Request, done doneFunc) bool {
			attemptCount++
			time.AfterFunc(delay, func() { done(&protocol.Response{}, nil) })
			return true
		})
		spare, results := rpc.NewSpare(client), make(chan error, leaseCount)
		defer spare.Close()
		for lease := range int64(leaseCount) {
			renewal := protocol.Request{Kind: protocol.KindRenewLease, Lease: lease + 1}
			spare.SubmitRenewal(t.Context(), renewal, func(_ *protocol.Response, err error) { results <- err })
		}
		for range leaseCount {
			require.NoError(t, <-results)
		}
		time.Sleep(2 * delay)
		cluster.update(func() {
			require.Greater(t, attemptCount, leaseCount)
			require.Less(t, attemptCount, leaseCount*11/10)
		})
	})
}
