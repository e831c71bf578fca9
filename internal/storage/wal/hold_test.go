package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A hold that took the mutex would deadlock here.
func TestHoldsDoNotTakeTheMutexOfAppendsAndReads(t *testing.T) {
	log, err := Open(Options{FS: vfs.NewMem(), Directory: "log"})
	require.NoError(t, err)
	defer log.Close()
	log.mutex.RLock()
	defer log.mutex.RUnlock()

	hold := log.Hold(3)
	hold.Advance(5)
	index, isHeld := log.GetOldestHold()
	require.True(t, isHeld)
	require.EqualValues(t, 5, index)

	hold.Release()
	hold.Advance(6)
	_, isHeld = log.GetOldestHold()
	require.False(t, isHeld)
}
