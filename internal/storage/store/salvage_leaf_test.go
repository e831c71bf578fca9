package store_test

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// copyFormerLog copies the log of the closed replica former to formerLogPath of replacement.
func copyFormerLog(t *testing.T, former, replacement *storetest.Replica) {
	_, err := vfs.Clone(former.Options.FS, replacement.Options.FS, former.LogOptions.Directory, formerLogPath)
	require.NoError(t, err)
}

func TestLeafSalvageKeepsEachIntactEntry(t *testing.T) {
	entries := newLeafEntries()
	for position, damaged := range entries {
		former, leaf := newLeaf(t, leafEntrySpan, eventFilter), newLeaf(t, 30, eventFilter)
		for _, entry := range entries {
			require.NoError(t, former.Commit([]wal.Entry{entry}))
		}
		require.NoError(t, former.Close())
		copyFormerLog(t, former, leaf)
		damageFiles(t, leaf.Options.FS, formerLogPath, "", formatEventKey(damaged.Index, 1))

		ctx := conditionalContext{Context: t.Context(), isCanceled: func() bool { return len(listEntries(t, leaf)) > 4 }}
		if err := leaf.SalvageLog(ctx, formerLogPath); err != nil {
			require.ErrorIs(t, err, context.Canceled)
		}
		require.NoError(t, leaf.SalvageLog(t.Context(), formerLogPath))
		requireLeafEntries(t, leaf, slices.Delete(slices.Clone(entries), position, position+1))
	}
}

func TestLeafSalvageDropsALogWithOtherPrefixes(t *testing.T) {
	former := newLeaf(t, leafEntrySpan, eventFilter)
	leaf := newLeaf(t, 30, store.Filter{Prefixes: membership.Prefixes{"event/", "route/"}})
	require.NoError(t, former.Commit(newLeafEntries()))
	require.NoError(t, former.Close())
	copyFormerLog(t, former, leaf)
	require.NoError(t, leaf.SalvageLog(t.Context(), formerLogPath))
	requireLeafEntries(t, leaf, nil)
}

func TestLeafSalvageDropsALogThatEndsBeforeAForcedRecovery(t *testing.T) {
	const forcedTerm = 1 + record.MinForcedTermSkip
	for _, lastTerm := range []uint64{1, forcedTerm} {
		former, leaf := newLeaf(t, leafEntrySpan, eventFilter), newLeaf(t, 30, eventFilter)
		require.NoError(t, leaf.Commit([]wal.Entry{{Index: 30 + leafEntrySpan, Term: forcedTerm}}))
		entries := newLeafEntries()
		entries[len(entries)-1].Term = lastTerm
		require.NoError(t, former.Commit(entries))
		require.NoError(t, former.Close())
		copyFormerLog(t, former, leaf)
		require.NoError(t, leaf.SalvageLog(t.Context(), formerLogPath))
		require.Equal(t, lastTerm == forcedTerm, len(listEntries(t, leaf)) > 1)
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

func TestLeafSalvageTakesUnrecordedPrefixesFromTheCheckpoint(t *testing.T) {
	former, leaf := newLeaf(t, leafEntrySpan, eventFilter), newLeaf(t, 30, eventFilter)
	entries := newLeafEntries()
	require.NoError(t, former.Commit(entries))
	require.NoError(t, former.Close())
	fileSystem, logPath := former.Options.FS, former.LogOptions.Directory
	for _, name := range []string{"history", "history-copy"} { // format version 1 has neither
		require.NoError(t, fileSystem.Remove(fileSystem.PathJoin(logPath, name)))
	}
	require.NoError(t, store.RecordFilterOfDamagedLog(fileSystem, former.Options.Directory, logPath))
	copyFormerLog(t, former, leaf)
	require.NoError(t, leaf.SalvageLog(t.Context(), formerLogPath))
	requireLeafEntries(t, leaf, entries)
}
