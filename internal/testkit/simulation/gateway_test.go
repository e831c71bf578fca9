package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// gatewayScript has three voters, two feed servers that may write app/, and a leaf that has written once.
type gatewayScript struct {
	*cluster
	leaf       *machine
	servers    []*machine
	connection *grpc.ClientConn
	putCount   int
}

func runWithGateways(t *testing.T, script func(s *gatewayScript)) {
	leaf := describeNode("leaf", membership.RoleLeaf, "B")
	leaf.Member.Read, leaf.Member.Write = []string{"app/"}, []string{"app/7/"}
	specs := []node.MemberSpec{leaf}
	for _, site := range []string{"B", "C"} {
		server := describeNode("feed-"+site, membership.RoleFollower, site)
		server.Member.FeedServer, server.Member.Write = true, []string{"app/"}
		specs = append(specs, server)
	}
	runScript(t, settings{VoterCount: 3}, specs, func(_ *testing.T, c *cluster) {
		s := &gatewayScript{cluster: c, servers: c.listMachines(membership.RoleFollower)}
		s.leaf = c.listMachines(membership.RoleLeaf)[0]
		c.requirePut("app/initial")
		c.requireKeyOn("app/initial", append(s.servers, s.leaf)...)
		time.Sleep(time.Minute) // the leaf settles on the feed server of its site
		s.connection = c.openEtcdConnection(s.leaf)
		s.requireLeafPut()
		script(s)
	})
}

func (s *gatewayScript) requireLeafPut() {
	s.t.Helper()
	s.putCount++
	key := fmt.Sprint("app/7/", s.putCount)
	_, err := putThroughEtcd(s.t.Context(), s.connection, key)
	require.NoError(s.t, err)
	stored, err := s.admin.Get(s.t.Context(), key)
	require.NoError(s.t, err)
	require.EqualValues(s.t, 1, stored.Version)
}

func (s *gatewayScript) blockVoters() (heal func()) {
	return s.network.partition(getHosts(s.leaf), getHosts(s.listVoters()...))
}

func TestLeafWritesThroughItsFeedServerAcrossFailures(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		defer s.blockVoters()()
		s.requireLeafPut()
		_, err := putThroughEtcd(s.t.Context(), s.connection, "app/8/route")
		require.Equal(s.t, codes.PermissionDenied, status.Code(err), "%v", err)

		time.Sleep(time.Minute) // the tunnel ends
		s.requireLeafPut()

		heal := s.network.isolate(s.getLeader().host)
		s.requireLeafPut()
		heal()
		time.Sleep(5 * time.Second)

		s.servers[0].kill()
		s.requireLeafPut()
		s.getLeader().kill()
		s.requireLeafPut()
	})
}

func TestLeafWritesDirectlyWithoutAGateway(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		killMachines(s.servers...)
		s.requireLeafPut()
	})
}

func TestFeedServerStopsBeingAGatewayWithItsGrant(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		heal := s.blockVoters()
		var change client.MemberChange
		for _, server := range s.servers {
			member := server.member
			member.Write = []string{"app/8/"}
			change.Update = append(change.Update, member)
		}
		_, err := s.admin.ChangeMembers(s.t.Context(), change)
		require.NoError(s.t, err)
		_, err = putThroughEtcd(s.t.Context(), s.connection, "app/7/refused")
		require.Error(s.t, err)
		_, err = s.admin.Get(s.t.Context(), "app/7/refused")
		require.ErrorIs(s.t, err, client.ErrKeyNotFound)
		heal()
		s.requireLeafPut()
	})
}

func TestLeafWithAGatewayInAMinorityRefusesWithinASecond(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		voters := s.listVoters()
		minority := getHosts(slices.Concat(s.servers, []*machine{s.leaf, voters[1]})...)
		defer s.network.partition(minority, getHosts(voters[0], voters[2]))()
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		_, err := putThroughEtcd(s.t.Context(), s.connection, "app/7/route")
		require.Equal(s.t, codes.Unavailable, status.Code(err), "%v", err)
		require.Less(s.t, time.Since(startTime), time.Second)
	})
}

func TestEachWriteThroughAGatewayAppliesOnceWhileResponsesAreLost(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		const writerCount, putCount = 4, 60
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for range putCount {
					_, err := putThroughEtcd(s.t.Context(), s.connection, fmt.Sprint("app/7/writer-", writer))
					assert.NoError(s.t, err)
				}
			})
		}
		for _, getSender := range []func() *machine{s.getLeader, func() *machine { return s.servers[0] }, s.getLeader} {
			time.Sleep(300 * time.Millisecond)
			sender := getSender()
			heal := s.network.block(getHosts(sender), getHosts(slices.Concat(s.servers, []*machine{s.leaf})...))
			time.Sleep(100 * time.Millisecond)
			sender.kill()
			heal()
			time.Sleep(time.Second)
			sender.restart()
			time.Sleep(time.Second)
		}
		writers.Wait()
		for writer := range writerCount {
			stored, err := s.admin.Get(s.t.Context(), fmt.Sprint("app/7/writer-", writer))
			require.NoError(s.t, err)
			require.EqualValues(s.t, putCount, stored.Version)
		}
	})
}

func TestLeaseAndLockOfALeafPassItsGateway(t *testing.T) {
	runWithGateways(t, func(s *gatewayScript) {
		defer s.blockVoters()()
		ctx, leases := s.t.Context(), pb.NewLeaseClient(s.connection)
		var leaseIDs [2]client.LeaseID
		for index := range leaseIDs {
			granted, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(5 + 60*index)})
			require.NoError(s.t, err)
			leaseIDs[index] = client.LeaseID(granted.ID)
		}
		require.NoError(s.t, <-startEtcdLock(ctx, s.connection, etcdLockMethod, "app/7/dock", leaseIDs[0]))
		second := startEtcdLock(ctx, s.connection, etcdLockMethod, "app/7/dock", leaseIDs[1])
		renewals, err := leases.LeaseKeepAlive(ctx)
		require.NoError(s.t, err)
		for range 10 {
			time.Sleep(time.Second)
			require.NoError(s.t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(leaseIDs[0])}))
			renewed, err := renewals.Recv()
			require.NoError(s.t, err)
			require.Positive(s.t, renewed.TTL)
		}
		require.Empty(s.t, second)
		require.NoError(s.t, <-second)
	})
}
