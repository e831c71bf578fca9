package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestMeterAllowsForTheGrowingLog(t *testing.T) {
	observe := func(seconds, linkRate, writeRate int64) (progress Progress) {
		var meter Meter
		for second := range seconds + 1 {
			sample := Progress{DoneBytes: linkRate * second, TotalBytes: 10_000, BacklogBytes: 1000, LoggedBytes: writeRate * second}
			progress = meter.Observe(time.Unix(second, 0), linkRate*second, sample)
		}
		return progress
	}
	require.Equal(t, Progress{DoneBytes: 2000, TotalBytes: 10_000, BacklogBytes: 1000, LoggedBytes: 1000, BytesPerSecond: 100, SecondsLeft: 180}, observe(20, 100, 50))
	require.False(t, observe(200, 100, 50).IsTooSlow, "the snapshot is larger than its estimate")
	require.False(t, observe(9, 100, 150).IsTooSlow)
	require.True(t, observe(10, 100, 150).IsTooSlow)
	require.Zero(t, observe(10, 100, 150).SecondsLeft)
}

func TestIdleHoldsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, err := wal.Open(wal.Options{FS: vfs.NewMem(), Directory: "log"})
		require.NoError(t, err)
		defer log.Close()
		var holds IdleHolds
		holds.Keep(identity.Key{1}, log.Hold(1))
		time.Sleep(ResumeTimeout / 2)
		holds.Keep(identity.Key{1}, log.Hold(2))
		time.Sleep(ResumeTimeout - time.Second)
		oldest, _ := log.GetOldestHold()
		require.EqualValues(t, 2, oldest)
		time.Sleep(2 * time.Second)
		_, isHeld := log.GetOldestHold()
		require.False(t, isHeld)

		holds.Keep(identity.Key{1}, log.Hold(3))
		holds.Close()
		_, isHeld = log.GetOldestHold()
		require.True(t, isHeld, "the log must stay held until the process ends")
	})
}
