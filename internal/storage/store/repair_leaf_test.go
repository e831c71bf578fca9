package store_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// leafEntrySpan is the number of Raft indexes that each entry of newLeafEntries covers.
const leafEntrySpan = 3

var eventFilter = store.Filter{Prefixes: membership.Prefixes{"event/"}}

// newLeafEntries returns the entries after Raft index 3 through 27, which fill several segments of 32 KiB.
func newLeafEntries() (entries []wal.Entry) {
	for index := uint64(2 * leafEntrySpan); index <= 27; index += leafEntrySpan {
		event := record.KeyValue{Key: formatEventKey(index, 1), Value: make([]byte, 8<<10), ModIndex: index + 1}
		_, _ = rand.Read(event.Value) // never fails
		batch := record.Batch{
			BaseLogIndex: index + 1 - leafEntrySpan, LastLogIndex: index + 1,
			Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}},
		}
		entries = append(entries, wal.Entry{Index: index, Term: 1, Data: batch.Encode()})
	}
	return entries
}

// newLeaf returns a leaf with only a snapshot at raftIndex.
func newLeaf(t *testing.T, raftIndex uint64, filter store.Filter) *storetest.Replica {
	source, leaf := newReplica(t, store.Options{}), newReplica(t, store.Options{})
	require.NoError(t, source.Commit(newEventEntries(1, raftIndex, 1)))
	require.NoError(t, leaf.Close())
	leaf.LogOptions.Sparse, leaf.LogOptions.SegmentBytes = true, 32<<10
	require.NoError(t, leaf.Open())
	leaf.InstallFrom(t, source, filter, nil)
	return leaf
}

// requireLeafEntries requires that the history of leaf has expected, and claims no other Raft index.
func requireLeafEntries(t *testing.T, leaf *storetest.Replica, expected []wal.Entry) {
	require.Equal(t, expected, listEntries(t, leaf))
	var coveredCount uint64
	for _, held := range leaf.ListRanges() {
		coveredCount += held.ThroughIndex - held.AfterIndex
	}
	require.EqualValues(t, len(expected)*leafEntrySpan, coveredCount)
}

// newStoppedLeaf returns a closed leaf whose log has entries.
func newStoppedLeaf(t *testing.T, entries []wal.Entry) *storetest.Replica {
	leaf := newLeaf(t, leafEntrySpan, eventFilter)
	for _, entry := range entries {
		require.NoError(t, leaf.Commit([]wal.Entry{entry}))
	}
	require.NoError(t, leaf.Close())
	return leaf
}

func TestLeafRepairKeepsEachIntactEntry(t *testing.T) {
	entries, source := newLeafEntries(), newRecoveredSource(t, record.TermBoundary{})
	for position, damaged := range entries {
		leaf := newStoppedLeaf(t, entries)
		damageFiles(t, leaf.Options.FS, leaf.LogOptions.Directory, "", formatEventKey(damaged.Index, 1))
		beginRepair(t, leaf)
		leaf.Reopen(t, leaf.Options.FS)
		installRepair(t, leaf, source, eventFilter)
		requireLeafEntries(t, leaf, slices.Delete(slices.Clone(entries), position, position+1))
	}
}

func TestLeafRepairClaimsNoIndexOfALostEntry(t *testing.T) {
	entries, source := newLeafEntries(), newRecoveredSource(t, record.TermBoundary{})
	for seed := range uint64(100) {
		leaf := newStoppedLeaf(t, entries)
		damageRandomSegment(t, leaf, mathrand.New(mathrand.NewPCG(seed, 0)))
		beginRepair(t, leaf)
		installRepair(t, leaf, source, eventFilter)
		kept := listEntries(t, leaf)
		require.Subset(t, entries, kept)
		require.GreaterOrEqual(t, len(kept), len(entries)-4, "one segment has 3 entries; seed %d", seed)
		requireLeafEntries(t, leaf, kept)
	}
}

func TestLeafRepairDropsALogWithOtherPrefixes(t *testing.T) {
	leaf := newStoppedLeaf(t, newLeafEntries())
	beginRepair(t, leaf)
	filter := store.Filter{Prefixes: membership.Prefixes{"event/", "route/"}}
	installRepair(t, leaf, newRecoveredSource(t, record.TermBoundary{}), filter)
	requireLeafEntries(t, leaf, nil)
}

func TestLeafRepairKeepsTheEntriesThatAForcedRecoveryHasKept(t *testing.T) {
	entries := newLeafEntries()
	for boundaryIndex, expected := range map[uint64][]wal.Entry{31: entries, 17: entries[:4], 4: nil} {
		source := newRecoveredSource(t, record.TermBoundary{RaftIndex: boundaryIndex, Term: 1 + record.MinForcedTermSkip})
		leaf := newStoppedLeaf(t, entries)
		beginRepair(t, leaf)
		err := transferSnapshot(t, leaf, source, eventFilter, func(*store.Export) {})
		require.ErrorIs(t, err, store.ErrNoTermBoundaries, "an upstream of version 2")

		installRepair(t, leaf, source, eventFilter)
		requireLeafEntries(t, leaf, expected)
		boundaries, err := leaf.ListTermBoundaries()
		require.NoError(t, err)
		require.Empty(t, boundaries, "a leaf holds no system key")
	}
}

func TestDamagedHistorySegmentOfALeafKeepsItsLaterEntries(t *testing.T) {
	entries, leaf := newLeafEntries(), newLeaf(t, 30, eventFilter)
	require.NoError(t, leaf.CopyHistory(leafEntrySpan, false, entries))
	require.NoError(t, leaf.Close())
	damageFiles(t, leaf.Options.FS, leaf.LogOptions.Directory, ".history", formatEventKey(entries[1].Index, 1))
	require.NoError(t, leaf.Open())
	require.NoError(t, leaf.Scrub(t.Context()))
	require.NoError(t, leaf.RecoverUnreadableHistory())
	requireLeafEntries(t, leaf, slices.Delete(entries, 1, 2))
}

func TestLeafRepairTakesUnrecordedPrefixesFromTheCheckpoint(t *testing.T) {
	entries := newLeafEntries()
	leaf := newStoppedLeaf(t, entries)
	for _, name := range []string{"history", "history-copy"} { // format version 1 has neither
		require.NoError(t, leaf.Options.FS.Remove(leaf.Options.FS.PathJoin(leaf.LogOptions.Directory, name)))
	}
	beginRepair(t, leaf)
	installRepair(t, leaf, newRecoveredSource(t, record.TermBoundary{}), eventFilter)
	requireLeafEntries(t, leaf, entries)
}
