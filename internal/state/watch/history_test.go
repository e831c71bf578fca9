package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// newSourceReplica returns a replica whose entries 1 to 20 each have a put and an event, at log indexes 2 to 21.
func newSourceReplica(t *testing.T) *replica {
	source := newReplica(t)
	for index := range 20 {
		value := fmt.Sprint(index)
		source.commit([]record.Change{newChange(record.KindPut, "a", value), newChange(record.KindEvent, "topic", value)})
	}
	return source
}

func (r *replica) readEntries(after, through uint64) []wal.Entry {
	entries, err := r.Log.Read(after+1, through, 1<<30)
	require.NoError(r.t, err)
	return entries
}

// expectSilence checks that the watch only reports progress at logIndex for the next two seconds.
func (w *receiver) expectSilence(logIndex uint64) {
	for start := time.Now(); time.Since(start) < 2*time.Second; {
		require.Equal(w.t, &protocol.WatchResponse{LogIndex: logIndex}, <-w.responses)
	}
}

func TestRunningWatchSurvivesInstall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newSourceReplica(t), newReplica(t)
		r.EnableBackfill(false)
		request := &protocol.WatchRequest{KeyRange: allKeys, IncludeEvents: true, ProgressInterval: time.Second}
		w, _ := r.startWatch(t.Context(), request)
		require.NoError(t, r.Commit(source.readEntries(0, 5)))
		events := w.collect(6)

		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		source.commit(newPut("a", "after the snapshot"))
		require.NoError(t, r.Commit(source.readEntries(20, 21)))
		w.expectSilence(6)
		require.NoError(t, r.CopyHistory(5, false, source.readEntries(5, 12)))
		events = append(events, w.collect(13)...)
		w.expectSilence(13)
		require.NoError(t, r.CopyHistory(12, false, source.readEntries(12, 20)))
		require.Equal(t, source.listExpected(request), append(events, w.collect(22)...))
	})
}

func TestWatchInGapEndsExplicitly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newSourceReplica(t), newReplica(t)
		r.EnableBackfill(false)
		require.NoError(t, r.Commit(source.readEntries(0, 5)))
		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1}

		w, _ := r.startWatch(t.Context(), request)
		start := time.Now()
		require.Len(t, w.collect(21), 5)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(w.err))
		require.ErrorContains(t, w.err, "log indexes 7 to 21")
		require.Equal(t, gapTimeout, time.Since(start))

		w, _ = r.startWatch(WithoutBackfillWait(t.Context()), request)
		require.Len(t, w.collect(21), 5)
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(w.err))

		w, _ = r.startWatch(t.Context(), request)
		require.Len(t, w.collect(6), 5)
		r.MarkUnavailable(5, 10)
		require.NoError(t, r.CopyHistory(10, false, source.readEntries(10, 20)))
		require.Empty(t, w.collect(21))
		require.Equal(t, protocol.NewCompactedError(7, 12), w.err)
	})
}

func TestWatchFromSnapshotIndexOfNewNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newSourceReplica(t), newReplica(t)
		source.commit([]record.Change{newChange(record.KindDelete, "a", "")})
		r.EnableBackfill(false)
		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: r.Position().LogIndex}
		w, confirmation := r.startWatch(t.Context(), request)
		require.NotNil(t, confirmation)
		require.NoError(t, r.CopyHistory(20, false, source.readEntries(20, 21)))
		require.Equal(t, source.listExpected(request), w.collect(22))
	})
}

// TestEventsOnlyHistory has the layout of a restore: events through log index 11, a skip, and full entries.
func TestEventsOnlyHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, r := newSourceReplica(t), newReplica(t)
		r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
		eventsRequest := func(startIndex uint64) *protocol.WatchRequest {
			return &protocol.WatchRequest{
				KeyRange: allKeys, StartIndex: startIndex, IncludeEvents: true, OmitPuts: true, OmitDeletes: true,
			}
		}
		expected := source.listExpected(eventsRequest(1))[:10]
		batch := record.Batch{BaseLogIndex: 1, LastLogIndex: 11}
		for _, event := range expected {
			batch.Changes = append(batch.Changes, event.Change)
		}
		require.NoError(t, r.CopyHistory(0, true, []wal.Entry{{Index: 15, Term: 1, Data: batch.Encode()}}))
		require.NoError(t, r.CopyHistory(15, false, source.readEntries(15, 20)))
		r.EnableBackfill(true)

		w, _ := r.startWatch(t.Context(), eventsRequest(1))
		require.Equal(t, expected, w.collect(21))
		require.Equal(t, protocol.NewCompactedError(12, 17), w.err)
		w, _ = r.startWatch(t.Context(), eventsRequest(17))
		require.Len(t, w.collect(21), 5)

		w, confirmation := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 5})
		require.Nil(t, confirmation)
		require.Equal(t, protocol.NewCompactedError(5, 17), w.err)
	})
}

func TestFutureWatchReportsNoFalseProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSourceReplica(t)
		request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1000, ProgressInterval: time.Second}
		w, confirmation := r.startWatch(t.Context(), request)
		require.Equal(t, &protocol.WatchResponse{LogIndex: 21}, confirmation)
		w.expectSilence(21)
	})
}

// commitLargeDelete puts keyCount values of 1 MiB, one small value, and then deletes the large ones at once.
func (r *replica) commitLargeDelete(keyCount int) (deleteIndex uint64) {
	value := strings.Repeat("x", 1<<20)
	var deletes []record.Change
	for index := range keyCount {
		r.commit(newPut(fmt.Sprint(index), value))
		deletes = append(deletes, newChange(record.KindDelete, fmt.Sprint(index), ""))
	}
	r.commit(newPut("small", "1"), deletes)
	return r.Position().LogIndex
}

func TestLargeLogIndexIsSplitOrRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 140
		r := newReplica(t)
		deleteIndex := r.commitLargeDelete(keyCount)
		whole := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: deleteIndex - 1, PreviousValue: true}
		w, _ := r.startWatch(t.Context(), whole)
		require.Len(t, w.collect(deleteIndex), 1, "the index before the large one is delivered")
		require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(w.err))

		partial := *whole
		partial.AllowsPartial = true
		w, _ = r.startWatch(t.Context(), &partial)
		for expected := r.listExpected(whole); len(expected) > 0; {
			response := <-w.responses
			require.LessOrEqual(t, len(response.Events), partialBytes>>20+1)
			isEqual := slices.EqualFunc(expected[:len(response.Events)], response.Events, func(a, b protocol.WatchEvent) bool {
				hasEqualPrevious := a.Previous == nil || storetest.IsEqual(*a.Previous, *b.Previous)
				return hasEqualPrevious && storetest.IsEqual(a.KeyValue, b.KeyValue)
			})
			require.True(t, isEqual)
			expected = expected[len(response.Events):]
			require.Equal(t, len(expected) > 0, response.IsPartial())
		}
	})
}

func TestPreviousValueOutsideWindowIsRecognizable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithOptions(t, store.Options{HistoryChanges: 4})
		for index := range 100 {
			r.commit(newPut("a", fmt.Sprint(index)))
		}
		w, _ := r.startWatch(t.Context(), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1, PreviousValue: true})
		events := w.collect(101)
		require.False(t, events[0].HasPrevious())
		require.True(t, events[1].HasPrevious())
		require.Nil(t, events[1].Previous)
		require.Equal(t, "98", string(events[99].Previous.Value))
	})
}
