package etcdapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

func TestLargeWritesWaitForEachOtherAndNothingElseDoes(t *testing.T) {
	const stalledBytes, largeBytes = 8 << 20, 100_000
	cluster := clustertest.Start(t, devcluster.Options{
		Voters: 1, Leaves: 1,
		ConfigureNode: func(member *membership.Member, _ *node.Config) {
			if member.Role == membership.RoleLeaf {
				member.Write = member.Read
			}
		},
	})
	leaf, key, ctx := cluster.FindByName("leaf-1"), inventory.GetLeafPrefix(1)+"key", newContext(t)
	client := dial(t, leaf)
	require.NoError(t, client.put(ctx, key, largeBytes))

	stalled := dialFrames(t, leaf.EtcdAddress)
	stalledPut := &pb.PutRequest{Key: []byte(key), Value: make([]byte, stalledBytes)}
	stalled.call(pb.KV_Put_FullMethodName, stalledPut, stalledBytes)
	// The leaf refuses a put without a key itself, but only once it has received it.
	isLargePutBlocked := func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return status.Code(client.put(ctx, "", largeBytes)) == codes.DeadlineExceeded
	}
	require.Eventually(t, isLargePutBlocked, waitTimeout, pollInterval)
	require.NoError(t, client.put(ctx, key, 1000))
	_, err := client.Range(ctx, &pb.RangeRequest{Key: []byte(key)})
	require.NoError(t, err)
	require.True(t, isLargePutBlocked())

	stalled.socket.Close()
	var writers errgroup.Group
	for index := range 16 {
		writers.Go(func() error { return client.put(ctx, fmt.Sprint(key, index), 1_000_000) })
	}
	require.NoError(t, writers.Wait())
	waitForUse(t, leaf, "receive_bytes", isZero)
	require.Equal(t, codes.ResourceExhausted, status.Code(client.put(ctx, key, 10<<20)))
}
