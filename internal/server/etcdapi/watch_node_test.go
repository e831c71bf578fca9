package etcdapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestWatchStreamOfNodeClient(t *testing.T) {
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	ctx, client := newContext(t), dial(t, voter)
	for range 3 { // revisions 2 to 4
		require.NoError(t, client.put(ctx, "a", 1))
	}
	connection, err := grpc.NewClient(voter.EtcdAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-node-js/1.14.0"))
	require.NoError(t, err)
	defer connection.Close()
	w := etcdClient{WatchClient: pb.NewWatchClient(connection)}.openWatch(t, ctx)
	for _, start := range []int64{2, 9} {
		created := w.create(&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: start})
		require.Equal(t, start-1, created.Header.Revision, "the client resumes after this revision")
	}
	require.True(t, w.create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}).Canceled)
	_, err = w.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), "the client creates no further watch on this stream")
}
