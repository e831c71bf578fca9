package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
)

func TestImpliedFloorKeepsHalfOfTheRetentionIfEntriesAreUneven(t *testing.T) {
	replica := newReplica(t, store.Options{})
	replica.LogOptions.SegmentBytes = 256 << 10
	replica.Reopen(t, replica.Options.FS)
	// The last sealed segment has large entries, and then many small ones.
	for len(replica.Log.Segments()) == 1 {
		commitEvents(t, replica, 1)
	}
	commitEvents(t, replica, 5)
	lastLargeIndex := replica.Position().LogIndex
	for segmentCount := len(replica.Log.Segments()); len(replica.Log.Segments()) == segmentCount; {
		require.NoError(t, commitChanges(replica, newPut("small", nil)))
	}
	floor, err := replica.FindImpliedFloor(7 * floorEventBytes)
	require.NoError(t, err)
	require.LessOrEqual(t, floor.LogIndex, lastLargeIndex-2, "the small entries have less than two large ones")
	require.NotZero(t, floor.LogIndex)
}
