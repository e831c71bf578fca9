package store_test

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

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

// newRecoveredSource returns a replica whose entry 31 has term 9 and records boundary.
func newRecoveredSource(t *testing.T, boundary record.TermBoundary) *storetest.Replica {
	source := newReplica(t, store.Options{})
	batch := record.Batch{BaseLogIndex: 31, LastLogIndex: 31, Changes: []record.Change{
		{Kind: record.KindSystemPut, KeyValue: boundary.Encode()}, store.NewClusterVersionChange(version.V2, 0),
	}}
	last := wal.Entry{Index: 31, Term: max(9, boundary.Term), Data: batch.Encode()}
	require.NoError(t, source.Commit(append(newEventEntries(1, 30, 1), last)))
	return source
}

// beginRepair reopens the closed replica r as an empty one.
func beginRepair(t *testing.T, r *storetest.Replica) {
	r.LogOptions.FS = r.Options.FS
	require.NoError(t, store.BeginRepair(r.Options.Directory, r.LogOptions))
	require.NoError(t, r.Open())
	require.Zero(t, r.Position().RaftIndex)
	require.Empty(t, listEntries(t, r))
}

// installRepair installs a snapshot of source as the feed does, and finds and copies the damaged segments.
func installRepair(t *testing.T, r, source *storetest.Replica, filter store.Filter) {
	require.NoError(t, transferSnapshot(t, r, source, filter, (*store.Export).AddTermBoundaries))
	require.False(t, r.IsRepairing())
	require.NoError(t, r.Scrub(t.Context()))
	require.NoError(t, r.RecoverUnreadableHistory())
}

func transferSnapshot(
	t *testing.T, r, source *storetest.Replica, filter store.Filter, configure func(*store.Export),
) error {
	staged, err := r.OpenImport(filter)
	require.NoError(t, err)
	defer staged.Close()
	export, err := source.OpenExport(staged.Cursor(), filter)
	require.NoError(t, err)
	defer export.Close()
	configure(export)
	for !staged.IsComplete() {
		chunk, err := export.Next(t.Context())
		require.NoError(t, err)
		if err := staged.Add(chunk); err != nil {
			return err
		}
	}
	_, err = staged.Install()
	return err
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

func TestRepairKeepsOnlyIntactCommittedEntries(t *testing.T) {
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
			r := newReplica(t, store.Options{})
			former := r.Log
			for _, w := range test.writes {
				if w.firstIndex == 0 {
					require.NoError(t, former.SetHistoryFilter(fullFilter.Append(nil)))
					require.NoError(t, former.ResetKeepingHistory(w.lastIndex, w.term, fullFilter.Append(nil)))
					continue
				}
				state := wal.HardState{Term: w.term, Commit: w.commitIndex}
				require.NoError(t, former.Append(newEventEntries(w.firstIndex, w.lastIndex, w.term), state))
			}
			require.NoError(t, r.Close())
			if test.damagedText != nil {
				damageFiles(t, r.Options.FS, r.LogOptions.Directory, "", test.damagedText)
			}

			var expected []wal.Entry
			for _, w := range test.expected {
				expected = append(expected, newEventEntries(w.firstIndex, w.lastIndex, w.term)...)
			}
			beginRepair(t, r)
			require.NoError(t, r.Close())
			beginRepair(t, r) // further damage repeats the call
			installRepair(t, r, newRecoveredSource(t, test.boundary), fullFilter)
			require.Equal(t, expected, listEntries(t, r))
		})
	}
}

// newLargeEntry returns an entry with an incompressible event of valueBytes.
func newLargeEntry(index, term uint64, valueBytes int) wal.Entry {
	event := record.KeyValue{Key: formatEventKey(index, term), Value: make([]byte, valueBytes), ModIndex: index + 1}
	_, _ = cryptorand.Read(event.Value) // never fails
	batch := record.Batch{
		BaseLogIndex: index, LastLogIndex: index + 1, Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}},
	}
	return wal.Entry{Index: index, Term: term, Data: batch.Encode()}
}

// writeRandomLog appends to several segments, with replaced suffixes and a commit index that lags by up to two
// segments. It returns the committed entries, which end before index 31.
func writeRandomLog(t *testing.T, log *wal.Log, random *rand.Rand) []wal.Entry {
	var entries []wal.Entry
	state := wal.HardState{Term: 1}
	for len(entries) < 30 {
		if random.IntN(6) == 0 && state.Term < 9 {
			state.Term++
			entries = entries[:int(state.Commit)+random.IntN(len(entries)-int(state.Commit)+1)]
		}
		entries = append(entries, newLargeEntry(uint64(len(entries)+1), state.Term, 6<<10))
		if lag := random.IntN(10); len(entries) > lag {
			state.Commit = max(state.Commit, uint64(len(entries)-lag))
		}
		require.NoError(t, log.Append(entries[len(entries)-1:], state))
	}
	return entries[:state.Commit]
}

// damageRandomSegment deletes one segment of the closed replica r, or overwrites one of its sectors.
func damageRandomSegment(t *testing.T, r *storetest.Replica, random *rand.Rand) {
	fileSystem, directory := r.Options.FS, r.LogOptions.Directory
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".segment") })
	slices.Sort(names)
	path := fileSystem.PathJoin(directory, names[random.IntN(len(names))])
	content, err := disk.ReadFile(fileSystem, path)
	require.NoError(t, err)
	const sectorBytes = 512
	offsets := []int{-1, 0, sectorBytes, random.IntN(len(content)/sectorBytes) * sectorBytes}
	offset := offsets[min(random.IntN(8), 3)]
	if offset < 0 {
		require.NoError(t, fileSystem.Remove(path))
		return
	}
	copy(content[offset:], bytes.Repeat([]byte{byte(random.IntN(2))}, sectorBytes))
	require.NoError(t, disk.ReplaceFile(fileSystem, path, content))
}

func TestRepairOfARandomLogKeepsNoUncommittedEntry(t *testing.T) {
	source := newRecoveredSource(t, record.TermBoundary{})
	for seed := range uint64(300) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newReplica(t, store.Options{})
		committed := writeRandomLog(t, r.Log, random)
		require.NoError(t, r.Close())
		damageCount := int(seed % 3)
		for range damageCount {
			damageRandomSegment(t, r, random)
		}
		beginRepair(t, r)
		installRepair(t, r, source, fullFilter)
		kept := listEntries(t, r)
		for _, entry := range kept {
			require.LessOrEqual(t, entry.Index, uint64(len(committed)), "seed %d", seed)
			require.Equal(t, committed[entry.Index-1], entry, "seed %d", seed)
		}
		// A segment has 5 entries, and its damage may hide the replacement of the 9 before it.
		require.GreaterOrEqual(t, len(kept), len(committed)-14*damageCount, "seed %d", seed)
		require.NoError(t, r.Close())
	}
}

func TestRepairSurvivesACrashAtEveryFileOperation(t *testing.T) {
	source := newRecoveredSource(t, record.TermBoundary{})
	for _, damagedText := range [][]byte{nil, []byte("PLOGMANI"), formatEventKey(7, 1), formatEventKey(29, 1)} {
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		r := newReplica(t, store.Options{FS: memory})
		var expected []wal.Entry
		for index := uint64(1); index <= 30; index++ {
			entry := newLargeEntry(index, 1, 6<<10)
			require.NoError(t, r.Commit([]wal.Entry{entry}))
			if !bytes.Equal(damagedText, formatEventKey(index, 1)) {
				expected = append(expected, entry)
			}
		}
		require.NoError(t, r.Close())
		if damagedText != nil {
			damageFiles(t, memory, r.LogOptions.Directory, "", damagedText)
		}

		type crash struct {
			disk      *vfs.MemFS
			hasOpened bool
		}
		var crashes []crash
		var mutex sync.Mutex
		var hasOpened atomic.Bool
		r.Options.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 100} {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					clone := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
					crashes = append(crashes, crash{disk: clone, hasOpened: hasOpened.Load()})
				}
			}
			return nil
		}))
		beginRepair(t, r)
		hasOpened.Store(true)
		installRepair(t, r, source, fullFilter)
		require.NoError(t, r.Close())

		require.Greater(t, len(crashes), 100)
		for number, crashed := range crashes {
			if r.Options.FS = crashed.disk; crashed.hasOpened {
				require.NoError(t, r.Open(), "crash %d", number)
			} else {
				beginRepair(t, r)
			}
			if r.Position().RaftIndex == 0 {
				require.NoError(t, transferSnapshot(t, r, source, fullFilter, func(*store.Export) {}))
			}
			require.NoError(t, r.Scrub(t.Context()))
			require.NoError(t, r.RecoverUnreadableHistory())
			require.Equal(t, expected, listEntries(t, r), "crash %d after damage to %q", number, damagedText)
			require.False(t, store.HasFormerState(crashed.disk, r.Options.Directory))
			require.NoError(t, r.Close())
		}
	}
}

func listIndexes(entries []wal.Entry) (indexes []uint64) {
	for _, entry := range entries {
		indexes = append(indexes, entry.Index)
	}
	return indexes
}

func TestRepairOnANearlyFullDiskKeepsTheWholeLog(t *testing.T) {
	const entryBytes = 1 << 20
	source := newRecoveredSource(t, record.TermBoundary{})
	// The first release wrote large segments on a small disk.
	for name, test := range map[string]struct {
		segmentBytes int64
		damagedIndex uint64
	}{"intact log": {segmentBytes: 26 << 20}, "damaged entry": {segmentBytes: 7 << 20, damagedIndex: 10}} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, store.Options{})
			require.NoError(t, r.Close())
			r.LogOptions.SegmentBytes = test.segmentBytes
			former, err := wal.Open(r.LogOptions)
			require.NoError(t, err)
			var expected []wal.Entry
			for index := uint64(1); index <= 16; index++ {
				entry := newLargeEntry(index, 1, entryBytes)
				require.NoError(t, former.Append([]wal.Entry{entry}, wal.HardState{Term: 1, Commit: index}))
				if index != test.damagedIndex {
					expected = append(expected, entry)
				}
			}
			usedBytes := former.Size()
			require.NoError(t, former.Close())
			damageFiles(t, r.Options.FS, r.LogOptions.Directory, "", formatEventKey(test.damagedIndex, 1))

			// Retention keeps 3/8 of so small a disk free, and this leaves 2 MiB more.
			limited := storetest.NewLimitedDisk(r.Options.FS, (usedBytes+2<<20)*8/5, syscall.ENOSPC)
			var copying atomic.Pointer[store.Store]
			r.Options.FS = errorfs.Wrap(limited, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// Retention runs while the disk has both the damaged segment and its copy.
				isCopySync := operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".history")
				if opened := copying.Load(); isCopySync && opened != nil {
					return opened.Maintain(t.Context())
				}
				return nil
			}))
			beginRepair(t, r)
			require.NoError(t, r.Maintain(t.Context()))
			copying.Store(r.Store)
			installRepair(t, r, source, fullFilter)
			require.NoError(t, r.Maintain(t.Context()))
			require.Equal(t, listIndexes(expected), listIndexes(listEntries(t, r)))
		})
	}
}

func TestRepairAtVersion1KeepsALogUnlessItContradictsTheSnapshot(t *testing.T) {
	for snapshotTerm, expected := range map[uint64][]wal.Entry{1: newEventEntries(1, 15, 1), 2: nil} {
		source, r := newReplica(t, store.Options{}), newReplica(t, store.Options{})
		require.NoError(t, source.Commit(newEventEntries(1, 15, snapshotTerm)))
		require.NoError(t, r.Log.SetHistoryFilter(fullFilter.Append(nil)))
		require.NoError(t, r.Log.Append(newEventEntries(1, 10, 1), wal.HardState{Term: 1, Commit: 10}))
		require.NoError(t, r.Log.ResetKeepingHistory(10, 1, fullFilter.Append(nil)))
		require.NoError(t, r.Log.Append(newEventEntries(11, 20, 1), wal.HardState{Term: 1, Commit: 20}))
		require.NoError(t, r.Close())

		beginRepair(t, r)
		installRepair(t, r, source, fullFilter)
		require.Equal(t, version.V1, r.ClusterVersion())
		require.Equal(t, expected, listEntries(t, r))
	}
}

func TestRepairFreesTheStateAndThenTheOldestSegments(t *testing.T) {
	r := newReplica(t, store.Options{})
	for index := uint64(1); index <= 30; index++ {
		require.NoError(t, r.Commit([]wal.Entry{newLargeEntry(index, 1, 6<<10)}))
	}
	entries, segments := listEntries(t, r), r.Log.Segments()
	require.NoError(t, r.Close())
	beginRepair(t, r)
	require.True(t, store.HasFormerState(r.Options.FS, r.Options.Directory))
	for range 3 {
		hasFreed, err := r.FreeSpaceForRepair(false)
		require.NoError(t, err)
		require.True(t, hasFreed)
		require.False(t, store.HasFormerState(r.Options.FS, r.Options.Directory))
	}
	r.Reopen(t, r.Options.FS)
	installRepair(t, r, newRecoveredSource(t, record.TermBoundary{}), fullFilter)
	require.Equal(t, entries[segments[1].LastIndex:], listEntries(t, r))
	require.Equal(t, segments[1].LastIndex, r.ListRanges()[0].AfterIndex, "the dropped entries must not be a gap")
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
			r := newReplica(t, store.Options{})
			r.InstallFrom(t, newRecoveredSource(t, record.TermBoundary{}), fullFilter, nil)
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
