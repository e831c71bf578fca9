package feed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/wal"
)

// makeFleetEntries returns entries of 30 puts of 1 KB, spread over 240 prefixes.
func makeFleetEntries(count int) (entries []wal.Entry) {
	logIndex := uint64(record.InitialLogIndex)
	for index := range count {
		batch := record.Batch{BaseLogIndex: logIndex}
		for range 30 {
			logIndex++
			batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
				Key:   fmt.Appendf(nil, "truck/%d/%d", logIndex*7919%240, logIndex),
				Value: []byte(strings.Repeat(fmt.Sprintf(`{"stop":%010d},`, logIndex), 50)), CreateIndex: logIndex, ModIndex: logIndex, Version: 1,
			}})
		}
		batch.LastLogIndex = logIndex
		entries = append(entries, wal.Entry{Index: uint64(index + 1), Term: 1, Data: batch.Encode()})
	}
	return entries
}

func TestBatchCacheSharesNewEntriesWithinItsBound(t *testing.T) {
	var cache batchCache
	entries, data := make([]wal.Entry, 100), make([]byte, 1<<20)
	for index := range entries {
		entries[index] = wal.Entry{Index: uint64(index + 1), Data: data}
	}
	first := cache.lookUpEntries(entries)
	require.LessOrEqual(t, cache.totalBytes, maxCacheBytes)
	replayed := cache.lookUpEntries(entries)
	require.NotSame(t, first[0], replayed[0])
	require.Same(t, first[99], replayed[99])
	require.Same(t, first[60], cache.lookUpEntries(entries[60:61])[0], "a replay must evict nothing")
}

// BenchmarkFilter filters 100 ms of 30,000 writes/s for each of leafCount leaves.
func BenchmarkFilter(b *testing.B) {
	entries := makeFleetEntries(100)
	for _, leafCount := range []int{5, 200} {
		for _, isShared := range []bool{true, false} {
			b.Run(fmt.Sprintf("leaves=%d/shared=%t", leafCount, isShared), func(b *testing.B) {
				for b.Loop() {
					cache := &batchCache{}
					for number := range leafCount {
						if !isShared {
							cache = &batchCache{}
						}
						pending := leafBatch{prefixes: []string{fmt.Sprintf("truck/%d/", number)}, extraBytes: maxLeafBatchBytes - minLeafBatchBytes}
						require.NoError(b, pending.addEntries(cache, entries, nil))
						require.False(b, pending.isEmpty())
						pending.takeEntry()
					}
				}
			})
		}
	}
}

func TestLeafReplayStartsWithSmallMessages(t *testing.T) {
	pending := leafBatch{prefixes: []string{"truck/"}}
	var entryCounts []uint64
	var sentIndex uint64
	require.NoError(t, pending.addEntries(&batchCache{}, makeFleetEntries(200), func(entries ...wal.Entry) error {
		entryCounts, sentIndex = append(entryCounts, entries[0].Index-sentIndex), entries[0].Index
		return nil
	}))
	require.EqualValues(t, 1, entryCounts[0])
	require.IsNonDecreasing(t, entryCounts)
	require.Less(t, len(entryCounts), 16, "later messages must reach maxLeafBatchBytes")
}
