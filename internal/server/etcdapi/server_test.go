package etcdapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/etcdapi"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// The module compat compares the translation with a real etcd. The tests here
// cover what is particular to peerlog.

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
)

type etcdClient struct {
	pb.KVClient
	pb.WatchClient
	pb.LeaseClient
	pb.ClusterClient
	pb.MaintenanceClient
	health grpc_health_v1.HealthClient
}

func dialWithCredentials(t *testing.T, node *devcluster.Node, credentials credentials.TransportCredentials) etcdClient {
	connection, err := grpc.NewClient(node.EtcdAddress, grpc.WithTransportCredentials(credentials))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return etcdClient{
		pb.NewKVClient(connection), pb.NewWatchClient(connection), pb.NewLeaseClient(connection),
		pb.NewClusterClient(connection), pb.NewMaintenanceClient(connection), grpc_health_v1.NewHealthClient(connection),
	}
}

func dial(t *testing.T, node *devcluster.Node) etcdClient {
	return dialWithCredentials(t, node, insecure.NewCredentials())
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func (c etcdClient) put(ctx context.Context, key string, valueBytes int) error {
	_, err := c.Put(ctx, &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)})
	return err
}

// watchClient is a watch stream whose failures fail the test.
type watchClient struct {
	pb.Watch_WatchClient
	t *testing.T
}

func (c etcdClient) openWatch(t *testing.T, ctx context.Context) watchClient {
	stream, err := c.Watch(ctx)
	require.NoError(t, err)
	return watchClient{stream, t}
}

func (w watchClient) receive() *pb.WatchResponse {
	w.t.Helper()
	response, err := w.Recv()
	require.NoError(w.t, err)
	return response
}

func (w watchClient) exchange(request *pb.WatchRequest) *pb.WatchResponse {
	w.t.Helper()
	require.NoError(w.t, w.Send(request))
	return w.receive()
}

func (w watchClient) create(request *pb.WatchCreateRequest) *pb.WatchResponse {
	w.t.Helper()
	response := w.exchange(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	require.True(w.t, response.Created)
	return response
}

func TestStartRefusesBadConfig(t *testing.T) {
	for expected, config := range map[string]etcdapi.Config{
		"not a loopback address":       {Address: ":0"},
		"missing port":                 {Address: "127.0.0.1"},
		`certificate "missing.pem"`:    {Address: "127.0.0.1:0", CertFile: "missing.pem"},
		`endpoint of member "voter-1"`: {Address: "127.0.0.1:0", Endpoints: map[string]string{"voter-1": "http://127.0.0.1:1"}},
	} {
		_, err := etcdapi.Start(config, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestStreams(t *testing.T) {
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	ctx, client := newContext(t), dial(t, voter)

	t.Run("watch IDs", func(t *testing.T) {
		w := client.openWatch(t, ctx)
		require.EqualValues(t, 1, w.create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 1}).WatchId)
		require.Contains(t, w.create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 1}).CancelReason, "duplicate watch ID")
		require.Contains(t, w.create(&pb.WatchCreateRequest{Key: make([]byte, protocol.MaxKeyBytes+2)}).CancelReason, "above the limit of 4096")
		require.EqualValues(t, 0, w.create(&pb.WatchCreateRequest{Key: []byte("b")}).WatchId)
		require.EqualValues(t, 2, w.create(&pb.WatchCreateRequest{Key: []byte("c")}).WatchId)
		cancelled := w.exchange(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}})
		require.True(t, cancelled.Canceled)
		require.NoError(t, w.CloseSend())
		require.NoError(t, client.put(ctx, "a", 1))
		require.NoError(t, client.put(ctx, "c", 1))
		require.EqualValues(t, 2, w.receive().WatchId, "the cancelled watch is silent and the others outlive a half-close")
	})

	t.Run("fragments", func(t *testing.T) {
		w, keys := client.openWatch(t, ctx), protocol.NewPrefixRange([]byte("large/"))
		w.create(&pb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.End, PrevKv: true, Fragment: true, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}})
		for index := range 5 {
			require.NoError(t, client.put(ctx, fmt.Sprint("large/", index), 600<<10))
		}
		_, err := client.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: keys.Key, RangeEnd: keys.End})
		require.NoError(t, err)
		for index, expected := range []int{2, 2, 1} {
			response := w.receive()
			require.Len(t, response.Events, expected)
			require.Equal(t, index < 2, response.Fragment)
		}
	})

	t.Run("renewals are answered in order", func(t *testing.T) {
		const renewalCount = 3000
		_, err := client.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 600})
		require.NoError(t, err)
		stream, err := client.LeaseKeepAlive(ctx)
		require.NoError(t, err)
		go func() {
			for index := range int64(renewalCount) {
				assert.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: index % 3}))
			}
			assert.NoError(t, stream.CloseSend())
		}()
		for index := range int64(renewalCount) {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, [2]int64{index % 3, []int64{0, 600, 0}[index%3]}, [2]int64{response.ID, response.TTL})
		}
	})

	t.Run("shutdown ends streams, read or not", func(t *testing.T) {
		idle, stalled := client.openWatch(t, ctx), dial(t, voter).openWatch(t, ctx)
		idle.create(&pb.WatchCreateRequest{Key: []byte("idle")})
		stalled.create(&pb.WatchCreateRequest{Key: []byte("flood")})
		health, err := client.health.Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = health.Recv()
		require.NoError(t, err)
		for range 40 {
			require.NoError(t, client.put(ctx, "flood", 1<<20))
		}
		require.NoError(t, voter.Stop())
		_, err = idle.Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCStopped)
	})
}

func TestReadOnlyNodes(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Followers: 1, Leaves: 1})
	ctx, leafNode := newContext(t), cluster.FindByName("leaf-1")
	voter, follower, leaf := dial(t, cluster.Nodes[0]), dial(t, cluster.FindByName("follower-1")), dial(t, leafNode)
	held := []byte("truck/1/route")
	w := leaf.openWatch(t, ctx)
	require.False(t, w.create(&pb.WatchCreateRequest{Key: held}).Canceled)
	require.Contains(t, w.create(&pb.WatchCreateRequest{Key: []byte("other")}).CancelReason, "does not hold")
	require.NoError(t, voter.put(ctx, "other", 1))
	require.NoError(t, voter.put(ctx, string(held), 1))
	require.EqualValues(t, 3, w.receive().Events[0].Kv.ModRevision)

	for _, client := range []etcdClient{follower, leaf} {
		response, err := client.Range(ctx, &pb.RangeRequest{Key: held})
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
		require.ErrorIs(t, client.put(ctx, "other", 1), rpctypes.ErrGRPCPermissionDenied)
	}
	_, err := leaf.Range(ctx, &pb.RangeRequest{Key: []byte("other")})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "%v", err)

	members, err := leaf.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	require.NoError(t, err)
	var urls []string
	for _, member := range members.Members {
		require.False(t, member.IsLearner)
		urls = append(urls, member.ClientURLs...)
	}
	require.Equal(t, []string{"http://" + leafNode.EtcdAddress}, urls, "a client of a leaf stays on it")
}

func TestMinorityRefuses(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 3})
	ctx, client := newContext(t), dial(t, cluster.Nodes[0])
	leaderCtx := metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	waitForHealth := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		require.Eventually(t, func() bool {
			response, err := client.health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			return err == nil && response.Status == expected
		}, waitTimeout, pollInterval)
	}
	waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	require.NoError(t, client.put(ctx, "before", 1))
	strict, tolerant := client.openWatch(t, leaderCtx), client.openWatch(t, ctx)
	strict.create(&pb.WatchCreateRequest{Key: []byte("after")})
	tolerant.create(&pb.WatchCreateRequest{Key: []byte("after")})

	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	_, err := strict.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	waitForHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	require.ErrorIs(t, client.put(leaderCtx, "refused", 1), rpctypes.ErrGRPCNoLeader)
	require.ErrorIs(t, client.put(ctx, "refused", 1), rpctypes.ErrGRPCNoLeader)
	_, err = client.Range(ctx, &pb.RangeRequest{Key: []byte("before")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	response, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("before"), Serializable: true})
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)

	require.NoError(t, cluster.Nodes[1].Start())
	waitForHealth(grpc_health_v1.HealthCheckResponse_SERVING)
	require.NoError(t, client.put(ctx, "after", 1))
	require.EqualValues(t, 3, tolerant.receive().Events[0].Kv.ModRevision)
}
