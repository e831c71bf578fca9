package watch

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func newReplicaWithMemory(t *testing.T, memoryBytes int64) *replica {
	r := newReplica(t)
	r.hub = NewHub(r.Store, r.Log, Config{MemoryBytes: memoryBytes})
	t.Cleanup(r.hub.Close)
	return r
}

func newChanges(kind record.Kind, count int, value string) (changes []record.Change) {
	for index := range count {
		changes = append(changes, newChange(kind, fmt.Sprintf("key/%05d", index), value))
	}
	return changes
}

func TestFanOutDeliversEverythingWithinTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes, watcherCount, keyCount = 2 << 20, 48, 3000 // the matches exceed an epoch
		r := newReplicaWithMemory(t, memoryBytes)
		startIndex := r.Position().LogIndex + 1
		var sendingBytes atomic.Int64
		var group errgroup.Group
		for index := range watcherCount {
			request := &protocol.WatchRequest{
				KeyRange: allKeys, StartIndex: startIndex, EndIndex: startIndex + 1,
				PreviousValue: index%8 < 2, AllowsPartial: index%2 == 0,
			}
			group.Go(func() error {
				eventCount := 0
				err := r.hub.Watch(t.Context(), request, func(response *protocol.WatchResponse) error {
					for _, event := range response.Events {
						isDelete := eventCount >= keyCount
						hasPrevious := isDelete && request.PreviousValue
						if string(event.Key) != fmt.Sprintf("key/%05d", eventCount%keyCount) || (event.Previous != nil) != hasPrevious {
							return fmt.Errorf("event %d of %+v is %+v", eventCount, request, event)
						}
						eventCount++
					}
					size := int64(len(response.Events) * convertedEventBytes)
					defer sendingBytes.Add(-size)
					if total := sendingBytes.Add(size); total > memoryBytes {
						return fmt.Errorf("%d bytes of responses exist at once", total)
					}
					time.Sleep(time.Second)
					return nil
				})
				if err == nil && eventCount != 2*keyCount {
					return fmt.Errorf("%d events for %+v", eventCount, request)
				}
				return err
			})
		}
		time.Sleep(time.Minute)
		r.commit(newChanges(record.KindPut, keyCount, strings.Repeat("v", 100)))
		r.commit(newChanges(record.KindDelete, keyCount, ""))
		require.NoError(t, group.Wait())
		require.Zero(t, r.hub.memory.GetUsage().Used)
		require.Empty(t, r.hub.chunks.chunks)
	})
}

func TestStalledWatchersLeaveMemoryForOtherMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplicaWithMemory(t, 4<<20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		request := &protocol.WatchRequest{KeyRange: allKeys, ProgressInterval: time.Second}
		var stalled []*receiver
		for range 50 {
			added, _ := r.startWatch(WithOwner(ctx, identity.Key{1}), request)
			stalled = append(stalled, added)
		}
		light, _ := r.startWatch(WithOwner(ctx, identity.Key{2}), request)
		for range 20 {
			r.commit(newChanges(record.KindPut, 100, strings.Repeat("v", 1000)))
			require.Len(t, light.collect(r.Position().LogIndex), 100)
		}
		require.Greater(t, r.hub.memory.GetUsage().GetRatio(), 0.8)

		// A watcher that waits for memory keeps its client informed, and loses nothing.
		var group errgroup.Group
		for _, watcher := range stalled {
			group.Go(func() error {
				if count := len(watcher.collect(r.Position().LogIndex)); count != 2000 {
					return fmt.Errorf("a stalled watcher got %d events", count)
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestReplaysShareOneScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		startIndex := r.Position().LogIndex + 1
		for range 30 {
			r.commit(newChanges(record.KindPut, 200, strings.Repeat("v", 1000)))
		}
		replay := func(watcherCount int) (readCount int) {
			r.hub.chunks.readCount = 0
			var receivers []*receiver
			var requests []*protocol.WatchRequest
			for index := range watcherCount {
				request := &protocol.WatchRequest{
					KeyRange:   protocol.NewPrefixRange(fmt.Appendf(nil, "key/00%02d", index%20)),
					StartIndex: startIndex + uint64(index%7), EndIndex: r.Position().LogIndex,
				}
				added, _ := r.startWatch(t.Context(), request)
				synctest.Wait()
				receivers, requests = append(receivers, added), append(requests, request)
			}
			for index, added := range receivers {
				require.Equal(t, r.listExpected(requests[index]), added.collect(^uint64(0)))
			}
			return r.hub.chunks.readCount
		}
		alone := replay(1)
		require.Greater(t, alone, 5)
		require.LessOrEqual(t, replay(100), alone+1)
	})
}
