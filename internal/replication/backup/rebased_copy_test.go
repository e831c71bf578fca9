package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// openRebasedSource returns a source with several chunks, and three empty voters.
func openRebasedSource(t *testing.T) (source *Replica, voters []*Replica) {
	source, members := openMemoryReplica(t), makeSingleVoterList(t)
	appendEvents(t, source, 3, members)
	commitLockLease(t, source, protocol.MinRandomLeaseID, 1000)
	source.keepsLeases = true
	require.NoError(t, source.Rebase(members, 100_000))
	return source, []*Replica{openMemoryReplica(t), openMemoryReplica(t), openMemoryReplica(t)}
}

func TestRestoredVotersHaveEqualDataAndTheirOwnLogIDs(t *testing.T) {
	source, voters := openRebasedSource(t)
	require.NoError(t, source.CopyRebasedTo(t.Context(), voters, nil))
	isUsedLogID := map[uint64]bool{source.Log.ID(): true}
	for _, voter := range voters {
		require.Equal(t, source.Store.Position(), voter.Store.Position())
		require.Equal(t, listPairs(t, source), listPairs(t, voter))
		require.Equal(t, listEvents(t, voters[0]), listEvents(t, voter))
		require.False(t, isUsedLogID[voter.Log.ID()])
		isUsedLogID[voter.Log.ID()] = true
	}
}

func TestFailureOfOneVoterFailsTheRestore(t *testing.T) {
	source, voters := openRebasedSource(t)
	require.NoError(t, voters[1].Close())
	require.ErrorContains(t, source.CopyRebasedTo(t.Context(), voters, nil), "voter 2 of 3")

	source, voters = openRebasedSource(t)
	closeErr := errors.New("the last sync has failed")
	require.ErrorIs(t, source.CopyRebasedTo(t.Context(), voters, func(*Replica) error { return closeErr }), closeErr)
}
