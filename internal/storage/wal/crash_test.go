package wal

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

var errCrashed = errors.New("simulated crash")

var seedCount = flag.Uint64("seeds", 6, "number of random workloads in each crash test")

// crashingDisk runs a workload on a disk whose operations fail from a chosen one on.
type crashingDisk struct {
	*workload
	t            *testing.T
	description  string
	logOptions   Options
	diskOptions  faultfs.Options
	fileSystem   *faultfs.FS
	remaining    atomic.Int64 // operations before the fault
	failsOneSync bool         // the fault is one failed sync instead of a crash
}

const unlimitedOperations = 1 << 60

func newCrashingDisk(t *testing.T, seed uint64, operationCount int) *crashingDisk {
	d := &crashingDisk{workload: newWorkload(seed), t: t, description: fmt.Sprintf("seed %d, fault at operation %d", seed, operationCount)}
	d.logOptions = Options{Directory: testDirectory, SegmentBytes: 4 << 10 << (seed % 3), Sparse: seed%2 == 1, CacheBytes: -1}
	d.diskOptions = faultfs.Options{FS: vfs.NewMem(), Root: "/data", Seed: seed<<32 + uint64(operationCount)<<8, CacheFailedPages: operationCount%4 > 0,
		BeforeOperation: func(operation faultfs.Operation, _ string) error {
			if !d.failsOneSync {
				if d.remaining.Add(-1) < 0 {
					return errCrashed
				}
			} else if operation == faultfs.OperationSync && d.remaining.Add(-1) == -1 {
				return faultfs.FailNextSync(d.diskOptions)
			}
			return nil
		}}
	d.cyclePower()
	return d
}

func (d *crashingDisk) cyclePower() {
	if d.fileSystem != nil {
		require.NoError(d.t, d.fileSystem.Close())
	}
	d.diskOptions.Seed++
	var err error
	d.fileSystem, err = faultfs.New(d.diskOptions)
	require.NoError(d.t, err)
	d.logOptions.FS = d.fileSystem
}

// run opens and verifies the log, runs up to stepCount steps, and ends as a killed
// process does. It reports whether it reached the fault.
func (d *crashingDisk) run(stepCount, operationCount int) bool {
	d.remaining.Store(int64(operationCount))
	log, err := Open(d.logOptions)
	if err == nil {
		d.resume(d.t, log, d.description)
		for step := 0; step < stepCount && err == nil; step++ {
			if err = d.runStep(); step%2 == 0 {
				synctest.Wait() // lets the background operations run between steps too
			}
		}
		if err != nil {
			require.Equal(d.t, err, log.Sync(), d.description)
			require.Equal(d.t, err, log.Append(nil, HardState{Term: 1}), d.description)
		}
		require.NoError(d.t, log.releaseResources())
	}
	if err != nil && !errors.Is(err, errCrashed) {
		require.ErrorIs(d.t, err, syscall.EIO, d.description)
	}
	return d.remaining.Load() < 0
}

// forEachFault calls run with operation counts 0, 1, ... until it misses its fault.
func forEachFault(t *testing.T, seedCount uint64, run func(d *crashingDisk, operationCount int) bool) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				operationCount := 0
				for run(newCrashingDisk(t, seed, operationCount), operationCount) {
					operationCount++
				}
				require.Greater(t, operationCount, 5)
				t.Logf("%d fault positions", operationCount)
			})
		})
	}
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	forEachFault(t, *seedCount, func(d *crashingDisk, operationCount int) bool {
		hasCrashed := d.run(30, operationCount)
		if operationCount%3 > 0 { // otherwise only the process ends, and the power fails during or after recovery
			d.cyclePower()
		}
		d.run(2, d.random.IntN(12))
		d.cyclePower()
		d.run(4, unlimitedOperations)
		d.cyclePower()
		d.run(0, unlimitedOperations)
		return hasCrashed
	})
}

func TestReopenAfterEveryFailedSyncSurvivesPowerLoss(t *testing.T) {
	forEachFault(t, *seedCount, func(d *crashingDisk, operationCount int) bool {
		d.failsOneSync = true
		hasFailed := d.run(40, operationCount)
		d.run(0, d.random.IntN(3)) // the recovery's own sync may fail too
		d.run(4, unlimitedOperations)
		d.cyclePower()
		for d.log = nil; d.log == nil; { // a failure that no sync has taken yet fails one Open
			d.run(0, unlimitedOperations)
		}
		return hasFailed
	})
}

// If the sync that erases a torn tail fails, the tail is gone from the page cache
// only. The next recovery must erase it again.
func TestTornTailIsErasedAfterFailedRecovery(t *testing.T) {
	for seed := range 20 {
		d := newCrashingDisk(t, 2, 1+4*seed)
		d.remaining.Store(unlimitedOperations)
		log := openLog(t, d.logOptions)
		require.NoError(t, log.Append([]Entry{generateEntry(1, 1, 5000)}, HardState{}))
		require.NoError(t, log.releaseResources())
		d.cyclePower()
		require.NoError(t, d.fileSystem.FailNextSync())
		_, err := Open(d.logOptions)
		require.ErrorIs(t, err, syscall.EIO)

		log = openLog(t, d.logOptions)
		require.NoError(t, log.Close())
		d.cyclePower()
		require.True(t, isZero(readImage(t, d.fileSystem, testDirectory)[filepath.Base(log.writer.path)][log.writer.offset:]))
	}
}

func newLossyDisk(t *testing.T) (*crashingDisk, *Log) {
	d := newCrashingDisk(t, 0, 0)
	d.diskOptions.LoseAll = true
	d.remaining.Store(unlimitedOperations)
	return d, openLog(t, d.logOptions)
}

func TestCompactionAfterUnsyncedReplacementSurvivesPowerLoss(t *testing.T) {
	d, log := newLossyDisk(t)
	appendEntries(t, log, 1, 3, 1200) // entry 3 starts the second segment
	require.NoError(t, log.Append([]Entry{generateEntry(2, 2, 10)}, HardState{}))
	require.NoError(t, log.Compact(1))
	require.NoError(t, log.releaseResources())
	d.cyclePower()
	actual, err := readModel(openLog(t, d.logOptions))
	require.NoError(t, err)
	require.Equal(t, model{entryID{1, 1}, []Entry{generateEntry(2, 2, 10)}, HardState{Commit: 1}}, actual)
}

// The process dies at each operation of a Reset, and the next one must not build on
// a manifest whose rename is unsynced.
func TestEntriesAfterInterruptedResetSurvivePowerLoss(t *testing.T) {
	for operationCount, isInterrupted := int64(0), true; isInterrupted; operationCount++ {
		d, log := newLossyDisk(t)
		d.remaining.Store(operationCount)
		isInterrupted = log.Reset(10, 1) != nil
		require.NoError(t, log.releaseResources())
		d.remaining.Store(unlimitedOperations)
		log = openLog(t, d.logOptions)
		lastIndex, _ := log.Last()
		appendEntries(t, log, lastIndex+1, lastIndex+1, 10)
		require.NoError(t, log.releaseResources())
		d.cyclePower()
		requireEntries(t, openLog(t, d.logOptions), lastIndex+1, lastIndex+1, 10)
	}
}

// Pebble's simulator is an independent check of the one in faultfs.
func TestRecoveryFromPebbleCrashClones(t *testing.T) {
	for seed := range *seedCount {
		fileSystem, w, random := vfs.NewCrashableMem(), newWorkload(seed), rand.New(rand.NewPCG(seed, 1))
		options := Options{FS: fileSystem, SegmentBytes: 32 << 10, Sparse: seed%2 == 1}
		w.log = openLog(t, options)
		for step := range 300 {
			require.NoError(t, w.runStep())
			if step%5 == 0 {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
				require.NoError(t, w.log.Close())
				options.FS = fileSystem
				w.resume(t, openLog(t, options), fmt.Sprintf("seed %d, step %d", seed, step))
			}
		}
	}
}

func TestFullDiskLatchesAndHealsOnReopen(t *testing.T) {
	root := filepath.Join(t.TempDir(), "data")
	fileSystem, err := faultfs.New(faultfs.Options{Root: root})
	require.NoError(t, err)
	options := Options{FS: fileSystem, Directory: filepath.Join(root, "log")}
	log := openLog(t, options)
	appendEntries(t, log, 1, 3, 100)
	require.NoError(t, fileSystem.SetFaults(faultfs.Faults{IsFull: true}))
	require.ErrorIs(t, log.Append([]Entry{generateEntry(4, 1, 100)}, HardState{}), syscall.ENOSPC)
	require.NoError(t, fileSystem.SetFaults(faultfs.Faults{}))
	<-log.Failed()
	require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
	require.ErrorIs(t, log.Compact(3), syscall.ENOSPC)
	require.ErrorIs(t, log.Reset(9, 1), syscall.ENOSPC)
	requireEntries(t, log, 1, 3, 100)
	require.ErrorIs(t, log.Close(), syscall.ENOSPC)

	log = openLog(t, options)
	appendEntries(t, log, 4, 5, 100)
	requireEntries(t, log, 1, 5, 100)
}

func TestReadersDoNotWaitForStalledSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, err := faultfs.New(faultfs.Options{FS: vfs.NewMem(), Root: "/data"})
		require.NoError(t, err)
		log := openLog(t, Options{FS: fileSystem, CacheBytes: -1})
		require.NoError(t, log.Append([]Entry{generateEntry(1, 1, 100)}, HardState{}))
		require.NoError(t, fileSystem.SetFaults(faultfs.Faults{StallSyncs: true}))
		result := make(chan error, 1)
		go func() { result <- log.Sync() }()
		synctest.Wait()
		requireEntries(t, log, 1, 1, 100)
		log.Hold(0).Release()
		require.NoError(t, log.Compact(1))
		require.Empty(t, result)
		require.NoError(t, fileSystem.SetFaults(faultfs.Faults{}))
		require.NoError(t, <-result)
	})
}
