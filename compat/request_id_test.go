package compat

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

func withRequestID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "request-id", id)
}

func TestRequestID(t *testing.T) {
	ctx := newContext(t)
	options := cluster.PeerlogOptions{Directory: t.TempDir()}
	peerlog := startPeerlog(t, options)
	leader, others := waitForLeader(t, peerlog)
	client := newClient(t, others[0].EtcdAddress)

	// Applied twice, the claim would take its other branch and the grant would make a second lease.
	claim := func(client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(withRequestID(ctx, "claim-17")).If(clientv3.Compare(clientv3.Version("job/17"), "=", 0)).
			Then(clientv3.OpPut("job/17", "truck-3"), clientv3.OpGet("job/17")).Else(clientv3.OpPut("conflict", "1")).Commit()
	}
	first, err := claim(client)
	require.NoError(t, err)
	require.True(t, first.Succeeded)
	lease, err := client.Grant(withRequestID(ctx, "grant-17"), 3600)
	require.NoError(t, err)
	last, err := client.Put(ctx, "job/17", "done")
	require.NoError(t, err)

	requireFirstResult := func(nodes ...cluster.Node) {
		t.Helper()
		for _, node := range nodes {
			client := newClient(t, node.EtcdAddress)
			var retry *clientv3.TxnResponse
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				retry, err = claim(client)
				assert.NoError(t, err)
			}, waitTimeout, pollInterval)
			require.True(t, retry.Succeeded)
			require.Equal(t, first.Header.Revision, retry.Header.Revision)
			require.Equal(t, "truck-3", string(retry.Responses[1].GetResponseRange().Kvs[0].Value))
			regranted, err := client.Grant(withRequestID(ctx, "grant-17"), 3600)
			require.NoError(t, err)
			require.Equal(t, lease.ID, regranted.ID)

			var header metadata.MD
			_, err = pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(withRequestID(ctx, "grant-17"),
				&pb.LeaseGrantRequest{TTL: 3600}, grpc.Header(&header))
			require.NoError(t, err)
			require.Equal(t, []string{"true"}, header.Get("request-id-replay"))

			_, err = client.Put(withRequestID(ctx, "claim-17"), "job/18", "truck-3")
			require.Equal(t, codes.AlreadyExists, status.Code(err), "the same ID with another payload: %v", err)
			current, err := client.Get(ctx, "job/17")
			require.NoError(t, err)
			require.Equal(t, last.Header.Revision, current.Header.Revision)
		}
	}
	requireFirstResult(peerlog.Nodes...)

	t.Log("after a failover")
	require.NoError(t, peerlog.Signal(leader, os.Kill))
	requireFirstResult(others...)

	t.Log("on a leader that got its state from a snapshot")
	require.NoError(t, os.RemoveAll(leader.DataDirectory))
	require.NoError(t, peerlog.Restart(leader))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := runPeerlog(ctx, peerlog, "member", "move-leader", leader.Name)
		assert.NoError(t, err, output)
	}, waitTimeout, pollInterval)
	requireFirstResult(peerlog.Nodes...)

	t.Log("after every node was killed")
	for _, node := range peerlog.Nodes {
		require.NoError(t, peerlog.Signal(node, os.Kill))
	}
	peerlog.Stop()
	requireFirstResult(startPeerlog(t, options).Nodes...)

	for _, badCtx := range []context.Context{withRequestID(ctx, ""), withRequestID(withRequestID(ctx, "a"), "b")} {
		_, err = newClient(t, leader.EtcdAddress).Put(badCtx, "key", "value")
		require.ErrorContains(t, err, "request-id")
	}
}

func TestLockRequestID(t *testing.T) {
	ctx := newContext(t)
	client := newClient(t, startPeerlog(t, cluster.PeerlogOptions{Voters: 1}).Nodes[0].EtcdAddress)
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	granted, err := client.Grant(ctx, 3600)
	require.NoError(t, err)
	for id, lease := range map[string]int64{"own lease": int64(granted.ID), "no lease": 0} {
		request := &v3lockpb.LockRequest{Name: []byte("dock"), Lease: lease}
		first, err := locks.Lock(withRequestID(ctx, id), request)
		require.NoError(t, err)
		_, err = locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: first.Key})
		require.NoError(t, err)

		var header metadata.MD
		duplicate, err := locks.Lock(withRequestID(ctx, id), request, grpc.Header(&header))
		require.NoError(t, err)
		require.Equal(t, first.Key, duplicate.Key)
		require.Equal(t, first.Header.Revision, duplicate.Header.Revision)
		require.Equal(t, []string{"true"}, header.Get("request-id-replay"))
		waitForKeyCount(t, client, "dock/", 0)

		_, err = locks.Lock(withRequestID(ctx, id), &v3lockpb.LockRequest{Name: []byte("gate"), Lease: lease})
		require.Equal(t, codes.AlreadyExists, status.Code(err), "the same ID with another name: %v", err)
	}
}
