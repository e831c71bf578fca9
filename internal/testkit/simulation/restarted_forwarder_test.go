package simulation

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// requireLaterEtcdPutWins delays a put of a node with role beyond its timeout, and beyond putSecond.
// The old leader gets the delayed put only after it has become the leader again.
func requireLaterEtcdPutWins(t *testing.T, role membership.Role, putSecond func(_ *cluster, _, oldLeader *machine)) {
	spec := describeNode("forwarder", role, "B")
	spec.Member.Write = []string{"app/"}
	if role == membership.RoleLeaf {
		spec.Member.Read = spec.Member.Write
	}
	runScript(t, settings{VoterCount: 3}, []node.MemberSpec{spec}, func(t *testing.T, c *cluster) {
		forwarder := c.listMachines(role)[0]
		c.requirePut("app/initial")
		c.requireKeyOn("app/initial", forwarder)
		c.requireEtcdRoute(forwarder, "initial")
		time.Sleep(3 * time.Second) // a new client can begin in a tunnel
		oldLeader := c.getLeader()
		heal := c.network.block(getHosts(forwarder), getHosts(oldLeader))
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		first := &pb.PutRequest{Key: []byte("app/route"), Value: []byte("first")}
		_, err := pb.NewKVClient(c.openEtcdConnection(forwarder)).Put(ctx, first)
		require.Error(t, err)
		require.NoError(t, c.admin.MoveLeader(t.Context(), exclude(c.listVoters(), oldLeader)[0].name))
		putSecond(c, forwarder, oldLeader)
		require.NoError(t, c.admin.MoveLeader(t.Context(), oldLeader.name))
		heal()
		time.Sleep(3 * time.Second)

		route, err := c.admin.Get(t.Context(), "app/route")
		require.NoError(t, err)
		require.Equal(t, "second", string(route.Value))
	})
}

func (c *cluster) requireEtcdRoute(m *machine, value string) {
	c.requireWithin(time.Minute, "a put through "+m.name, func(ctx context.Context) error {
		put := &pb.PutRequest{Key: []byte("app/route"), Value: []byte(value)}
		_, err := pb.NewKVClient(c.openEtcdConnection(m)).Put(ctx, put)
		return err
	})
}

func TestAbandonedEtcdWriteCannotOverwriteOneAfterARestartOfItsNode(t *testing.T) {
	requireLaterEtcdPutWins(t, membership.RoleFollower, func(c *cluster, forwarder, oldLeader *machine) {
		// The first process keeps its delayed connection open, as a paused feed server would.
		c.network.block(getHosts(forwarder), getHosts(exclude(c.listVoters(), oldLeader)...))
		member := forwarder.member
		member.Name = "restarted"
		restarted := c.addMachine(member, forwarder.config)
		restarted.kill()
		c.network.partition(getHosts(restarted), getHosts(oldLeader))
		restarted.replaceDisk(forwarder.copyDisk(), true)
		restarted.restart()
		c.requireEtcdRoute(restarted, "second")
	})
}

func TestAbandonedEtcdWriteCannotOverwriteALaterQueuedOne(t *testing.T) {
	requireLaterEtcdPutWins(t, membership.RoleLeaf, func(c *cluster, leaf, _ *machine) {
		t := c.t
		web := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return leaf.simulated.Dial(ctx, c.network.getAddress(leaf.host)+etcdPort)
		}}
		defer web.CloseIdleConnections()
		body := strings.NewReader(`{"then": [{"op": "put", "key": "app/route", "value": "second"}]}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/enqueue", body)
		require.NoError(t, err)
		response, err := web.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusAccepted, response.StatusCode)
		c.requireWithin(time.Minute, "the queued put", func(ctx context.Context) error {
			route, err := c.admin.Get(ctx, "app/route")
			if err == nil && string(route.Value) != "second" {
				err = fmt.Errorf("the value is %q", route.Value)
			}
			return err
		})
	})
}

func TestAbandonedWriteCannotOverwriteALaterQueuedOneOfItsClient(t *testing.T) {
	runTruckScript(t, func(t *testing.T, k *truck) {
		const key = leafPrefix + "state"
		_, err := k.application.Put(t.Context(), key, nil)
		require.NoError(t, err)
		time.Sleep(3 * time.Second) // a new client can begin in a tunnel
		oldLeader := k.getLeader()
		heal := k.network.block([]*host{k.application.host}, getHosts(oldLeader))
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err = k.application.Put(ctx, key, []byte("first"))
		require.ErrorIs(t, err, client.ErrUnknownOutcome)
		_, err = k.outbox.Queue(t.Context(), client.Txn{Then: []client.Op{client.OpPut(key, []byte("second"))}})
		require.NoError(t, err)
		require.Zero(t, k.flush().RejectedCount)
		heal()
		time.Sleep(3 * time.Second)

		state, err := k.admin.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, "second", string(state.Value))
	})
}
