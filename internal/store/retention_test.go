package store_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/store/storetest"
)

func TestDiskUseStaysFlatInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retentionBytes = 256 << 10
		model, replica := storetest.NewModel(1, 1000, 2000), newReplica(t, store.Options{RetentionBytes: retentionBytes})
		for range 100 {
			model.Generate(20)
			replica.CatchUp(t, model)
			time.Sleep(time.Second)
			synctest.Wait()
			var liveBytes int64
			for _, space := range []store.Space{store.SpaceUser, store.SpaceSystem} {
				for _, item := range model.Scan(replica.Position().RaftIndex, fullFilter, nil, nil, store.Query{Space: space}) {
					liveBytes += int64(len(item.Key) + len(item.Value))
				}
			}
			require.LessOrEqual(t, replica.Log.Size(), int64(retentionBytes))
			require.LessOrEqual(t, measureDataFiles(t, replica), 2*liveBytes+retentionBytes)
		}
		require.Greater(t, replica.Log.Size(), int64(retentionBytes*3/4), "retention removes only what it must")
		replica.CheckState(t, model)
	})
}

func TestLogStaysHeldBrieflyAfterAnExportAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retentionBytes = 512 << 10
		model, replica := storetest.NewModel(1, 10, 2000), newReplica(t, store.Options{RetentionBytes: retentionBytes})
		exportChunks(t, replica, nil, fullFilter)
		for replica.Log.Size() < retentionBytes*3/2 {
			require.NoError(t, replica.Commit(model.Generate(1)))
		}
		for range 2 {
			time.Sleep(time.Minute)
			baseIndex, _ := replica.Log.Base()
			require.Zero(t, baseIndex)
			replica.Reopen(t, replica.Options.FS)
		}
		time.Sleep(3 * time.Minute)
		require.LessOrEqual(t, replica.Log.Size(), int64(retentionBytes))
	})
}

type sizedFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 << 20, AvailBytes: f.availableBytes.Load()}, nil
}

func TestLowFreeSpaceOverridesRetentionAndHolds(t *testing.T) {
	fileSystem := &sizedFS{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(5 << 20)
	model, replica := storetest.NewModel(1, 100, 2000), newReplica(t, store.Options{FS: fileSystem})
	defer replica.Log.Hold(0).Release()
	model.Generate(400)
	replica.CatchUp(t, model)
	size := replica.Log.Size()
	require.NoError(t, replica.Maintain(t.Context()))
	require.Equal(t, size, replica.Log.Size())
	fileSystem.availableBytes.Store(100 << 10) // the reserve is 1 MiB, and half of it while held
	require.NoError(t, replica.Maintain(t.Context()))
	require.LessOrEqual(t, replica.Log.Size(), size-400<<10)
	replica.CheckState(t, model)
}

func TestCheckpointBoundsReplayWithoutRetention(t *testing.T) {
	replica := newReplica(t, store.Options{})
	changes := make([]record.Change, 100_000)
	for index := range changes {
		changes[index] = newPut(string(rune(index%100)), nil)
	}
	for range 6 {
		require.NoError(t, commitChanges(replica, changes...))
	}
	require.NoError(t, replica.Maintain(t.Context()))
	require.EqualValues(t, 1, replica.GetStatistics().CheckpointCount)
	position := replica.Position()
	replica.Reopen(t, cloneDisk(replica))
	require.Equal(t, position, replica.Position())
	require.Greater(t, replica.GetStatistics().OldestIndex, uint64(400_000), "the replay starts at the checkpoint")
}
