package store_test

import (
	"sort"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// sharedDisk reports the free space that other programs leave.
type sharedDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

func TestLogThatAFullDiskDroppedIsCopiedAgain(t *testing.T) {
	r := newGappedReplica(t, 1)
	r.copyRange(100, 200)
	disk := &sharedDisk{FS: r.Options.FS}
	r.Reopen(t, disk)
	r.EnableBackfill(true)
	require.NoError(t, r.Maintain(t.Context()))
	require.Greater(t, r.ListRanges()[0].AfterIndex, uint64(100))
	require.Empty(t, r.listGaps())

	changed := r.HistoryChanged()
	disk.freeBytes.Store(1 << 30)
	require.NoError(t, r.Maintain(t.Context()))
	require.Len(t, r.listGaps(), 1)
	select {
	case <-changed:
	default:
		require.Fail(t, "the new gap was not announced")
	}
}

func TestFollowerCopiesItsDroppedLogBackToItsJoinIndex(t *testing.T) {
	r := newGappedReplica(t, 1)
	r.copyRange(100, 200)
	disk := &sharedDisk{FS: r.Options.FS}
	r.Reopen(t, disk)
	r.EnableBackfill(false)
	r.SetJoinIndex(50)
	require.NoError(t, r.Maintain(t.Context()))
	require.Empty(t, r.listGaps())

	disk.freeBytes.Store(1 << 30)
	require.NoError(t, r.Maintain(t.Context()))
	gaps := r.listGaps()
	require.Len(t, gaps, 1)
	require.EqualValues(t, 50, gaps[0].After.RaftIndex)
	require.Zero(t, gaps[0].After.LogIndex)
	r.copyRange(50, gaps[0].Through.RaftIndex)
	require.Empty(t, r.listGaps())
}

func TestGapThatASmallGainOfFreeSpaceOpensIsAnnounced(t *testing.T) {
	for role, copiesOldest := range map[string]bool{"voter": true, "follower": false} {
		t.Run(role, func(t *testing.T) {
			// No background round drops history during the search.
			synctest.Test(t, func(t *testing.T) { checkSmallGainIsAnnounced(t, copiesOldest) })
		})
	}
}

func checkSmallGainIsAnnounced(t *testing.T, copiesOldest bool) {
	r := newGappedReplica(t, 1)
	r.copyRange(100, 200)
	disk := &sharedDisk{FS: r.Options.FS}
	disk.freeBytes.Store(1 << 30)
	r.Reopen(t, disk)
	r.EnableBackfill(copiesOldest)
	r.SetJoinIndex(20) // below the start of the log
	require.NoError(t, r.Maintain(t.Context()))
	minFreeBytes := sort.Search(1<<30, func(freeBytes int) bool {
		disk.freeBytes.Store(uint64(freeBytes))
		return len(r.listGaps()) > 0
	})
	disk.freeBytes.Store(uint64(minFreeBytes - 1))
	require.NoError(t, r.Maintain(t.Context()))
	require.Empty(t, r.listGaps())

	changed := r.HistoryChanged()
	disk.freeBytes.Store(uint64(minFreeBytes))
	require.NoError(t, r.Maintain(t.Context()))
	select {
	case <-changed:
	default:
		require.Fail(t, "the new gap was not announced")
	}
	require.Len(t, r.listGaps(), 1)
}
