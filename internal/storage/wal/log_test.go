package wal

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

func appendEntries(t testing.TB, log *Log, from, through uint64, size int) {
	t.Helper()
	for index := from; index <= through; index++ {
		require.NoError(t, log.Append([]Entry{generateEntry(index, 1, size)}, HardState{}))
	}
	require.NoError(t, log.Sync())
}

func requireEntries(t testing.TB, log *Log, from, through uint64, size int) {
	t.Helper()
	entries, err := log.Read(from, through, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, entries, int(through-from+1))
	for offset, entry := range entries {
		require.Equal(t, generateEntry(from+uint64(offset), 1, size), entry)
	}
}

func TestInvalidArgumentsChangeNothing(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem()})
	require.NoError(t, log.Reset(10, 1))
	appendEntries(t, log, 11, 13, 10)
	require.NoError(t, log.Append(nil, HardState{Term: 1, Commit: 12}))
	require.ErrorIs(t, log.Append([]Entry{{Index: 10}}, HardState{}), ErrCompacted)
	require.ErrorContains(t, log.Append([]Entry{{Index: 12}}, HardState{}), "committed entry")
	require.ErrorContains(t, log.Append([]Entry{{Index: 15}}, HardState{}), "15 cannot follow index 13")
	require.ErrorContains(t, log.Append([]Entry{{Index: 13}, {Index: 13}}, HardState{}), "13 cannot follow index 13")
	require.ErrorContains(t, log.Append(nil, HardState{Commit: 14}), "above the last index")
	require.NoError(t, log.Err())
	requireEntries(t, log, 11, 13, 10)

	_, err := log.Read(10, 13, 0)
	require.ErrorIs(t, err, ErrCompacted)
	term, err := log.Term(10)
	require.NoError(t, err)
	require.EqualValues(t, 1, term)
	require.NoError(t, log.Close())
	require.ErrorIs(t, log.Sync(), ErrClosed)
	require.ErrorIs(t, log.ReadData(11, 0, nil), ErrClosed)
	_, err = Open(Options{Directory: t.TempDir(), SegmentBytes: 1})
	require.ErrorContains(t, err, "SegmentBytes is 1")
}

func TestReadersSeeOneVersionDuringReplacementCompactionAndReset(t *testing.T) {
	t.Parallel()
	log := openLog(t, Options{Directory: t.TempDir(), SegmentBytes: 8 << 10, CacheBytes: 2000})
	log.segments.files.limit = 2
	const entryBytes = 500
	var isDone atomic.Bool
	var readCount atomic.Int64
	readOnce := func() error {
		baseIndex, _ := log.Base()
		entries, err := log.Read(baseIndex+1+rand.Uint64N(20), math.MaxUint64, 20_000)
		for position, entry := range entries {
			if !isEqualEntry(entry, Entry{entry.Index, entry.Term, entry.Control, generateEntry(entry.Index, entry.Term, entryBytes).Data}) {
				return fmt.Errorf("entry %d has wrong data", entry.Index)
			}
			if position > 0 && string(entry.Control) != fmt.Sprint(entries[position-1].Index, entries[position-1].Term) {
				return fmt.Errorf("entry %d follows an entry of another version", entry.Index)
			}
			readCount.Add(1)
		}
		_, termError := log.Term(baseIndex + 2)
		for _, err := range []error{err, termError, log.ReadData(baseIndex+3, 0, make([]byte, entryBytes))} {
			if err != nil && !errors.Is(err, ErrCompacted) && !errors.Is(err, ErrUnavailable) {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	for _, run := range []func() error{readOnce, readOnce, readOnce, func() error { return log.Compact(log.HardState().Commit) }} {
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = run()
			}
			return err
		})
	}
	defer isDone.Store(true)
	for term := uint64(1); term < 100; term++ {
		lastIndex, _ := log.Last()
		commit := log.HardState().Commit
		if term%25 == 0 {
			require.NoError(t, log.Reset(lastIndex+1, term))
			continue
		}
		index := lastIndex - rand.Uint64N(lastIndex-commit+1)
		previousTerm, err := log.Term(index)
		require.NoError(t, err)
		for range 25 {
			entry := generateEntry(index+1, term, entryBytes)
			entry.Control = fmt.Append(nil, index, previousTerm)
			require.NoError(t, log.Append([]Entry{entry}, HardState{Term: term, Commit: commit}))
			index, previousTerm = index+1, term
		}
		require.NoError(t, log.Append(nil, HardState{Term: term, Commit: commit + rand.Uint64N(15)}))
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.NotZero(t, readCount.Load())
}

// countingFS counts the bytes read through, and the open files of, FS.Open.
type countingFS struct {
	vfs.FS
	readBytes, openCount atomic.Int64
}

type countingFile struct {
	vfs.File
	owner *countingFS
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.openCount.Add(1)
	return countingFile{file, c}, nil
}

func (f countingFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.owner.readBytes.Add(int64(len(destination)))
	return f.File.ReadAt(destination, offset)
}

func (f countingFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

func TestLargeLogNeedsFewReadsAndDescriptors(t *testing.T) {
	const segmentBytes, entryCount, entryBytes = 16 << 10, 2 * (maxOpenFiles + 50), 7000
	fileSystem := &countingFS{FS: vfs.NewMem()}
	options := Options{FS: fileSystem, SegmentBytes: segmentBytes}
	log := openLog(t, options)
	appendEntries(t, log, 1, entryCount, entryBytes)
	require.NoError(t, log.Close())

	log = openLog(t, options)
	require.Less(t, fileSystem.readBytes.Load(), int64(len(log.Segments())*3*sectorBytes+2*segmentBytes))
	requireEntries(t, log, 1, entryCount, entryBytes)
	require.EqualValues(t, maxOpenFiles, fileSystem.openCount.Load())
	require.NoError(t, log.Close())
	require.Zero(t, fileSystem.openCount.Load())
}

func TestEstimateBytesAfterIgnoresPreallocatedSpace(t *testing.T) {
	for _, segmentBytes := range []int64{16 << 10, 1 << 20} {
		log := openLog(t, Options{FS: vfs.NewMem(), SegmentBytes: segmentBytes})
		appendEntries(t, log, 1, 30, 2000)
		for index := range uint64(30) {
			require.InEpsilon(t, (30-index)*2000, log.EstimateBytesAfter(index), 0.3)
		}
		require.Zero(t, log.EstimateBytesAfter(30))
		require.NoError(t, log.Close())
	}
}

func TestCompactRemovesWholeSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{FS: vfs.NewMem(), SegmentBytes: 4096, Registerer: prometheus.NewRegistry()}
		log := openLog(t, options)
		appendEntries(t, log, 1, 7, 1200)
		require.NoError(t, log.Compact(5))
		require.Equal(t, []Segment{{5, 6, 4096}, {7, 7, 4096}}, log.Segments())
		require.EqualValues(t, 8192, log.Size())
		synctest.Wait()
		require.Zero(t, log.GetObsoleteBytes())
		require.NotContains(t, readImage(t, options.FS, testDirectory), "0000000000000002.segment")
		require.NoError(t, log.Close())
		requireEntries(t, openLog(t, options), 5, 7, 1200)
	})
}

func TestSmallLogPreallocatesLittle(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem(), Sparse: true})
	appendEntries(t, log, 1, 100, 1000)
	require.NoError(t, log.Close())
	require.Len(t, readImage(t, log.options.FS, testDirectory), 2)
	require.EqualValues(t, initialSegmentBytes, log.Size())
}

func TestRotationRetriesFailedSpareCreation(t *testing.T) {
	var creationCount atomic.Int64
	fileSystem, err := faultfs.New(faultfs.Options{FS: vfs.NewMem(), Root: "/data", BeforeOperation: func(operation faultfs.Operation, path string) error {
		if operation == faultfs.OperationCreate && strings.Contains(path, "2.segment") && creationCount.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	}})
	require.NoError(t, err)
	log := openLog(t, Options{FS: fileSystem, SegmentBytes: 4096, CacheBytes: -1})
	appendEntries(t, log, 1, 5, 1200)
	requireEntries(t, log, 1, 5, 1200)
	require.EqualValues(t, 2, creationCount.Load())
}

func TestOldestHoldFollowsAdvanceAndRelease(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem()})
	requireOldest := func(expected uint64) {
		index, ok := log.GetOldestHold()
		require.Equal(t, expected, index)
		require.Equal(t, expected > 0, ok)
	}
	first, second := log.Hold(5), log.Hold(8)
	first.Advance(3)
	requireOldest(5)
	first.Advance(9)
	requireOldest(8)
	second.Release()
	requireOldest(9)
	first.Release()
	first.Advance(10)
	requireOldest(0)
}

func TestMarkerIsValidOnlyIntactAndInTheSameBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run", "marker")
	expected := Marker{
		ClusterID: identity.ClusterID{1}, Key: identity.Key{2}, Term: 3, Vote: 4, LastIndex: 5, LastTerm: 6,
		StartID: 7, Commit: 8, NextIndex: 9, NextTerm: 10,
	}
	isValid := func(bootID string) bool {
		file, err := openMarker(nil, path, bootID)
		require.NoError(t, err)
		defer file.Close()
		actual, ok := file.Read()
		require.Equal(t, ok, actual == expected)
		return ok
	}
	for _, bootID := range []string{"", "first"} {
		require.False(t, isValid(bootID))
		file, err := openMarker(nil, path, bootID)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Write(Marker{Term: 1}), file.Write(expected), file.Close()))
		require.Equal(t, bootID != "", isValid(bootID))
	}
	require.False(t, isValid("second"))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-10] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.False(t, isValid("first"))
}

func TestFailedMarkerWriteLeavesNoStaleMarker(t *testing.T) {
	fileSystem, err := faultfs.New(faultfs.Options{FS: vfs.NewMem(), Root: "/run"})
	require.NoError(t, err)
	file, err := OpenMarker(fileSystem, "/run/marker")
	require.NoError(t, err)
	require.NoError(t, file.Write(Marker{Term: 1}))
	require.NoError(t, fileSystem.SetFaults(faultfs.Faults{IsFull: true}))
	require.ErrorIs(t, file.Write(Marker{Term: 2}), syscall.ENOSPC)
	_, err = fileSystem.Stat("/run/marker")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func FuzzReadEntry(f *testing.F) {
	f.Add(generateEntry(5, 2, 30).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		if entry := ReadEntry(decoder); decoder.Finish() == nil {
			require.Equal(t, entry, ReadEntry(wire.NewDecoder(entry.Append(nil))))
		}
	})
}
