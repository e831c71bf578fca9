package etcdapi_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func fetchPage(t *testing.T, target *devcluster.Node, path string) string {
	response, err := http.Get("http://" + target.HTTPAddress + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func waitForUse(t *testing.T, target *devcluster.Node, limit string, isExpected func(used float64) bool) {
	t.Helper()
	pattern := regexp.MustCompile(`peerlog_limit_used\{limit="` + limit + `"\} (.*)`)
	require.Eventually(t, func() bool {
		used, err := strconv.ParseFloat(pattern.FindStringSubmatch(fetchPage(t, target, "/metrics"))[1], 64)
		return err == nil && isExpected(used)
	}, waitTimeout, pollInterval, "use of %s", limit)
}

func isZero(used float64) bool { return used == 0 }

// stallingConn stops delivering what the server sends while isStalled is set.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.isStalled.Load() {
		time.Sleep(pollInterval)
	}
	return count, err
}

// requireOverloadNamesLimit sends more copies of blocked, which waits for memory, than a member may have waiting.
func requireOverloadNamesLimit(t *testing.T, client etcdClient, blocked *pb.RangeRequest) {
	const waitingReadShare = 6400
	readers, ctx := errgroup.WithContext(newContext(t))
	for range waitingReadShare + 1 {
		readers.Go(func() error {
			_, err := client.Range(ctx, blocked)
			return err
		})
	}
	err := readers.Wait()
	require.Equal(t, rpctypes.ErrTooManyRequests, rpctypes.Error(err))
	details := status.Convert(err).Details()
	require.Len(t, details, 1)
	description := details[0].(*errdetails.QuotaFailure).Violations[0].Description
	// On a slow machine the first read's wait for memory ends before the last read arrives, or the calls queue up.
	require.Regexp(t, "limit (waiting_reads|large_response_bytes|receive_bytes)", description)
}

func TestLimits(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	})
	voter, ctx := cluster.Nodes[0], newContext(t)
	client, anySize := dial(t, voter), grpc.MaxCallRecvMsgSize(1<<30)
	for index := range 100 {
		require.NoError(t, client.put(ctx, fmt.Sprintf("key/%02d", index), 100_000))
	}
	newRange := func(limit int64) *pb.RangeRequest {
		return &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: limit}
	}

	t.Run("ranges above the capacity together wait", func(t *testing.T) {
		var readers errgroup.Group
		for index := range 24 {
			readers.Go(func() error {
				request := newRange(40)
				request.SortTarget = pb.RangeRequest_SortTarget(index % 4)
				response, err := client.Range(ctx, request, anySize)
				if err == nil && len(response.Kvs) != 40 {
					return fmt.Errorf("range has %d keys", len(response.Kvs))
				}
				return err
			})
		}
		require.NoError(t, readers.Wait())
		waitForUse(t, voter, "large_response_bytes", isZero)
	})

	t.Run("a range above a share is refused by name", func(t *testing.T) {
		_, err := client.Range(ctx, newRange(0), anySize)
		require.ErrorContains(t, err, "limit large_response_bytes")
		waitForUse(t, voter, "large_response_bytes", isZero)
	})

	t.Run("an unread response counts until its connection ends", func(t *testing.T) {
		var isStalled atomic.Bool
		defer isStalled.Store(false)
		sockets := make(chan net.Conn, 10)
		connection, err := grpc.NewClient(voter.EtcdAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
				socket, err := net.Dial("tcp", address)
				sockets <- socket
				return stallingConn{Conn: socket, isStalled: &isStalled}, err
			}))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		stalled := pb.NewKVClient(connection)
		_, err = stalled.Range(ctx, newRange(1))
		require.NoError(t, err)
		isStalled.Store(true)
		go func() { _, _ = stalled.Range(ctx, newRange(60), anySize) }()
		waitForUse(t, voter, "large_response_bytes", func(used float64) bool { return used > 12e6 && used < 12.1e6 })

		_, err = client.Range(ctx, newRange(1))
		require.NoError(t, err, "a small read does not wait for a large one")
		require.Contains(t, fetchPage(t, voter, "/status"), "limit large_response_bytes: 12 MB of 16.7 MB used")
		requireOverloadNamesLimit(t, client, newRange(60))
		(<-sockets).Close()
		waitForUse(t, voter, "large_response_bytes", isZero)
	})

	t.Run("watches have a share and free their memory", func(t *testing.T) {
		watchCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		w, request := client.openWatch(t, watchCtx), &pb.WatchCreateRequest{Key: []byte("key/00"), PrevKv: true}
		for range 800 {
			require.False(t, w.create(request).Canceled)
		}
		require.Contains(t, w.create(request).CancelReason, "limit watches: the member holds 800 of its share of 800")
		require.NoError(t, client.put(ctx, "key/00", 5000))
		for range 800 {
			event := w.receive().Events[0]
			require.Equal(t, []int{5000, 100_000}, []int{len(event.Kv.Value), len(event.PrevKv.Value)})
		}
		waitForUse(t, voter, "watch_bytes", isZero)
		cancel()
		waitForUse(t, voter, "watches", isZero)
	})
}

func TestLeafServesTheLargestValue(t *testing.T) {
	const valueBytes = protocol.MaxRequestBytesCeiling - 100
	cluster := clustertest.Start(t, devcluster.Options{
		Voters: 1, Leaves: 1,
		ConfigureNode: func(member *membership.Member, config *node.Config) {
			if member.Role == membership.RoleVoter {
				config.MaxRequestBytes = protocol.MaxRequestBytesCeiling
			} else {
				member.Write = []string{"truck/1/"}
			}
		},
	})
	leaf, ctx := cluster.FindByName("leaf-1"), newContext(t)
	client, anySize := dial(t, leaf), grpc.MaxCallRecvMsgSize(1<<30)
	require.NoError(t, client.put(ctx, "truck/1/a", 1_000_000))
	require.NoError(t, client.put(ctx, "truck/1/b", valueBytes))
	require.NoError(t, client.put(ctx, "truck/1/c", valueBytes))

	for _, request := range []*pb.RangeRequest{
		{Key: []byte("truck/1/b")},
		{Key: []byte("truck/1/"), RangeEnd: []byte("truck/10"), Limit: 2},
	} {
		response, err := client.Range(ctx, request, anySize)
		require.NoError(t, err)
		require.Equal(t, valueBytes, len(response.Kvs[len(response.Kvs)-1].Value))
	}
	_, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("truck/1/"), RangeEnd: []byte("truck/10")}, anySize)
	require.ErrorContains(t, err, "limit large_response_bytes")
	waitForUse(t, leaf, "large_response_bytes", isZero)
}
