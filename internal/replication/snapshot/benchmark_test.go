package snapshot

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/tools/bench"
)

var benchmarkKeyCount = flag.Int("snapshot-keys", 500_000, "number of keys in BenchmarkSnapshot")

func openBenchmarkStore(b *testing.B) (*store.Store, *wal.Log) {
	directory := b.TempDir()
	log, err := wal.Open(wal.Options{Directory: filepath.Join(directory, "log")})
	require.NoError(b, err)
	state, err := store.Open(store.Options{Directory: filepath.Join(directory, "state"), Log: log})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, errors.Join(state.Close(), log.Close())) })
	return state, log
}

// writeKeys writes JSON-like values of 1 KB in random order, so that neighboring keys share no block.
func writeKeys(b *testing.B, state *store.Store, log *wal.Log) {
	random := rand.New(rand.NewPCG(1, 2))
	corpus := bench.GenerateCorpus(random, false)
	for numbers := range slices.Chunk(random.Perm(*benchmarkKeyCount), 256) {
		position := state.Position()
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex + 1}
		for _, number := range numbers {
			batch.Changes = append(batch.Changes, record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{
				Key: fmt.Appendf(nil, "truck/%d/job/%d", number%240, number), Value: corpus[random.IntN(len(corpus)-1024):][:1024],
				CreateIndex: batch.LastLogIndex, ModIndex: batch.LastLogIndex, Version: 1,
			}})
		}
		data := batch.EncodeWith(record.CompressionZstd) // a node's default
		entries := []wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: data}}
		require.NoError(b, log.Append(entries, wal.HardState{Term: 1, Commit: entries[0].Index}))
		require.NoError(b, errors.Join(log.Sync(), state.Apply(entries)))
	}
}

// BenchmarkSnapshot reports the rate at which a sender produces the chunks for each of its receivers.
func BenchmarkSnapshot(b *testing.B) {
	state, log := openBenchmarkStore(b)
	writeKeys(b, state, log)
	empty, _ := openBenchmarkStore(b)
	target, err := empty.OpenImport(Everything)
	require.NoError(b, err)
	send := func(exporter *Exporter, receiverCount int) (bytesPerReceiver int64) {
		var group errgroup.Group
		var byteCount atomic.Int64
		for range receiverCount {
			source, err := exporter.Open(Request{Cursor: target.Cursor(), Filter: Everything, Version: version.Current})
			require.NoError(b, err)
			group.Go(func() error {
				defer source.Close()
				return SendChunks(b.Context(), source, func(chunk Chunk) error {
					byteCount.Add(int64(len(chunk.Data)))
					return nil
				})
			})
		}
		require.NoError(b, group.Wait())
		return byteCount.Load() / int64(receiverCount)
	}
	for _, image := range []string{"none", "new", "built"} {
		for _, receiverCount := range []int{1, 10} {
			b.Run(fmt.Sprintf("image=%s/receivers=%d", image, receiverCount), func(b *testing.B) {
				config := ExporterConfig{Store: state, Log: log, MinImageBytes: 1}
				if image == "none" {
					config.MinImageBytes = 0
				}
				exporter := NewExporter(config)
				defer exporter.Close()
				if image == "built" {
					send(exporter, 1)
				}
				for b.Loop() {
					b.SetBytes(send(exporter, receiverCount))
					if image == "new" {
						exporter.Close()
					}
				}
			})
		}
	}
}

// BenchmarkStateHash reports the time of both hashes of every key, on a store without writes.
func BenchmarkStateHash(b *testing.B) {
	state, log := openBenchmarkStore(b)
	writeKeys(b, state, log)
	type hashFunc = func(context.Context, uint64, membership.Prefixes) (protocol.StateHash, error)
	for name, computeHash := range map[string]hashFunc{"ordered": state.ComputeHash, "sum": state.ComputeHashSum} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := computeHash(b.Context(), 0, membership.AllPrefixes)
				require.NoError(b, err)
			}
		})
	}
}
