package store_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// newEqualBlocksReplica returns a replica whose values each fill one uncompressed block of the same size.
func newEqualBlocksReplica(t *testing.T) (*storetest.Replica, [][]byte) {
	replica, random := newReplica(t, store.Options{}), rand.NewChaCha8([32]byte{})
	values := make([][]byte, 4)
	for index := range values {
		values[index] = make([]byte, 20<<10)
		_, _ = random.Read(values[index]) // never fails
		require.NoError(t, commitChanges(replica, newPut(fmt.Sprint(index), values[index])))
	}
	return replica, values
}

// rewriteFiles passes the content of each file in directory to edit, and stores the result in place.
func rewriteFiles(t *testing.T, fileSystem vfs.FS, directory string, edit func(name string, content []byte) []byte) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		content, err := disk.ReadFile(fileSystem, path)
		if strings.HasSuffix(name, disk.TemporarySuffix) {
			continue
		}
		require.NoError(t, err)
		if edited := edit(name, content); !bytes.Equal(edited, content) {
			file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(edited, 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

// misplaceBlock writes the valid block of the value source over that of the value target.
func misplaceBlock(t *testing.T, fileSystem vfs.FS, directory string, source, target []byte) {
	replacedCount := 0
	rewriteFiles(t, fileSystem, directory, func(_ string, content []byte) []byte {
		replacedCount += bytes.Count(content, record.AppendBlock(nil, target))
		return bytes.ReplaceAll(content, record.AppendBlock(nil, target), record.AppendBlock(nil, source))
	})
	require.Equal(t, 1, replacedCount)
}

func TestMisplacedBlockIsNeverServedOrExported(t *testing.T) {
	readers := map[string]func(*testing.T, *storetest.Replica) error{
		"get": func(t *testing.T, replica *storetest.Replica) error {
			_, _, err := replica.Get([]byte("1"), store.Query{})
			return err
		},
		"export": func(t *testing.T, replica *storetest.Replica) error {
			export, err := replica.OpenExport(nil, fullFilter)
			require.NoError(t, err)
			defer export.Close()
			_, err = export.Next(t.Context())
			return err
		},
	}
	for name, read := range readers {
		t.Run(name+" from the log", func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { // the scrub never starts
				replica, values := newEqualBlocksReplica(t)
				misplaceBlock(t, replica.Options.FS, "data/log", values[0], values[1])
				require.ErrorIs(t, read(t, replica), store.ErrCorrupt)
			})
		})
		t.Run(name+" from a value file after a restart", func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				source, values := newEqualBlocksReplica(t)
				replica := newReplica(t, store.Options{})
				replica.InstallFrom(t, source, fullFilter, nil)
				replica.Reopen(t, replica.Options.FS)
				misplaceBlock(t, replica.Options.FS, "data/state", values[0], values[1])
				require.ErrorIs(t, read(t, replica), store.ErrCorrupt)
			})
		})
	}
}

func writeKeyFile(t *testing.T, directory *datafile.Directory, key string) datafile.File {
	writer := directory.NewWriter()
	require.NoError(t, writer.WriteKeys([]datafile.Change{{Change: newPut(key, nil)}}))
	files, err := writer.Finish(nil)
	require.NoError(t, err)
	return files[0]
}

func TestMisplacedKeyFileIsCorrupt(t *testing.T) {
	directory, err := datafile.OpenDirectory(vfs.NewMem(), "state")
	require.NoError(t, err)
	first, second := writeKeyFile(t, directory, "a"), writeKeyFile(t, directory, "b")
	require.Equal(t, first.Bytes, second.Bytes)
	require.NoError(t, directory.FS.Rename("state/0000000001.data", "state/0000000002.data"))
	err = directory.ReadKeys([]datafile.File{second}, func([]datafile.Change) error { return nil })
	require.ErrorIs(t, err, store.ErrCorrupt)
}

// The fixture's value files are referenced without block checksums.
func TestOpeningVerifiesTheValueFilesOfVersion1(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		_, err := vfs.Clone(vfs.Default, fileSystem, "testdata/v1/data", "data")
		require.NoError(t, err)
		// As after a misplaced block, each block of the first value file verifies, and its frame does not.
		rewriteFiles(t, fileSystem, "data/state", func(name string, content []byte) []byte {
			if content = slices.Clone(content); name == "0000000001.data" {
				content[len(content)-wire.ChecksumBytes] ^= 1
			}
			return content
		})
		replica := newReplica(t, store.Options{})
		require.NoError(t, replica.Close())
		replica.Options.FS = fileSystem
		require.ErrorIs(t, replica.Open(), store.ErrCorrupt)
	})
}
