package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	maxSampledReadOnlyNodes = 16
	localReadInterval       = 20 * time.Millisecond
	localReadTimeout        = time.Second
)

// DialEtcd connects to a node's etcd listener, bypassing the proxy as an
// application on the node's own machine would. It is closed at the end.
func (r *Run) DialEtcd(n *Node, options ...grpc.DialOption) *grpc.ClientConn {
	transportCredentials := insecure.NewCredentials()
	if r.externalClient != nil {
		transportCredentials = r.newEtcdCredentials(r.externalClient.KeyFile, n.Key)
	}
	connection, err := grpc.NewClient("passthrough:///"+n.EtcdAddress, append([]grpc.DialOption{grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: localReadInterval, Multiplier: 1, MaxDelay: localReadInterval}, MinConnectTimeout: localReadTimeout})}, options...)...)
	r.Must(err)
	r.CloseAtEnd(func() { _ = connection.Close() })
	return connection
}

func (r *Run) startLocalReads() {
	readOnly := Shuffle(r, r.GetReadOnlyNodes())
	r.load.sampledNodes = slices.Concat(r.GetVoters(), readOnly[:min(len(readOnly), maxSampledReadOnlyNodes)])
	for _, n := range r.load.sampledNodes {
		r.StartLocalReads(n)
	}
}

// StartLocalReads records local reads of a node until the scenario returns. They
// use the etcd listener, because the Go client would hide a node that went backwards.
func (r *Run) StartLocalReads(n *Node) {
	store := etcdserverpb.NewKVClient(r.DialEtcd(n))
	random := rand.New(rand.NewPCG(r.Random.Uint64(), 0))
	leafNumber, _ := strconv.Atoi(strings.TrimPrefix(n.Name, "leaf-"))
	r.Go(func(ctx context.Context) {
		for sleepUntilDone(ctx, localReadInterval) {
			if _, isSuspended := r.unsampledNodes.Load(n); isSuspended {
				continue
			}
			index := random.IntN(truckCount) // the hottest registers
			if n.Role == membership.RoleLeaf {
				index = random.IntN(2)*truckCount + max(leafNumber-1, 0)
			}
			request := history.Request{Kind: history.LocalRead, Key: getRegisterKey(index), Node: n.Name}
			finish := r.Recorder.Begin(request)
			finish(readFromEtcd(ctx, store, request))
		}
	})
}

func readFromEtcd(ctx context.Context, store etcdserverpb.KVClient, request history.Request) history.Result {
	ctx, cancel := context.WithTimeout(ctx, localReadTimeout)
	defer cancel()
	response, err := store.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(request.Key), Serializable: request.Kind == history.LocalRead})
	if err != nil {
		return history.Result{Outcome: history.NotApplied, Err: err}
	}
	result := history.Result{Outcome: history.Acknowledged, LogIndex: uint64(response.Header.Revision)}
	if len(response.Kvs) > 0 {
		result.Observed = ParseVersion(response.Kvs[0].Value, uint64(response.Kvs[0].ModRevision), uint64(response.Kvs[0].Version))
	}
	return result
}
