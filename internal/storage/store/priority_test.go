package store_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// runWithSlowReads runs test on one core, with 1,000 values that take 0.1 ms each to read.
func runWithSlowReads(t *testing.T, options store.Options, test func(*testing.T, *storetest.Replica)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(50 * time.Microsecond) // once for the slot, and once for the block
			}
			return nil
		}))
		replica := newReplica(t, options)
		for number := range 1000 {
			require.NoError(t, commitChanges(replica, newPut(fmt.Sprint(number), generateValue())))
		}
		time.Sleep(500 * time.Millisecond)
		test(t, replica)
	})
}

func generateValue() []byte {
	value := make([]byte, 2<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

// startWrites overwrites one key after each interval, until stop is called.
func startWrites(t *testing.T, replica *storetest.Replica, interval time.Duration) (stop func()) {
	write := func() error { return commitChanges(replica, newPut("overwritten", generateValue())) }
	return startCommits(t, interval, write)
}

func startCommits(t *testing.T, interval time.Duration, commit func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			assert.NoError(t, commit())
			_ = syncutil.Sleep(ctx, interval)
		}
	})
	synctest.Wait()
	return func() {
		cancel()
		writer.Wait()
	}
}

func measureHash(t *testing.T, replica *storetest.Replica) time.Duration {
	startTime := time.Now()
	_, err := replica.ComputeHash(t.Context(), 0, membership.AllPrefixes)
	assert.NoError(t, err)
	return time.Since(startTime)
}

func measureBackup(t *testing.T, replica *storetest.Replica) time.Duration {
	startTime := time.Now()
	export, err := replica.OpenExport(nil, fullFilter)
	require.NoError(t, err)
	defer export.Close()
	export.RunInBackground()
	for err == nil {
		_, err = export.Next(t.Context())
	}
	assert.ErrorIs(t, err, io.EOF)
	return time.Since(startTime)
}

func TestHashAndBackupPauseOnlyBesideWrites(t *testing.T) {
	for _, measure := range []func(*testing.T, *storetest.Replica) time.Duration{measureHash, measureBackup} {
		runWithSlowReads(t, store.Options{}, func(t *testing.T, replica *storetest.Replica) {
			idleDuration := measure(t, replica)
			defer startWrites(t, replica, 100*time.Millisecond)()
			require.InEpsilon(t, 2*idleDuration, measure(t, replica), 0.1)
		})
	}
}

func TestHashDoesNotPauseBesideEntriesWithoutWrites(t *testing.T) {
	runWithSlowReads(t, store.Options{}, func(t *testing.T, replica *storetest.Replica) {
		idleDuration := measureHash(t, replica)
		defer startCommits(t, 100*time.Millisecond, func() error { return commitChanges(replica) })()
		require.InEpsilon(t, idleDuration, measureHash(t, replica), 0.1)
	})
}

func TestHashSpeedsUpBeforeItsIndexLeavesHistory(t *testing.T) {
	const historyChanges = 100
	runWithSlowReads(t, store.Options{HistoryChanges: historyChanges}, func(t *testing.T, replica *storetest.Replica) {
		// With all of its pauses, the hash would take twice as long as when idle.
		windowDuration := measureHash(t, replica) * 7 / 4
		defer startWrites(t, replica, windowDuration/(4*historyChanges))()
		require.Less(t, measureHash(t, replica), windowDuration)
	})
}

func TestCleaningPausesUntilLogHasTakenItsSlack(t *testing.T) {
	// measureCleaning returns the time for each copied byte in the first round under retentionBytes.
	measureCleaning := func(retentionBytes int64) (secondsPerByte float64) {
		runWithSlowReads(t, store.Options{}, func(t *testing.T, replica *storetest.Replica) {
			replica.Options.RetentionBytes = retentionBytes
			replica.Reopen(t, replica.Options.FS)
			defer startWrites(t, replica, 100*time.Millisecond)()
			time.Sleep(200 * time.Millisecond) // the priority is measured, and the first round has not started
			startTime := time.Now()
			require.NoError(t, replica.Maintain(t.Context()))
			secondsPerByte = time.Since(startTime).Seconds() / float64(replica.GetStatistics().RelocatedValueBytes)
		})
		return secondsPerByte
	}
	// The log has about 2.2 MiB.
	relaxed, overdue := measureCleaning(2<<20), measureCleaning(1<<20)
	require.Greater(t, relaxed/overdue, 2.0)
}
