package storetest

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// RunSeededOperations runs random writes, reads, retention, crashes and snapshots
// on one replica per engine, and compares each with the model and with the
// others.
func RunSeededOperations(t *testing.T, seedCount uint64, engines ...engine.OpenFunc) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			model := NewModel(seed, []int{30, 300, 3000}[seed%3], 400)
			var replicas []*Replica
			for _, openEngine := range engines {
				replicas = append(replicas, NewReplica(t, store.Options{
					OpenEngine: UseSmallFiles(openEngine), RetentionBytes: 128 << 10, HistoryChanges: 50 << (seed % 4 * 2),
				}))
			}
			for range 40 {
				runStep(t, model, replicas)
			}
		})
	}
}

// UseSmallFiles makes a store start another data file after every frame.
func UseSmallFiles(openEngine engine.OpenFunc) engine.OpenFunc {
	return func(options engine.Options) (engine.Engine, error) {
		options.Directory.TargetFileBytes = 1
		return openEngine(options)
	}
}

func runStep(t *testing.T, model *Model, replicas []*Replica) {
	random := model.Random
	model.Generate(random.IntN(30))
	offset := random.IntN(len(replicas))
	subject, source := replicas[offset], replicas[(offset+1)%len(replicas)]
	source.CatchUp(t, model)
	switch random.IntN(10) {
	case 0:
		subject.InstallFrom(t, source, FullFilter, nil)
	case 1:
		subject.Reopen(t, subject.Options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
	case 2, 3, 4:
		require.NoError(t, subject.Maintain(t.Context()))
	}
	for _, replica := range replicas {
		replica.CatchUp(t, model)
		replica.CheckRandomReads(t, model, 20)
	}
	subject.CheckState(t, model)
	for _, computeHash := range []func(*store.Store, context.Context, uint64, membership.Prefixes) (
		protocol.StateHash, error,
	){(*store.Store).ComputeHash, (*store.Store).ComputeHashSum} {
		expected, err := computeHash(source.Store, t.Context(), 0, membership.AllPrefixes)
		require.NoError(t, err)
		actual, err := computeHash(subject.Store, t.Context(), 0, membership.AllPrefixes)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
