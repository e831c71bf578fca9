package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func generateJSON(random *rand.Rand, minBytes int) (value []byte) {
	for len(value) < minBytes {
		value = fmt.Appendf(value, `{"id":"%08x","lat":%.6f,"lon":%.6f,"status":"en_route"},`,
			random.Uint32(), 47+8*random.Float64(), 6+9*random.Float64())
	}
	return value
}

// commitWithZstd puts values under new keys in one entry, with the default codec of a leader.
func commitWithZstd(t *testing.T, replica *storetest.Replica, values ...[]byte) {
	position := replica.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex}
	for _, value := range values {
		batch.LastLogIndex++
		put := newPut(fmt.Sprintf("key/%06d", batch.LastLogIndex), value)
		put.ModIndex, put.CreateIndex, put.Version = batch.LastLogIndex, batch.LastLogIndex, 1
		batch.Changes = append(batch.Changes, put)
	}
	entry := wal.Entry{Index: position.RaftIndex + 1, Term: 1, Data: batch.EncodeWith(record.CompressionZstd)}
	require.NoError(t, replica.Commit([]wal.Entry{entry}))
}

func TestSnapshotOfCompressibleValuesMatchesItsEstimate(t *testing.T) {
	replica, random := newReplica(t, store.Options{}), rand.New(rand.NewPCG(1, 0))
	for range 200 {
		commitWithZstd(t, replica, generateJSON(random, 10_000))
	}
	sentBytes := 0
	for _, chunk := range exportChunks(t, replica, nil, fullFilter) {
		sentBytes += len(chunk)
	}
	require.InEpsilon(t, replica.EstimateSnapshotBytes(0, fullFilter), sentBytes, 0.05)
}

func TestCleaningOnALowDiskTakesNoMoreThanItFrees(t *testing.T) {
	for name, copyCount := range map[string]int{"distinct values": 1, "equal values in each block": 3} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				disk := storetest.NewLimitedDisk(vfs.NewMem(), 4<<20, syscall.ENOSPC)
				replica, random := newReplica(t, store.Options{FS: disk}), rand.New(rand.NewPCG(1, 0))
				for replica.GetDiskSpace().GetHeadroomBytes() > 0 {
					commitWithZstd(t, replica, slices.Repeat([][]byte{generateJSON(random, 5000)}, copyCount)...)
				}
				freeBytes := replica.GetDiskSpace().FreeBytes
				require.NoError(t, replica.Maintain(t.Context()))
				time.Sleep(time.Minute)
				require.Less(t, replica.Log.Size(), int64(1<<20))
				require.Greater(t, replica.GetDiskSpace().FreeBytes, freeBytes*3/4)
				require.Zero(t, disk.RefusalCount.Load())
			})
		})
	}
}

func TestHoldKeepsItsBoundDuringAPassOfCleaning(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const retentionBytes = 512 << 10
		fileSystem := &hookFS{MemFS: vfs.NewCrashableMem()}
		model := storetest.NewModel(1, 10, 2000)
		replica := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: retentionBytes})
		defer replica.Log.Hold(0).Release()
		commitBytes := func(byteCount int64) {
			for afterIndex := replica.Position().RaftIndex; replica.Log.EstimateBytesAfter(afterIndex) < byteCount; {
				require.NoError(t, replica.Commit(model.Generate(1)))
			}
		}
		commitBytes(retentionBytes * 7 / 4)
		require.NoError(t, replica.Maintain(t.Context()))

		passEnd := make(chan struct{})
		fileSystem.beforeCreate = func() { <-passEnd }
		defer close(passEnd)
		commitBytes(retentionBytes / 4)
		time.Sleep(time.Second) // the next pass begins
		commitBytes(retentionBytes / 2)
		time.Sleep(time.Second)
		require.LessOrEqual(t, replica.Log.Size(), int64(2*retentionBytes))
	})
}

func TestRestartHoldsNoLogThatOnlyWaitedForCleaning(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const retentionBytes = 512 << 10
		model, replica := storetest.NewModel(1, 10, 2000), newReplica(t, store.Options{RetentionBytes: retentionBytes})
		for replica.Log.Size() < retentionBytes*3/2 {
			require.NoError(t, replica.Commit(model.Generate(1)))
		}
		replica.Reopen(t, replica.Options.FS)
		time.Sleep(time.Second)
		require.LessOrEqual(t, replica.Log.Size(), int64(retentionBytes))
	})
}

func TestAppendWaitsForCleaningOnAFullLogVolume(t *testing.T) {
	runInBubble(t, func(t *testing.T) { // time stands still, so only this goroutine runs Maintain
		disks := &mountedDisks{vfs.NewMem(), map[string]int64{"data/log": 2 << 20, "data/state": 1 << 30}}
		model := storetest.NewModel(1, 10, 2000)
		replica := newReplica(t, store.Options{FS: disks, RetentionBytes: 1 << 20})
		for replica.GetLogHeadroom() > 0 {
			require.NoError(t, replica.Commit(model.Generate(10)))
		}
		require.True(t, replica.MustDelayAppend(1, 0))
		require.NoError(t, replica.Maintain(t.Context()))
		require.False(t, replica.MustDelayAppend(1, 0))
	})
}
