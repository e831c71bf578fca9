package indexstore

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// keyStates maps each live key to its ModIndex.
type keyStates map[string]uint64

func (s keyStates) apply(change record.Change) {
	if s[string(change.Key)] = change.ModIndex; change.Kind == record.KindDelete {
		delete(s, string(change.Key))
	}
}

func readKeyStates(t *testing.T, e *indexEngine, query engine.Query) keyStates {
	query.KeysOnly = true
	page, err := e.ReadPage(engine.PageRequest{Query: query, MaxItems: 1024, MaxBytes: math.MaxInt})
	assert.NoError(t, err)
	states := keyStates{}
	for _, item := range page.Items {
		states.apply(item.Change)
	}
	return states
}

// Between the steps of an apply, a reader that allows it sees a first part of the batch, or exactly the state at an
// earlier log index. Any other reader that arrives then sees the whole batch.
func TestOnlyReadersThatAllowItSeeAPartialBatch(t *testing.T) {
	const keyCount, batchSize = 200, 300
	directory, err := datafile.OpenDirectory(vfs.NewMem(), "data")
	require.NoError(t, err)
	opened, err := Open(engine.Options{Directory: directory, HistoryChanges: 10 * batchSize})
	require.NoError(t, err)
	defer opened.Close()
	e, random := opened.(*indexEngine), rand.New(rand.NewPCG(1, 0))
	admitReaders := e.index.AfterStep

	var update engine.Update
	update.State.LogIndex = record.InitialLogIndex
	before, partial, after, partialCount := keyStates{}, keyStates{}, keyStates{}, 0
	for range 15 {
		baseIndex, appliedCount := update.State.LogIndex, 0
		update.Changes, update.Locations = nil, make([]record.ValueLocation, batchSize)
		update.State.RaftIndex++
		for range batchSize {
			update.State.LogIndex++
			change := record.Change{Kind: []record.Kind{record.KindPut, record.KindDelete}[random.IntN(3)/2]}
			change.Key, change.ModIndex = fmt.Append(nil, random.IntN(keyCount)), update.State.LogIndex
			update.Changes = append(update.Changes, change)
			after.apply(change)
		}
		readDuringStep := func(query engine.Query) keyStates {
			result := make(chan keyStates, 1)
			go func() { result <- readKeyStates(t, e, query) }()
			for len(result) == 0 {
				admitReaders()
				runtime.Gosched()
			}
			return <-result
		}
		var wholeReaders sync.WaitGroup
		e.index.AfterStep = func() {
			wholeReaders.Go(func() { assert.Equal(t, after, readKeyStates(t, e, engine.Query{})) })
			require.Equal(t, before, readDuringStep(engine.Query{AtIndex: baseIndex, AllowsPartialBatch: true}))
			actual := readDuringStep(engine.Query{AllowsPartialBatch: true})
			for ; !maps.Equal(partial, actual); appliedCount++ {
				require.Less(t, appliedCount, batchSize, "the state after log index %d is no part of the batch", baseIndex)
				partial.apply(update.Changes[appliedCount])
			}
			if appliedCount > 0 && !maps.Equal(actual, after) {
				partialCount++
			}
		}
		require.NoError(t, e.Apply(update))
		wholeReaders.Wait()
		before, partial = maps.Clone(after), maps.Clone(after)
	}
	require.Positive(t, partialCount)
}
