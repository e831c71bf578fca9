package backup

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestOlderCommandGetsNoBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, source := startReplicaNetwork(t), openMemoryReplica(t)
		key := identity.GeneratePrivateKey()
		members, err := membership.NewList(append(network.members.Members(),
			membership.Member{Name: "old-admin", Key: key.Public(), Role: membership.RoleClient, Admin: true}))
		require.NoError(t, err)
		network.transports["voter"].SetMembers(members)
		older, err := transport.New(transport.Config{
			PrivateKey: key, ClusterID: network.clusterID, Role: membership.RoleClient,
			Network: network.Host("old-admin"), MaxVersion: version.V3,
		})
		require.NoError(t, err)
		require.NoError(t, older.Start())
		defer older.Close()
		older.SetMembers(members)
		network.serve(t, "voter", source, &stubReplication{})

		downloadAtVersion := func(clusterVersion version.Protocol) error {
			batch := record.Batch{
				BaseLogIndex: 1, LastLogIndex: 1, Members: members,
				Changes: []record.Change{store.NewClusterVersionChange(clusterVersion, 0)},
			}
			entry := wal.Entry{Index: source.Store.Position().RaftIndex + 1, Term: 1, Data: batch.Encode()}
			require.NoError(t, source.commitEntries(entry))
			request := Request{ClusterID: network.clusterID, Node: network.getKey("voter")}
			_, err := Download(t.Context(), older, request, new(bytes.Buffer))
			return err
		}
		require.NoError(t, downloadAtVersion(version.V3))
		require.ErrorContains(t, downloadAtVersion(version.V4), "this command has version 3")
	})
}
