package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func saveReplica(t *testing.T, replica *Replica) *bytes.Reader {
	var file bytes.Buffer
	require.NoError(t, replica.Save(t.Context(), identity.ClusterID{}, &file))
	return bytes.NewReader(file.Bytes())
}

func TestBackupOfALostHistoryDoesNotReplaceTheSurvivorsEvents(t *testing.T) {
	lost, survivor := openMemoryReplica(t), openMemoryReplica(t)
	appendEvents(t, lost, 8, nil)
	appendEvents(t, survivor, 3, nil)
	require.NoError(t, survivor.commitEntries(wal.Entry{Index: 4, Term: 9}))
	appendEvents(t, survivor, 12, nil)

	err := openMemoryReplica(t).CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, saveReplica(t, lost))
	require.ErrorContains(t, err, "not in the node's history")
}

func TestSurvivorGetsItsGapFromABackupThatItHasNotApplied(t *testing.T) {
	complete, survivor := openMemoryReplica(t), openMemoryReplica(t)
	expected := appendEvents(t, complete, 10, nil)
	require.NoError(t, survivor.installSnapshot(func(addChunk func([]byte) error) error {
		return exportChunks(t.Context(), complete.Store, addChunk)
	}))
	expected = append(expected, appendEvents(t, complete, 2, nil)...)
	file := saveReplica(t, complete)
	expected = append(expected, appendEvents(t, complete, 1, nil)...)
	tail, err := complete.Log.Read(11, 13, logReadBytes)
	require.NoError(t, err)
	require.NoError(t, survivor.Log.Append(tail, wal.HardState{Term: 1, Commit: 10}))

	for replica, expectedIndex := range map[*Replica]uint64{complete: 0, survivor: 11} {
		missing, err := replica.FindMissingEvents()
		require.NoError(t, err)
		require.Equal(t, expectedIndex, missing.LastIndex)
	}
	copied := openMemoryReplica(t)
	require.NoError(t, copied.CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, file))
	require.Equal(t, expected, listEvents(t, copied))
}

func TestSurvivorAndBackupFillEachOthersGaps(t *testing.T) {
	complete := openMemoryReplica(t)
	expected := appendEvents(t, complete, 3, nil)
	late := joinBySnapshot(t, complete)
	expected = append(expected, appendEvents(t, complete, 2, nil)...)
	gapStart := complete.Store.Position()
	expected = append(expected, appendEvents(t, complete, 4, nil)...)
	partial := joinBySnapshot(t, complete)
	require.NoError(t, partial.writeHistory(t.Context(), 0, false, func(add func(wal.Entry) error) error {
		entries, err := complete.Log.Read(1, gapStart.RaftIndex, logReadBytes)
		for _, entry := range entries {
			require.NoError(t, add(entry))
		}
		return err
	}))
	expected = append(expected, appendEvents(t, complete, 2, nil)...)
	for _, replica := range []*Replica{late, partial} {
		require.NoError(t, replica.copyLogTail(complete))
	}

	for survivor, other := range map[*Replica]*Replica{late: partial, partial: late} {
		copied := openMemoryReplica(t)
		require.NoError(t, copied.CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, saveReplica(t, other)))
		require.Equal(t, expected, listEvents(t, copied))
	}
}

func TestBackupWithAPartOfASurvivorsEntryIsRefused(t *testing.T) {
	survivor := openMemoryReplica(t)
	require.NoError(t, survivor.commitChanges(nil, 5))
	partial := joinBySnapshot(t, survivor)
	batch := record.Batch{BaseLogIndex: 3, LastLogIndex: 5}
	require.NoError(t, partial.writeHistory(t.Context(), 0, true, func(add func(wal.Entry) error) error {
		return add(wal.Entry{Index: 1, Term: 1, Data: batch.Encode()})
	}))

	err := openMemoryReplica(t).CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, saveReplica(t, partial))
	require.ErrorContains(t, err, "log indexes 2 to 5 in one entry, and the backup lacks some of them")
}

func TestMissingEventsMustBeCoveredFromTheFirstIndex(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		missing := MissingEvents{LastIndex: 12, isRestored: isRestored}
		isCoveredBy := func(ranges []IndexRange) bool { return missing.IsCoveredBy(&EventSummary{Ranges: ranges}, 2) }
		require.True(t, missing.IsCoveredBy(&EventSummary{}, 13))
		require.True(t, isCoveredBy([]IndexRange{{First: 2, Last: 18}}))
		require.False(t, isCoveredBy([]IndexRange{{First: 7, Last: 18}}))
		require.False(t, isCoveredBy([]IndexRange{{First: 2, Last: 6}, {First: 13, Last: 18}}))
		require.Equal(t, isRestored, isCoveredBy([]IndexRange{{First: 2, Last: 6}, {First: 9, Last: 18}}))
	}
}

func TestGapAfterARestoreDoesNotCoverMissingEvents(t *testing.T) {
	source, voter, members := openMemoryReplica(t), openMemoryReplica(t), makeSingleVoterList(t)
	appendEvents(t, source, 3, members)
	require.NoError(t, source.Rebase(members, 1000))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))
	gapStart := voter.Store.Position()
	appendEvents(t, voter, 2, nil)
	partial := joinBySnapshot(t, voter)
	require.NoError(t, partial.writeHistory(t.Context(), 0, true, voter.bindEventExport(t.Context(), gapStart)))
	appendEvents(t, voter, 2, nil)
	appendEvents(t, partial, 2, nil)

	survivor := joinBySnapshot(t, voter)
	missing, err := survivor.FindMissingEvents()
	require.NoError(t, err)
	for replica, isCovering := range map[*Replica]bool{voter: true, partial: false} {
		copied := openMemoryReplica(t)
		require.NoError(t, copied.CopyWithOlderEvents(t.Context(), survivor, identity.ClusterID{}, saveReplica(t, replica)))
		events, err := copied.SummarizeEvents(t.Context())
		require.NoError(t, err)
		require.Equal(t, isCovering, missing.IsCoveredBy(events, 2), "ranges %v", events.Ranges)
	}
}
