package simulation

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func TestLargeResponseOfOneLeafDelaysNoRenewalOfAnother(t *testing.T) {
	specs := []node.MemberSpec{describeNode("feed", membership.RoleFollower, "B")}
	specs[0].Member.FeedServer, specs[0].Member.Write = true, []string{"app/"}
	for number := range 2 {
		leaf := describeNode(fmt.Sprint("leaf-", number), membership.RoleLeaf, "B")
		leaf.Member.Read = []string{fmt.Sprint("app/", number, "/")}
		leaf.Member.Write = leaf.Member.Read
		specs = append(specs, leaf)
	}
	runScript(t, settings{VoterCount: 1}, specs, func(t *testing.T, c *cluster) {
		server, leaves := c.listMachines(membership.RoleFollower)[0], c.listMachines(membership.RoleLeaf)
		for number := range 4 {
			value := make([]byte, 400_000)
			rand.Read(value)
			requireResult(c.admin.Put(t.Context(), fmt.Sprint("app/0/map/", number), value))
		}
		time.Sleep(time.Minute) // the leaves settle on the feed server
		defer c.network.partition(getHosts(leaves...), getHosts(c.listVoters()...))()
		leases := pb.NewLeaseClient(c.openEtcdConnection(leaves[1]))
		granted := requireResult(leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 5}))
		renewals := requireResult(leases.LeaseKeepAlive(t.Context()))

		c.network.simulated.SetConnectionRate(server.name, 100_000)
		keys, deleted := pb.NewKVClient(c.openEtcdConnection(leaves[0])), make(chan error, 1)
		go func() {
			deletion := &pb.DeleteRangeRequest{Key: []byte("app/0/map/"), RangeEnd: []byte("app/0/map0"), PrevKv: true}
			_, err := keys.DeleteRange(t.Context(), deletion)
			deleted <- err
		}()
		for range 20 {
			time.Sleep(time.Second)
			startTime := time.Now()
			require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
			require.EqualValues(t, 5, requireResult(renewals.Recv()).TTL)
			require.Less(t, time.Since(startTime), 3*time.Second)
		}
		require.NoError(t, <-deleted)
	})
}
