package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestBackupHasEveryAcknowledgedRevocationAndLease(t *testing.T) {
	followers := []node.MemberSpec{describeNode("follower", membership.RoleFollower, "A")}
	runScript(t, settings{VoterCount: 1}, followers, func(t *testing.T, c *cluster) {
		ctx, follower := t.Context(), c.listMachines(membership.RoleFollower)[0]
		stolen := client.Member{Name: "stolen", Key: identity.Key{1}, Role: membership.RoleClient}
		_, err := c.admin.ChangeMembers(ctx, client.MemberChange{Add: []client.Member{stolen}})
		require.NoError(t, err)
		c.requireKeyOn("initial", follower)
		request := backup.Request{ClusterID: c.clientConfig.ClusterID, Node: follower.member.Key}
		request.MinLogIndex, err = c.admin.GetLogIndex(ctx)
		require.NoError(t, err)

		heal := c.network.isolate(follower.host) // the probe still reaches it
		_, err = c.admin.ChangeMembers(ctx, client.MemberChange{Remove: []string{stolen.Name}})
		require.NoError(t, err)
		_, err = c.admin.GrantLease(ctx, time.Hour)
		require.NoError(t, err)
		var file bytes.Buffer
		_, err = backup.Download(ctx, c.probe, request, &file)
		require.ErrorContains(t, err, "cannot confirm that it is current")

		heal()
		c.requireKeyOn("initial", follower)
		file.Reset()
		_, err = backup.Download(ctx, c.probe, request, &file)
		require.NoError(t, err)
		restored, err := backup.OpenReplica(vfs.NewMem(), "log", "state")
		require.NoError(t, err)
		defer restored.Close()
		_, err = restored.LoadFile(ctx, &file)
		require.NoError(t, err)
		require.Nil(t, restored.Store.Members().FindByName(stolen.Name))
		leaseCount := 0
		query := store.Query{Space: store.SpaceSystem}
		require.NoError(t, restored.Store.Scan([]byte("l"), []byte("m"), query, func(record.KeyValue) bool {
			leaseCount++
			return true
		}))
		require.Equal(t, 1, leaseCount)
	})
}
