package store_test

import (
	"math"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// historyReadFault fails the reads of the files whose names match a pattern. Everything else works.
type historyReadFault struct {
	vfs.FS
	pattern atomic.Value
}

func newHistoryReadFault(fileSystem vfs.FS) *historyReadFault {
	fault := &historyReadFault{}
	fault.pattern.Store("")
	fault.FS = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if matches, _ := path.Match(fault.pattern.Load().(string), fileSystem.PathBase(operation.Path)); isRead && matches {
			return syscall.EIO
		}
		return nil
	}))
	return fault
}

// formerLiveSegments matches the history that an install has kept, and no copied segment.
const formerLiveSegments = "0*.history"

func (r gappedReplica) requireOwnHistory() {
	r.t.Helper()
	for index := uint64(51); index <= 100; index++ {
		entries, _, err := r.ReadHistory(index, index, math.MaxInt)
		require.NoError(r.t, err)
		require.Equal(r.t, r.model.Entries[index-1:index], entries)
	}
}

func (r gappedReplica) hasFormerLiveSegment() bool {
	synctest.Wait() // for the remover
	names, err := r.LogOptions.FS.List(r.LogOptions.Directory)
	require.NoError(r.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		matches, _ := path.Match(formerLiveSegments, name)
		return matches
	})
}

func TestUnreadableHistoryReturnsAfterTheOutage(t *testing.T) {
	for name, duringOutage := range map[string]func(gappedReplica, vfs.FS){
		"nothing":      func(gappedReplica, vfs.FS) {},
		"restart":      func(r gappedReplica, fileSystem vfs.FS) { r.Reopen(r.t, fileSystem) },
		"partial copy": func(r gappedReplica, fileSystem vfs.FS) { r.copyRange(51, 53); r.Reopen(r.t, fileSystem) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newGappedReplica(t, 1)
				fault := newHistoryReadFault(cloneDisk(r.Replica))
				r.Reopen(t, fault)
				fault.pattern.Store(formerLiveSegments)
				require.NoError(t, r.Scrub(t.Context()))
				_, _, err := r.ReadHistory(51, 100, math.MaxInt)
				require.ErrorIs(t, err, wal.ErrGap)
				duringOutage(r, fault)
				time.Sleep(20 * time.Second)

				fault.pattern.Store("")
				time.Sleep(time.Minute)
				r.requireOwnHistory()
				require.False(t, r.hasFormerLiveSegment())
			})
		})
	}
}

func TestHistoryThatIsUnreadableAtTheStartStaysUntilItIsCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newGappedReplica(t, 1)
		fault := newHistoryReadFault(cloneDisk(r.Replica))
		fault.pattern.Store(formerLiveSegments)
		r.Reopen(t, fault)
		require.ErrorContains(t, r.RecoverUnreadableHistory(), "delete it to continue")
		require.True(t, r.hasFormerLiveSegment())
		r.copyRange(50, 100)
		time.Sleep(time.Minute)
		r.requireOwnHistory()
		require.False(t, r.hasFormerLiveSegment())
	})
}

func TestUnreadableHistoryManifestKeepsTheHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newGappedReplica(t, 1)
		fault := newHistoryReadFault(cloneDisk(r.Replica))
		options := r.LogOptions
		options.FS = fault
		fault.pattern.Store("history*")
		_, err := wal.Open(options)
		require.ErrorContains(t, err, "to continue without the history")
		require.NotErrorIs(t, err, syscall.EIO, "the node would give up its live log")

		fault.pattern.Store("history")
		r.Reopen(t, fault)
		r.requireOwnHistory()
	})
}

func TestOfflineReaderFailsOnUnreadableHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newGappedReplica(t, 1)
		fault := newHistoryReadFault(cloneDisk(r.Replica))
		r.LogOptions.FailsOnUnreadableHistory = true
		r.Reopen(t, fault)
		fault.pattern.Store(formerLiveSegments)
		_, _, err := r.ReadHistory(51, 100, math.MaxInt)
		require.ErrorContains(t, err, "delete it to continue")
		fault.pattern.Store("")
		r.requireOwnHistory()
	})
}

func TestUnreadableHistoryIsNotReportedAsCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newGappedReplica(t, 1)
		fault := newHistoryReadFault(cloneDisk(r.Replica))
		fault.pattern.Store(formerLiveSegments)
		r.Reopen(t, fault)
		logIndex := r.getBound(100).LogIndex
		_, err := r.FindRaftIndex(logIndex)
		require.ErrorIs(t, err, store.ErrBackfillPending)

		fault.pattern.Store("")
		time.Sleep(time.Minute)
		_, err = r.FindRaftIndex(logIndex)
		require.NoError(t, err)
	})
}
