package faultfs

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// testDisk runs file operations, on paths relative to the root, that must succeed.
type testDisk struct {
	*FS
	t *testing.T
}

func newTestDisk(t *testing.T, options Options) testDisk {
	if options.Root == "" {
		options.Root = filepath.Join(t.TempDir(), "data")
	}
	fileSystem, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { fileSystem.Close() })
	return testDisk{fileSystem, t}
}

func (d testDisk) getPath(name string) string { return filepath.Join(d.options.Root, name) }

func (d testDisk) write(name string, offset int64, content string) vfs.File {
	file, err := d.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { file.Close() })
	_, err = file.WriteAt([]byte(content), offset)
	require.NoError(d.t, err)
	return file
}

func (d testDisk) writeDurably(name, content string) {
	require.NoError(d.t, disk.ReplaceFile(d.FS, d.getPath(name), []byte(content)))
}

func (d testDisk) cutPower() {
	require.NoError(d.t, d.Close())
	require.NoError(d.t, ApplyPowerLoss(d.options))
}

func (d testDisk) readTree(directory string) map[string]string {
	names, err := d.List(d.getPath(directory))
	require.NoError(d.t, err)
	tree := map[string]string{}
	for _, name := range names {
		name = filepath.Join(directory, name)
		if info, err := d.Stat(d.getPath(name)); err == nil && info.IsDir() {
			for child, content := range d.readTree(name) {
				tree[child] = content
			}
			continue
		}
		content, err := disk.ReadFile(d.FS, d.getPath(name))
		require.NoError(d.t, err)
		tree[filepath.ToSlash(name)] = string(content)
	}
	return tree
}

func TestPowerLossUndoesEveryKindOfUnsyncedChange(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		d := newTestDisk(t, Options{LoseAll: true})
		require.NoError(t, disk.CreateDirectory(d.FS, d.getPath("old")))
		require.NoError(t, disk.CreateDirectory(d.FS, d.getPath("tree")))
		for _, name := range []string{"overwritten", "truncated", "removed", "source", "target", "recreated", "old/a", "tree/a"} {
			d.writeDurably(name, name)
		}
		expected := d.readTree("")

		files := []vfs.File{d.write("overwritten", 4, "WRITTEN AND EXTENDED"), d.write("truncated", 0, ""), d.write("created", 0, "new"), d.write("source", 0, "S")}
		require.NoError(t, files[1].(disk.Truncater).Truncate(2))
		require.NoError(t, d.Remove(d.getPath("removed")))
		require.NoError(t, d.Rename(d.getPath("source"), d.getPath("target")))
		require.NoError(t, d.Rename(d.getPath("old"), d.getPath("new")))
		require.NoError(t, d.RemoveAll(d.getPath("tree")))
		require.NoError(t, d.Link(d.getPath("target"), d.getPath("link")))
		require.NoError(t, d.MkdirAll(d.getPath("unsynced"), 0o700))
		d.writeDurably("unsynced/synced", "lost with its directory")
		recreated, err := d.Create(d.getPath("recreated"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, recreated.Close())
		if isSynced {
			for _, file := range files {
				require.NoError(t, file.SyncData())
				require.NoError(t, file.Close())
			}
			require.NoError(t, disk.SyncDirectory(d.FS, d.getPath("")))
			expected = map[string]string{"overwritten": "overWRITTEN AND EXTENDED", "truncated": "tr", "created": "new", "target": "Source",
				"link": "Source", "new/a": "old/a", "recreated": "", "unsynced/synced": "lost with its directory"}
			require.ErrorIs(t, d.Remove(d.getPath("missing")), os.ErrNotExist) // deletes the obsolete backups
			names, err := d.List(d.options.getUndoPath(""))
			require.NoError(t, err)
			require.Equal(t, []string{directoryLogName}, names, "synced changes must leave no undo files")
		}
		d.cutPower()
		require.Equal(t, expected, d.readTree(""))
		require.ErrorIs(t, d.Remove(d.getPath("target")), ErrPoweredOff)
	}
}

func TestPowerLossTearsAndReordersSectorsBySeed(t *testing.T) {
	getOutcome := func(seed uint64) (outcome string) {
		d := newTestDisk(t, Options{FS: vfs.NewMem(), Root: "/data", Seed: seed})
		d.writeDurably("file", strings.Repeat("0", 3*sectorBytes))
		d.write("file", sectorBytes, strings.Repeat("1", 2*sectorBytes))
		d.cutPower()
		content := d.readTree("")["file"]
		for offset := 0; offset < len(content); offset += sectorBytes {
			require.Equal(t, strings.Repeat(content[offset:offset+1], sectorBytes), content[offset:][:sectorBytes])
			outcome += content[offset : offset+1]
		}
		return outcome
	}
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		require.Equal(t, getOutcome(seed), getOutcome(seed))
		outcomes[getOutcome(seed)] = true
	}
	require.Equal(t, map[string]bool{"000": true, "010": true, "001": true, "011": true}, outcomes)
}

func TestFailedSyncLosesSectorsThatAreNotRewritten(t *testing.T) {
	for _, isCached := range []bool{false, true} {
		d := newTestDisk(t, Options{CacheFailedPages: isCached})
		oldSector, newSector := strings.Repeat("0", sectorBytes), strings.Repeat("1", sectorBytes)
		d.writeDurably("file", oldSector+oldSector)
		file := d.write("file", 0, newSector+newSector)
		require.NoError(t, d.FailNextSync())
		require.True(t, IsSyncFailurePending(d.options))
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.False(t, IsSyncFailurePending(d.options))
		require.Equal(t, isCached, d.readTree("")["file"] == newSector+newSector)
		require.NoError(t, d.write("file", sectorBytes, newSector).Sync())
		d.cutPower()
		require.Equal(t, oldSector+newSector, d.readTree("")["file"])
	}
}

func TestFullDiskRefusesWritesUntilHealed(t *testing.T) {
	d := newTestDisk(t, Options{})
	file := d.write("file", 0, "a")
	require.NoError(t, d.SetFaults(Faults{IsFull: true}))
	_, err := file.Write([]byte("b"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, disk.ReplaceFile(d.FS, d.getPath("other"), nil), syscall.ENOSPC)
	usage, err := d.GetDiskUsage(d.getPath(""))
	require.NoError(t, err)
	require.Zero(t, usage.AvailBytes)
	require.NoError(t, disk.ReplaceFile(d.FS, d.getPath("../outside"), []byte("c")))
	require.NoError(t, d.Remove(d.getPath("file")))
	require.NoError(t, d.SetFaults(Faults{}))
	d.writeDurably("other", "d")
}

func TestStallAndDelayFollowTheControlFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDisk(t, Options{FS: vfs.NewMem(), Root: "/data"})
		file := d.write("file", 0, "a")
		require.NoError(t, SetFaults(d.options, Faults{StallSyncs: true}))
		time.Sleep(PollInterval)
		result := make(chan error, 1)
		go func() { result <- file.Sync() }()
		time.Sleep(time.Second)
		require.Empty(t, result)
		startTime := time.Now()
		require.NoError(t, SetFaults(d.options, Faults{SyncDelay: time.Minute}))
		require.NoError(t, <-result)
		require.GreaterOrEqual(t, time.Since(startTime), time.Minute)

		require.NoError(t, d.SetFaults(Faults{StallWrites: true}))
		go func() { result <- d.Remove(d.getPath("file")) }()
		time.Sleep(time.Second)
		require.NoError(t, d.Close())
		require.ErrorIs(t, <-result, ErrPoweredOff)
	})
}

const childRootVariable = "FAULTFS_TEST_CHILD_ROOT"

// TestKilledProcessLosesOnlyUnsyncedData runs itself as the child.
func TestKilledProcessLosesOnlyUnsyncedData(t *testing.T) {
	if root := os.Getenv(childRootVariable); root != "" {
		d := newTestDisk(t, Options{Root: root})
		d.writeDurably("log", "")
		d.write("never-synced", 0, "x")
		file := d.write("log", 0, "")
		for {
			_, err := file.Write([]byte("synced\n"))
			require.NoError(t, err)
			require.NoError(t, file.SyncData())
			fmt.Println("synced")
			d.writeDurably("replaced", "whole")
		}
	}
	for lineCount := 2; lineCount < 12; lineCount++ {
		options := Options{Root: filepath.Join(t.TempDir(), "data"), LoseAll: true}
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childRootVariable+"="+options.Root)
		output, err := child.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, child.Start())
		var acknowledged bytes.Buffer
		for scanner, count := bufio.NewScanner(output), 1; scanner.Scan(); count++ {
			if fmt.Fprintln(&acknowledged, scanner.Text()); count == lineCount {
				time.Sleep(time.Duration(lineCount) * 100 * time.Microsecond) // varies the operation that is interrupted
				require.NoError(t, child.Process.Kill())
			}
		}
		require.Error(t, child.Wait())
		tree := newTestDisk(t, options).readTree("")
		require.Contains(t, []string{acknowledged.String(), acknowledged.String() + "synced\n"}, tree["log"])
		delete(tree, "log")
		require.Equal(t, map[string]string{"never-synced": "", "replaced": "whole"}, tree)
	}
}
