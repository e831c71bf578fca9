package wal

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkAppendSync times Append plus Sync, rotations included, on logs that share
// one disk as the voters of a local cluster do. An interval of 1 ms and 32 KiB per
// sync approximate 30,000 incompressible 1 KB writes/s.
func BenchmarkAppendSync(b *testing.B) {
	for _, load := range []struct {
		logCount, entryBytes int
		interval             time.Duration
	}{
		{1, 1 << 10, 0}, {1, 16 << 10, 0}, {1, 64 << 10, 0}, {1, 1 << 20, 0}, {1, 32 << 10, time.Millisecond},
		{7, 1 << 10, 0}, {7, 16 << 10, 0}, {7, 64 << 10, 0}, {7, 1 << 20, 0}, {7, 10 << 10, time.Millisecond}, {7, 32 << 10, time.Millisecond},
	} {
		b.Run(fmt.Sprintf("logs=%d/bytes=%d/interval=%v", load.logCount, load.entryBytes, load.interval), func(b *testing.B) {
			data, latencies := generateEntry(1, 1, load.entryBytes).Data, make([]time.Duration, load.logCount*b.N)
			var group sync.WaitGroup
			for part := range slices.Chunk(latencies, b.N) {
				log := openLog(b, Options{Directory: b.TempDir()})
				group.Go(func() {
					for offset := range part {
						index, startTime := uint64(offset+1), time.Now()
						if log.Append([]Entry{{Index: index, Term: 1, Data: data}}, HardState{Term: 1, Commit: index - 1}) != nil || log.Sync() != nil {
							b.Error(log.Err())
							return
						}
						part[offset] = time.Since(startTime)
						time.Sleep(load.interval - part[offset])
						if log.Size() > 3*DefaultSegmentBytes {
							_ = log.Compact(log.Segments()[0].LastIndex) // a failure latches
						}
					}
				})
			}
			group.Wait()
			slices.Sort(latencies)
			b.SetBytes(int64(load.logCount * load.entryBytes))
			for name, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
				b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)-1))].Microseconds()), name)
			}
		})
	}
}

func fillLog(b *testing.B, options Options, entryCount uint64, entryBytes int) *Log {
	log, entries, data := openLog(b, options), make([]Entry, 1000), generateEntry(1, 1, entryBytes).Data
	for index := uint64(0); index < entryCount; {
		for position := range entries {
			index++
			entries[position] = Entry{Index: index, Term: 1, Data: data}
		}
		require.NoError(b, log.Append(entries, HardState{}))
	}
	require.NoError(b, log.Sync())
	return log
}

// BenchmarkRead reads sealed segments that are in the page cache.
func BenchmarkRead(b *testing.B) {
	const entryCount, entryBytes = 10_000, 32 << 10
	log := fillLog(b, Options{Directory: b.TempDir(), CacheBytes: -1}, entryCount, entryBytes)
	b.Run("ReadData4KiB", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			for destination := make([]byte, 4096); iterations.Next(); {
				if err := log.ReadData(1+rand.Uint64N(entryCount), rand.Uint32N(entryBytes-4096), destination); err != nil {
					b.Error(err)
				}
			}
		})
	})
	b.Run("Read1MiB", func(b *testing.B) {
		b.SetBytes(1 << 20)
		for b.Loop() {
			_, err := log.Read(1+rand.Uint64N(entryCount-32), entryCount, 1<<20)
			require.NoError(b, err)
		}
	})
}

// BenchmarkOpen has as many segments as a 400 GB log, but small ones.
func BenchmarkOpen(b *testing.B) {
	options := Options{Directory: filepath.Join(b.TempDir(), "log"), SegmentBytes: 64 << 10, CacheBytes: -1}
	require.NoError(b, fillLog(b, options, 4_200_000, 16).Close())
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	var log *Log
	for b.Loop() {
		log = openLog(b, options)
		require.NoError(b, log.Close())
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(len(log.Segments())), "segments")
	b.ReportMetric(float64(int64(after.HeapAlloc-before.HeapAlloc))/float64(b.N*len(log.Segments())), "heap-B/segment")
}

// BenchmarkCopyHistory writes 32 KiB entries, and commits after each MiB or only when a segment is full.
func BenchmarkCopyHistory(b *testing.B) {
	const entryBytes = 32 << 10
	for _, commitCount := range []uint64{32, 1 << 40} {
		b.Run(fmt.Sprint("commitsEachMiB=", commitCount == 32), func(b *testing.B) {
			log := openLog(b, Options{Directory: b.TempDir()})
			require.NoError(b, log.Reset(1<<40, 1))
			writer := log.NewHistoryWriter(0, 0, false)
			defer writer.Close()
			entry := generateEntry(1, 1, entryBytes)
			b.SetBytes(entryBytes)
			for ; b.Loop(); entry.Index++ {
				require.NoError(b, writer.Append(entry))
				if entry.Index%commitCount == 0 {
					require.NoError(b, writer.Commit())
				}
			}
		})
	}
}

// BenchmarkResetKeepingHistory resets a log with the segment count of 400 GB, and times the commit of one copied entry.
func BenchmarkResetKeepingHistory(b *testing.B) {
	const segmentCount = 6250
	log := openLog(b, Options{Directory: b.TempDir(), SegmentBytes: 4 << 10})
	require.NoError(b, log.SetHistoryFilter(testFilter))
	for index := uint64(1); index <= segmentCount; index++ {
		require.NoError(b, log.Append([]Entry{generateEntry(index, 1, 2<<10)}, HardState{Term: 1, Commit: index}))
	}
	start := time.Now()
	require.NoError(b, log.ResetKeepingHistory(1<<40, 1, testFilter))
	resetDuration := time.Since(start)
	for index := uint64(segmentCount); b.Loop(); index++ {
		require.NoError(b, copyEntries(log, index, false, generateRange(index, index+1, 1, 1)))
	}
	b.ReportMetric(float64(resetDuration.Microseconds())/1000, "reset-ms")
}
