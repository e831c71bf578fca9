package recovery

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/leaffilter"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

func newEventEntries(count uint64) (entries []wal.Entry) {
	for index := uint64(1); index <= count; index++ {
		event := record.Change{Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte("topic"), ModIndex: index + 1}}
		batch := record.Batch{BaseLogIndex: index, LastLogIndex: index + 1, Changes: []record.Change{event}}
		entries = append(entries, wal.Entry{Index: index, Term: 1, Data: batch.Encode()})
	}
	return entries
}

// newInstalledReplica commits entries[:committedCount], and then installs the state after all entries.
func newInstalledReplica(t *testing.T, entries []wal.Entry, committedCount int) *storetest.Replica {
	source := storetest.NewReplica(t, store.Options{FS: vfs.NewMem()})
	installed := storetest.NewReplica(t, store.Options{FS: vfs.NewMem()})
	require.NoError(t, source.Commit(entries))
	require.NoError(t, installed.Commit(entries[:committedCount]))
	installed.InstallFrom(t, source, snapshot.Everything, nil)
	return installed
}

// startFoundingNodes connects a founding voter and a history holder of a successor that follows baseIndex.
func startFoundingNodes(t *testing.T, voterReplica, holderReplica *storetest.Replica, baseIndex uint64) *Node {
	network, clusterID := simnet.New(), identity.NewClusterID()
	voterKey, holderKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	members := []membership.Member{
		{Name: "voter", Key: voterKey.Public(), Role: membership.RoleVoter, Addresses: []string{"voter:1"}},
		{Name: "holder", Key: holderKey.Public(), Role: membership.RoleFollower, Addresses: []string{"holder:1"}},
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	plan := succession.Plan{
		Term: 9, HistoryHolders: voterchain.Keys{holderKey.Public()},
		BackupHolder: voterKey.Public(), Backup: succession.EntryID{Term: 1, RaftIndex: baseIndex},
	}
	plan.SetMembers(list)
	startNode := func(member membership.Member, key identity.PrivateKey, replica *storetest.Replica) *Node {
		keyed, err := transport.New(transport.Config{
			PrivateKey: key, ClusterID: clusterID, Role: member.Role, ListenAddress: member.Addresses[0],
			Network: network.Host(member.Name), Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, keyed.Close()) })
		keyed.SetMembers(list)
		started := &Node{
			Transport: keyed, Replica: &backup.Replica{Log: replica.Log, Store: replica.Store}, PrivateKey: key,
			Role: member.Role, Record: Record{Adopted: succession.Chain{{Plan: plan}}},
		}
		t.Cleanup(Register(started).Close)
		require.NoError(t, keyed.Start())
		return started
	}
	startNode(members[1], holderKey, holderReplica)
	return startNode(members[0], voterKey, voterReplica)
}

func TestFoundingVoterCopiesTheEventsOfAnEntryThatStraddlesItsGap(t *testing.T) {
	const entryCount = 20
	for name, gap := range map[string]IndexRange{
		"start of the gap": {AfterIndex: 5, ThroughIndex: 17},
		"end of the gap":   {AfterIndex: 0, ThroughIndex: 10},
		"both ends":        {AfterIndex: 5, ThroughIndex: 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const restoredCount = 15
				entries := newEventEntries(entryCount)
				holder := newInstalledReplica(t, entries[:restoredCount], 0)
				restored := leaffilter.Batch{Prefixes: membership.AllPrefixes, IsEventsOnly: true}
				require.NoError(t, restored.AddEntries(&leaffilter.Cache{}, entries[:restoredCount], nil))
				require.NoError(t, holder.CopyHistory(0, true, []wal.Entry{restored.TakeEntry()}))
				require.NoError(t, holder.Commit(entries[restoredCount:]))
				voter := newInstalledReplica(t, entries[:gap.ThroughIndex], int(gap.AfterIndex))
				require.NoError(t, voter.Commit(entries[gap.ThroughIndex:]))

				founder := startFoundingNodes(t, voter, holder, entryCount)
				require.NoError(t, founder.CopyOlderHistory(t.Context(), func(err error) { require.NoError(t, err) }))
				summary, err := founder.Replica.SummarizeEvents(t.Context())
				require.NoError(t, err)
				require.Equal(t, []backup.IndexRange{{First: 2, Last: entryCount + 1}}, summary.Ranges)
				require.EqualValues(t, entryCount, summary.Count)
			})
		})
	}
}
