package store_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// faultScenario cleans and checkpoints twice, imports a snapshot in two
// sessions, installs it, and applies more. It can continue from any point.
type faultScenario struct {
	model  *storetest.Model
	chunks [][]byte
}

const snapshotIndex, finalIndex = 100, 105

func newFaultScenario(t *testing.T) *faultScenario {
	s, source := &faultScenario{model: storetest.NewModel(1, 60, 1500)}, newReplica(t, store.Options{})
	require.NoError(t, source.Commit(s.model.Generate(snapshotIndex)))
	// Resuming a complete stream adds a chunk, so a small state gives two.
	target := openImport(t, newReplica(t, store.Options{}), fullFilter)
	s.chunks = exportChunks(t, source, nil, fullFilter)
	require.NoError(t, target.Add(s.chunks[0]))
	s.chunks = append(s.chunks, exportChunks(t, source, target.Cursor(), fullFilter)...)
	require.NoError(t, target.Close())
	s.model.Generate(finalIndex - snapshotIndex)
	return s
}

// run raises durableIndex to each Raft index that the replica has confirmed.
func (s *faultScenario) run(t *testing.T, replica *storetest.Replica, durableIndex *uint64) error {
	for _, index := range []uint64{30, 60, snapshotIndex, finalIndex} {
		current := replica.Position().RaftIndex
		var err error
		if current < index && index == snapshotIndex {
			err = s.install(replica)
		} else if current < index {
			err = replica.Commit(s.model.Entries[current:index])
		}
		if err != nil {
			return err
		}
		*durableIndex = max(*durableIndex, index)
		if err := replica.Maintain(t.Context()); err != nil {
			return err
		}
	}
	return nil
}

func (s *faultScenario) install(replica *storetest.Replica) error {
	for index, chunk := range s.chunks {
		target, err := replica.OpenImport(fullFilter)
		if err != nil {
			return err
		}
		if err = target.Add(chunk); err == nil && index == len(s.chunks)-1 {
			_, err = target.Install()
		}
		if closeErr := target.Close(); err != nil || closeErr != nil {
			return fmt.Errorf("import: %w, close: %w", err, closeErr)
		}
	}
	return nil
}

func TestFaultAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	scenario := newFaultScenario(t)
	for _, mode := range []struct {
		name      string
		fault     error
		isLasting bool
	}{{"power loss", syscall.EIO, true}, {"one I/O error", syscall.EIO, false}, {"briefly full", syscall.ENOSPC, false}} {
		t.Run(mode.name, func(t *testing.T) {
			t.Parallel()
			failAt := int64(1)
			for scenario.runWithFault(t, failAt, mode.fault, mode.isLasting) {
				if failAt++; race.IsEnabled {
					failAt += 4 // the run without the detector covers every operation
				}
			}
			require.Greater(t, failAt, int64(100))
		})
	}
}

// runWithFault reports whether the scenario reached operation number failAt.
func (s *faultScenario) runWithFault(t *testing.T, failAt int64, fault error, isLasting bool) bool {
	var operationCount, firstFailure atomic.Int64
	options := faultfs.Options{FS: vfs.NewMem(), Root: "data", Seed: uint64(failAt), LoseAll: failAt%4 == 0}
	options.BeforeOperation = func(faultfs.Operation, string) error {
		if count, first := operationCount.Add(1), firstFailure.Load(); first > 0 && (count == first || (count > first && isLasting)) {
			return fault
		}
		return nil
	}
	fileSystem, err := faultfs.New(options)
	require.NoError(t, err)
	replica := newReplica(t, store.Options{FS: fileSystem, RetentionBytes: 40 << 10})
	firstFailure.Store(operationCount.Load() + failAt)
	var durableIndex uint64
	if err := s.run(t, replica, &durableIndex); err != nil {
		require.ErrorContains(t, err, fault.Error())
		require.NotErrorIs(t, err, store.ErrCorrupt)
		if !isLasting && replica.Err() == nil && replica.Log.Err() == nil {
			require.NoError(t, s.run(t, replica, &durableIndex), "retry after operation %d", failAt)
		}
	}
	wasReached := operationCount.Load() >= firstFailure.Load()

	// The first recovery loses power too, because it may have to finish an install.
	for _, nextFailure := range []int64{1 + failAt%23, 0} {
		require.NoError(t, fileSystem.Close())
		_ = replica.Close()
		firstFailure.Store(0)
		fileSystem, err = faultfs.New(options)
		require.NoError(t, err)
		if nextFailure > 0 {
			firstFailure.Store(operationCount.Load() + nextFailure)
		}
		replica.Options.FS = fileSystem
		err = replica.Open()
	}
	require.NoError(t, err, "recovery after operation %d", failAt)
	require.GreaterOrEqual(t, replica.Position().RaftIndex, durableIndex)
	replica.CheckState(t, s.model)
	require.NoError(t, replica.Scrub(t.Context()))
	require.NoError(t, s.run(t, replica, &durableIndex))
	require.EqualValues(t, finalIndex, replica.Position().RaftIndex)
	replica.CheckState(t, s.model)
	require.Equal(t, replica.GetStatistics().FileBytes, measureDataFiles(t, replica), "partial files remain after operation %d", failAt)
	require.NoError(t, replica.Close())
	return wasReached
}

func TestCheckpointRecoversOnceSpaceReturns(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isFull atomic.Bool
		fileSystem, err := faultfs.New(faultfs.Options{FS: vfs.NewMem(), Root: "data", BeforeOperation: func(operation faultfs.Operation, _ string) error {
			if isFull.Load() && operation == faultfs.OperationWrite {
				return syscall.ENOSPC
			}
			return nil
		}})
		require.NoError(t, err)
		replica, model := newSource(t, store.Options{FS: fileSystem, RetentionBytes: 256 << 10}, 20)
		synctest.Wait()
		isFull.Store(true)
		time.Sleep(time.Minute)
		require.ErrorIs(t, replica.Maintain(t.Context()), syscall.ENOSPC)
		require.Zero(t, measureDataFiles(t, replica))
		replica.CheckState(t, model)
		isFull.Store(false)
		time.Sleep(3 * time.Minute)
		require.LessOrEqual(t, replica.Log.Size(), int64(256<<10))
		replica.CheckState(t, model)
	})
}

func newCleanedReplica(t *testing.T) (*storetest.Replica, *storetest.Model) {
	model, replica := storetest.NewModel(1, 200, 1500), newReplica(t, store.Options{RetentionBytes: 100 << 10})
	model.Generate(80)
	replica.CatchUp(t, model)
	require.NoError(t, replica.Maintain(t.Context()))
	require.Positive(t, replica.GetStatistics().RelocatedValueBytes)
	return replica, model
}

func flipBit(t *testing.T, fileSystem vfs.FS, path string, offset int) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content := make([]byte, 1)
	_, err = file.ReadAt(content, int64(offset))
	require.NoError(t, err)
	content[0] ^= 1 << (offset % 8)
	_, err = file.WriteAt(content, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamageToAnyStoreFileIsDetectedAndNeverServed(t *testing.T) {
	t.Parallel()
	replica, model := newCleanedReplica(t)
	original := replica.Options.FS.(*vfs.MemFS)
	require.NoError(t, replica.Close())
	names, err := original.List("data/state")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(names), 3)
	for _, name := range names {
		path := "data/state/" + name
		content, err := disk.ReadFile(original, path)
		require.NoError(t, err)
		damages := []func(vfs.FS){
			func(fileSystem vfs.FS) { require.NoError(t, fileSystem.Remove(path)) },
			func(fileSystem vfs.FS) {
				require.NoError(t, disk.ReplaceFile(fileSystem, path, content[:len(content)/2]))
			},
		}
		for offset := range content {
			if offset < 8 || offset >= len(content)-8 || offset%(1+len(content)/20) == 0 {
				damages = append(damages, func(fileSystem vfs.FS) { flipBit(t, fileSystem, path, offset) })
			}
		}
		for index, damage := range damages {
			replica.Options.FS = original.CrashClone(vfs.CrashCloneCfg{})
			damage(replica.Options.FS)
			err := replica.Open()
			if err == nil {
				if err = replica.CheckScan(t, model, nil, nil, store.Query{}); err == nil {
					err = replica.Scrub(t.Context())
				}
				require.ErrorIs(t, replica.Err(), store.ErrCorrupt)
			}
			require.ErrorIs(t, err, store.ErrCorrupt, "damage %d to %s", index, path)
			_ = replica.Close()
		}
	}
}

func TestBackgroundScrubFindsDamageThatNobodyReads(t *testing.T) {
	for _, directory := range []string{"data/state", "data/log"} {
		runInBubble(t, func(t *testing.T) {
			replica, _ := newCleanedReplica(t)
			time.Sleep(time.Minute)
			names, err := replica.Options.FS.List(directory)
			require.NoError(t, err)
			oldest := slices.Min(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "0") }))
			flipBit(t, replica.Options.FS, directory+"/"+oldest, 9000)
			select {
			case <-replica.Failed():
				require.ErrorIs(t, replica.Err(), store.ErrCorrupt)
			case <-time.After(2 * time.Hour):
				t.Fatalf("damage to %s/%s was not found", directory, oldest)
			}
		})
	}
}

func TestBackgroundWorkInADeletedDirectoryLeavesTheStoreReadable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		replica, model := newCleanedReplica(t)
		require.NoError(t, replica.Options.FS.RemoveAll("data"))
		require.ErrorIs(t, replica.Scrub(t.Context()), disk.ErrDetached)
		require.ErrorIs(t, replica.Maintain(t.Context()), disk.ErrDetached)
		time.Sleep(2 * time.Hour)
		require.NoError(t, replica.Err())
		require.NoError(t, replica.CheckScan(t, model, nil, nil, store.Query{}))
	})
}

func TestOpenRejectsALogThatEndsBeforeTheCheckpoint(t *testing.T) {
	replica, _ := newCleanedReplica(t)
	require.NoError(t, replica.Close())
	require.NoError(t, replica.Options.FS.RemoveAll("data/log"))
	require.ErrorIs(t, replica.Open(), store.ErrCorrupt)
}
