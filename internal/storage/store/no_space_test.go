package store_test

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// Each TestKnownIssue shows a known issue of the README, and then that added space ends it with no loss.
const knownIssueFixed = "the known issue no longer shows; remove its entry, and make this an ordinary test"

const (
	largeValueBytes = 64 << 10
	cleaningTime    = 30 * time.Second
)

func skipUnderRaceDetector(t *testing.T) {
	if race.IsEnabled {
		t.Skip("minutes of simulated maintenance take about 10 s with the race detector")
	}
}

// putLiveThenOverwritten puts liveCount keys once, and then overwrites one other. It returns the live values.
func putLiveThenOverwritten(t *testing.T, replica *storetest.Replica, liveCount, putCount int) []record.Change {
	live := make([]record.Change, liveCount+1)
	for index := range putCount {
		keyIndex := min(index, liveCount)
		live[keyIndex] = newRandomPut(strconv.Itoa(keyIndex), largeValueBytes)
		require.NoError(t, commitChanges(replica, live[keyIndex]))
		time.Sleep(20 * time.Millisecond)
	}
	return live
}

func requireValues(t *testing.T, replica *storetest.Replica, expected []record.Change) {
	for _, change := range expected {
		stored, _, err := replica.Get(change.Key, store.Query{})
		require.NoError(t, err)
		require.Equal(t, change.Value, stored.Value)
	}
}

func TestKnownIssueFullDiskWithoutReserve(t *testing.T) {
	skipUnderRaceDetector(t)
	for _, hasReserve := range []bool{true, false} {
		runInBubble(t, func(t *testing.T) {
			fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), 32<<20, syscall.ENOSPC)
			replica := newReplica(t, store.Options{FS: fileSystem})
			replica.LogOptions.SegmentBytes = 1 << 20
			replica.Reopen(t, fileSystem)
			live := putLiveThenOverwritten(t, replica, 16, 160)
			time.Sleep(cleaningTime)
			logBytes := replica.Log.Size()
			require.NoError(t, replica.Close())
			if !hasReserve {
				require.NoError(t, store.ReleaseReserve(fileSystem, "data/state"))
			}
			fillDisk(t, fileSystem, 32<<10)

			require.NoError(t, replica.Open())
			time.Sleep(cleaningTime)
			if !hasReserve {
				require.Greater(t, replica.Log.Size(), logBytes*9/10, knownIssueFixed)
				fillDisk(t, fileSystem, 3<<20)
				time.Sleep(cleaningTime)
			}
			require.Less(t, replica.Log.Size(), logBytes*9/10)
			replica.Reopen(t, fileSystem)
			requireValues(t, replica, live)
		})
	}
}

func TestKnownIssueFullStateDisk(t *testing.T) {
	skipUnderRaceDetector(t)
	const retentionBytes, liveCount = 4 << 20, 96
	runInBubble(t, func(t *testing.T) {
		disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": 1 << 30, "data/state": 4 << 20}}
		replica := newReplica(t, store.Options{FS: disks, RetentionBytes: retentionBytes})
		live := putLiveThenOverwritten(t, replica, liveCount, 3*liveCount)
		time.Sleep(cleaningTime)
		require.Greater(t, replica.Log.Size(), int64(3*retentionBytes), knownIssueFixed)

		require.NoError(t, replica.Close())
		disks.totalBytes["data/state"] = 64 << 20
		require.NoError(t, replica.Open())
		time.Sleep(3 * time.Minute) // a start holds a log that exceeds its retention for two minutes
		require.Less(t, replica.Log.Size(), int64(2*retentionBytes))
		requireValues(t, replica, live)
	})
}

func TestKnownIssueInstallWithNoFreeBlock(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, model := newSource(t, store.Options{}, 10)
		fileSystem := storetest.NewLimitedDisk(vfs.NewMem(), 64<<20, syscall.ENOSPC)
		replica := newReplica(t, store.Options{FS: fileSystem})
		replica.CatchUp(t, model)
		model.Generate(10)
		source.CatchUp(t, model)
		target := openImport(t, replica, fullFilter)
		for _, chunk := range exportChunks(t, source, target.Cursor(), fullFilter) {
			require.NoError(t, target.Add(chunk))
		}
		require.NoError(t, store.ReleaseReserve(fileSystem, "data/state"))
		fileSystem.FillUp()
		_, err := target.Install()
		require.True(t, disk.IsFull(err), "%s: %v", knownIssueFixed, err)

		fileSystem.FreeUp()
		replica.Reopen(t, fileSystem)
		if replica.Position() != source.Position() {
			replica.InstallFrom(t, source, fullFilter, nil)
		}
		require.Equal(t, source.Position(), replica.Position())
		replica.CheckState(t, model)
	})
}

// fillDisk lets another program take all but freeBytes of fileSystem.
func fillDisk(t *testing.T, fileSystem *storetest.LimitedDisk, freeBytes int) {
	fileSystem.FreeUp()
	require.NoError(t, disk.ReplaceFile(fileSystem, "/padding", make([]byte, freeBytes)))
	fileSystem.FillUp()
	require.NoError(t, fileSystem.Remove("/padding"))
}
