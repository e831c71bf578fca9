package store_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestDiskUseStaysFlatInTheBackground(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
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

func TestLogStaysHeldDuringAnExportAndBrieflyAfterARestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const retentionBytes = 512 << 10
		model, replica := storetest.NewModel(1, 10, 2000), newReplica(t, store.Options{RetentionBytes: retentionBytes})
		export, err := replica.OpenExport(nil, fullFilter)
		require.NoError(t, err)
		defer export.Close()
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

func TestClosedExportHoldsNothing(t *testing.T) {
	replica := newReplica(t, store.Options{})
	exportChunks(t, replica, nil, fullFilter)
	_, isHeld := replica.Log.GetOldestHold()
	require.False(t, isHeld)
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

func TestLargestRetentionStillHonorsHolds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fileSystem := &sizedFS{FS: vfs.NewMem()}
		fileSystem.availableBytes.Store(5 << 20)
		model := storetest.NewModel(1, 100, 2000)
		replica := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: math.MaxInt64})
		defer replica.Log.Hold(0).Release()
		model.Generate(400)
		replica.CatchUp(t, model)
		fileSystem.availableBytes.Store(900 << 10) // less than the reserve, and more than half of it
		require.NoError(t, replica.Maintain(t.Context()))
		baseIndex, _ := replica.Log.Base()
		require.Zero(t, baseIndex)
	})
}

func makeCheckpointDue(t *testing.T, replica *storetest.Replica) {
	changes := slices.Repeat([]record.Change{{Kind: record.KindSystemDelete}}, 4000)
	for range 130 {
		require.NoError(t, commitChanges(replica, changes...))
	}
}

// hookFS calls beforeCreate when the store starts a data file: after it has
// collected the values to copy, or has read the first keys of a checkpoint.
type hookFS struct {
	*vfs.MemFS
	beforeCreate func()
}

func (f *hookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.beforeCreate != nil && strings.HasSuffix(name, ".data") {
		f.beforeCreate()
	}
	return f.MemFS.Create(name, category)
}

func TestWritesDuringCleaningAndCheckpointWithUnsyncedCommitIndex(t *testing.T) {
	runInBubble(t, func(t *testing.T) { // time stands still, so only this goroutine runs Maintain
		fileSystem := &hookFS{MemFS: vfs.NewCrashableMem()}
		model, replica := storetest.NewModel(1, 5000, 200), newReplica(t, store.Options{FS: fileSystem, RetentionBytes: 256 << 10})
		fileSystem.beforeCreate = func() {
			entries := model.Generate(20)
			require.NoError(t, replica.Log.Append(entries, wal.HardState{Term: entries[19].Term, Commit: replica.Log.HardState().Commit}))
			require.NoError(t, replica.Log.Sync())
			require.NoError(t, replica.Apply(entries))
		}
		for range 5 {
			require.NoError(t, replica.Commit(model.Generate(200)))
			require.NoError(t, replica.Maintain(t.Context()))
			replica.CheckRandomReads(t, model, 100)
			oldestIndex := replica.GetStatistics().OldestIndex
			require.NoError(t, replica.CheckScan(t, model, nil, nil, store.Query{AtIndex: oldestIndex}))
			recovered := newReplica(t, store.Options{FS: fileSystem.CrashClone(vfs.CrashCloneCfg{})})
			recovered.CheckState(t, model)
			recovered.CheckRandomReads(t, model, 100)
		}
	})
}

func TestLongCleaningWritesIntermediateCheckpoints(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const valueCount = 40 // more than cleaning copies at a time
		replica, value := newReplica(t, store.Options{OpenEngine: storetest.UseSmallFiles(indexstore.Open), RetentionBytes: 1}), make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for number := range valueCount {
			require.NoError(t, commitChanges(replica, newPut(fmt.Sprint(number), value)))
		}
		makeCheckpointDue(t, replica)
		require.NoError(t, replica.Maintain(t.Context()))
		require.EqualValues(t, 2, replica.GetStatistics().CheckpointCount)
		require.Equal(t, replica.GetStatistics().FileBytes, measureDataFiles(t, replica))
		replica.Reopen(t, replica.Options.FS)
		for number := range valueCount {
			item, _, err := replica.Get(fmt.Append(nil, number), store.Query{})
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, item.Value))
		}
	})
}

func TestCheckpointBoundsReplayWithoutRetention(t *testing.T) {
	t.Parallel()
	replica := newReplica(t, store.Options{})
	makeCheckpointDue(t, replica)
	require.NoError(t, replica.Maintain(t.Context()))
	require.EqualValues(t, 1, replica.GetStatistics().CheckpointCount)
	position := replica.Position()
	replica.Reopen(t, cloneDisk(replica))
	require.Equal(t, position, replica.Position())
	require.Greater(t, replica.GetStatistics().OldestIndex, uint64(400_000), "the replay starts at the checkpoint")
}
