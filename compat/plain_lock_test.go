package compat

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

func TestMutexAndTheLockOfNpmExcludeEachOther(t *testing.T) {
	ctx := newContext(t)
	client := newClient(t, startPeerlog(t, cluster.PeerlogOptions{Voters: 1}).Nodes[0].EtcdAddress)
	session, err := concurrency.NewSession(client)
	require.NoError(t, err)
	defer session.Close()
	granted, err := client.Grant(ctx, 3600)
	require.NoError(t, err)
	takePlainLock := func() error {
		isMissing := clientv3.Compare(clientv3.CreateRevision("dock"), "=", 0)
		_, err := client.Txn(ctx).If(isMissing).Then(clientv3.OpPut("dock", "", clientv3.WithLease(granted.ID))).Commit()
		return err
	}

	mutex := concurrency.NewMutex(session, "dock")
	require.NoError(t, mutex.Lock(ctx))
	require.Equal(t, codes.Aborted, status.Code(takePlainLock()))
	require.NoError(t, mutex.Unlock(ctx))

	require.NoError(t, takePlainLock())
	require.Equal(t, codes.Aborted, status.Code(mutex.Lock(ctx)))
	_, err = client.Revoke(ctx, granted.ID)
	require.NoError(t, err)
	require.NoError(t, mutex.Lock(ctx))
}
