package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/storage/objectstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// fixture is an archive and the log of its cluster, in which the entry at Raft index N has the log index N+1.
type fixture struct {
	t         *testing.T
	directory string
	archive   *Archive
	entries   []backup.LogEntry
	// floorIndex is the last Raft index that the source no longer has.
	floorIndex uint64
	config     Config
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, directory: t.TempDir()}
	store, err := objectstore.Open("file:///"+strings.TrimPrefix(filepath.ToSlash(f.directory), "/"), nil)
	require.NoError(t, err)
	f.archive = New(store)
	f.config = Config{
		ClusterID: identity.ClusterID{1}, Interval: time.Second, StopsWhenCurrent: true,
		Logger:      slog.New(slog.DiscardHandler),
		ListSources: func(context.Context) ([]Source, error) { return []Source{{FollowLog: f.followLog}}, nil },
	}
	return f
}

func (f *fixture) appendEvents(unixMillis ...int64) {
	for _, millis := range unixMillis {
		logIndex := uint64(len(f.entries) + 2)
		event := record.KeyValue{Key: []byte("topic"), Value: fmt.Append(nil, logIndex), ModIndex: logIndex}
		batch := record.Batch{
			BaseLogIndex: logIndex - 1, LastLogIndex: logIndex,
			Changes: []record.Change{{Kind: record.KindEvent, KeyValue: event}},
		}
		stamp := record.Stamp{Writer: "writer", UnixMillis: millis}
		batch.AddAttribution(record.Attribution{{Stamp: stamp, LastIndex: logIndex, ClockRunBase: logIndex - 1}})
		f.entries = append(f.entries, backup.LogEntry{Entry: wal.Entry{Index: logIndex - 1, Term: 1, Data: batch.Encode()}})
	}
}

func (f *fixture) followLog(ctx context.Context, request backup.LogRequest, receiver backup.LogReceiver) error {
	for _, entry := range f.entries[max(request.AfterIndex, f.floorIndex):] {
		if err := receiver.AddEntry(entry); err != nil {
			return err
		}
	}
	return errors.Join(receiver.MarkCurrent(), ctx.Err(), errors.New("the connection has ended"))
}

// addSegment appends an event for each time, and archives the log.
func (f *fixture) addSegment(unixMillis ...int64) {
	f.appendEvents(unixMillis...)
	_, err := f.archive.Run(f.t.Context(), f.config)
	require.NoError(f.t, err)
}

func (f *fixture) getPath(afterIndex uint64) string {
	return filepath.Join(f.directory, getSegmentName(afterIndex))
}

func (f *fixture) read(request protocol.WatchRequest, untilUnixMillis int64) (logIndexes []uint64, err error) {
	request.KeyRange, request.IncludeEvents = protocol.NewPrefixRange(nil), true
	reader := EventReader{Archive: f.archive, UntilUnixMillis: untilUnixMillis, Note: func(string, ...any) {}}
	err = reader.Watch(f.t.Context(), &request, func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			require.Equal(f.t, fmt.Sprint(event.ModIndex), string(event.Value))
			if untilUnixMillis == 0 || event.Stamp.UnixMillis < untilUnixMillis {
				logIndexes = append(logIndexes, event.ModIndex)
			}
		}
		return nil
	})
	return logIndexes, err
}

func (f *fixture) requireRead(request protocol.WatchRequest, expected ...uint64) {
	f.t.Helper()
	logIndexes, err := f.read(request, 0)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, logIndexes)
}

func TestReadReportsEachMissingOrDamagedSegment(t *testing.T) {
	defects := map[string]func(path string) error{
		"missing":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 40) },
		"empty":     func(path string) error { return os.Truncate(path, 0) },
		"changed": func(path string) error {
			content, _ := os.ReadFile(path)
			content[len(content)-9] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	}
	for name, damage := range defects {
		for number := range uint64(3) {
			f := newFixture(t)
			f.addSegment(10, 20)
			f.addSegment(30, 40)
			f.addSegment(50, 60)
			require.NoError(t, damage(f.getPath(2*number)))
			firstLost := 2*number + 2
			for _, request := range []protocol.WatchRequest{
				{}, {StartIndex: firstLost + 1}, {SinceUnixMillis: int64(10 * firstLost)},
			} {
				_, err := f.read(request, 0)
				require.ErrorContains(t, err, getSegmentName(2*number), "%s %d %+v", name, number, request)
			}
			if number > 0 {
				f.requireRead(protocol.WatchRequest{EndIndex: 3}, 2, 3)
			}
			if number < 2 {
				f.requireRead(protocol.WatchRequest{StartIndex: 6}, 6, 7)
				f.requireRead(protocol.WatchRequest{SinceUnixMillis: 41}, 6, 7)
			}
		}
	}
}

func TestReadRefusesTheSegmentOfAnotherArchive(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	other.config.ClusterID = identity.ClusterID{2}
	for _, each := range []*fixture{f, other} {
		each.addSegment(10)
		each.addSegment(20)
	}
	require.NoError(t, os.Rename(other.getPath(0), f.getPath(0)))
	_, err := f.read(protocol.WatchRequest{}, 0)
	require.ErrorContains(t, err, "of another archive")
}

func TestArchiverCopiesLostLastSegmentsAgain(t *testing.T) {
	f := newFixture(t)
	f.addSegment(10)
	f.addSegment(20)
	require.NoError(t, os.Remove(f.getPath(1)))
	f.addSegment(30)
	require.NoError(t, os.Remove(filepath.Join(f.directory, headName)))
	f.addSegment(40)
	f.requireRead(protocol.WatchRequest{}, 2, 3, 4, 5)
}

func TestGapIsAnErrorForEachReadThatMayLackAnEvent(t *testing.T) {
	f := newFixture(t)
	f.floorIndex = 1
	f.addSegment(10, 20)
	f.requireRead(protocol.WatchRequest{}, 3) // the archive has started late
	f.floorIndex = 4
	f.addSegment(30, 40, 50, 60)
	for _, test := range []struct {
		request  protocol.WatchRequest
		expected GapError
	}{
		{protocol.WatchRequest{}, GapError{FirstIndex: 4, NextIndex: 6}},
		{protocol.WatchRequest{StartIndex: 1}, GapError{FirstIndex: 2, NextIndex: 3}},
		{protocol.WatchRequest{StartIndex: 5}, GapError{FirstIndex: 4, NextIndex: 6}},
		{protocol.WatchRequest{EndIndex: 4}, GapError{FirstIndex: 4, NextIndex: 6}},
		{protocol.WatchRequest{SinceUnixMillis: 45}, GapError{FirstIndex: 4, NextIndex: 6}},
	} {
		_, err := f.read(test.request, 0)
		test.expected.Cause = errNotCopied
		require.Equal(t, &test.expected, err, "%+v", test.request)
	}
	_, err := f.read(protocol.WatchRequest{}, 45)
	require.ErrorContains(t, err, "lacks the log indexes 4 to 5")
	f.requireRead(protocol.WatchRequest{StartIndex: 6}, 6, 7)
	f.requireRead(protocol.WatchRequest{SinceUnixMillis: 51}, 7)

	segments, err := f.archive.openView(t.Context())
	require.NoError(t, err)
	_, err = findLastEntry(t.Context(), segments, Limit{Time: time.UnixMilli(35)})
	require.ErrorContains(t, err, "within a gap")
	lastIndex, err := findLastEntry(t.Context(), segments, Limit{Time: time.UnixMilli(50)})
	require.NoError(t, err)
	require.EqualValues(t, 5, lastIndex)
}

func TestReadByTimeIsExactWhenTheClockStepsBack(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var times []int64
	for now := int64(1000); len(times) < 60; {
		first := len(times)
		for range 1 + random.IntN(5) {
			if now += random.Int64N(10); random.IntN(12) == 0 {
				now -= 25
			}
			times = append(times, now)
		}
		f.addSegment(times[first:]...)
	}
	for range 200 {
		since := slices.Min(times) + random.Int64N(slices.Max(times)-slices.Min(times))
		until := since + random.Int64N(40)
		var expected []uint64
		for index, millis := range times {
			if millis >= since && millis < until {
				expected = append(expected, uint64(index+2))
			}
		}
		logIndexes, err := f.read(protocol.WatchRequest{SinceUnixMillis: since}, until)
		require.NoError(t, err)
		require.Equal(t, expected, logIndexes, "from %d until %d", since, until)
	}
}

func TestRestoreRefusesATimeThatAClockStepMakesAmbiguous(t *testing.T) {
	f := newFixture(t)
	f.addSegment(10, 20, 9000)
	f.addSegment(9010)
	f.addSegment(30, 40, 9020, 9030)
	segments, err := f.archive.openView(t.Context())
	require.NoError(t, err)
	for _, millis := range []int64{30, 45, 9005} {
		_, err := findLastEntry(t.Context(), segments, Limit{Time: time.UnixMilli(millis)})
		require.ErrorContains(t, err, "clock has stepped", millis)
	}
	for limit, expected := range map[Limit]uint64{
		{Time: time.UnixMilli(15)}: 1, {Time: time.UnixMilli(29)}: 2, {Time: time.UnixMilli(9010)}: 6,
		{LogIndex: 2}: 1, {LogIndex: 5}: 4, {LogIndex: 6}: 5,
	} {
		lastIndex, err := findLastEntry(t.Context(), segments, limit)
		require.NoError(t, err)
		require.Equal(t, expected, lastIndex, limit)
	}
}

func TestRestoreRefusesATimeAmongWritesWithoutOne(t *testing.T) {
	f := newFixture(t)
	f.addSegment(0, 0, 30, 40)
	segments, err := f.archive.openView(t.Context())
	require.NoError(t, err)
	_, err = findLastEntry(t.Context(), segments, Limit{Time: time.UnixMilli(20)})
	require.ErrorContains(t, err, "have no time")
	lastIndex, err := findLastEntry(t.Context(), segments, Limit{Time: time.UnixMilli(30)})
	require.NoError(t, err)
	require.EqualValues(t, 3, lastIndex)
}

// hookedStore replaces Create.
type hookedStore struct {
	objectstore.Store
	create func(ctx context.Context, name string, content []byte) error
}

func (s hookedStore) Create(ctx context.Context, name string, content []byte) error {
	return s.create(ctx, name, content)
}

func TestArchiverContinuesAfterTheSegmentOfARival(t *testing.T) {
	for _, rivalCluster := range []identity.ClusterID{{1}, {2}} {
		f := newFixture(t)
		f.appendEvents(10, 20, 30)
		store := f.archive.store
		rival := *f
		rival.entries, rival.config.ClusterID = f.entries[:2], rivalCluster
		rival.config.ListSources = func(context.Context) ([]Source, error) {
			return []Source{{FollowLog: rival.followLog}}, nil
		}
		create := func(ctx context.Context, name string, content []byte) error {
			if name == getSegmentName(0) {
				_, _ = rival.archive.Run(ctx, rival.config) // the read below shows its result
			}
			return store.Create(ctx, name, content)
		}
		_, err := New(hookedStore{Store: store, create: create}).Run(t.Context(), f.config)
		if rivalCluster == f.config.ClusterID {
			require.NoError(t, err)
			f.requireRead(protocol.WatchRequest{}, 2, 3, 4)
		} else {
			require.ErrorContains(t, err, "the archive is of cluster")
			f.requireRead(protocol.WatchRequest{}, 2, 3)
		}
	}
}

func TestArchiverRefusesAStoreThatReplacesObjects(t *testing.T) {
	f := newFixture(t)
	_, err := New(hookedStore{Store: f.archive.store, create: f.archive.store.Replace}).Run(t.Context(), f.config)
	require.ErrorContains(t, err, "needs conditional writes")
}

func TestHoldMovesOnlyAfterAnUploadThroughAnOutageOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.appendEvents(10, 20)
		store, outageEnd := f.archive.store, time.Now().Add(time.Minute)
		create := func(ctx context.Context, name string, content []byte) error {
			if name != idName && time.Now().Before(outageEnd) {
				return errors.New("the store is down")
			}
			return store.Create(ctx, name, content)
		}
		var reported []uint64
		f.config.StopsWhenCurrent = false
		f.config.ReportProgress = func(_ context.Context, report protocol.ArchiveReport) error {
			if reported = append(reported, report.RaftIndex); report.RaftIndex > 0 && time.Now().Before(outageEnd) {
				t.Error("the hold has moved before the upload")
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		logIndex, err := New(hookedStore{Store: store, create: create}).Run(ctx, f.config)
		require.NoError(t, err)
		require.EqualValues(t, 3, logIndex)
		require.Equal(t, []uint64{0, 2}, reported)
		f.requireRead(protocol.WatchRequest{}, 2, 3)
	})
}
