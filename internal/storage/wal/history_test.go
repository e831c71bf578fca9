package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

const historyEntryBytes = 200

var testFilter = []byte("everything")

// generateRange returns every step-th entry in (after, through].
func generateRange(after, through, step, term uint64) (entries []Entry) {
	for index := after + step; index <= through; index += step {
		entries = append(entries, generateEntry(index, term, historyEntryBytes))
	}
	return entries
}

func copyEntries(log *Log, after uint64, isEventsOnly bool, entries []Entry) error {
	writer := log.NewHistoryWriter(after, 1, isEventsOnly)
	defer writer.Close()
	for _, entry := range entries {
		if err := writer.Append(entry); err != nil {
			return err
		}
	}
	return writer.Commit()
}

// readHistoryRange returns the entries in (after, through], which must all be held.
func readHistoryRange(t testing.TB, log *Log, after, through uint64) (all []Entry) {
	t.Helper()
	for after < through {
		entries, _, err := log.ReadHistory(after+1, through, 1000)
		require.NoError(t, err)
		all, after = append(all, entries...), entries[len(entries)-1].Index
	}
	return all
}

// formatRanges returns the ranges as "(0,80] (200,200]".
func formatRanges(log *Log) string {
	var parts []string
	for _, held := range log.ListRanges() {
		parts = append(parts, fmt.Sprintf("(%d,%d]", held.AfterIndex, held.ThroughIndex))
	}
	return strings.Join(parts, " ")
}

// requireNoOrphan waits for the remover, and checks that each segment file is live, a spare or in the history.
func requireNoOrphan(t testing.TB, log *Log) {
	t.Helper()
	synctest.Wait()
	sequences, _, err := log.segments.listFiles()
	require.NoError(t, err)
	for _, sequence := range sequences {
		isLive := sequence >= log.views[0].sequence && sequence&copiedSequenceBit == 0
		isListed := slices.ContainsFunc(log.history.current.segments, func(s historySegment) bool {
			return s.sequence == sequence
		})
		require.True(t, isLive || isListed, "file %s is an orphan", formatSegmentName(sequence))
	}
}

// newLogWithHistory returns a log with the history (0, 80], a gap, and the live entries (200, 210].
func newLogWithHistory(t *testing.T) (*Log, Options) {
	options := Options{FS: vfs.NewMem(), Directory: testDirectory, SegmentBytes: 4 << 10}
	log := openLog(t, options)
	require.NoError(t, log.Append(generateRange(0, 80, 1, 1), HardState{Term: 1, Commit: 80}))
	require.NoError(t, log.SetHistoryFilter(testFilter))
	require.NoError(t, log.ResetKeepingHistory(200, 1, testFilter))
	require.NoError(t, log.Append(generateRange(200, 210, 1, 1), HardState{Term: 1, Commit: 210}))
	require.Equal(t, "(0,80] (200,210]", formatRanges(log))
	return log, options
}

// historyScenario resets a log, fills the gap, extends the history backward and trims it. Each step can be
// repeated after a crash, as a node does. The log starts with committed entries (40, 120] and others to 140.
type historyScenario struct {
	t    *testing.T
	step uint64
	// committedIndex is the index through which a Commit into the gap has returned.
	committedIndex uint64
	hasTrimmed     bool
}

func (s *historyScenario) prepare(log *Log) {
	require.NoError(s.t, log.Reset(40, 1))
	require.NoError(s.t, log.Append(generateRange(40, 120, s.step, 1), HardState{Term: 3, Vote: 2, Commit: 120}))
	require.NoError(s.t, log.Append(generateRange(120, 140, s.step, 2), HardState{}))
	require.NoError(s.t, log.Close())
}

func (s *historyScenario) run(log *Log) error {
	if err := log.SetHistoryFilter(testFilter); err != nil {
		return err
	}
	if err := log.ResetKeepingHistory(200, 1, testFilter); err != nil {
		return err
	}
	for ranges := log.ListRanges(); len(ranges) > 1; ranges = log.ListRanges() {
		after := ranges[0].ThroughIndex
		through := min(after+40, ranges[1].AfterIndex)
		if err := copyEntries(log, after, false, generateRange(after, through, s.step, 1)); err != nil {
			return err
		}
		s.committedIndex = through
	}
	if oldest := log.ListRanges()[0].AfterIndex; !s.hasTrimmed && oldest > 0 {
		if err := copyEntries(log, 0, false, generateRange(0, oldest, s.step, 1)); err != nil {
			return err
		}
	}
	s.hasTrimmed = true
	return log.TrimHistory(log.GetHistoryBytes()-1, math.MaxUint64)
}

// verify checks that every held entry is a committed one, and that nothing durable is missing.
func (s *historyScenario) verify(log *Log, description string) {
	require.Equal(s.t, uint64(2), log.HardState().Vote, description)
	for _, held := range log.ListRanges() {
		through := min(held.ThroughIndex, log.HardState().Commit)
		expected := generateRange(held.AfterIndex, through, s.step, 1)
		require.Equal(s.t, expected, readHistoryRange(s.t, log, held.AfterIndex, through), description)
	}
	through := max(120, s.committedIndex)
	require.Equal(s.t, generateRange(80, through, s.step, 1), readHistoryRange(s.t, log, 80, through), description)
	if !s.hasTrimmed {
		require.Equal(s.t, generateRange(40, 80, s.step, 1), readHistoryRange(s.t, log, 40, 80), description)
	}
	requireNoOrphan(s.t, log)
}

func TestHistorySurvivesFaultAtEveryOperation(t *testing.T) {
	for _, failsOneSync := range []bool{false, true} {
		t.Run(fmt.Sprint("failsOneSync=", failsOneSync), func(t *testing.T) {
			forEachFault(t, 4, func(d *crashingDisk, operationCount int) bool {
				scenario := &historyScenario{t: d.t, step: 1}
				if d.logOptions.Sparse {
					scenario.step = 4
				}
				d.logOptions.SegmentBytes, d.failsOneSync = 4<<10, failsOneSync
				d.remaining.Store(unlimitedOperations)
				scenario.prepare(openLog(d.t, d.logOptions))

				d.remaining.Store(int64(operationCount))
				if log, err := Open(d.logOptions); err == nil {
					err = scenario.run(log)
					synctest.Wait()
					require.True(d.t, err == nil || d.remaining.Load() < 0, "%s: %v", d.description, err)
					require.NoError(d.t, log.releaseResources())
				}
				hasCrashed := d.remaining.Swap(unlimitedOperations) < 0
				d.cyclePower()

				log := openLog(d.t, d.logOptions)
				scenario.verify(log, d.description)
				require.NoError(d.t, scenario.run(log), d.description)
				require.Len(d.t, log.ListRanges(), 1, d.description)
				scenario.committedIndex = 200
				scenario.verify(log, d.description)
				require.NoError(d.t, log.Close())
				return hasCrashed
			})
		})
	}
}

func TestReadHistoryDistinguishesGapFromCompaction(t *testing.T) {
	log, _ := newLogWithHistory(t)
	require.NoError(t, log.TrimHistory(log.GetHistoryBytes()-1, math.MaxUint64))
	startIndex := log.ListRanges()[0].AfterIndex
	for from, expected := range map[uint64]error{startIndex: ErrCompacted, 81: ErrGap, 200: ErrGap, 211: ErrUnavailable} {
		_, _, err := log.ReadHistory(from, 300, math.MaxInt)
		require.ErrorIs(t, err, expected, "index %d", from)
	}
	entries, _, err := log.ReadHistory(80, 210, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, generateRange(79, 80, 1, 1), entries, "a read ends at the gap")
	_, err = log.Read(80, 210, math.MaxInt)
	require.ErrorIs(t, err, ErrCompacted, "Raft sees only the live log")
}

func TestResetOfEmptyLogLeavesGapUnlessLogIsNew(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	log := openLog(t, options)
	require.NoError(t, log.SetHistoryFilter(testFilter))
	require.NoError(t, log.ResetKeepingHistory(10, 1, testFilter))
	require.Equal(t, "(10,10]", formatRanges(log))
	require.NoError(t, log.ResetKeepingHistory(20, 1, testFilter))
	require.NoError(t, log.Close())
	require.Equal(t, "(10,10] (20,20]", formatRanges(openLog(t, options)))
}

func TestAnotherFilterTurnsHistoryIntoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := newLogWithHistory(t)
		writer := log.NewHistoryWriter(80, 1, false)
		require.NoError(t, writer.Append(generateEntry(81, 1, historyEntryBytes)))
		require.NoError(t, log.ResetKeepingHistory(300, 1, []byte("other")))
		require.ErrorContains(t, writer.Commit(), "filter changed")
		writer.Close()
		require.Equal(t, "(0,0] (300,300]", formatRanges(log))
		require.NoError(t, log.ResetKeepingHistory(300, 1, []byte("other")))
		require.NoError(t, log.SetHistoryFilter([]byte("other")))
		require.Equal(t, "(0,0] (300,300]", formatRanges(log))
		requireNoOrphan(t, log)
	})
}

func TestCompactDropsHistoryFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _ := newLogWithHistory(t)
		require.NoError(t, log.Append(generateRange(210, 260, 1, 1), HardState{Term: 1, Commit: 260}))
		require.NoError(t, log.Compact(240))
		require.False(t, log.HasHistory())
		require.Zero(t, log.GetHistoryBytes())
		requireNoOrphan(t, log)
	})
}

func TestHistoryWriterRefusesInvalidEntries(t *testing.T) {
	log, options := newLogWithHistory(t)
	require.ErrorIs(t, copyEntries(log, 79, false, generateRange(79, 82, 1, 1)), ErrOverlap)
	require.ErrorIs(t, copyEntries(log, 198, false, generateRange(198, 201, 1, 1)), ErrOverlap)
	require.ErrorContains(t, copyEntries(log, 80, false, generateRange(80, 90, 2, 1)), "82 cannot follow index 80")
	require.NoError(t, log.Err())

	require.NoError(t, copyEntries(log, 80, true, generateRange(80, 200, 30, 1)))
	require.NoError(t, log.Close())
	log = openLog(t, options)
	require.Equal(t, "(0,80] (80,200] (200,210]", formatRanges(log))
	entries, isEventsOnly, err := log.ReadHistory(120, 210, math.MaxInt)
	require.NoError(t, err)
	require.True(t, isEventsOnly)
	require.Equal(t, generateRange(110, 200, 30, 1), entries)
}

func TestDamagedHistoryBecomesGap(t *testing.T) {
	flipByte := func(offset int) func(vfs.FS, string) error {
		return func(fileSystem vfs.FS, path string) error {
			data, err := disk.ReadFile(fileSystem, path)
			if err != nil {
				return err
			}
			data[offset] ^= 1
			return disk.ReplaceFile(fileSystem, path, data)
		}
	}
	for name, damage := range map[string]func(vfs.FS, string) error{
		"header":  flipByte(10),
		"summary": flipByte(summaryOffset + 10),
		"record":  flipByte(firstRecordOffset + 200),
		"missing": vfs.FS.Remove,
	} {
		for position := range 2 {
			t.Run(fmt.Sprint(name, " of segment ", position), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					log, options := newLogWithHistory(t)
					damaged := log.history.current.segments[position]
					after, through := damaged.base.index, damaged.last.index
					require.NoError(t, log.Close())
					require.NoError(t, damage(options.FS, damaged.historyPath))

					log = openLog(t, options)
					_, _, err := log.ReadHistory(after+1, through, math.MaxInt)
					require.ErrorIs(t, err, ErrGap)
					require.NoError(t, log.Err())
					require.Equal(t, fmt.Sprintf("(0,%d] (%d,80] (200,210]", after, through), formatRanges(log))

					require.NoError(t, copyEntries(log, after, false, generateRange(after, through, 1, 1)))
					require.NoError(t, log.RecoverUnreadableHistory(nil)) // no gap is left, so it needs no appender
					requireNoOrphan(t, log)
					require.Equal(t, generateRange(0, 80, 1, 1), readHistoryRange(t, log, 0, 80))
				})
			})
		}
	}
}

func TestDamagedHistoryManifestDropsOnlyHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, options := newLogWithHistory(t)
		require.NoError(t, log.Close())
		require.NoError(t, disk.ReplaceFile(options.FS, log.manifests.getHistoryManifestPath(), []byte("damaged")))
		require.NoError(t, disk.ReplaceFile(options.FS, log.manifests.getHistoryCopyPath(), []byte("damaged")))
		log = openLog(t, options)
		require.Equal(t, "(200,210]", formatRanges(log))
		requireNoOrphan(t, log)
	})
}

func TestDeletedHistoryManifestIsReplacedByItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, options := newLogWithHistory(t)
		for _, path := range []string{log.manifests.getHistoryManifestPath(), log.manifests.getHistoryCopyPath()} {
			require.NoError(t, log.Close())
			require.NoError(t, options.FS.Remove(path))
			log = openLog(t, options)
			require.Equal(t, "(0,80] (200,210]", formatRanges(log), "after the deletion of %s", path)
			require.Equal(t, generateRange(0, 80, 1, 1), readHistoryRange(t, log, 0, 80))
		}
	})
}

func FuzzDecodeHistoryManifest(f *testing.F) {
	log := newIdleLog(Options{FS: vfs.NewMem()})
	log.id = 1
	f.Add([]byte{1, 1, 1, 'f', 1, 0, 0, 2, 1, 0, 0, 5, 0, 2, 7, 1, 9, 1})
	f.Fuzz(func(t *testing.T, content []byte) {
		data := wire.AppendChecksum(append([]byte(historyMagic), content...), 0)
		decoded, err := log.manifests.decodeHistoryManifest("", data)
		if err != nil {
			require.True(t, errors.Is(err, ErrCorrupt) || strings.Contains(err.Error(), "format version"), "%v", err)
			return
		}
		previousIndex := decoded.start.index
		for _, listed := range decoded.segments {
			require.LessOrEqual(t, previousIndex, listed.base.index)
			require.Less(t, listed.base.index, listed.last.index)
			previousIndex = listed.last.index
		}
	})
}

func TestCopiedHistoryIsCommittedInSegmentsThatFitTheDisk(t *testing.T) {
	const capacityBytes, entryBytes, entryCount = 2 << 20, 64 << 10, 64
	log := openLog(t, Options{FS: vfs.NewMem(), Directory: testDirectory, SegmentBytes: 64 << 20})
	log.SetDiskCapacity(capacityBytes)
	require.NoError(t, log.Reset(entryCount, 1))
	writer := log.NewHistoryWriter(0, 0, false)
	defer writer.Close()
	for index := range int64(entryCount) {
		require.NoError(t, writer.Append(generateEntry(uint64(index+1), 1, entryBytes)))
		uncommittedBytes := index*entryBytes - log.GetHistoryBytes()
		require.Less(t, uncommittedBytes, disk.MaxFileBytes(capacityBytes))
	}
}

func TestEarlierReleasesCanReadTheManifestOnlyAfterARepair(t *testing.T) {
	log, options := newLogWithHistory(t)
	path := log.manifests.getHistoryManifestPath()
	requireFormatVersion := func(expected byte) {
		content, err := disk.ReadFile(options.FS, path)
		require.NoError(t, err)
		require.Equal(t, expected, content[len(historyMagic)])
	}
	lastIndex, lastTerm := log.Last()
	require.NoError(t, log.Close())
	require.NoError(t, BeginRepair(options, testFilter, nil))
	requireFormatVersion(formerFormatVersion)

	log, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	_, err = log.CutFormerLog(func(index, _ uint64) bool { return index >= lastIndex })
	require.NoError(t, err)
	requireFormatVersion(formerFormatVersion)
	require.NoError(t, log.ResetKeepingHistory(lastIndex, lastTerm, testFilter))
	requireFormatVersion(historyFormatVersion)
}
