package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// TestReadSystemReturnsOneStateWhileBatchesApply applies a batch after every key that the scan visits.
func TestReadSystemReturnsOneStateWhileBatchesApply(t *testing.T) {
	fileSystem := vfs.NewMem()
	log, err := wal.Open(wal.Options{FS: fileSystem, Directory: "log"})
	require.NoError(t, err)
	defer log.Close()
	members, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	s, err := Open(Options{FS: fileSystem, Directory: "state", Log: log, InitialMembers: members})
	require.NoError(t, err)
	defer s.Close()

	random, model := rand.New(rand.NewPCG(1, 0)), map[string]string{}
	applyBatch := func() {
		position := s.Position()
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
		for range 3 {
			key, value := fmt.Sprintf("%c%02d", 'a'+random.IntN(3), random.IntN(40)), fmt.Sprint(random.Uint64())
			change := record.Change{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: []byte(key)}}
			delete(model, key)
			if random.IntN(3) > 0 {
				change.Kind, change.Value, model[key] = record.KindSystemPut, []byte(value), value
			}
			batch.Changes = append(batch.Changes, change)
		}
		entries := []wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}}
		require.NoError(t, log.Append(entries, wal.HardState{Term: 1, Commit: entries[0].Index}))
		require.NoError(t, log.Sync())
		require.NoError(t, s.Apply(entries))
	}
	scanDuringWrites := func(start, end []byte, query Query, visit func(record.KeyValue) bool) error {
		return s.Scan(start, end, query, func(item record.KeyValue) bool {
			applyBatch()
			return visit(item)
		})
	}
	ranges := []SystemRange{{Prefix: []byte("a")}, {Prefix: []byte("b"), KeysOnly: true}}
	for range 20 {
		applyBatch()
		results, position, err := s.readSystem(ranges, scanDuringWrites)
		require.NoError(t, err)
		require.Equal(t, s.Position(), position)
		var expected, actual []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if strings.HasPrefix(key, "a") {
				expected = append(expected, key+model[key])
			} else if strings.HasPrefix(key, "b") {
				expected = append(expected, key)
			}
		}
		for _, item := range slices.Concat(results...) {
			actual = append(actual, string(item.Key)+string(item.Value))
		}
		require.Equal(t, expected, actual)
	}
}
