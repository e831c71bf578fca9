package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func openStoreWithVoter(t *testing.T, name string) *Store {
	fileSystem := vfs.NewMem()
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: "log"})
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	voter := membership.Member{Name: name, Key: identity.Key{1}, Role: membership.RoleVoter}
	members, err := membership.NewList([]membership.Member{voter})
	require.NoError(t, err)
	s, err := Open(Options{FS: fileSystem, Directory: "state", Log: log, InitialMembers: members})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// applySeededBatches applies batches that depend only on their Raft index.
func applySeededBatches(t *testing.T, s *Store, throughIndex uint64) {
	for position := s.Position(); position.RaftIndex < throughIndex; position = s.Position() {
		random, logIndex := rand.New(rand.NewPCG(position.RaftIndex, 0)), position.LogIndex+1
		makeItem := func() record.KeyValue {
			return record.KeyValue{Key: fmt.Append(nil, random.IntN(9)), Value: fmt.Append(nil, random.Uint64())}
		}
		item := makeItem()
		item.CreateIndex, item.ModIndex, item.Version = logIndex, logIndex, 1
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: logIndex, Changes: []record.Change{
			{Kind: record.KindPut, KeyValue: item},
			{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: makeItem().Key}},
			{Kind: record.KindSystemPut, KeyValue: makeItem()},
		}}
		entries := []wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}
		require.NoError(t, s.log.Append(entries, wal.HardState{Term: 1, Commit: entries[0].Index}))
		require.NoError(t, s.log.Sync())
		require.NoError(t, s.Apply(entries))
	}
}

func TestRangeHashDependsOnlyOnTheStateAtTheTarget(t *testing.T) {
	reference := openStoreWithVoter(t, "a")
	applySeededBatches(t, reference, 20)
	target := reference.Position()
	computeHash := func(voterName string, space Space, prepareIndex, lastIndex uint64, at Position) ([16]byte, error) {
		s := openStoreWithVoter(t, voterName)
		applySeededBatches(t, s, prepareIndex)
		hasher, err := s.NewRangeHasher(t.Context(), HashRange{Space: space, Start: []byte("2"), End: []byte("7")})
		require.NoError(t, err)
		applySeededBatches(t, s, lastIndex)
		return hasher.ComputeHash(t.Context(), at)
	}
	for _, space := range []Space{SpaceUser, SpaceSystem} {
		expected, err := computeHash("a", space, 20, 20, target)
		require.NoError(t, err)
		for prepareIndex := range uint64(20) {
			actual, err := computeHash("a", space, prepareIndex, 30, target)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "space %d, prepared at %d", space, prepareIndex)
		}
		withOtherMembers, err := computeHash("b", space, 20, 20, target)
		require.NoError(t, err)
		require.Equal(t, space == SpaceUser, withOtherMembers == expected)

		_, err = computeHash("a", space, 21, 21, target)
		require.ErrorContains(t, err, "expected 21 or later")
		_, err = computeHash("a", space, 20, 20, Position{RaftIndex: 20, Term: 2, LogIndex: target.LogIndex})
		require.ErrorContains(t, err, "has term 1, expected 2")
	}
}
