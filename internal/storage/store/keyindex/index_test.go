package keyindex

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

func newIndex(t testing.TB) *Index {
	x := New()
	t.Cleanup(x.Close)
	return x
}

func newChange(kind record.Kind, key string, logIndex uint64) datafile.Change {
	change := datafile.Change{Change: record.Change{Kind: kind, KeyValue: record.KeyValue{Key: []byte(key), ModIndex: logIndex}}}
	if kind == record.KindPut {
		change.Location = datafile.Location{Source: datafile.NewLogSource(logIndex), ValueLocation: record.ValueLocation{BlockLength: 1000, Length: 1000}}
	}
	return change
}

func apply(t testing.TB, x *Index, raftIndex uint64, changes ...datafile.Change) {
	require.NoError(t, x.Apply(changes, x.Prefetch(nil, changes), raftIndex))
}

func listKeys(t *testing.T, x *Index, request engine.PageRequest) []string {
	request.MaxItems, request.MaxBytes = 150, math.MaxInt
	for keys := []string(nil); ; {
		page, err := x.ReadPage(&request)
		require.NoError(t, err)
		for _, item := range page.Items {
			keys = append(keys, string(item.Key))
		}
		if !request.Advance(page) {
			return keys
		}
	}
}

func countKeys(t *testing.T, x *Index, start, end []byte, atIndex uint64) int {
	counter, err := x.NewCounter(start, end, atIndex)
	require.NoError(t, err)
	require.NotNil(t, counter)
	for hasMore := true; hasMore; {
		hasMore, err = counter.Step()
		require.NoError(t, err)
	}
	return int(counter.KeyCount)
}

func TestLayoutSizes(t *testing.T) {
	require.Equal(t, 72, headerBytes)
	require.EqualValues(t, 1024, unsafe.Sizeof(node{}))
}

// The key count gives the tree three levels, so inner nodes split and merge too.
func TestOrderMatchesSortedKeysWhileGrowingAndShrinking(t *testing.T) {
	const keyCount = 40_000
	for name, getKey := range map[string]func(random *rand.Rand, number int) string{
		"ascending":   func(_ *rand.Rand, number int) string { return fmt.Sprintf("queue/%09d", number) },
		"descending":  func(_ *rand.Rand, number int) string { return fmt.Sprintf("queue/%09d", keyCount-number) },
		"equal heads": func(r *rand.Rand, _ int) string { return fmt.Sprintf("%d/shared-infix/%d", r.IntN(900), r.Int()) },
		"zero bytes": func(r *rand.Rand, _ int) string {
			key := make([]byte, r.IntN(20))
			for index := range key {
				key[index] = []byte{0, 0, 1, 0xff}[r.IntN(4)]
			}
			return string(key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, random, live := newIndex(t), rand.New(rand.NewPCG(1, 0)), map[string]bool{}
			check := func() {
				expected := slices.Sorted(maps.Keys(live))
				require.True(t, slices.Equal(expected, listKeys(t, x, engine.PageRequest{})))
				require.Equal(t, len(expected), countKeys(t, x, nil, nil, 0))
				for range min(len(expected), 5) {
					start := random.IntN(len(expected))
					end := start + random.IntN(min(len(expected)-start, 3000))
					actual := listKeys(t, x, engine.PageRequest{Query: engine.Query{Descending: true}, Start: []byte(expected[start]), End: []byte(expected[end])})
					slices.Reverse(actual)
					require.True(t, slices.Equal(expected[start:end], actual))
					require.Equal(t, end-start, countKeys(t, x, []byte(expected[start]), []byte(expected[end]), 0))
					require.Equal(t, len(expected)-start, countKeys(t, x, []byte(expected[start]), nil, 0))
				}
			}
			for round := range 2 {
				var keys []string
				for number := range keyCount {
					keys = append(keys, getKey(random, number))
				}
				for _, kind := range []record.Kind{record.KindPut, record.KindDelete} {
					for part := range slices.Chunk(keys, keyCount/5) {
						var changes []datafile.Change
						for _, key := range part {
							changes = append(changes, newChange(kind, key, 2))
							if live[key] = true; kind == record.KindDelete {
								delete(live, key)
							}
						}
						for batch := range slices.Chunk(changes, 100) {
							apply(t, x, 0, batch...)
						}
						check()
					}
					if round == 1 {
						random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
					}
				}
				require.Zero(t, x.GetKeyCount())
				require.Zero(t, x.tables[0].order.get(x.tables[0].order.root).level)
			}
		})
	}
}

func TestLongKeysSpanArenaChunks(t *testing.T) {
	const keyCount = 4 * chunkBytes / engine.MaxKeyBytes
	x, padding := newIndex(t), string(bytes.Repeat([]byte{'k'}, engine.MaxKeyBytes-6))
	for number := range keyCount {
		apply(t, x, 0, newChange(record.KindPut, fmt.Sprintf("%06d%s", number, padding), 2))
	}
	count := 0
	for walk := (Walk{}); walk.Step(x, 100, func(Reference) { count++ }); {
	}
	require.Equal(t, keyCount, count)
	changes := []datafile.Change{newChange(record.KindPut, "1234567"+padding, 2)}
	require.ErrorContains(t, x.Apply(changes, x.Prefetch(nil, changes), 0), "above the limit")
}

func TestShortLivedKeysUseConstantMemory(t *testing.T) {
	x := newIndex(t)
	var usedBytes []int64
	for number := range uint64(100_000) {
		for _, kind := range []record.Kind{record.KindPut, record.KindSystemPut} {
			apply(t, x, 1, newChange(kind, fmt.Sprintf("%09d", number), number+2), newChange(kind+1, fmt.Sprintf("%09d", number-500), number+2))
		}
		x.TrimHistory(10, func(changeCount int, _, _ uint64) bool { return changeCount > 2000 })
		if number%25_000 == 24_999 {
			usedBytes = append(usedBytes, x.GetStatistics().IndexBytes)
		}
	}
	require.InEpsilon(t, usedBytes[0], usedBytes[3], 0.25)
	require.EqualValues(t, 2000, x.GetKeyCount()) // 500 in each space, and 1000 tombstones
}

func TestHistoryOfHotKeyAcrossSequenceWrap(t *testing.T) {
	const changeCount, windowSize = 20_000, 15_000
	x := newIndex(t)
	x.history.first = math.MaxUint32 - 10*undoPageSize + 1
	for logIndex := uint64(2); logIndex <= changeCount; logIndex++ {
		apply(t, x, logIndex, newChange(record.KindPut+record.Kind(logIndex%7/6), "hot", logIndex))
		x.TrimHistory(1, func(count int, _, _ uint64) bool { return count > windowSize })
	}
	for atIndex := uint64(changeCount - windowSize); atIndex <= changeCount; atIndex++ {
		item, _, isFound, err := x.Get([]byte("hot"), engine.Query{AtIndex: atIndex})
		if err != nil || isFound != (atIndex%7 != 6) || (isFound && item.ModIndex != atIndex) {
			t.Fatalf("read at %d gave %+v, found %t, error %v", atIndex, item, isFound, err)
		}
	}
	_, _, _, err := x.Get([]byte("hot"), engine.Query{AtIndex: changeCount - windowSize - 1})
	require.ErrorContains(t, err, "compacted")
}

func TestScansAtPastIndexesSeeArchivedTombstones(t *testing.T) {
	const keyCount, changeCount, windowSize = 3000, 30_000, 4 * recentChangeCount
	x, random := newIndex(t), rand.New(rand.NewPCG(1, 0))
	live, expectedAt := map[string]bool{}, map[uint64][]string{}
	for logIndex := uint64(2); logIndex <= changeCount; logIndex++ {
		key, kind := fmt.Sprint(random.IntN(keyCount)), record.KindPut+record.Kind(random.IntN(2))
		if live[key] = true; kind == record.KindDelete {
			delete(live, key)
		}
		apply(t, x, logIndex, newChange(kind, key, logIndex))
		x.TrimHistory(1, func(count int, _, _ uint64) bool { return count > windowSize })
		if logIndex%1000 != 0 {
			continue
		}
		expectedAt[logIndex] = slices.Sorted(maps.Keys(live))
		delete(expectedAt, logIndex-windowSize/1000*1000)
		for atIndex, expected := range expectedAt {
			query := engine.Query{AtIndex: atIndex, Descending: random.IntN(2) == 0}
			actual := listKeys(t, x, engine.PageRequest{Query: query})
			if query.Descending {
				slices.Reverse(actual)
			}
			require.True(t, slices.Equal(expected, actual), "at log index %d of %d", atIndex, logIndex)
			start, end := len(expected)/20, len(expected)*19/20
			require.Equal(t, end-start, countKeys(t, x, []byte(expected[start]), []byte(expected[end]), atIndex), "at log index %d of %d", atIndex, logIndex)
		}
	}
	require.Positive(t, x.archive.newestIndex)
}

func TestCounterAllowsChangesBetweenSteps(t *testing.T) {
	const keyCount = 3 * countStepChanges
	x, logIndex := newIndex(t), uint64(1)
	applyRange := func(kind record.Kind, first, limit int) {
		for number := first; number < limit; number++ {
			logIndex++
			apply(t, x, logIndex, newChange(kind, fmt.Sprint(number), logIndex))
		}
	}
	applyRange(record.KindPut, 0, keyCount)
	atIndex := logIndex
	applyRange(record.KindDelete, 0, keyCount)
	counter, err := x.NewCounter(nil, nil, atIndex)
	require.NoError(t, err)
	overtaken := *counter
	for hasMore := true; hasMore; {
		applyRange(record.KindPut, keyCount/2, 2*keyCount)
		x.TrimHistory(math.MaxInt, func(_ int, changeIndex, _ uint64) bool { return changeIndex <= atIndex })
		hasMore, err = counter.Step()
		require.NoError(t, err)
	}
	require.EqualValues(t, keyCount, counter.KeyCount)

	x.TrimHistory(1, func(int, uint64, uint64) bool { return true })
	_, err = overtaken.Step()
	require.ErrorContains(t, err, "compacted")
}

func TestEstimateBytesIsClose(t *testing.T) {
	const keyCount, bytesPerKey = 50_000, 1000 + 9 + 16
	x := newIndex(t)
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(keyCount) {
		apply(t, x, 0, newChange(record.KindPut, fmt.Sprintf("%09d", number), uint64(number)+2))
	}
	require.InEpsilon(t, keyCount*bytesPerKey, x.EstimateBytes(engine.SpaceUser, nil, nil, 0), 0.1)
	require.InEpsilon(t, keyCount*bytesPerKey-40_000*1000, x.EstimateBytes(engine.SpaceUser, nil, nil, 40_000), 0.1)
	require.InEpsilon(t, 1000*bytesPerKey, x.EstimateBytes(engine.SpaceUser, []byte("000031"), []byte("000032"), 0), 0.1)
	require.EqualValues(t, 10*bytesPerKey, x.EstimateBytes(engine.SpaceUser, []byte("00003100"), []byte("00003101"), 0))
}

func BenchmarkIndex(b *testing.B) {
	const keyCount, batchSize = 4_000_000, 256
	getKey := func(number uint64) string {
		return fmt.Sprintf("truck/%03d/%016x/route/current", number%240, number*0x9e3779b97f4a7c15)
	}
	x, logIndex := newIndex(b), uint64(1)
	var hashes []uint64
	run := func(b *testing.B, count int, choose func() uint64, isPrefetched bool) {
		changes := make([]datafile.Change, batchSize)
		for ; count > 0; count -= batchSize {
			b.StopTimer()
			hashes = hashes[:0]
			for index := range changes {
				logIndex++
				changes[index] = newChange(record.KindPut, getKey(choose()), logIndex)
				hashes = append(hashes, x.hashKey(changes[index].Key))
			}
			b.StartTimer()
			if isPrefetched {
				hashes = x.Prefetch(hashes[:0], changes)
			}
			x.TrimHistory(batchSize, func(changeCount int, _, _ uint64) bool { return changeCount > 1<<20 })
			require.NoError(b, x.Apply(changes, hashes, logIndex))
		}
	}
	getNew := func() uint64 { return logIndex }
	run(b, keyCount, getNew, true)
	for _, isPrefetched := range []bool{true, false} {
		b.Run(fmt.Sprint("update/prefetch=", isPrefetched), func(b *testing.B) {
			run(b, b.N, func() uint64 { return 2 + rand.Uint64N(keyCount) }, isPrefetched)
		})
		b.Run(fmt.Sprint("insert/prefetch=", isPrefetched), func(b *testing.B) { run(b, b.N, getNew, isPrefetched) })
	}
}

// A queue is read at its head, where the recently deleted keys are.
func BenchmarkReadFirstKeyOfQueue(b *testing.B) {
	x := newIndex(b)
	for number := range uint64(500_000) {
		apply(b, x, 1, newChange(record.KindPut, fmt.Sprintf("job/%09d", number), number+2), newChange(record.KindDelete, fmt.Sprintf("job/%09d", number-100), number+2))
	}
	for b.Loop() {
		for request := (engine.PageRequest{MaxItems: 1024, MaxBytes: 1}); ; {
			page, err := x.ReadPage(&request)
			require.NoError(b, err)
			if len(page.Items) > 0 {
				break
			}
			request.Advance(page)
		}
	}
}
