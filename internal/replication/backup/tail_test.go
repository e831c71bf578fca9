package backup

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// saveKilledVoter returns the backup of a replica with three committed entries, and a tail that puts the key "tail".
func saveKilledVoter(t *testing.T) []byte {
	voter, members := openMemoryReplica(t), makeSingleVoterList(t)
	appendEvents(t, voter, 3, members)
	tail := []wal.Entry{makePutEntry(4, 4, "tail", []byte("value"), members.WithVersion(2)), {Index: 5, Term: 2}}
	require.NoError(t, voter.Log.Append(tail, wal.HardState{Term: 2, Commit: 3}))
	require.NoError(t, voter.Log.Sync())
	file, err := io.ReadAll(saveReplica(t, voter))
	require.NoError(t, err)
	return file
}

func TestRestoreAppliesTheTailOfAKilledVoter(t *testing.T) {
	file, restored := saveKilledVoter(t), openMemoryReplica(t)
	summary, err := restored.LoadFileWithTail(t.Context(), bytes.NewReader(file))
	require.NoError(t, err)
	require.Equal(t, "value", listPairs(t, restored)["tail"])
	require.Equal(t, uint64(5), summary.LogIndex)
	require.Equal(t, uint64(4), summary.CommittedLogIndex)
	require.Equal(t, []IndexRange{{First: 2, Last: 5}}, summary.Events.Ranges)
	require.Equal(t, succession.EntryID{Term: 2, RaftIndex: 5}, summary.GetEnd())
	require.Equal(t, uint64(2), summary.GetMembers().Version())

	for index := range file {
		damaged := slices.Clone(file)
		damaged[index] ^= 1
		_, err := Verify(bytes.NewReader(damaged))
		require.ErrorIs(t, err, ErrInvalid, "byte %d", index)
	}
}

func TestTailThatALaterLeaderReplacedDoesNotReachAnotherHistory(t *testing.T) {
	file, loaded := saveKilledVoter(t), openMemoryReplica(t)
	_, err := loaded.LoadFile(t.Context(), bytes.NewReader(file))
	require.NoError(t, err)
	require.NotContains(t, listPairs(t, loaded), "tail")

	survivor, restored := openMemoryReplica(t), openMemoryReplica(t)
	events := appendEvents(t, survivor, 6, makeSingleVoterList(t))
	require.NoError(t, restored.CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, bytes.NewReader(file)))
	require.Equal(t, events, listEvents(t, restored))
	require.NotContains(t, listPairs(t, restored), "tail")
}
