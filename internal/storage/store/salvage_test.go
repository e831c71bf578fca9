package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const formerLogPath = "former"

func formatEventKey(raftIndex, term uint64) []byte {
	return fmt.Appendf(nil, "event/%d/%d/", raftIndex, term)
}

func newEventEntries(firstIndex, lastIndex, term uint64) (entries []wal.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		event := record.KeyValue{Key: formatEventKey(index, term), ModIndex: index + 1}
		batch := record.Batch{
			BaseLogIndex: index, LastLogIndex: index + 1, Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}},
		}
		entries = append(entries, wal.Entry{Index: index, Term: term, Data: batch.Encode()})
	}
	return entries
}

// newReplacement returns a replica with only a snapshot at Raft index 31.
func newReplacement(t *testing.T, boundary record.TermBoundary) *storetest.Replica {
	source, replacement := newReplica(t, store.Options{}), newReplica(t, store.Options{})
	batch := record.Batch{BaseLogIndex: 31, LastLogIndex: 31, Changes: []record.Change{
		{Kind: record.KindSystemPut, KeyValue: boundary.Encode()}, store.NewClusterVersionChange(version.V2, 0),
	}}
	last := wal.Entry{Index: 31, Term: 9, Data: batch.Encode()}
	require.NoError(t, source.Commit(append(newEventEntries(1, 30, 1), last)))
	replacement.InstallFrom(t, source, fullFilter, nil)
	return replacement
}

// damageFiles changes the first occurrence of text in each file of directory whose name has suffix.
func damageFiles(t *testing.T, fileSystem vfs.FS, directory, suffix string, text []byte) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		content, err := disk.ReadFile(fileSystem, path)
		require.NoError(t, err)
		if offset := bytes.Index(content, text); offset >= 0 && strings.HasSuffix(name, suffix) {
			content[offset] ^= 1
			require.NoError(t, disk.ReplaceFile(fileSystem, path, content))
		}
	}
}

func listEntries(t *testing.T, r *storetest.Replica) (listed []wal.Entry) {
	for _, held := range r.ListRanges() {
		for index := held.AfterIndex + 1; index <= held.ThroughIndex; index++ {
			entries, _, err := r.ReadHistory(index, index, 1)
			require.NoError(t, err)
			listed = append(listed, entries...)
		}
	}
	return listed
}

func TestSalvageKeepsOnlyIntactCommittedEntries(t *testing.T) {
	// write appends entries, or resets the log to lastIndex if firstIndex is 0.
	type write struct{ firstIndex, lastIndex, term, commitIndex uint64 }
	for name, test := range map[string]struct {
		writes      []write
		damagedText []byte
		boundary    record.TermBoundary
		expected    []write
	}{
		"damaged entry": {
			writes: []write{{1, 20, 1, 18}}, damagedText: formatEventKey(7, 1), expected: []write{{1, 6, 1, 0}, {8, 18, 1, 0}},
		},
		"damaged manifest": {
			writes: []write{{1, 20, 1, 20}}, damagedText: []byte("PLOGMANI"), expected: []write{{1, 20, 1, 0}},
		},
		"replaced suffix": {
			writes: []write{{1, 20, 1, 5}, {10, 12, 2, 12}}, expected: []write{{1, 9, 1, 0}, {10, 12, 2, 0}},
		},
		"damaged replacement": {
			writes:      []write{{1, 20, 1, 5}, {10, 12, 2, 12}},
			damagedText: formatEventKey(10, 2), expected: []write{{1, 5, 1, 0}, {11, 12, 2, 0}},
		},
		"history": {
			writes:   []write{{1, 10, 1, 8}, {0, 15, 2, 0}, {16, 20, 2, 20}},
			expected: []write{{1, 8, 1, 0}, {16, 20, 2, 0}},
		},
		"damaged history": {
			writes:      []write{{1, 10, 1, 8}, {0, 15, 2, 0}},
			damagedText: formatEventKey(3, 1), expected: []write{{1, 2, 1, 0}, {4, 8, 1, 0}},
		},
		"damaged replacement in the history": {
			writes:      []write{{1, 20, 1, 5}, {10, 12, 2, 12}, {0, 25, 2, 0}},
			damagedText: formatEventKey(10, 2), expected: []write{{1, 5, 1, 0}, {11, 12, 2, 0}},
		},
		"lost by a recovery": {
			writes:   []write{{1, 20, 1, 20}},
			boundary: record.TermBoundary{RaftIndex: 11, Term: 9}, expected: []write{{1, 10, 1, 0}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplacement(t, test.boundary)
			fileSystem := r.Options.FS
			former, err := wal.Open(wal.Options{FS: fileSystem, Directory: formerLogPath, SegmentBytes: 32 << 10})
			require.NoError(t, err)
			for _, w := range test.writes {
				if w.firstIndex == 0 {
					require.NoError(t, former.SetHistoryFilter(fullFilter.Append(nil)))
					require.NoError(t, former.ResetKeepingHistory(w.lastIndex, w.term, fullFilter.Append(nil)))
					continue
				}
				state := wal.HardState{Term: w.term, Commit: w.commitIndex}
				require.NoError(t, former.Append(newEventEntries(w.firstIndex, w.lastIndex, w.term), state))
			}
			require.NoError(t, former.Close())
			if test.damagedText != nil {
				damageFiles(t, fileSystem, formerLogPath, "", test.damagedText)
			}

			var expected []wal.Entry
			for _, w := range test.expected {
				expected = append(expected, newEventEntries(w.firstIndex, w.lastIndex, w.term)...)
			}
			for range 2 { // a restart repeats the call
				require.NoError(t, r.SalvageLog(t.Context(), formerLogPath))
			}
			require.Equal(t, expected, listEntries(t, r))
		})
	}
}

// conditionalContext reports a cancellation as soon as isCanceled returns true.
type conditionalContext struct {
	context.Context
	isCanceled func() bool
}

func (c conditionalContext) Err() error {
	if c.isCanceled() {
		return context.Canceled
	}
	return nil
}

func TestResumedSalvageKeepsEntriesCommittedInALaterSegment(t *testing.T) {
	const lastIndex, commitLag = 30, 8
	r := newReplacement(t, record.TermBoundary{})
	former, err := wal.Open(wal.Options{FS: r.Options.FS, Directory: formerLogPath, SegmentBytes: 32 << 10})
	require.NoError(t, err)
	for index := uint64(1); index <= lastIndex; index++ {
		event := record.KeyValue{Key: formatEventKey(index, 1), Value: make([]byte, 8<<10), ModIndex: index + 1}
		_, _ = rand.Read(event.Value) // incompressible, so the entries fill several segments
		batch := record.Batch{
			BaseLogIndex: index, LastLogIndex: index + 1, Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}},
		}
		state := wal.HardState{Term: 1, Commit: index - min(index, commitLag)}
		require.NoError(t, former.Append([]wal.Entry{{Index: index, Term: 1, Data: batch.Encode()}}, state))
	}
	require.NoError(t, former.Close())

	countEntries := func() (entryCount uint64) {
		for _, held := range r.ListRanges() {
			entryCount += held.ThroughIndex - held.AfterIndex
		}
		return entryCount
	}
	ctx := conditionalContext{Context: t.Context(), isCanceled: func() bool { return countEntries() > commitLag }}
	require.ErrorIs(t, r.SalvageLog(ctx, formerLogPath), context.Canceled)
	require.NoError(t, r.SalvageLog(t.Context(), formerLogPath))
	require.EqualValues(t, lastIndex-commitLag, countEntries())
}

func TestSalvageAtVersion1KeepsALogUnlessItContradictsTheSnapshot(t *testing.T) {
	for snapshotTerm, expected := range map[uint64][]wal.Entry{1: newEventEntries(1, 15, 1), 2: nil} {
		source, r := newReplica(t, store.Options{}), newReplica(t, store.Options{})
		require.NoError(t, source.Commit(newEventEntries(1, 15, snapshotTerm)))
		r.InstallFrom(t, source, fullFilter, nil)
		require.Equal(t, version.V1, r.ClusterVersion())
		options := wal.Options{FS: r.Options.FS, Directory: formerLogPath}
		former, err := wal.Open(options)
		require.NoError(t, err)
		require.NoError(t, former.SetHistoryFilter(fullFilter.Append(nil)))
		require.NoError(t, former.Append(newEventEntries(1, 10, 1), wal.HardState{Term: 1, Commit: 10}))
		require.NoError(t, former.ResetKeepingHistory(10, 1, fullFilter.Append(nil))) // copied before the mismatch shows
		require.NoError(t, former.Append(newEventEntries(11, 20, 1), wal.HardState{Term: 1, Commit: 20}))
		require.NoError(t, former.Close())

		require.NoError(t, r.SalvageLog(t.Context(), formerLogPath))
		require.Equal(t, expected, listEntries(t, r))
		if expected == nil {
			continue
		}
		former, err = wal.Open(options)
		require.NoError(t, err)
		lastIndex, _ := former.Last()
		require.EqualValues(t, 20, lastIndex, "the entries after the snapshot must stay")
		require.NoError(t, former.Close())
	}
}

func TestDamagedHistorySegmentKeepsItsIntactEntries(t *testing.T) {
	dense := newEventEntries(1, 20, 1)
	coalesced := slices.DeleteFunc(slices.Clone(dense), func(entry wal.Entry) bool { return entry.Index%4 != 0 })
	for name, test := range map[string]struct {
		entries, expected []wal.Entry
		damagedText       []byte
	}{
		"record":      {dense, slices.Concat(dense[:7], dense[8:]), formatEventKey(8, 1)},
		"header":      {dense, dense, []byte("PLOGSEGM")},
		"summary":     {dense, dense, []byte("PLOGSUMM")},
		"events only": {coalesced, slices.Concat(coalesced[:1], coalesced[2:]), formatEventKey(8, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplacement(t, record.TermBoundary{})
			writer, err := r.NewHistoryWriter(0, 0, len(test.entries) < len(dense))
			require.NoError(t, err)
			require.NoError(t, writer.Append(test.entries))
			require.NoError(t, writer.Commit())
			require.NoError(t, r.Close())
			damageFiles(t, r.Options.FS, r.LogOptions.Directory, ".history", test.damagedText)
			require.NoError(t, r.Open())

			require.NoError(t, r.Scrub(t.Context()))
			require.NoError(t, r.RecoverUnreadableHistory())
			require.Equal(t, test.expected, listEntries(t, r))
			require.NoError(t, r.CheckHistoryReadable(0, 20))
		})
	}
}
