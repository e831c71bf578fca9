//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const valueBytes = 1024

// phase returns its operation count and further figures.
type phase func() (count int, details string, err error)

type workload struct {
	replica
	corpus []byte
}

func newWorkload() *workload {
	w := &workload{}
	for len(w.corpus) < 2<<20 {
		if *isRandom {
			w.corpus = binary.LittleEndian.AppendUint64(w.corpus, rand.Uint64())
		} else {
			w.corpus = fmt.Appendf(w.corpus, `{"truck":%d,"status":%q,"latitude":%.4f,"stops_remaining":%d},`,
				rand.IntN(240), []string{"loading", "en_route", "idle"}[rand.IntN(3)], 48+rand.Float64(), rand.IntN(30))
		}
	}
	return w
}

// getKey returns a 40-byte key. Consecutive numbers are far apart in key order.
func getKey(number uint64) []byte {
	return fmt.Appendf(make([]byte, 0, 40), "truck/%03d/%016x/route/current", number%240, number*0x9e3779b97f4a7c15)
}

func chooseUniform() uint64 { return rand.Uint64N(*keyCount) }

// chooseZipf approximates a Zipf distribution with exponent 1.
func chooseZipf() uint64 { return uint64(math.Pow(float64(*keyCount), rand.Float64())) - 1 }

func (w *workload) getPhases() map[string]phase {
	var loadedCount uint64
	return map[string]phase{
		"open": func() (_ int, _ string, err error) {
			if w.replica, err = openReplica(*directory); err != nil {
				return 0, "", err
			}
			return int(*keyCount), fmt.Sprintf("index %d MB", w.GetStatistics().IndexBytes/1e6), nil
		},
		"load":     w.newWritePhase(writeOptions{choose: func() uint64 { loadedCount++; return loadedCount % *keyCount }, count: int(*keyCount)}),
		"zipf":     w.newWritePhase(writeOptions{choose: chooseZipf}),
		"uniform":  w.newWritePhase(writeOptions{choose: chooseUniform}),
		"paced":    w.newWritePhase(writeOptions{choose: chooseZipf, rate: *pacedRate}),
		"leader":   w.newWritePhase(writeOptions{choose: chooseZipf, readsFirst: true}),
		"get":      w.readKeys,
		"cold-get": func() (int, string, error) { evictPageCache(); return w.readKeys() },
		"scan":     w.scanKeys,
		"snapshot": w.copySnapshot,
		"settle":   waitUntilIdle,
		"evict":    func() (int, string, error) { evictPageCache(); return int(*keyCount), "", nil },
	}
}

// waitUntilIdle returns once the background work that earlier writes caused is done.
func waitUntilIdle() (int, string, error) {
	for {
		before := getCPUTime()
		if time.Sleep(2 * time.Second); getCPUTime()-before < 100*time.Millisecond {
			return int(*keyCount), "", nil
		}
	}
}

type writeOptions struct {
	choose      func() uint64
	count, rate int  // 0 means until the duration ends, and as fast as possible
	readsFirst  bool // look up each key's metadata, as the leader does
}

// newWritePhase generates, logs and applies batches in a pipeline of three goroutines.
func (w *workload) newWritePhase(options writeOptions) phase {
	return func() (count int, details string, err error) {
		batchSize := 256
		if options.rate > 0 {
			batchSize = max(options.rate/500, 1)
		}
		generated, synced := make(chan wal.Entry, 8), make(chan wal.Entry, 8)
		group, ctx := errgroup.WithContext(context.Background())
		send := func(channel chan<- wal.Entry, entry wal.Entry) {
			select {
			case channel <- entry:
			case <-ctx.Done():
			}
		}
		group.Go(func() error {
			defer close(generated)
			position, start := w.Position(), time.Now()
			for ; ctx.Err() == nil && (count < options.count || (options.count == 0 && time.Since(start) < *duration)); count += batchSize {
				if options.rate > 0 {
					time.Sleep(time.Until(start.Add(time.Duration(count) * time.Second / time.Duration(options.rate))))
				}
				entry, err := w.generateEntry(&position, batchSize, options)
				if err != nil {
					return err
				}
				send(generated, entry)
			}
			return nil
		})
		group.Go(func() error {
			defer close(synced)
			for entry := range generated {
				entries := []wal.Entry{entry}
				for range len(generated) {
					entries = append(entries, <-generated)
				}
				if err := errors.Join(w.log.Append(entries, wal.HardState{Term: 1, Commit: entries[len(entries)-1].Index}), w.log.Sync()); err != nil {
					return err
				}
				for _, entry := range entries {
					send(synced, entry)
				}
			}
			return nil
		})
		var latencies []time.Duration
		before := w.GetStatistics()
		group.Go(func() error {
			for entry := range synced {
				start := time.Now()
				if err := w.Apply([]wal.Entry{entry}); err != nil {
					return err
				}
				latencies = append(latencies, time.Since(start))
			}
			return nil
		})
		err = group.Wait()
		after := w.GetStatistics()
		return count, fmt.Sprintf("apply %s; %d checkpoints, %d MB relocated", summarize(latencies, batchSize),
			after.CheckpointCount-before.CheckpointCount, (after.RelocatedValueBytes-before.RelocatedValueBytes)/1e6), err
	}
}

// generateEntry also creates one system key, and deletes one, per batch.
func (w *workload) generateEntry(position *store.Position, batchSize int, options writeOptions) (wal.Entry, error) {
	position.RaftIndex++
	batch := record.Batch{BaseLogIndex: position.LogIndex, Changes: append(make([]record.Change, 0, batchSize+2),
		record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: binary.BigEndian.AppendUint64(nil, position.RaftIndex), Value: w.corpus[:32]}},
		record.Change{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: binary.BigEndian.AppendUint64(nil, position.RaftIndex-1000)}},
	)}
	for range batchSize {
		position.LogIndex++
		put := record.KeyValue{Key: getKey(options.choose()), Value: w.corpus[rand.IntN(len(w.corpus)-valueBytes):][:valueBytes],
			CreateIndex: position.LogIndex, ModIndex: position.LogIndex, Version: 1}
		if options.readsFirst {
			previous, _, err := w.Get(put.Key, store.Query{KeysOnly: true})
			if err != nil {
				return wal.Entry{}, err
			}
			put.CreateIndex, put.Version = previous.CreateIndex, previous.Version+1
		}
		batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: put})
	}
	batch.LastLogIndex = position.LogIndex
	return wal.Entry{Index: position.RaftIndex, Term: 1, Data: batch.Encode()}, nil
}

func summarize(latencies []time.Duration, operationsEach int) string {
	if len(latencies) == 0 {
		return "nothing"
	}
	slices.Sort(latencies)
	var total time.Duration
	for _, latency := range latencies {
		total += latency
	}
	return fmt.Sprintf("%.2f µs/op, call p99 %.3f ms, max %.1f ms", total.Seconds()*1e6/float64(len(latencies)*operationsEach),
		latencies[len(latencies)*99/100].Seconds()*1e3, slices.Max(latencies).Seconds()*1e3)
}

func (w *workload) readKeys() (int, string, error) {
	var latencies []time.Duration
	for deadline := time.Now().Add(*duration / 10); time.Now().Before(deadline); {
		key, start := getKey(chooseUniform()), time.Now()
		if item, _, err := w.Get(key, store.Query{}); err != nil || len(item.Value) != valueBytes {
			return 0, "", errors.Join(fmt.Errorf("key %q has %d bytes, expected %d", key, len(item.Value), valueBytes), err)
		}
		latencies = append(latencies, time.Since(start))
	}
	return len(latencies), summarize(latencies, 1), nil
}

func (w *workload) scanKeys() (count int, details string, err error) {
	for deadline := time.Now().Add(*duration / 10); err == nil && time.Now().Before(deadline); {
		err = w.Scan(getKey(chooseUniform()), nil, store.Query{}, func(record.KeyValue) bool {
			count++
			return count%10_000 != 0
		})
	}
	return count, "scans of 10,000 keys with values", err
}

// copySnapshot installs a snapshot of the store into itself, with every value
// transferred, so that the memory figure is that of a replica with full state.
func (w *workload) copySnapshot() (int, string, error) {
	filter := store.Filter{Prefixes: membership.AllPrefixes, IncludeSystem: true}
	target, err := w.OpenImport(filter)
	if err != nil {
		return 0, "", err
	}
	defer target.Close()
	export, err := w.OpenExport(nil, filter)
	if err != nil {
		return 0, "", err
	}
	defer export.Close()
	var exportTime, importTime time.Duration
	estimatedBytes := w.EstimateSnapshotBytes(0, filter)
	for {
		start := time.Now()
		chunk, err := export.Next(context.Background())
		if errors.Is(err, io.EOF) {
			break
		}
		exportTime, start = exportTime+time.Since(start), time.Now()
		if err != nil {
			return 0, "", err
		}
		if err := target.Add(chunk); err != nil {
			return 0, "", err
		}
		importTime += time.Since(start)
	}
	start := time.Now()
	_, err = target.Install()
	doneBytes, _ := target.Progress()
	return int(*keyCount), fmt.Sprintf("%d MB (estimated %d), export %.1f s, import %.1f s, install %.1f s",
		doneBytes/1e6, estimatedBytes/1e6, exportTime.Seconds(), importTime.Seconds(), time.Since(start).Seconds()), err
}
