package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// keepLongLog restarts m with a retention that outlasts the voters'.
func keepLongLog(m *machine) {
	m.kill()
	m.editConfig(func(config *node.Config) { config.RetentionBytes = 256 << 20 })
	m.restart()
}

func TestObserveFailsInsteadOfSkippingExpiredLeaders(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, leaf *machine) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		follower.kill()
		c.requirePut("app/chief/1")
		description := &grpc.StreamDesc{ServerStreams: true}
		stream, err := c.openEtcdConnection(leaf).NewStream(ctx, description, "/v3electionpb.Election/Observe")
		require.NoError(t, err)
		// KeyValue and PutResponse have the wire formats of v3electionpb's LeaderRequest and LeaderResponse.
		require.NoError(t, stream.SendMsg(&mvccpb.KeyValue{Key: []byte("app/chief")}))
		require.NoError(t, stream.RecvMsg(&pb.PutResponse{}))

		heal := c.network.isolate(leaf.host)
		c.requirePut("app/chief/2")
		c.requirePut("app/chief/3")
		for _, key := range []string{"app/chief/1", "app/chief/2"} {
			_, err := c.admin.Delete(ctx, key)
			require.NoError(t, err)
		}
		c.overrunRetention()
		c.overrunRetention()
		heal()
		require.ErrorIs(t, stream.RecvMsg(&pb.PutResponse{}), rpctypes.ErrGRPCCompacted)
	})
}

func TestStartAtOldestReachesThePresentAfterAnOutageBeyondTheRetention(t *testing.T) {
	runWithEtcdWriters(t, func(t *testing.T, c *cluster, follower, leaf *machine) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		keepLongLog(follower)
		c.requirePut("app/expired")
		c.requireKeyOn("app/expired", follower, leaf)
		killMachines(follower, leaf)
		c.overrunRetention()
		c.overrunRetention()
		restartMachines(follower, leaf)
		c.requirePut("app/retained")
		c.requireKeyOn("app/retained", follower, leaf)
		for _, m := range []*machine{follower, leaf} {
			for _, isNodeOnly := range []bool{false, true} {
				config := c.clientConfig
				config.Node, config.NodeOnly = m.name, isNodeOnly
				reader := c.openClient(fmt.Sprint("reader-", m.name, isNodeOnly), m.site, config)
				for event, err := range reader.Watch(ctx, client.Prefix("app/"), client.FromOldest()) {
					require.NoError(t, err, m.name)
					require.Equal(t, "app/retained", event.Key, m.name)
					break
				}
			}
		}
	})
}

func TestMirrorWithAllowOlderNeverGoesBack(t *testing.T) {
	chosen := settings{VoterCount: 3, RetentionBytes: 1 << 20, HistoryChanges: 16}
	extraMembers := []node.MemberSpec{describeNode("follower-1", membership.RoleFollower, "A")}
	runScript(t, chosen, extraMembers, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		follower, voters := c.listMachines(membership.RoleFollower)[0], c.listVoters()
		c.requirePut("route/old")
		c.requireKeyOn("route/old", follower)
		config := c.clientConfig
		config.Node = follower.name
		reader := c.openClient("reader", "A", config)
		mirror, err := reader.NewMirror(ctx, client.Prefix("route/"), client.AllowOlder())
		require.NoError(t, err)
		c.network.partition(getHosts(follower), getHosts(voters...))
		require.NoError(t, mirror.WaitForIndex(ctx, c.requirePut("route/new")))

		heal := c.network.isolate(reader.host)
		c.overrunRetention()
		lastIndex := c.requirePut("route/newest")
		exclude(voters, c.getLeader())[0].kill() // that delays the compaction error until the follower is in use again
		heal()
		for highestIndex := uint64(0); highestIndex < lastIndex; time.Sleep(10 * time.Millisecond) {
			page, err := mirror.List()
			require.NoError(t, cmp.Or(err, ctx.Err()))
			require.GreaterOrEqual(t, page.LogIndex, highestIndex)
			highestIndex = page.LogIndex
		}
	})
}

func TestReadOfARangeThatEveryVoterHasLostFails(t *testing.T) {
	runScript(t, settings{VoterCount: 3, KeepsWholeLog: true}, nil, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		voters := c.listVoters()
		for _, m := range voters { // each then has the first writes only in its history segments
			m.kill()
			m.replaceDisk(vfs.NewMem(), false)
			m.restart()
			c.requireWithin(recoveryLimit, "backfill", func(ctx context.Context) error {
				status, err := c.fetchStatus(ctx, m)
				if err == nil && (!status.IsReady || !status.Backfill.IsComplete) {
					err = errors.New("the voter is incomplete")
				}
				return err
			})
			c.requirePut("later")
		}
		killMachines(voters...)
		for _, m := range voters {
			const logDirectory = diskRoot + "/data/replica/log/"
			names, err := m.getDisk().List(logDirectory)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasSuffix(name, ".history") {
					require.NoError(t, m.getDisk().Remove(logDirectory+name))
				}
			}
		}
		restartMachines(voters...)
		c.requirePut("last")
		for _, err := range c.admin.Watch(ctx, client.Prefix(""), client.FromIndex(2)) {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "no voter has the log indexes")
		}
	})
}
