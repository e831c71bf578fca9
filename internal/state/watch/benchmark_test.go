package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const benchmarkBatchSize = 100

// newBenchmarkEntry returns a batch of compressible 1 KB puts spread over prefixCount prefixes.
func newBenchmarkEntry(raftIndex uint64, prefixCount int) wal.Entry {
	baseIndex := record.InitialLogIndex + (raftIndex-1)*benchmarkBatchSize
	batch := record.Batch{BaseLogIndex: baseIndex, LastLogIndex: baseIndex}
	for range benchmarkBatchSize {
		batch.LastLogIndex++
		var value []byte
		for len(value) < 1024 {
			value = fmt.Appendf(value, `{"latitude":%d,"longitude":%d,"status":"driving"},`, rand.Uint32(), rand.Uint32())
		}
		batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
			Key: fmt.Appendf(nil, "truck/%d/position", rand.IntN(prefixCount)), Value: value, CreateIndex: batch.LastLogIndex, ModIndex: batch.LastLogIndex, Version: 1,
		}})
	}
	return wal.Entry{Index: raftIndex, Term: 1, Data: batch.Encode()}
}

// BenchmarkDispatch measures the dispatcher's time for each change. Every watcher has its own prefix.
func BenchmarkDispatch(b *testing.B) {
	for _, size := range [][2]int{{1, 1_000_000}, {10_000, 1_000_000}, {100, 100}, {10_000, 10_000}, {100_000, 100_000}} {
		b.Run(fmt.Sprintf("watchers=%d/prefixes=%d", size[0], size[1]), func(b *testing.B) {
			hub := newReplica(b).hub
			for index := range size[0] {
				hub.subscribe(&protocol.WatchRequest{KeyRange: protocol.NewPrefixRange(fmt.Appendf(nil, "truck/%d/", index))})
			}
			var entries [256]wal.Entry
			var matches [len(entries)][]*subscription
			for index := range entries {
				entries[index] = newBenchmarkEntry(1, size[1])
				batch, err := record.Decode(entries[index].Data)
				require.NoError(b, err)
				for _, change := range batch.Changes {
					hub.index.visitSelecting(change.Kind, change.Key, func(target *subscription) {
						matches[index] = append(matches[index], target)
					})
				}
			}
			hub.mutex.Lock()
			defer hub.mutex.Unlock()
			for index := 0; b.Loop(); index = (index + 1) % len(entries) {
				require.NoError(b, hub.dispatchEntryLocked(entries[index]))
				for _, target := range matches[index] {
					target.dequeue(0)
				}
			}
			require.Len(b, hub.subscriptions, size[0])
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkBatchSize), "ns/change")
		})
	}
}

// BenchmarkReplay measures a watcher's time for each change in a log that is in memory.
func BenchmarkReplay(b *testing.B) {
	const entryCount = 500
	r := newReplica(b)
	for raftIndex := range uint64(entryCount) {
		require.NoError(b, r.Commit([]wal.Entry{newBenchmarkEntry(raftIndex+1, 10_000)}))
	}
	for _, prefix := range []string{"none/", "truck/"} {
		b.Run("prefix="+prefix, func(b *testing.B) {
			request := &protocol.WatchRequest{KeyRange: protocol.NewPrefixRange([]byte(prefix)), StartIndex: 1, EndIndex: r.Position().LogIndex}
			for b.Loop() {
				require.NoError(b, r.hub.Watch(b.Context(), request, func(*protocol.WatchResponse) error { return nil }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount*benchmarkBatchSize), "ns/change")
		})
	}
}

// BenchmarkFanOut measures the time until 10,000 watchers of one key all have a put.
func BenchmarkFanOut(b *testing.B) {
	const watcherCount = 10_000
	r := newReplica(b)
	ctx, cancel := context.WithCancel(b.Context())
	var watchers, responses sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	responses.Add(watcherCount)
	for range watcherCount {
		watchers.Go(func() {
			_ = r.hub.Watch(ctx, &protocol.WatchRequest{KeyRange: allKeys}, func(*protocol.WatchResponse) error {
				responses.Done()
				return nil
			})
		})
	}
	responses.Wait()
	for b.Loop() {
		responses.Add(watcherCount)
		r.commit(newPut("key", "value"))
		responses.Wait()
	}
}
