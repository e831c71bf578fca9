package backup

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// The fixture was written by "peerlog backup" on a cluster of one voter, after
// these commands. Never regenerate it: it stands for the files that users hold.
//
//	put truck/1/route north; put truck/2/route south; put truck/1/route east
//	del truck/2/route; lease grant 1h; put --lease ID presence/1 online
//	lock dock/7 (still held)
const fixturePath = "testdata/version1.backup"

func openMemoryReplica(t *testing.T) *Replica {
	replica, err := OpenReplica(vfs.NewMem(), "log", "state")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, replica.Close()) })
	return replica
}

func listPairs(t *testing.T, replica *Replica) map[string]string {
	pairs := map[string]string{}
	require.NoError(t, replica.Store.Scan(nil, nil, store.Query{}, func(pair record.KeyValue) bool {
		pairs[string(pair.Key)] = string(pair.Value)
		return true
	}))
	return pairs
}

func makePutEntry(raftIndex, baseLogIndex uint64, key string, value []byte, members *membership.List) wal.Entry {
	logIndex := baseLogIndex + 1
	batch := record.Batch{BaseLogIndex: baseLogIndex, LastLogIndex: logIndex, Members: members, Changes: []record.Change{
		{Kind: record.KindPut, KeyValue: record.KeyValue{Key: []byte(key), Value: value, CreateIndex: logIndex, ModIndex: logIndex, Version: 1}},
	}}
	return wal.Entry{Index: raftIndex, Term: 1, Data: batch.Encode()}
}

func TestRestoreVersion1Fixture(t *testing.T) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	source, voter := openMemoryReplica(t), openMemoryReplica(t)
	summary, err := source.LoadFile(t.Context(), bytes.NewReader(content))
	require.NoError(t, err)
	require.EqualValues(t, 7, summary.LogIndex)
	require.Len(t, listPairs(t, source), 3)

	members, err := membership.NewList([]membership.Member{{Name: "new", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	require.ErrorContains(t, source.Rebase(members, summary.LogIndex), "must be above")
	const logIndex = 1_800_000_000_000_000
	require.NoError(t, source.Rebase(members, logIndex))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))

	require.Equal(t, map[string]string{"truck/1/route": "east", "presence/1": "online"}, listPairs(t, voter), "only the lock is gone")
	require.Equal(t, version.Current, voter.Store.ClusterVersion())
	require.Equal(t, voter.Store.Position().RaftIndex, voter.Store.FoundingIndex())
	require.EqualValues(t, logIndex, voter.Store.Position().LogIndex)
	require.Equal(t, members.Members(), voter.Store.Members().Members())
	_, err = voter.Store.FindRaftIndex(summary.LogIndex + 100)
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "a watch of the old history must fail")
	_, _, err = voter.Store.Get([]byte("truck/1/route"), store.Query{AtIndex: summary.LogIndex})
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err))
	require.ErrorContains(t, voter.CopyFrom(t.Context(), source), "already holds data")
}

func TestEveryDamageIsDetected(t *testing.T) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	damaged := [][]byte{append(slices.Clone(content), 0)}
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		damaged = append(damaged, flipped, content[:offset])
	}
	for _, file := range damaged {
		_, err := Verify(bytes.NewReader(file))
		require.ErrorIs(t, err, ErrInvalid)
	}
	replica := openMemoryReplica(t)
	_, err = replica.LoadFile(t.Context(), bytes.NewReader(content[:len(content)-1]))
	require.ErrorIs(t, err, ErrInvalid)
	require.Empty(t, listPairs(t, replica))
}

func FuzzVerify(f *testing.F) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := Verify(bytes.NewReader(file)); !bytes.Equal(file, content) {
			require.ErrorIs(t, err, ErrInvalid)
		}
	})
}

func TestCopyIncludesEntriesNotKnownToBeCommitted(t *testing.T) {
	survivor, restored := openMemoryReplica(t), openMemoryReplica(t)
	require.ErrorContains(t, restored.CopyFrom(t.Context(), survivor), "no data")
	require.NoError(t, survivor.commitEntries(makePutEntry(1, 1, "applied", []byte("1"), nil)))
	require.NoError(t, survivor.Log.Append([]wal.Entry{makePutEntry(2, 2, "acknowledged", []byte("2"), nil)}, wal.HardState{}))
	require.NoError(t, restored.CopyFrom(t.Context(), survivor))
	require.Equal(t, map[string]string{"applied": "1", "acknowledged": "2"}, listPairs(t, restored))
}

func TestDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestNetwork(t,
			membership.Member{Name: "voter", Role: membership.RoleVoter},
			membership.Member{Name: "admin", Role: membership.RoleClient, Admin: true},
			membership.Member{Name: "reader", Role: membership.RoleClient, Read: membership.AllPrefixes})
		admin := network.transports["admin"]
		source := openMemoryReplica(t)
		put := func(key string, value []byte, members *membership.List) {
			position := source.Store.Position()
			require.NoError(t, source.commitEntries(makePutEntry(position.RaftIndex+1, position.LogIndex, key, value, members)))
		}
		for index := range 40 {
			put(fmt.Sprint("key", index), identity.GeneratePrivateKey().Sign(nil), network.members)
			put(fmt.Sprint("large", index), bytes.Repeat([]byte{byte(index)}, 100<<10), nil)
		}
		network.serve(t, "voter", source, &stubReplication{})
		request := Request{ClusterID: network.clusterID, Node: network.getKey("voter")}
		request.MinLogIndex = source.Store.Position().LogIndex + 1

		var file bytes.Buffer
		_, err := Download(t.Context(), network.transports["reader"], request, &file)
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
		_, err = Download(t.Context(), admin, request, &file)
		require.ErrorContains(t, err, "did not reach")

		file.Reset()
		time.AfterFunc(time.Second, func() { put("late", []byte("value"), nil) })
		summary, err := Download(t.Context(), admin, request, &file)
		require.NoError(t, err)
		restored := openMemoryReplica(t)
		loaded, err := restored.LoadFile(t.Context(), &file)
		require.NoError(t, err)
		require.Equal(t, summary, loaded)
		require.Equal(t, request.MinLogIndex, loaded.LogIndex)
		require.Equal(t, listPairs(t, source), listPairs(t, restored))

		// These values do not compress, so most of the backup is still unsent when its first chunk arrives.
		for index := range 40 {
			value := make([]byte, 100<<10)
			rand.Read(value)
			put(fmt.Sprint("large", index), value, nil)
		}
		network.SetBandwidth("voter", "admin", 1<<20)
		request.OnProgress = func(_, _ int64) { network.Reset("admin") }
		_, err = Download(t.Context(), admin, request, &file)
		require.ErrorContains(t, err, "broke off")
	})
}

func TestNewestMembersIncludeUnappliedEntries(t *testing.T) {
	replica := openMemoryReplica(t)
	voter := membership.Member{Name: "voter", Key: identity.GeneratePrivateKey().Public(), Role: membership.RoleVoter}
	expected, err := membership.NewList([]membership.Member{voter})
	require.NoError(t, err)
	require.NoError(t, replica.commitEntries(makePutEntry(1, 1, "a", nil, nil)))
	entry := makePutEntry(2, 2, "b", nil, expected)
	require.NoError(t, replica.appendEntries([]wal.Entry{entry}, 1, entry.Term))

	actual, err := replica.ReadNewestMembers()
	require.NoError(t, err)
	require.NotNil(t, actual.FindByKey(voter.Key))
}
