package compat

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestDifferential")
	seedCount = flag.Uint64("seeds", 2, "number of seeds of TestDifferential")
	stepCount = flag.Int("steps", 4000, "requests for each seed of TestDifferential")
)

// compareOptions ignores what identifies a cluster, and the order of sets.
var compareOptions = []cmp.Option{
	protocmp.Transform(),
	cmp.Comparer(bytes.Equal),
	protocmp.IgnoreFields(&pb.ResponseHeader{}, "cluster_id", "member_id", "raft_term"),
	protocmp.SortRepeatedFields(&pb.LeaseTimeToLiveResponse{}, "keys"),
	protocmp.SortRepeatedFields(&pb.LeaseLeasesResponse{}, "leases"),
}

// comparison sends each request to etcd and to peerlog and requires equal outcomes.
type comparison struct {
	t             *testing.T
	ctx           context.Context
	etcd, peerlog *grpc.ClientConn
	outcomeCounts map[string]int // by status string, to prove what the requests reached
}

func newComparison(t *testing.T, peerlogEndpoint string) *comparison {
	return &comparison{t: t, ctx: t.Context(), etcd: newConnection(t, startEtcd(t)), peerlog: newConnection(t, peerlogEndpoint), outcomeCounts: map[string]int{}}
}

// compare returns etcd's response, or nil if both servers returned the same error.
func (c *comparison) compare(request proto.Message, call func(*grpc.ClientConn) (proto.Message, error)) proto.Message {
	c.t.Helper()
	expected, expectedErr := call(c.etcd)
	actual, actualErr := call(c.peerlog)
	outcome := status.Convert(expectedErr)
	require.Equal(c.t, outcome.String(), status.Convert(actualErr).String(), "%T %v", request, request)
	c.outcomeCounts[outcome.Message()]++
	if expectedErr != nil {
		return nil
	}
	if difference := cmp.Diff(expected, actual, compareOptions...); difference != "" {
		c.t.Fatalf("%T %v\n(-etcd +peerlog):\n%s", request, request, difference)
	}
	return expected
}

func (c *comparison) compareUnary(method string, request, emptyResponse proto.Message) proto.Message {
	c.t.Helper()
	return c.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		response := proto.Clone(emptyResponse)
		err := connection.Invoke(c.ctx, method, request, response)
		normalize(request, response)
		return response, err
	})
}

// normalize removes the expected differences from the response to request.
func normalize(request, response proto.Message) {
	switch response := response.(type) {
	case *pb.LeaseTimeToLiveResponse:
		if response.TTL > 0 && response.TTL > response.GrantedTTL-3600 && response.TTL <= response.GrantedTTL {
			response.TTL = response.GrantedTTL // the remaining time depends on the clock
		}
	case *pb.RangeResponse:
		for _, keyValue := range response.GetKvs() {
			if request.(*pb.RangeRequest).KeysOnly {
				keyValue.Lease = 0 // etcd omits it, except when it sorts by value
			}
		}
	case *pb.TxnResponse:
		operations := request.(*pb.TxnRequest).GetFailure()
		if response.GetSucceeded() {
			operations = request.(*pb.TxnRequest).Success
		}
		for index, result := range response.GetResponses() {
			normalize(operations[index].GetRequestRange(), result.GetResponseRange())
			normalize(operations[index].GetRequestTxn(), result.GetResponseTxn())
		}
	}
}

// compareRangeStream compares the merged messages; the page sizes may differ.
func (c *comparison) compareRangeStream(request *pb.RangeRequest) {
	c.t.Helper()
	c.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		merged := &pb.RangeStreamResponse{}
		stream, err := pb.NewKVClient(connection).RangeStream(c.ctx, request)
		for err == nil {
			var page *pb.RangeStreamResponse
			if page, err = stream.Recv(); err == nil {
				proto.Merge(merged, page)
			}
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		normalize(request, merged.RangeResponse)
		return merged, err
	})
}

func (c *comparison) compareKeepAlive(request *pb.LeaseKeepAliveRequest) {
	c.t.Helper()
	c.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		stream, err := pb.NewLeaseClient(connection).LeaseKeepAlive(ctx)
		require.NoError(c.t, err)
		require.NoError(c.t, stream.Send(request))
		return stream.Recv()
	})
}

// openWatch starts a watch on both servers. The returned function compares the
// confirmation, all events so far and the progress notice or cancellation after them.
func (c *comparison) openWatch(request *pb.WatchCreateRequest) (finish func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	streams := map[*grpc.ClientConn]pb.Watch_WatchClient{}
	isRefused := false
	c.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		require.NoError(c.t, err)
		streams[connection] = stream
		require.NoError(c.t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		confirmation, err := stream.Recv()
		isRefused = confirmation.GetCanceled()
		return confirmation, err
	})
	return func() {
		defer cancel()
		if !isRefused {
			c.compare(request, func(connection *grpc.ClientConn) (proto.Message, error) {
				return drainWatch(streams[connection])
			})
		}
	}
}

// repeatProgressRequest requests progress until stop is called, because etcd
// ignores a request while a watch is catching up.
func repeatProgressRequest(stream pb.Watch_WatchClient) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil {
			select {
			case <-time.After(pollInterval):
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}

// drainWatch returns the first response without events, with all earlier events added.
func drainWatch(stream pb.Watch_WatchClient) (*pb.WatchResponse, error) {
	defer repeatProgressRequest(stream)()
	var events []*mvccpb.Event
	for {
		response, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if len(response.Events) == 0 {
			response.Events = events
			return response, nil
		}
		events = append(events, response.Events...)
	}
}

func TestDifferential(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			leader, others := waitForLeader(t, startPeerlog(t, cluster.PeerlogOptions{}))
			// Odd seeds go through a voter that forwards writes.
			c := newComparison(t, []cluster.Node{leader, others[0]}[seed%2].EtcdAddress)
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}
			var finishWatches []func()
			for step := range *stepCount {
				if step%200 == 0 {
					// Live watches end before a compaction, whose effect on their previous values is a race in etcd.
					for _, finish := range finishWatches {
						finish()
					}
					for range 2 {
						c.compareUnary(pb.KV_Compact_FullMethodName, &pb.CompactionRequest{Revision: g.pickRevision(), Physical: true}, &pb.CompactionResponse{})
					}
					finishWatches = []func(){c.openWatch(g.newWatch(0)), c.openWatch(g.newWatch(0)), c.openWatch(g.newWatch(g.revision + 1))}
					c.openWatch(g.newWatch(min(g.pickRevision(), g.revision)))()
				}
				response, _ := c.runStep(g).(interface{ GetHeader() *pb.ResponseHeader })
				if response != nil {
					g.revision = max(g.revision, response.GetHeader().GetRevision())
				}
			}
			for _, finish := range finishWatches {
				finish()
			}
			t.Logf("revision %d, outcomes %v", g.revision, c.outcomeCounts)
			require.Greater(t, c.outcomeCounts[""], *stepCount/2, "successful requests")
			require.GreaterOrEqual(t, len(c.outcomeCounts), 12, "distinct outcomes")
		})
	}
}

func (c *comparison) runStep(g *generator) proto.Message {
	switch roll := g.IntN(100); {
	case roll < 25:
		return c.compareUnary(pb.KV_Put_FullMethodName, g.newPut(), &pb.PutResponse{})
	case roll < 30:
		return c.compareUnary(pb.KV_DeleteRange_FullMethodName, g.newDelete(), &pb.DeleteRangeResponse{})
	case roll < 52:
		return c.compareUnary(pb.KV_Range_FullMethodName, g.newRange(), &pb.RangeResponse{})
	case roll < 58:
		request := g.newRange()
		if request.SortOrder == pb.RangeRequest_NONE {
			request.SortTarget = pb.RangeRequest_KEY // otherwise etcd sorts each page by itself, and peerlog refuses
		}
		c.compareRangeStream(request)
	case roll < 88:
		return c.compareUnary(pb.KV_Txn_FullMethodName, g.newTxn(1, true), &pb.TxnResponse{})
	case roll < 93:
		request := &pb.LeaseGrantRequest{ID: g.pickLease(), TTL: pick[int64](g, 7200, 7200, 10_000, 9_000_000_001)}
		return c.compareUnary(pb.Lease_LeaseGrant_FullMethodName, request, &pb.LeaseGrantResponse{})
	case roll < 95:
		return c.compareUnary(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: g.pickLease()}, &pb.LeaseRevokeResponse{})
	case roll < 98:
		request := &pb.LeaseTimeToLiveRequest{ID: g.pickLease(), Keys: g.isChosen(70)}
		return c.compareUnary(pb.Lease_LeaseTimeToLive_FullMethodName, request, &pb.LeaseTimeToLiveResponse{})
	case roll < 99:
		return c.compareUnary(pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{})
	default:
		c.compareKeepAlive(&pb.LeaseKeepAliveRequest{ID: g.pickLease()})
	}
	return nil
}

// TestDifferentialScripts covers what random requests do not reach: the Lock
// and Election services, ranges of several pages, and size limits.
func TestDifferentialScripts(t *testing.T) {
	c := newComparison(t, startPeerlog(t, cluster.PeerlogOptions{Voters: 1}).GetEndpoints()[0])
	name := []byte("dock")
	for _, id := range []int64{0xa1, 0xb2} {
		c.compareUnary(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: id, TTL: 7200}, &pb.LeaseGrantResponse{})
	}

	c.compareUnary(lockpb.Lock_Lock_FullMethodName, &lockpb.LockRequest{Name: name, Lease: 0xa1}, &lockpb.LockResponse{})
	c.compareUnary(lockpb.Lock_Unlock_FullMethodName, &lockpb.UnlockRequest{Key: []byte("dock/a1")}, &lockpb.UnlockResponse{})
	c.compareUnary(lockpb.Lock_Unlock_FullMethodName, &lockpb.UnlockRequest{Key: []byte("dock/a1")}, &lockpb.UnlockResponse{})

	compareLeader := func() {
		c.compareUnary(electionpb.Election_Leader_FullMethodName, &electionpb.LeaderRequest{Name: name}, &electionpb.LeaderResponse{})
	}
	compareLeader()
	leader := c.compareUnary(electionpb.Election_Campaign_FullMethodName,
		&electionpb.CampaignRequest{Name: name, Lease: 0xb2, Value: []byte("first")}, &electionpb.CampaignResponse{}).(*electionpb.CampaignResponse).Leader
	for _, key := range []*electionpb.LeaderKey{nil, leader, leader} { // the second use of leader follows its resignation
		c.compareUnary(electionpb.Election_Proclaim_FullMethodName, &electionpb.ProclaimRequest{Leader: key, Value: []byte("second")}, &electionpb.ProclaimResponse{})
		compareLeader()
		c.compareUnary(electionpb.Election_Resign_FullMethodName, &electionpb.ResignRequest{Leader: key}, &electionpb.ResignResponse{})
	}

	for index := range 40 {
		value := slices.Repeat([]byte{byte(index)}, 100<<10)
		c.compareUnary(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: fmt.Appendf(nil, "large/%02d", index), Value: value}, &pb.PutResponse{})
	}
	for _, limit := range []int64{0, 1, 10, 11, 12, 22, 39, 40, 41} {
		c.compareRangeStream(&pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0"), Limit: limit})
	}
	for _, key := range []string{"page", "page\x00"} { // each fills a page
		c.compareUnary(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte(key), Value: make([]byte, 1200<<10)}, &pb.PutResponse{})
	}
	c.compareRangeStream(&pb.RangeRequest{Key: []byte("page")})
	require.Nil(t, c.compareUnary(pb.KV_Put_FullMethodName, &pb.PutRequest{Key: name, Value: make([]byte, 1600<<10)}, &pb.PutResponse{}))
	require.Nil(t, c.compareUnary(pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: name}}, 2000)}, &pb.TxnResponse{}))
}
