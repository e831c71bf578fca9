package backup

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// createDamagedHistory returns a disk with 20 events in one history segment, of which event-10 is damaged.
// The disk has no space for another history segment.
func createDamagedHistory(t *testing.T) vfs.FS {
	fileSystem, source := vfs.NewMem(), openMemoryReplica(t)
	appendEvents(t, source, 20, nil)
	replica, err := OpenReplica(fileSystem, "/log", "/state")
	require.NoError(t, err)
	entries, err := source.Log.Read(1, 20, logReadBytes)
	require.NoError(t, err)
	require.NoError(t, replica.copySnapshotAndEvents(t.Context(), source, func(add func(wal.Entry) error) error {
		for _, entry := range entries { // one entry each, so that the segment has intact ones
			position := store.Position{RaftIndex: entry.Index, Term: entry.Term}
			require.NoError(t, source.exportEvents(t.Context(), entry.Index-1, position, add))
		}
		return nil
	}))
	require.NoError(t, replica.Close())
	names, err := fileSystem.List("/log")
	require.NoError(t, err)
	for _, name := range names {
		content, err := disk.ReadFile(fileSystem, "/log/"+name)
		require.NoError(t, err)
		damaged := bytes.ReplaceAll(content, []byte("event-10"), []byte("damaged!"))
		require.NoError(t, disk.ReplaceFile(fileSystem, "/log/"+name, damaged))
	}
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".history") {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestLocalBackupOnAFullDiskHasTheIntactEventsOfADamagedSegment(t *testing.T) {
	replica, err := OpenReplica(createDamagedHistory(t), "/log", "/state")
	require.NoError(t, err)
	defer replica.Close()
	position := replica.Store.Position()
	sequence := newEventSequence(position)
	require.NoError(t, (&eventExport{send: sequence.addEntry}).run(t.Context(), replica.Store, position))
	summary, err := sequence.finish()
	require.NoError(t, err)
	require.EqualValues(t, 19, summary.Count)
	require.Len(t, summary.Ranges, 2)

	failSend := func(wal.Entry) error { return syscall.EPIPE }
	require.ErrorIs(t, (&eventExport{send: failSend}).run(t.Context(), replica.Store, position), syscall.EPIPE)
}

func TestDamagedHistoryOnAFullDiskReportsTheLackOfSpace(t *testing.T) {
	replica, err := OpenReplica(createDamagedHistory(t), "/log", "/state")
	if err == nil { // either the opening or the copy finds the damage
		defer replica.Close()
		err = openMemoryReplica(t).CopyFrom(t.Context(), replica)
	}
	require.ErrorContains(t, err, "free disk space")
	require.NotContains(t, err.Error(), "delete")
}
