package outbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/storage/disk"
)

func TestFullOutboxRefusesNewWritesUntilItHasRoom(t *testing.T) {
	f := newFixture(t)
	f.limitBytes = 10_000
	f.restart()
	large := makeAppend(grantedTopic, strings.Repeat("x", 4000))
	require.NoError(t, f.queue(makeFailingAppend(strings.Repeat("y", 4000))))
	require.NoError(t, f.queue(large))
	require.Equal(t, protocol.CodeQuotaExceeded, protocol.GetCode(f.queue(large)))

	f.drain()
	require.NoError(t, f.queue(large), "the space of an applied write is free")
	require.Equal(t, protocol.CodeQuotaExceeded, protocol.GetCode(f.queue(large)), "a rejected write takes space")
	require.NoError(t, f.store.Dismiss(f.listEntries()[0].GetPosition(0)))
	require.NoError(t, f.queue(large))
	f.drain()
	require.Len(t, f.applied, 3)
}

func TestRefusalForSpaceWaitsInOrder(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("first", "second")
	f.evaluator.RefuseGrowth(protocol.NewDiskFullError("voter"))
	_, err := f.uploader.UploadNext(t.Context())
	require.ErrorContains(t, err, "nearly full")
	require.Equal(t, map[string]protocol.Code{"first": 0, "second": 0}, f.listRefusals())
	f.evaluator.RefuseGrowth(nil)
	f.drain()
	require.Equal(t, []string{"first", "second"}, f.applied)
}

func TestEachRefusalSurvivesLostReplies(t *testing.T) {
	f := newFixture(t)
	expected := map[string]protocol.Code{}
	var txns []*protocol.Txn
	for index := range 100 { // more alternations than a mark has ranges
		value := fmt.Sprint(index)
		txns = append(txns, makeFailingAppend(value), makeAppend(grantedTopic, "applied"))
		expected[value] = queued.CodeCompareFailed
	}
	require.NoError(t, f.queue(txns...))
	for f.getStatus().PendingCount > 0 {
		for _, f.losesReply = range []bool{true, true, false} {
			_, _ = f.uploader.UploadNext(t.Context())
		}
	}
	require.Equal(t, expected, f.listRefusals())
	require.Len(t, f.applied, 100)
}

// rebootAndUpload makes the cluster forget the marks of the earlier epochs.
func (f *fixture) rebootAndUpload(epochCount int) {
	for range epochCount {
		f.reboot()
		f.mustQueue("filler")
		f.drain()
	}
	f.applied = nil
}

func TestCopyThatIsOlderThanEveryMarkRepeatsNothingAndTakesNewWrites(t *testing.T) {
	f := newFixture(t)
	f.mustQueue("old")
	copied := f.copyDisk()
	f.rebootAndUpload(70)

	f.replaceDisk(copied)
	f.mustQueue("new")
	f.drain()
	require.Equal(t, []string{"new"}, f.applied)
	require.Equal(t, map[string]protocol.Code{"old": protocol.CodeUnknownOutcome}, f.listRefusals())

	f.nowUnixMilli = 0
	f.mustQueue("with a reset clock")
	f.drain()
	require.Equal(t, []string{"new", "with a reset clock"}, f.applied, "the cluster has issued a higher epoch number")
}

func TestManyOfflineRebootsWithAResetClockLoseNothing(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for index := range 150 {
		f.reboot()
		f.nowUnixMilli = 0
		expected = append(expected, fmt.Sprint(index))
		f.mustQueue(expected[index])
	}
	f.drain()
	require.Equal(t, expected, f.applied)
}

func TestDamagedWriteIsReportedAndBlocksNothing(t *testing.T) {
	for name, test := range map[string]struct {
		values []string
		stop   func(*fixture)
	}{
		"between others":         {values: []string{"before", "victim", "after"}, stop: func(*fixture) {}},
		"last before a crash":    {values: []string{"before", "victim"}, stop: func(*fixture) {}},
		"only before a crash":    {values: []string{"victim"}, stop: func(*fixture) {}},
		"last before a reboot":   {values: []string{"before", "victim"}, stop: (*fixture).reboot},
		"last before a shutdown": {values: []string{"victim"}, stop: func(f *fixture) { _ = f.store.Close() }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustQueue(test.values...)
			first := f.listEntries()[0].GetPosition(0)
			test.stop(f)
			path := outboxDirectory + "/" + makeFileName(first, segmentSuffix)
			content, err := disk.ReadFile(f.content, path)
			require.NoError(t, err)
			damaged := bytes.Replace(content, []byte("victim"), []byte("vicTim"), 1)
			require.NoError(t, disk.ReplaceFile(f.disk, path, damaged))

			f.reboot()
			f.mustQueue("next epoch")
			f.drain()
			intact := slices.DeleteFunc(test.values, func(value string) bool { return value == "victim" })
			require.Equal(t, append(intact, "next epoch"), f.applied)
			require.Equal(t, map[string]protocol.Code{"": protocol.CodeUnknownOutcome}, f.listRefusals())
			_, err = f.content.Stat(outboxDirectory + "/" + makeFileName(first, damagedSuffix))
			require.NoError(t, err, "the segment is kept")
		})
	}
}

func TestEmptyOutboxCreatesNoFile(t *testing.T) {
	f := newFixture(t)
	f.failsAfter = 1
	require.NoError(t, f.store.SaveProgress())
	require.NoError(t, f.store.Close())
	require.False(t, f.isFailing)
}

func TestExportHasThePendingAndTheRejectedWrites(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.queue(makeFailingAppend("refused"), makeAppend(grantedTopic, "applied")))
	f.drain()
	f.mustQueue("\xff")
	path := diskRoot + "/unsent"
	writeCount, err := f.store.Export(path)
	require.NoError(t, err)
	require.EqualValues(t, 2, writeCount)
	content, err := disk.ReadFile(vfs.FS(f.disk), path)
	require.NoError(t, err)
	require.Equal(t, `{"id":"1.1","state":"rejected","writer":"truck-app","queued_at":"2027-01-15T08:00:00.001Z",`+
		`"error":"compare failed","txn":{"if":[{"key":"truck/missing","relation":"=","version":1}],`+
		`"then":[{"key":"truck/scan","op":"append","value":"refused"}]}}`+"\n"+
		`{"id":"1.3","state":"pending","writer":"truck-app","queued_at":"2027-01-15T08:00:00.003Z",`+
		`"txn":{"then":[{"key":"truck/scan","op":"append","value_base64":"/w=="}]}}`+"\n", string(content))
}

func TestDrainedOutboxSendsNothingAndTouchesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.mustQueue("only")
		go f.uploader.Run(ctx)
		time.Sleep(2 * progressInterval)
		synctest.Wait()
		require.Equal(t, []string{"only"}, f.applied)

		f.failsAfter = 1
		time.Sleep(time.Hour)
		synctest.Wait()
		require.False(t, f.isFailing)
		require.Len(t, f.uploads, 1)
	})
}

func TestLeafSignsItsOwnWritesAgainAfterItsKeyRotation(t *testing.T) {
	f, keyFile := newFixture(t), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, leafKey.Save(keyFile))
	rotation, err := identity.BeginKeyRotation(keyFile)
	require.NoError(t, err)
	require.NoError(t, rotation.Commit())
	rotated, err := identity.LoadPrivateKey(keyFile)
	require.NoError(t, err)
	f.mustQueue("of the caller")
	f.signer = queued.NewSigner(leafKey)
	f.mustQueue("of the leaf")

	var uploaded queued.Batch
	f.uploader.config.LeafKey = rotated
	f.uploader.config.Upload = func(_ context.Context, upload []byte) (_ []byte, err error) {
		_, uploaded, err = queued.DecodeUpload(upload)
		return nil, errors.Join(err, errInjected)
	}
	_, err = f.uploader.UploadNext(t.Context())
	require.ErrorIs(t, err, errInjected)
	require.Equal(t, f.listEntries()[1].GetPosition(0), uploaded.GetPosition(1))
	require.Equal(t, []bool{true, true}, uploaded.Verify())
	require.Equal(t, callerKey.Public(), uploaded.Writes[0].Signer)
	require.Equal(t, rotated.Public(), uploaded.Writes[1].Signer)
}
