package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
