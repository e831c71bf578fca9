package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/client"
)

// A call with no response may take effect at any later time, as in etcd. These tests show that effect, and that a
// caller prevents it by repeating the call with its request-id until it has a result.

const lateCallKey = "app/dock"

// etcdCall makes one call through connection.
type etcdCall func(ctx context.Context, connection *grpc.ClientConn) error

// etcdKeyRequest has the wire format of v3lockpb.UnlockRequest.
type etcdKeyRequest struct {
	etcdMessage
	Key []byte `protobuf:"bytes,1,opt,name=key,proto3"`
}

// lateCallCase is a client that makes the calls before, late and after, in that order. late reaches the leader last.
type lateCallCase struct {
	before, after []etcdCall
	late          etcdCall
	// hasLateEffect reports whether late has applied after the other calls.
	hasLateEffect func() bool
}

func (c *cluster) listLateCallCases() map[string]lateCallCase {
	leases := pb.NewLeaseClient(c.openEtcdConnection(c.getLeader()))
	granted, err := leases.LeaseGrant(c.t.Context(), &pb.LeaseGrantRequest{TTL: 3600})
	require.NoError(c.t, err)
	lease := client.LeaseID(granted.ID)
	put := func(value string) etcdCall {
		return func(ctx context.Context, connection *grpc.ClientConn) error {
			_, err := pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte(lateCallKey), Value: []byte(value)})
			return err
		}
	}
	lock := func(ctx context.Context, connection *grpc.ClientConn) error {
		return <-startEtcdLock(ctx, connection, etcdLockMethod, lateCallKey, lease)
	}
	unlock := func(ctx context.Context, connection *grpc.ClientConn) error {
		request := &etcdKeyRequest{Key: fmt.Append(nil, lateCallKey, "/", lease)}
		return connection.Invoke(ctx, "/v3lockpb.Lock/Unlock", request, &etcdMessage{})
	}
	hasFirstValue := func() bool {
		current, err := c.admin.Get(c.t.Context(), lateCallKey)
		require.NoError(c.t, err)
		return string(current.Value) == "first"
	}
	isLocked := func() bool { return len(c.listLockQueue(lateCallKey)) > 0 }
	return map[string]lateCallCase{
		"Put":  {late: put("first"), after: []etcdCall{put("later")}, hasLateEffect: hasFirstValue},
		"Lock": {late: lock, after: []etcdCall{lock, unlock}, hasLateEffect: isLocked},
		"Unlock": {
			before: []etcdCall{lock}, late: unlock, after: []etcdCall{lock},
			hasLateEffect: func() bool { return !isLocked() },
		},
	}
}

// delayCall starts call through follower, and returns the function that lets it reach the leader and returns its error.
type delayCall func(ctx context.Context, c *cluster, follower *machine, call etcdCall) (deliver func() error)

// delayBeforeNode is a stalled connection of the client, or a repetition of a call that has completed.
func delayBeforeNode(ctx context.Context, c *cluster, follower *machine, call etcdCall) func() error {
	return func() error { return call(ctx, c.openEtcdConnection(follower)) }
}

// delayAfterNode stalls the follower's uplink. The follower does not see the client leave.
func delayAfterNode(ctx context.Context, c *cluster, follower *machine, call etcdCall) func() error {
	connection, result := c.openEtcdConnection(follower), make(chan error, 1)
	_, err := putThroughEtcd(c.t.Context(), connection, "app/opens-the-stream")
	require.NoError(c.t, err)
	heal := c.network.isolate(follower.host)
	go func() { result <- call(ctx, connection) }()
	time.Sleep(200 * time.Millisecond)
	return func() error {
		heal()
		return <-result
	}
}

func TestRequestIDPreventsTheEffectOfALateEtcdCall(t *testing.T) {
	delays := map[string]delayCall{"before the node": delayBeforeNode, "after the node": delayAfterNode}
	for _, method := range []string{"Put", "Lock", "Unlock"} {
		for delayName, delay := range delays {
			for _, hasID := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s %s, ID %t", method, delayName, hasID), func(t *testing.T) {
					runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
						test := c.listLateCallCases()[method]
						c.runLateCall(test, follower, delay, hasID)
						require.Equal(t, !hasID, test.hasLateEffect())
					})
				})
			}
		}
	}
}

func (c *cluster) runLateCall(test lateCallCase, follower *machine, delay delayCall, hasID bool) {
	voter, lateCtx := c.openEtcdConnection(c.getLeader()), c.t.Context()
	if hasID {
		lateCtx = metadata.AppendToOutgoingContext(lateCtx, "request-id", "late")
	}
	for _, call := range test.before {
		require.NoError(c.t, call(c.t.Context(), voter))
	}
	deliver := delay(lateCtx, c, follower, test.late)
	require.NoError(c.t, test.late(lateCtx, voter), "the repetition")
	for _, call := range test.after {
		require.NoError(c.t, call(c.t.Context(), voter))
	}
	require.NoError(c.t, deliver())
}

func TestEtcdRetryThroughALeafNeedsItsScope(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, leaf *machine) {
		withID := func(id string) context.Context {
			return metadata.AppendToOutgoingContext(t.Context(), "request-id", id)
		}
		_, err := putThroughEtcd(withID("put-1"), c.openEtcdConnection(leaf), "app/key")
		require.ErrorContains(t, err, `"ID;scope=leaf-1"`)

		for _, m := range []*machine{leaf, follower, c.getLeader(), leaf} {
			connection := c.openEtcdConnection(m)
			_, err := putThroughEtcd(withID("put-1;scope=leaf-1"), connection, "app/key")
			require.NoError(t, err)
			// A second lease would wait behind the first.
			require.NoError(t, <-startEtcdLock(withID("lock-1;scope=leaf-1"), connection, etcdLockMethod, "app/dock", 0))
		}
		current, err := c.admin.Get(t.Context(), "app/key")
		require.NoError(t, err)
		require.EqualValues(t, 1, current.Version)
		queue, err := c.admin.List(t.Context(), client.Prefix("app/dock/"))
		require.NoError(t, err)
		require.Len(t, queue.KeyValues, 1)
		require.EqualValues(t, 1, queue.KeyValues[0].Version)
	})
}
