package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// runWithEtcdWriters runs script on one voter, and a follower and a leaf that may write the prefix "app/".
func runWithEtcdWriters(t *testing.T, script func(t *testing.T, c *cluster, follower, leaf *machine)) {
	follower := describeNode("follower-1", membership.RoleFollower, "B")
	leaf := describeNode("leaf-1", membership.RoleLeaf, "C")
	follower.Member.Write = []string{"app/"}
	leaf.Member.Read, leaf.Member.Write = []string{"app/"}, []string{"app/"}
	runScript(t, settings{VoterCount: 1}, []node.MemberSpec{follower, leaf}, func(t *testing.T, c *cluster) {
		follower, leaf := c.listMachines(membership.RoleFollower)[0], c.listMachines(membership.RoleLeaf)[0]
		c.requirePut("app/initial")
		c.requireKeyOn("app/initial", follower, leaf)
		script(t, c, follower, leaf)
	})
}

func putThroughEtcd(ctx context.Context, connection *grpc.ClientConn, key string) (*pb.PutResponse, error) {
	return pb.NewKVClient(connection).Put(ctx, &pb.PutRequest{Key: []byte(key)})
}

func readSerializable(ctx context.Context, connection *grpc.ClientConn, key string) (*pb.RangeResponse, error) {
	return pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte(key), Serializable: true})
}

// createEtcdWatch returns a new stream, and its response to request.
func createEtcdWatch(
	t *testing.T, connection *grpc.ClientConn, request *pb.WatchCreateRequest,
) (pb.Watch_WatchClient, *pb.WatchResponse) {
	stream, err := pb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	union := &pb.WatchRequest_CreateRequest{CreateRequest: request}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: union}))
	created, err := stream.Recv()
	require.NoError(t, err)
	return stream, created
}

// requireWatchStartsAfterPut fails if a watch with no revision delivers a put that was acknowledged before it.
func requireWatchStartsAfterPut(t *testing.T, connection *grpc.ClientConn, key string) {
	first, err := putThroughEtcd(t.Context(), connection, key)
	require.NoError(t, err)
	stream, created := createEtcdWatch(t, connection, &pb.WatchCreateRequest{Key: []byte(key)})
	require.GreaterOrEqual(t, created.Header.Revision, first.Header.Revision)
	second, err := putThroughEtcd(t.Context(), connection, key)
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, second.Header.Revision, response.Events[0].Kv.ModRevision)
}

// requireLockKeyIsVisible fails if a serializable read misses the key of a lock that was just granted.
func (c *cluster) requireLockKeyIsVisible(connection *grpc.ClientConn, name string) {
	granted, err := pb.NewLeaseClient(connection).LeaseGrant(c.t.Context(), &pb.LeaseGrantRequest{TTL: 600})
	require.NoError(c.t, err)
	request := &etcdLockRequest{Name: []byte(name), Lease: granted.ID}
	require.NoError(c.t, connection.Invoke(c.t.Context(), etcdLockMethod, request, &etcdMessage{}))
	read, err := readSerializable(c.t.Context(), connection, fmt.Sprintf("%s/%x", name, granted.ID))
	require.NoError(c.t, err)
	require.Len(c.t, read.Kvs, 1)
}

func TestFollowerAndLeafReflectTheirEtcdWrites(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, leaf *machine) {
		for _, m := range []*machine{follower, leaf} {
			connection, key := c.openEtcdConnection(m), "app/"+m.name
			for range 5 {
				put, err := putThroughEtcd(t.Context(), connection, key)
				require.NoError(t, err)
				read, err := readSerializable(t.Context(), connection, key)
				require.NoError(t, err)
				require.Len(t, read.Kvs, 1)
				require.Equal(t, put.Header.Revision, read.Kvs[0].ModRevision)
			}
			requireWatchStartsAfterPut(t, connection, key)
			c.requireLockKeyIsVisible(connection, key)
		}
	})
}

func TestFollowerThatCannotApplyAnEtcdWriteFailsItAndStaysReadable(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		connection := c.openEtcdConnection(follower)
		defer stallDisks(follower)()
		_, err := putThroughEtcd(t.Context(), connection, "app/key")
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
		_, err = readSerializable(t.Context(), connection, "app/initial")
		require.NoError(t, err)
	})
}

// startEtcdPut returns once the put has committed. The channel gets the error of the call.
func (c *cluster) startEtcdPut(connection *grpc.ClientConn, key string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := putThroughEtcd(c.t.Context(), connection, key)
		result <- err
	}()
	c.requireWithin(10*time.Second, "commit of the put", func(ctx context.Context) error {
		_, err := c.admin.Get(ctx, key)
		return err
	})
	time.Sleep(time.Second) // the leader's response reaches the node
	return result
}

func requireSerializableKey(t *testing.T, connection *grpc.ClientConn, key string) {
	read, err := readSerializable(t.Context(), connection, key)
	require.NoError(t, err)
	require.Len(t, read.Kvs, 1)
}

func TestSlowFollowerReturnsItsEtcdWriteAndStaysReadable(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		connection := c.openEtcdConnection(follower)
		defer addDiskFault([]*machine{follower}, int64(20*time.Second), getExtraSyncDelay)()
		result := c.startEtcdPut(connection, "app/key")
		requireSerializableKey(t, connection, "app/initial")
		require.NoError(t, <-result)
		requireSerializableKey(t, connection, "app/key")
	})
}

func TestLeafReturnsItsEtcdWriteAfterASnapshot(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		connection := c.openEtcdConnection(leaf)
		c.putValues("bulk/", 2500) // the transfer takes longer than the service's feedStallTimeout
		c.limitAccessLink(leaf.host, slowLinkRate)
		member, err := c.findMember(t.Context(), leaf.name)
		require.NoError(t, err)
		member.Read = append(member.Read, "bulk/")
		_, err = c.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{member}})
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = putThroughEtcd(t.Context(), connection, "app/key")
		require.NoError(t, err)
		requireSerializableKey(t, connection, "app/key")
	})
}

func TestStoppingFollowerDoesNotAcknowledgeAnUnappliedEtcdWrite(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		connection := c.openEtcdConnection(follower)
		healDisk := addDiskFault([]*machine{follower}, int64(20*time.Second), getFixedSyncDelay)
		result := c.startEtcdPut(connection, "app/key")
		stopping := follower.reserveRestart()
		stopping.terminate()
		err := <-result
		healDisk()
		<-stopping.exited
		follower.restart()
		require.ErrorIs(t, err, rpctypes.ErrGRPCStopped)
	})
}

func TestVoterThatCannotApplyItsEtcdWriteRefusesReadsAsUnavailable(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		slow := exclude(c.listVoters(), c.getLeader())[0]
		connection := c.openEtcdConnection(slow)
		defer addDiskFault([]*machine{slow}, int64(20*time.Second), getFixedSyncDelay)()
		put, err := putThroughEtcd(t.Context(), connection, "key")
		require.NoError(t, err)
		store := pb.NewKVClient(connection)
		// Another voter could serve the read of a single key.
		_, err = store.Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Serializable: true})
		require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
		_, err = store.Compact(t.Context(), &pb.CompactionRequest{Revision: put.Header.Revision})
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	})
}

func TestSlowVoterReflectsItsEtcdWrites(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		slow := exclude(c.listVoters(), c.getLeader())[0]
		connection := c.openEtcdConnection(slow)
		// An entry waits for up to two syncs, which must end within the 3 s for which a read waits.
		defer addDiskFault([]*machine{slow}, int64(1200*time.Millisecond), getFixedSyncDelay)()
		c.requireLockKeyIsVisible(connection, "dock")
		requireWatchStartsAfterPut(t, connection, "key")

		store := pb.NewKVClient(connection)
		current, err := readSerializable(t.Context(), connection, "key")
		require.NoError(t, err)
		_, err = store.Compact(t.Context(), &pb.CompactionRequest{Revision: current.Header.Revision})
		require.NoError(t, err)
		past := &pb.RangeRequest{Key: []byte("key"), Revision: current.Header.Revision - 1, Serializable: true}
		_, err = store.Range(t.Context(), past)
		require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)

		_, err = putThroughEtcd(t.Context(), connection, "unapplied")
		require.NoError(t, err)
		defer c.network.isolate(slow.host)()
		time.Sleep(2 * time.Second)
		if read, err := readSerializable(t.Context(), connection, "unapplied"); err == nil {
			require.Len(t, read.Kvs, 1, "a voter in a minority answered without its own write")
		}
	})
}

func TestLeafHonoursCompact(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		old, current := int64(c.requirePut("app/key")), int64(c.requirePut("app/key"))
		voter := pb.NewKVClient(c.openEtcdConnection(c.getLeader()))
		_, err := voter.Compact(t.Context(), &pb.CompactionRequest{Revision: current})
		require.NoError(t, err)
		requireCompaction := func() {
			store := pb.NewKVClient(c.openEtcdConnection(leaf))
			_, err := store.Range(t.Context(), &pb.RangeRequest{Key: []byte("app/key"), Revision: old})
			require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
			c.requireKeyOn("app/key", leaf)
		}
		requireCompaction()
		stream, _ := createEtcdWatch(t, c.openEtcdConnection(leaf),
			&pb.WatchCreateRequest{Key: []byte("app/key"), StartRevision: old})
		cancelled, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, current, cancelled.CompactRevision)

		killMachines(leaf)
		restartMachines(leaf)
		c.requireKeyOn("app/key", leaf)
		requireCompaction()

		widened := leaf.member // which takes a snapshot
		widened.Read = []string{"app/", "initial"}
		_, err = c.admin.ChangeMembers(t.Context(), client.MemberChange{Update: []client.Member{widened}})
		require.NoError(t, err)
		c.requireKeyOn("initial", leaf)
		requireCompaction()
	})
}

func TestNativeLocalReadReflectsAnEtcdWriteOfItsVoter(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		slow := exclude(c.listVoters(), c.getLeader())[0]
		config := c.clientConfig
		config.Node, config.NodeOnly = slow.name, true
		reader := c.openClient("reader", "A", config)
		defer addDiskFault([]*machine{slow}, int64(1200*time.Millisecond), getFixedSyncDelay)()
		_, err := putThroughEtcd(t.Context(), c.openEtcdConnection(slow), "key")
		require.NoError(t, err)
		_, err = reader.Get(t.Context(), "key", client.Local())
		require.NoError(t, err)
	})
}

func TestNativeLocalReadOutlastsALongLagBehindEtcdWrites(t *testing.T) {
	runInThreeSites(t, func(t *testing.T, c *cluster) {
		slow := exclude(c.listVoters(), c.getLeader())[0]
		config := c.clientConfig
		config.Node, config.NodeOnly = slow.name, true
		reader, connection := c.openClient("reader", "A", config), c.openEtcdConnection(slow)
		defer addDiskFault([]*machine{slow}, int64(2800*time.Millisecond), getFixedSyncDelay)()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for ctx.Err() == nil {
				_, _ = putThroughEtcd(ctx, connection, "load")
				time.Sleep(20 * time.Millisecond)
			}
		}()
		for number := range 10 {
			key := fmt.Sprint("key-", number)
			time.Sleep(time.Second)
			_, err := putThroughEtcd(ctx, connection, key)
			require.NoError(t, err)
			_, err = reader.Get(ctx, key, client.Local())
			require.NoError(t, err)
		}
	})
}

func TestLocalReadOfAReplayingFollowerEndsAfterTheRetryTimeout(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, _ *machine) {
		config := c.clientConfig
		config.Node, config.NodeOnly, config.RetryTimeout.Duration = follower.name, true, 5*time.Second
		reader := c.openClient("reader", "B", config)
		_, err := reader.Get(t.Context(), "app/initial", client.Local())
		require.NoError(t, err)
		c.limitConnections(follower.host, slowLinkRate)
		c.putValues("bulk/", 600)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err = reader.Put(ctx, "load", nil)
		require.NoError(t, err)
		go func() {
			for ctx.Err() == nil {
				_, _ = reader.Put(ctx, "load", nil)
				time.Sleep(20 * time.Millisecond)
			}
		}()
		_, err = reader.Get(ctx, "app/initial", client.Local())
		require.ErrorIs(t, err, client.ErrBehind)
	})
}

func TestEtcdCallerWithoutTLSSeesTheStatusOfItsLeaf(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, _, leaf *machine) {
		response, err := pb.NewMaintenanceClient(c.openEtcdConnection(leaf)).Status(t.Context(), &pb.StatusRequest{})
		require.NoError(t, err)
		require.Empty(t, response.Errors)
		require.Positive(t, response.RaftIndex)
	})
}
