package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

func newInterceptedDisk(t *testing.T, intercept func(errorfs.Op) error) testDisk {
	return newTestDisk(t, Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(intercept)), LoseAll: true})
}

func TestDirectorySyncNeitherBlocksNorCoversAConcurrentChange(t *testing.T) {
	var duringSync func() error
	d := newInterceptedDisk(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && duringSync != nil {
			return duringSync()
		}
		return nil
	})
	d.write("earlier", 0, "")
	duringSync = func() error {
		result := make(chan error, 1)
		go func() { result <- d.Link(d.getPath("earlier"), d.getPath("concurrent")) }()
		select {
		case err := <-result:
			return err
		case <-time.After(20 * time.Second):
			return errors.New("the link waits for the sync")
		}
	}
	require.NoError(t, disk.SyncDirectory(d.FS, d.getPath("")))
	require.Len(t, d.readTree(""), 2)
	d.cutPower()
	require.Equal(t, map[string]string{"earlier": ""}, d.readTree(""))
}

func TestDirectoryLogIsWholeBeforeEachWriteAndIsNeverReplaced(t *testing.T) {
	var d testDisk
	var firstInfo fs.FileInfo
	d = newInterceptedDisk(t, func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWriteAt || !strings.HasPrefix(filepath.Base(operation.Path), directoryLogName) {
			return nil
		}
		changes, err := readDirectoryLog(d.options)
		require.NoError(t, err)
		require.Len(t, changes, len(d.pending))
		for index, change := range changes {
			require.Equal(t, d.pending[index].Path, change.Path)
		}
		info, err := os.Stat(operation.Path)
		require.NoError(t, err)
		if firstInfo == nil {
			firstInfo = info
		}
		require.True(t, os.SameFile(firstInfo, info))
		require.Equal(t, directoryLogName, info.Name())
		require.Less(t, info.Size(), int64(32<<10), "the log must reuse its unused bytes")
		return nil
	})
	for round := range 100 {
		for index := range round % 7 {
			require.NoError(t, d.write(fmt.Sprint(round, strings.Repeat("x", index*round%50), index), 0, "").Close())
		}
		require.NoError(t, disk.SyncDirectory(d.FS, d.getPath("")))
	}
	require.NotNil(t, firstInfo)
}

func TestDirectorySyncDeletesEveryBackupExceptThatOfARemovedLastLink(t *testing.T) {
	d := newTestDisk(t, Options{})
	for _, name := range []string{"linked", "removed", "replaced"} {
		d.writeDurably(name, name)
	}
	require.NoError(t, d.Link(d.getPath("linked"), d.getPath("link")))
	require.NoError(t, d.Remove(d.getPath("linked")))
	require.NoError(t, d.Remove(d.getPath("removed")))
	d.writeDurably("replaced", "new")
	info, err := d.Stat(d.getPath("link"))
	require.NoError(t, err)
	require.False(t, disk.HasOtherLinks(info))
	require.Len(t, d.obsoleteBackups, 1)
	content, err := disk.ReadFile(d.FS, d.obsoleteBackups[0])
	require.NoError(t, err)
	require.Equal(t, "removed", string(content))
}
