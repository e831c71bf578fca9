package outbox

import (
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// openWithFaults restarts the store on a disk whose operations fail with the result of inject.
func (f *fixture) openWithFaults(inject func(errorfs.Op) error) {
	options := f.store.options
	options.FS = errorfs.Wrap(f.disk, errorfs.InjectorFunc(inject))
	var err error
	f.store, err = OpenStore(options)
	require.NoError(f.t, err)
	f.uploader.config.Store = f.store
}

func (f *fixture) listFiles(suffix string) []string {
	names, err := f.disk.List(outboxDirectory)
	require.NoError(f.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func (f *fixture) readFile(name string) []byte {
	content, err := disk.ReadFile(f.disk, outboxDirectory+"/"+name)
	require.NoError(f.t, err)
	return content
}

func (f *fixture) writeFile(name string, content []byte) {
	require.NoError(f.t, disk.CreateDirectory(f.disk, outboxDirectory))
	require.NoError(f.t, disk.ReplaceFile(f.disk, outboxDirectory+"/"+name, content))
}

// queueLarge queues writes of which two fill a segment.
func (f *fixture) queueLarge(count int) (values []string) {
	for index := range count {
		values = append(values, fmt.Sprint(index, strings.Repeat(" ", 500)))
	}
	f.mustQueue(values...)
	return values
}

func (f *fixture) requireUnknown(expectedIDs ...string) {
	f.t.Helper()
	var ids []string
	for _, entry := range f.listEntries() {
		require.Equal(f.t, protocol.CodeUnknownOutcome, entry.Refusal.Code)
		ids = append(ids, entry.GetPosition(0).String())
	}
	require.Equal(f.t, expectedIDs, ids)
	require.EqualValues(f.t, len(ids), f.getStatus().RejectedCount)
}

func TestOutboxThatIsMovedIntoARunningLeafIsUploaded(t *testing.T) {
	old, f := newFixture(t), newFixture(t)
	old.mustQueue("offline")
	for _, name := range old.listFiles("") {
		f.writeFile(name, old.readFile(name))
	}
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(f.queue(makeAppend(grantedTopic, "refused"))))
	require.NoError(t, f.store.Close())
	f.restart()
	f.mustQueue("later")
	f.drain()
	require.Equal(t, []string{"offline", "later"}, f.applied)
}

func TestSegmentBelowTheProgressOfAnotherDirectoryIsRejected(t *testing.T) {
	for _, restartCount := range []int{0, 1} { // the own epoch has the same number, or a higher one
		old, f := newFixture(t), newFixture(t)
		old.mustQueue("first", "second", "third")
		for range restartCount + 1 {
			f.restart()
			f.mustQueue("own")
			f.drain()
			require.NoError(t, f.store.Close())
		}
		f.writeFile("1.1.queue", old.readFile("1.1.queue"))
		for range 2 {
			f.restart()
			f.drain()
			f.requireUnknown("1.1", "1.2", "1.3")
		}
		require.Equal(t, "second", getValue(&f.listEntries()[1]))
		require.Len(t, f.applied, restartCount+1)
	}
}

func TestWritesOfADeletedDirectoryAreRejected(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("lost")
	require.NoError(t, f.disk.RemoveAll(outboxDirectory))
	f.mustQueue("later")
	f.restart()
	f.drain()
	require.Equal(t, []string{"later"}, f.applied)
	f.requireUnknown("1.1")
}

func TestWriteIsNotConfirmedIfItsSegmentIsDeletedDuringItsSync(t *testing.T) {
	f := newFixture(t)
	f.openWithFaults(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, segmentSuffix) {
			return f.disk.Remove(operation.Path)
		}
		return nil
	})
	require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(f.queue(makeAppend(grantedTopic, "lost"))))
}

func TestMissingFirstSegmentsAreRejected(t *testing.T) {
	for name, test := range map[string]struct {
		removed, unknownIDs []string
		appliedCount        int
	}{
		"of the first epoch": {[]string{"1.1.queue"}, []string{"1.1", "1.2"}, 4},
		"of a later epoch":   {[]string{"2.1.queue"}, []string{"2.1", "2.2"}, 4},
		"all with a seal":    {[]string{"1.1.queue", "1.3.queue"}, []string{"1.1", "1.2", "1.3"}, 3},
		"all with no seal":   {[]string{"2.1.queue", "2.3.queue"}, []string{"2.1", "2.2", "2.3"}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.queueLarge(3)
			f.restart()
			f.queueLarge(3)
			for _, name := range test.removed {
				require.NoError(t, f.disk.Remove(outboxDirectory+"/"+name))
			}
			f.restart()
			f.drain()
			f.reboot()
			f.drain()
			f.requireUnknown(test.unknownIDs...)
			require.Len(t, f.applied, test.appliedCount)
		})
	}
}

func TestMissingSegmentThatReturnsIsUploadedOrListed(t *testing.T) {
	for _, isRejected := range []bool{false, true} {
		f := newFixture(t)
		values := f.queueLarge(3)
		content := f.readFile("1.1.queue")
		require.NoError(t, f.disk.Remove(outboxDirectory+"/1.1.queue"))
		f.restart()
		if isRejected {
			f.drain()
		}
		f.writeFile("1.1.queue", content)
		if !isRejected {
			_, err := f.uploader.UploadNext(t.Context())
			require.ErrorContains(t, err, "opened again")
		}
		f.restart()
		f.drain()
		if isRejected {
			require.Subset(t, f.listRefusals(), map[string]protocol.Code{
				values[0]: protocol.CodeUnknownOutcome, values[1]: protocol.CodeUnknownOutcome,
			})
			values = values[2:]
		}
		require.Equal(t, values, f.applied)
	}
}

func TestFlushAfterAFullDiskAndACrashCoversTheDeletedSegments(t *testing.T) {
	f := newFixture(t)
	f.queueLarge(4)
	f.openWithFaults(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})
	f.drain()
	require.Empty(t, f.listFiles(segmentSuffix))
	expected := f.getStatus().LogIndex
	f.reboot()
	require.Equal(t, map[string]protocol.Code{"": 0}, f.listRefusals(), "the missing writes are only pending")
	f.drain()
	require.Equal(t, expected, f.getStatus().LogIndex)
	f.requireUnknown()
	require.Len(t, f.applied, 4)
}

func TestDamagedSegmentIsKeptAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("victim", "intact")
	f.writeFile("1.1.queue", bytes.Replace(f.readFile("1.1.queue"), []byte("victim"), []byte("vicTim"), 1))
	f.restart()
	_, err := f.store.ReadUpload()
	require.NoError(t, err)
	f.requireRestartKeeps("vicTim")
}

func (f *fixture) requireRestartKeeps(content string) {
	f.restart()
	f.drain()
	require.Contains(f.t, string(f.readFile("1.1.damaged")), content)
}

func TestDamagedEndOfAnOutboxOfVersion3IsRejected(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("intact", "victim")
	content := f.readFile("1.1.queue")
	clear(content[len(content)-100:])
	f.writeFile("1.1.queue", content)
	require.NoError(t, f.disk.Remove(outboxDirectory+"/"+confirmedName))
	f.requireRestartKeeps("intact")
	f.requireUnknown("1.2")
}

func TestUnreadableSegmentIsDamagedOnlyIfTheDiskWorks(t *testing.T) {
	f := newFixture(t)
	values := f.queueLarge(3)
	failingSuffix := "none"
	f.openWithFaults(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && strings.HasSuffix(operation.Path, failingSuffix) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})
	failingSuffix = ""
	_, err := f.uploader.UploadNext(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	require.Zero(t, f.getStatus().RejectedCount)

	failingSuffix = "1.1.queue"
	f.drain()
	require.Equal(t, values[2:], f.applied)
	f.requireUnknown("1.1", "1.2")
	require.Equal(t, []string{"1.1.damaged"}, f.listFiles(damagedSuffix))
}

func TestConsecutiveRejectionsShareAFileAndAreDismissedOneByOne(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.queue(slices.Repeat([]*protocol.Txn{makeFailingAppend("refused")}, 100)...))
	f.drain()
	require.Less(t, f.getStatus().UsedBytes, int64(100*blockBytes/4))
	for _, sequence := range []uint64{1, 100, 50, 51, 49} {
		position := queued.Position{EpochNumber: 1, Sequence: sequence}
		require.NoError(t, f.store.Dismiss(position))
		f.reboot()
		require.Equal(t, protocol.CodeKeyNotFound, protocol.GetCode(f.store.Dismiss(position)))
	}
	require.Len(t, f.listEntries(), 95)
	require.Equal(t, map[string]protocol.Code{"refused": queued.CodeCompareFailed}, f.listRefusals())
	require.Equal(t, []string{"1.2-48.rejected", "1.52-99.rejected"}, f.listFiles(rejectedSuffix))
}

func TestUploadsWaitWhileScatteredRejectionsExceedTheLimit(t *testing.T) {
	f := newFixture(t)
	f.limitBytes = 1 << 20
	f.restart()
	const pairsPerBatch = queued.MaxBatchWrites / 2
	pair := []*protocol.Txn{makeFailingAppend("refused"), makeAppend(grantedTopic, "applied")}
	for range maxUncheckedRejections/pairsPerBatch + 1 {
		require.NoError(t, f.queue(slices.Repeat(pair, pairsPerBatch)...))
	}
	var err error
	for err == nil && f.getStatus().PendingCount > 0 {
		_, err = f.uploader.UploadNext(t.Context())
	}
	require.ErrorContains(t, err, "until others are dismissed")
	for _, entry := range f.listEntries()[:pairsPerBatch] {
		require.NoError(t, f.store.Dismiss(entry.GetPosition(0)))
	}
	f.drain()
	require.Len(t, f.applied, maxUncheckedRejections+pairsPerBatch)
	require.EqualValues(t, maxUncheckedRejections, f.getStatus().RejectedCount)
}

func TestExportMarksEachWriteThatMayHaveApplied(t *testing.T) {
	const path = diskRoot + "/unsent"
	f := newFixture(t)
	requireExport := func(pattern string) {
		t.Helper()
		_, err := f.store.Export(path)
		require.NoError(t, err)
		content, err := disk.ReadFile(vfs.FS(f.disk), path)
		require.NoError(t, err)
		require.Regexp(t, pattern, string(content))
	}
	f.mustQueue("first")
	f.reboot()
	requireExport(`^.*"pending".*"first".*\n$`)

	f.store.options.ExportPath, f.losesReply = path, true
	_, err := f.uploader.UploadNext(t.Context())
	require.ErrorIs(t, err, errInjected)
	f.reboot()
	_, err = f.disk.Stat(path)
	require.ErrorIs(t, err, fs.ErrNotExist, "the export lists a write that has applied since")
	f.mustQueue("second")
	f.reboot()
	requireExport(`^.*"unknown".*"first".*\n.*"pending".*"second".*\n$`)
}

func TestAppendAfterCloseIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.store.Close())
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(f.queue(makeAppend(grantedTopic, "late"))))
}

func TestShortWindowCannotBeQueued(t *testing.T) {
	require.ErrorContains(t, checkRequestName("peerlog:window:30s:scan"), "UUIDv7")
	require.NoError(t, checkRequestName("peerlog:window:24h:scan"))
}
