package wal

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// image maps the file names of a log directory to their content.
type image map[string][]byte

func readImage(t testing.TB, fileSystem vfs.FS, directory string) image {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	files := image{}
	for _, name := range names {
		files[name], err = disk.ReadFile(fileSystem, fileSystem.PathJoin(directory, name))
		require.NoError(t, err)
	}
	return files
}

// replaceFile returns a copy in which name has content, or is missing if that is nil.
func (i image) replaceFile(name string, content []byte) image {
	i = maps.Clone(i)
	if i[name] = content; content == nil {
		delete(i, name)
	}
	return i
}

func (i image) createFS(t testing.TB) vfs.FS {
	fileSystem := vfs.NewMem()
	require.NoError(t, fileSystem.MkdirAll(testDirectory, 0o700))
	for name, content := range i {
		file, err := fileSystem.Create(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return fileSystem
}

// writeSampleLog leaves sealed segments, a replaced suffix, a compacted prefix and
// a synced active segment that has no spare. It does not close the log.
func writeSampleLog(t testing.TB, fileSystem vfs.FS, directory string) (*Log, model) {
	log := openLog(t, Options{FS: fileSystem, Directory: directory, SegmentBytes: 3 << 10})
	appendEntries(t, log, 1, 9, 600)
	require.NoError(t, log.Append([]Entry{generateEntry(6, 2, 600), generateEntry(7, 2, 0)}, HardState{Term: 2, Vote: 3, Commit: 5}))
	require.NoError(t, log.Compact(3))
	require.NoError(t, log.Append([]Entry{generateEntry(8, 2, 1700), generateEntry(9, 2, 200)}, HardState{Term: 2, Vote: 3, Commit: 7}))
	require.NoError(t, log.Sync())
	expected, err := readModel(log)
	require.NoError(t, err)
	require.NotZero(t, expected.base.index)
	return log, expected
}

// createSampleImage returns the disk after a power loss that follows the last sync
// at once, or after a Close, which also persists the last sync record.
func createSampleImage(t testing.TB, isClosed bool) (image, model) {
	fileSystem := vfs.NewCrashableMem()
	log, expected := writeSampleLog(t, fileSystem, testDirectory)
	if isClosed {
		require.NoError(t, log.Close())
	}
	files := readImage(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), testDirectory)
	maps.DeleteFunc(files, func(name string, _ []byte) bool {
		sequence, isSegment := parseSegmentName(name)
		return isSegment && sequence < log.views[0].sequence
	})
	return files, expected
}

// requireCorruptOrIntact reports whether the damage was detected.
func requireCorruptOrIntact(t testing.TB, files image, expected model, description ...any) bool {
	log, err := Open(Options{FS: files.createFS(t), Directory: testDirectory})
	if err == nil {
		defer log.Close()
		var actual model
		if actual, err = readModel(log); err == nil {
			if !actual.isEqual(expected) {
				t.Fatalf("%v: log has %v, expected %v", description, actual, expected)
			}
			return false
		}
		require.ErrorIs(t, log.Sync(), ErrCorrupt, "damage must latch")
	}
	require.ErrorIs(t, err, ErrCorrupt, "%v", description)
	return true
}

func TestBitFlipInEveryRegionIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	files, expected := createSampleImage(t, false)
	require.False(t, requireCorruptOrIntact(t, files, expected))
	detectedCount := 0
	for name, content := range files {
		for offset := range content {
			// Headers, summaries and slots mix zeros with other bytes. Unused space has
			// only zeros and entry data almost none, so those two are sampled.
			nearby := content[max(offset-8, 0):min(offset+8, len(content))]
			if zeroCount := bytes.Count(nearby, []byte{0}); offset%13 > 0 && (zeroCount == 0 || zeroCount == len(nearby)) {
				continue
			}
			damaged := bytes.Clone(content)
			damaged[offset] ^= 1 << (offset % 7)
			if requireCorruptOrIntact(t, files.replaceFile(name, damaged), expected, name, offset) {
				detectedCount++
			}
		}
	}
	require.Greater(t, detectedCount, 1500)
}

func TestLostSyncedSectorsAreDetectedOrHarmless(t *testing.T) {
	files, expected := createSampleImage(t, true)
	for name, content := range files {
		for offset := 0; offset < len(content); offset += sectorBytes {
			damaged := bytes.Clone(content)
			end := min(offset+sectorBytes, len(content))
			if name == slices.Max(slices.Collect(maps.Keys(files.replaceFile(manifestName, nil)))) && offset >= firstRecordOffset {
				end = max(offset, min(end, len(bytes.TrimRight(content, "\x00"))-recordHeaderBytes)) // keeps the last sync record
			}
			clear(damaged[offset:end])
			requireCorruptOrIntact(t, files.replaceFile(name, damaged), expected, name, offset)
		}
	}
}

func TestTruncatedMissingOrForeignFileIsDetected(t *testing.T) {
	files, expected := createSampleImage(t, false)
	foreignFiles, _ := createSampleImage(t, false)
	for name, content := range files {
		require.True(t, requireCorruptOrIntact(t, files.replaceFile(name, nil), expected), name)
		require.True(t, requireCorruptOrIntact(t, files.replaceFile(name, foreignFiles[name]), expected), name)
		for size := 0; size < len(content); size += recordHeaderBytes {
			require.True(t, requireCorruptOrIntact(t, files.replaceFile(name, content[:size]), expected), "%s has %d bytes", name, size)
		}
	}
}

func TestNewerFormatVersionIsNotCorruption(t *testing.T) {
	files, _ := createSampleImage(t, true)
	block, _ := wire.StripChecksum(files[manifestName])
	block[len(manifestMagic)]++
	files = files.replaceFile(manifestName, wire.AppendChecksum(block, 0))
	_, err := Open(Options{FS: files.createFS(t), Directory: testDirectory})
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestOpenReadsVersion1Sample(t *testing.T) {
	_, expected := createSampleImage(t, true)
	require.False(t, requireCorruptOrIntact(t, readImage(t, vfs.Default, "testdata/version1"), expected))
}

// FuzzOpen overwrites part of a file and recomputes the checksums of the blocks and
// records, so that the parsers see arbitrary fields.
func FuzzOpen(f *testing.F) {
	files := readImage(f, vfs.Default, "testdata/version1")
	names := slices.Sorted(maps.Keys(files))
	var start manifest
	require.NoError(f, decodeBlock(manifestName, manifestMagic, files[manifestName], &start))
	for fileIndex := range names {
		for _, offset := range []uint16{20, 28, summaryOffset + 36, summaryOffset + 44, summaryOffset + 52, firstRecordOffset, firstRecordOffset + 16} {
			f.Add(uint8(fileIndex), offset, []byte{4}, offset%8 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte, isSparse bool) {
		name := names[int(fileIndex)%len(names)]
		content := bytes.Clone(files[name])
		copy(content[int(offset)%len(content):], patch)
		if sequence, isSegment := parseSegmentName(name); isSegment {
			recomputeSegmentChecksums(content, computeSalt(start.LogID, sequence))
		} else {
			wire.AppendChecksum(content[:len(content)-wire.ChecksumBytes], 0)
		}
		log, err := Open(Options{FS: files.replaceFile(name, content).createFS(t), Directory: testDirectory, Sparse: isSparse})
		if err != nil {
			return
		}
		defer log.Close()
		index, _ := log.Base()
		entries, _ := log.Read(index+1, math.MaxUint64, math.MaxInt)
		for _, entry := range entries {
			require.Greater(t, entry.Index, index)
			index = entry.Index
			_, _ = log.Term(index) // must not panic
		}
	})
}

func recomputeSegmentChecksums(content []byte, s salt) {
	wire.AppendChecksum(content[:len(encodeBlock(headerMagic, segmentHeader{}))-wire.ChecksumBytes], 0)
	checksumOffset := summaryOffset + len(encodeBlock(summaryMagic, segmentSummary{})) - wire.ChecksumBytes
	wire.AppendChecksum(content[:checksumOffset], summaryOffset)
	for offset := int64(firstRecordOffset); offset+recordHeaderBytes <= int64(len(content)); {
		payloadBytes, kind := int64(byteOrder.Uint32(content[offset:])), recordKind(content[offset+12])
		end, payloadOffset := offset+getRecordBytes(payloadBytes), offset+recordHeaderBytes
		if kind == 0 || end > int64(len(content)) {
			return
		}
		for slotOffset := payloadOffset; kind == kindSeal && slotOffset+slotBytes <= end; slotOffset += slotBytes {
			value, _ := s.parseSlot(content[slotOffset:], slotOffset)
			s.appendSlot(content[:slotOffset], slotOffset, value)
		}
		s.finishRecord(content[:payloadOffset+payloadBytes], int(offset), offset, kind)
		offset = end
	}
}
