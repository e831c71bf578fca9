package watch

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// newReplicaWithGap returns a replica that has the first 5 entries of source, and then its snapshot.
func newReplicaWithGap(t *testing.T, source *replica, memoryBytes int64) *replica {
	r := newReplicaWithMemory(t, memoryBytes)
	require.NoError(t, r.Commit(source.readEntries(0, 5)))
	r.InstallFrom(t, source.Replica, storetest.FullFilter, nil)
	return r
}

func TestGapSourceSuppliesTheMissingRange(t *testing.T) {
	for _, allowsPartial := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source := newSourceReplica(t)
			source.commit(newChanges(record.KindPut, 100, strings.Repeat("v", 100_000))) // in several responses
			r := newReplicaWithGap(t, source, defaultMemoryBytes)
			source.commit(newPut("a", "after the snapshot"))
			require.NoError(t, r.Commit(source.readEntries(21, 22)))

			request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1, EndIndex: 23, AllowsPartial: allowsPartial}
			var events []protocol.WatchEvent
			hasPartial := false
			ctx := WithGapSource(t.Context(), source.hub.Watch)
			require.NoError(t, r.hub.Watch(ctx, request, func(response *protocol.WatchResponse) error {
				events, hasPartial = append(events, response.Events...), hasPartial || response.IsPartial()
				if len(response.Events) > 0 && response.Events[0].ModIndex == 22 {
					require.Positive(t, r.hub.memory.GetUsage().Used)
				}
				return nil
			}))
			require.Equal(t, source.listExpected(request), events)
			require.Equal(t, allowsPartial, hasPartial)
			require.Zero(t, r.hub.memory.GetUsage().Used)
		})
	}
}

func TestGapSourceCannotExceedTheLimitOfOneLogIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newSourceReplica(t)
		source.commit(newChanges(record.KindPut, 100, strings.Repeat("v", 100_000)))
		r := newReplicaWithGap(t, source, 2<<20)
		ctx := WithGapSource(t.Context(), source.hub.Watch)
		w, _ := r.startWatch(ctx, &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 1})
		require.Len(t, w.collect(22), 20)
		require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(w.err))
	})
}

func TestCompactionOfTheGapSourceNamesTheLowerAvailableIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithGap(t, newSourceReplica(t), defaultMemoryBytes)
		for sourceIndex, expectedIndex := range map[uint64]uint64{10: 10, 30: 22} {
			refuse := func(_ context.Context, request *protocol.WatchRequest, _ func(*protocol.WatchResponse) error) error {
				return protocol.NewCompactedError(request.StartIndex, sourceIndex)
			}
			w, _ := r.startWatch(WithGapSource(t.Context(), refuse), &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 8})
			require.Empty(t, w.collect(22))
			require.Equal(t, protocol.NewCompactedError(8, expectedIndex), w.err)
		}
	})
}

func TestBlockedReceiversPassTheirGapSlotsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newSourceReplica(t)
		for range 10 {
			source.commit(newPut("a", strings.Repeat("v", chunkBytes)))
		}
		r := newReplicaWithGap(t, source, defaultMemoryBytes)
		ctx, endIndex := WithGapSource(t.Context(), source.hub.Watch), source.Position().LogIndex
		request := &protocol.WatchRequest{KeyRange: allKeys, StartIndex: 8, EndIndex: endIndex}
		var blocked []*receiver
		for range 2 * gapSlotCount {
			w, _ := r.startWatch(ctx, request)
			blocked = append(blocked, w)
		}
		synctest.Wait()

		timeoutCtx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		w, _ := r.startWatch(timeoutCtx, request)
		require.Equal(t, len(source.listExpected(request)), len(w.collect(endIndex)))
		for _, w := range blocked {
			require.Equal(t, source.listExpected(request), w.collect(endIndex))
		}
	})
}
