package indexstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/background"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// version1Store is a checkpoint without block checksums. Each source holds valuesPerSource blocks of one size.
type version1Store struct {
	t       *testing.T
	options engine.Options
	changes []datafile.Change
}

const (
	valuesPerSource = 3
	// The indexes in version1Store.changes at which each source begins.
	firstInLog, firstInFile1, firstInFile2 = 0, valuesPerSource, 3 * valuesPerSource
)

func newVersion1Store(t *testing.T) *version1Store {
	fileSystem, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	directory, err := datafile.OpenDirectory(fileSystem, "data")
	require.NoError(t, err)
	s := &version1Store{t: t, changes: make([]datafile.Change, 5*valuesPerSource)}
	for index := range s.changes {
		value := make([]byte, 10<<10)
		_, _ = random.Read(value) // never fails
		s.changes[index].Change = record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
			Key: fmt.Appendf(nil, "%02d", index), Value: value, CreateIndex: 1, ModIndex: 1, Version: 1,
		}}
	}
	logOptions := wal.Options{FS: fileSystem, Directory: "data", SegmentBytes: 64 << 10, CacheBytes: 1}
	log, err := wal.Open(logOptions)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	data := datafile.PackValues(nil, s.changes[:firstInFile1])
	require.NoError(t, log.Append([]wal.Entry{{Index: 1, Term: 1, Data: data}}, wal.HardState{Term: 1}))
	require.NoError(t, log.Close())
	log, err = wal.Open(logOptions)
	require.NoError(t, err)

	var stored Checkpoint
	stored.State.LogIndex = 1
	writer := directory.NewWriter()
	for file := range slices.Chunk(s.changes[firstInFile1:], 2*valuesPerSource) {
		for frame := range slices.Chunk(file, valuesPerSource) {
			require.NoError(t, writer.WriteValues(datafile.PackValues(nil, frame), frame))
		}
		stored.ValueFiles, err = writer.Finish(stored.ValueFiles)
		require.NoError(t, err)
	}
	for index := range s.changes {
		if s.changes[index].Location.BlockChecksum = 0; index < firstInFile1 {
			s.changes[index].Location.Source = datafile.NewLogSource(1)
		}
	}
	require.NoError(t, writer.WriteKeys(s.changes))
	stored.KeyFiles, err = writer.Finish(nil)
	require.NoError(t, err)
	require.NoError(t, directory.WriteManifest(ManifestName, stored.encode()))
	s.options = engine.Options{
		Directory: directory, Log: log, HistoryChanges: 1, Budget: background.NewBudget(func() bool { return true }),
		GetCleaningPriority: func() background.Priority { return background.PriorityHigh },
	}
	return s
}

func (s *version1Store) openEngine() engine.Engine {
	opened, err := Open(s.options)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// misplaceBlock writes the block of change source over that of change target, and with it marginBytes on both sides.
func (s *version1Store) misplaceBlock(source, target, marginBytes int) {
	fileSystem := s.options.Directory.FS
	names, err := fileSystem.List("data")
	require.NoError(s.t, err)
	findBlock := func(index int) (path string, offset int, padded []byte) {
		block := record.AppendBlock(nil, s.changes[index].Value)
		for _, name := range names {
			path = fileSystem.PathJoin("data", name)
			content, _ := disk.ReadFile(fileSystem, path) // the log may have renamed a temporary file
			if offset = bytes.Index(content, block); offset >= 0 {
				return path, offset - marginBytes, content[offset-marginBytes : offset+len(block)+marginBytes]
			}
		}
		require.FailNow(s.t, "no file holds the block", "change %d", index)
		return "", 0, nil
	}
	_, _, padded := findBlock(source)
	path, offset, _ := findBlock(target)
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(s.t, err)
	_, err = file.WriteAt(padded, int64(offset))
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
}

func TestCheckpointWithoutChecksumsServesEveryValue(t *testing.T) {
	s := newVersion1Store(t)
	opened := s.openEngine()
	for _, change := range s.changes {
		actual, _, err := opened.Get(change.Key, engine.Query{})
		require.NoError(t, err)
		require.Equal(t, change.Value, actual.Value)
	}
}

func TestBlockMisplacedInVersion1DataIsNeverServed(t *testing.T) {
	for name, target := range map[string]int{"log": firstInLog + 1, "value file": firstInFile1 + valuesPerSource + 1} {
		const source, marginBytes = firstInFile2 + 1, 512
		t.Run(name+" before the upgrade", func(t *testing.T) {
			s := newVersion1Store(t)
			s.misplaceBlock(source, target, marginBytes)
			_, err := Open(s.options)
			require.ErrorIs(t, err, datafile.ErrCorrupt)
		})
		// Without a margin, the frame's checksum stays valid, as it does in a misplaced whole file.
		t.Run(name+" after the upgrade", func(t *testing.T) {
			s := newVersion1Store(t)
			opened := s.openEngine()
			require.NoError(t, opened.Maintain(t.Context(), 0))
			s.misplaceBlock(source, target, 0)
			for _, reader := range []engine.Engine{opened, s.openEngine()} {
				_, _, err := reader.Get(s.changes[target].Key, engine.Query{})
				require.ErrorIs(t, err, datafile.ErrCorrupt)
			}
		})
	}
}
