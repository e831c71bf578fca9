package leaffilter

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// makeFleetEntries returns entries of 30 puts of 1 KB, spread over 240 prefixes.
func makeFleetEntries(count int) (entries []wal.Entry) {
	logIndex := uint64(record.InitialLogIndex)
	for index := range count {
		batch := record.Batch{BaseLogIndex: logIndex}
		for range 30 {
			logIndex++
			batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
				Key:         fmt.Appendf(nil, "truck/%d/%d", logIndex*7919%240, logIndex),
				Value:       []byte(strings.Repeat(fmt.Sprintf(`{"stop":%010d},`, logIndex), 50)),
				CreateIndex: logIndex, ModIndex: logIndex, Version: 1,
			}})
		}
		batch.LastLogIndex = logIndex
		entries = append(entries, wal.Entry{Index: uint64(index + 1), Term: 1, Data: batch.Encode()})
	}
	return entries
}

func TestCacheSharesNewEntriesWithinItsBound(t *testing.T) {
	var cache Cache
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
					cache := &Cache{}
					for number := range leafCount {
						if !isShared {
							cache = &Cache{}
						}
						pending := Batch{Prefixes: []string{fmt.Sprintf("truck/%d/", number)}}
						pending.extraBytes = maxLeafBatchBytes - minLeafBatchBytes
						require.NoError(b, pending.AddEntries(cache, entries, nil))
						require.False(b, pending.IsEmpty())
						pending.TakeEntry()
					}
				}
			})
		}
	}
}

func TestLeafReplayStartsWithSmallMessages(t *testing.T) {
	pending := Batch{Prefixes: []string{"truck/"}}
	var entryCounts []uint64
	var sentIndex uint64
	require.NoError(t, pending.AddEntries(&Cache{}, makeFleetEntries(200), func(entries ...wal.Entry) error {
		entryCounts, sentIndex = append(entryCounts, entries[0].Index-sentIndex), entries[0].Index
		return nil
	}))
	require.EqualValues(t, 1, entryCounts[0])
	require.IsNonDecreasing(t, entryCounts)
	require.Less(t, len(entryCounts), 16, "later messages must reach maxLeafBatchBytes")
}

func TestLeafLearnsOnlyTheWritersOfItsKeys(t *testing.T) {
	source := record.Batch{BaseLogIndex: 1, LastLogIndex: 4}
	var spans record.Attribution
	for index, topic := range []string{"truck/1/a", "truck/2/a", ""} {
		logIndex := uint64(index + 2)
		event := record.Change{Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte(topic), ModIndex: logIndex}}
		source.Changes = append(source.Changes, event)
		stamp := record.Stamp{Writer: []string{"alpha", "bravo", "charlie"}[index], UnixMillis: 1000}
		spans = spans.Extend(record.Span{Stamp: stamp, LastIndex: logIndex, ClockRunBase: 1})
	}
	source.AddAttribution(spans)
	for prefix, expectedWriters := range map[string][]string{"truck/2/": {"bravo", ""}, "": {"alpha", "bravo", ""}} {
		pending := Batch{Prefixes: []string{prefix}}
		require.NoError(t, pending.AddEntries(&Cache{}, []wal.Entry{{Index: 1, Term: 1, Data: source.Encode()}}, nil))
		filtered, err := record.Decode(pending.TakeEntry().Data)
		require.NoError(t, err)
		filteredSpans, err := filtered.DecodeAttribution()
		require.NoError(t, err)
		var writers []string
		for _, span := range filteredSpans {
			writers = append(writers, span.Writer)
		}
		require.Equal(t, expectedWriters, writers)
		require.Equal(t, spans.Find(3).Stamp, filteredSpans.Find(3).Stamp)
	}
}

// BenchmarkPrefixes filters 100 ms of 30,000 writes/s, already decoded, for one leaf that holds none of the keys.
func BenchmarkPrefixes(b *testing.B) {
	entries := makeFleetEntries(100)
	for _, prefixCount := range []int{1, 1000, 10_000} {
		b.Run(fmt.Sprint("prefixes=", prefixCount), func(b *testing.B) {
			cache, pending := &Cache{}, Batch{}
			for number := range prefixCount {
				pending.Prefixes = append(pending.Prefixes, fmt.Sprintf("truck/%d/", 240+number))
			}
			for b.Loop() {
				require.NoError(b, pending.AddEntries(cache, entries, nil))
				pending.TakeEntry()
			}
		})
	}
}

// makeCompressibleEntries returns entries with valueCount puts each. A value is its log index and then zeros.
func makeCompressibleEntries(entryCount, valueCount, valueBytes int) (entries []wal.Entry) {
	logIndex := uint64(record.InitialLogIndex)
	for index := range entryCount {
		batch := record.Batch{BaseLogIndex: logIndex}
		for range valueCount {
			logIndex++
			batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
				Key: []byte("map"), Value: makeSparseValue(logIndex, valueBytes),
				CreateIndex: logIndex, ModIndex: logIndex, Version: 1,
			}})
		}
		batch.LastLogIndex = logIndex
		entries = append(entries, wal.Entry{Index: uint64(index + 1), Term: 1, Data: batch.Encode()})
	}
	return entries
}

func makeSparseValue(logIndex uint64, valueBytes int) []byte {
	value := make([]byte, valueBytes)
	copy(value, fmt.Sprint(logIndex))
	return value
}

func TestReplayOfLargeValuesReusesItsBuffer(t *testing.T) {
	const entryCount, valueCount, valueBytes = 50, 2, 512 << 10
	entries, filter := makeCompressibleEntries(entryCount, valueCount, valueBytes), Batch{Prefixes: membership.AllPrefixes}
	var filtered []wal.Entry
	var before, after runtime.MemStats
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the encoder's pool has a buffer for each processor
	runtime.ReadMemStats(&before)
	require.NoError(t, filter.AddEntries(&Cache{}, entries, func(sent ...wal.Entry) error {
		filtered = append(filtered, sent...)
		return nil
	}))
	runtime.ReadMemStats(&after)
	if !race.IsEnabled { // the detector makes the encoder's pool drop its buffers
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(entryCount*valueCount*valueBytes/2))
	}
	require.Len(t, filtered, entryCount)
	for _, entry := range filtered {
		batch, err := record.Decode(entry.Data)
		require.NoError(t, err)
		require.Len(t, batch.Changes, valueCount)
		for _, change := range batch.Changes {
			require.Equal(t, "map", string(change.Key))
			require.True(t, bytes.Equal(makeSparseValue(change.ModIndex, valueBytes), change.Value))
		}
	}
}

func TestReplayKeepsNoDecompressedValuesOfEarlierEntries(t *testing.T) {
	const entryCount, entryBytes, valueBytes = 200, 1 << 20, minUnsharedBytes / 2
	entries := makeCompressibleEntries(entryCount, entryBytes/valueBytes, valueBytes)
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	startBytes, grownBytes := measureHeap(), int64(0)
	filter := Batch{Prefixes: membership.AllPrefixes}
	require.NoError(t, filter.AddEntries(&Cache{}, entries, func(sent ...wal.Entry) error {
		if sent[0].Index == entryCount-1 {
			grownBytes = measureHeap() - startBytes
		}
		return nil
	}))
	require.Positive(t, grownBytes)
	require.Less(t, grownBytes, int64(maxCacheBytes+32*entryBytes))
}
