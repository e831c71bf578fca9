package store_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestSeededOperationsMatchModel(t *testing.T) {
	storetest.RunSeededOperations(t, 6, indexstore.Open, indexstore.Open)
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	log := newReplica(t, store.Options{}).Log
	for expected, options := range map[string]store.Options{
		"Directory and Log":    {Log: log},
		"RetentionBytes is -1": {Log: log, Directory: "other", RetentionBytes: -1},
		"HistoryChanges is -1": {Log: log, Directory: "other", HistoryChanges: -1},
	} {
		_, err := store.Open(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestInitialMembersAreFixedByTheFirstEntry(t *testing.T) {
	var replica *storetest.Replica
	for index, expected := range []string{"voter-0", "voter-1", "voter-1"} {
		members, err := membership.NewList([]membership.Member{{Name: fmt.Sprint("voter-", index), Key: identity.Key{1}, Role: membership.RoleVoter}})
		require.NoError(t, err)
		if index == 0 {
			replica = newReplica(t, store.Options{InitialMembers: members})
		} else {
			replica.Options.InitialMembers = members
			replica.Reopen(t, cloneDisk(replica))
			require.NoError(t, commitChanges(replica))
		}
		require.Equal(t, expected, replica.Members().Members()[0].Name)
	}
}

func TestApplyRejectsGaps(t *testing.T) {
	for expected, entry := range map[string]wal.Entry{
		"cannot skip entries": {Index: 2, Term: 1},
		"the store is at 1":   {Index: 1, Term: 1, Data: (&record.Batch{BaseLogIndex: 2, LastLogIndex: 3}).Encode()},
	} {
		replica := newReplica(t, store.Options{})
		require.ErrorContains(t, replica.Apply([]wal.Entry{entry}), expected)
		<-replica.Failed()
		require.ErrorIs(t, replica.WaitForRaftIndex(t.Context(), 1), replica.Err())
	}
}

func TestWaitEndsAtApplyCancellationOrClose(t *testing.T) {
	replica := newReplica(t, store.Options{})
	results, state := make(chan error), replica.Store
	for _, logIndex := range []uint64{2, 3} {
		go func() { results <- state.WaitForLogIndex(t.Context(), logIndex) }()
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, state.WaitForLogIndex(ctx, 2), context.Canceled)
	changed := state.Changed()
	require.NoError(t, commitChanges(replica, newPut("key", nil)))
	<-changed
	require.NoError(t, <-results)
	require.NoError(t, replica.Close())
	require.ErrorIs(t, <-results, store.ErrClosed)
	_, _, err := state.Get([]byte("key"), store.Query{})
	require.ErrorIs(t, err, store.ErrClosed)
}

func TestHistoryWindow(t *testing.T) {
	const historyChanges, keyCount = 100, 20
	registry := prometheus.NewRegistry()
	replica := newReplica(t, store.Options{HistoryChanges: historyChanges, Registerer: registry})
	write := func(count int) {
		for number := range count {
			require.NoError(t, commitChanges(replica, newPut(fmt.Sprint(number%keyCount), nil)))
		}
	}
	getCode := func(atIndex uint64) protocol.Code {
		_, _, err := replica.Get([]byte("0"), store.Query{AtIndex: atIndex})
		return protocol.GetCode(err)
	}
	write(3 * historyChanges)
	current := replica.Position().LogIndex
	require.Zero(t, getCode(current-historyChanges))
	require.Equal(t, protocol.CodeCompacted, getCode(current-historyChanges-2))
	require.Equal(t, protocol.CodeFutureIndex, getCode(current+1))

	scanWhileWriting := func(writesPerKey int) error {
		atIndex := replica.Position().LogIndex
		return replica.Scan(nil, nil, store.Query{AtIndex: atIndex}, func(item record.KeyValue) bool {
			require.LessOrEqual(t, item.ModIndex, atIndex)
			write(writesPerKey)
			return true
		})
	}
	require.NoError(t, scanWhileWriting(3*historyChanges/keyCount), "a scan extends the window")
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(scanWhileWriting(2*historyChanges)), "but only within a bound")

	metrics, err := registry.Gather()
	require.NoError(t, err)
	require.NotEmpty(t, metrics)
}

func TestMetadataReadDoesNotAllocate(t *testing.T) {
	replica, key := newReplica(t, store.Options{}), []byte("key")
	require.NoError(t, commitChanges(replica, newPut("key", []byte("value"))))
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		if _, isFound, err := replica.Get(key, store.Query{KeysOnly: true}); err != nil || !isFound {
			t.Errorf("Get returned found %t, error %v", isFound, err)
		}
	}))
}

func TestFindRaftIndex(t *testing.T) {
	model, replica := storetest.NewModel(1, 100, 400), newReplica(t, store.Options{RetentionBytes: 128 << 10})
	model.Generate(300)
	replica.CatchUp(t, model)
	require.NoError(t, replica.Maintain(t.Context()))
	baseIndex, _ := replica.Log.Base()
	require.Positive(t, baseIndex)
	for raftIndex := uint64(1); raftIndex < uint64(len(model.Positions)); raftIndex++ {
		first, last := model.Positions[raftIndex-1].LogIndex+1, model.Positions[raftIndex].LogIndex
		if first > last {
			continue
		}
		for _, logIndex := range []uint64{first, last} {
			actual, err := replica.FindRaftIndex(logIndex)
			if raftIndex > baseIndex {
				require.NoError(t, err)
				require.Equal(t, raftIndex, actual)
			} else {
				require.Equal(t, protocol.NewCompactedError(logIndex, model.Positions[baseIndex].LogIndex+1), err)
			}
		}
	}
}

func TestHashCoversValuesWithinPrefixes(t *testing.T) {
	replicas := []*storetest.Replica{newReplica(t, store.Options{}), newReplica(t, store.Options{})}
	var whole, part []protocol.StateHash
	for index, replica := range replicas {
		require.NoError(t, commitChanges(replica, newPut("a/1", []byte("same")), newPut("b/1", []byte{byte(index)})))
		wholeHash, err := replica.ComputeHash(t.Context(), 3, membership.AllPrefixes)
		require.NoError(t, err)
		partHash, err := replica.ComputeHash(t.Context(), 3, membership.Prefixes{"a/1", "a/"})
		require.NoError(t, err)
		whole, part = append(whole, wholeHash), append(part, partHash)
	}
	require.NotEqual(t, whole[0], whole[1])
	require.Equal(t, part[0], part[1])
	require.EqualValues(t, 1, part[0].KeyCount)
}

func TestLargestValueSurvivesCleaningAndSnapshot(t *testing.T) {
	t.Parallel()
	value := bytes.Repeat([]byte("0123456789abcdef"), 1<<20)
	source, target := newReplica(t, store.Options{RetentionBytes: 1}), newReplica(t, store.Options{})
	require.NoError(t, commitChanges(source, newPut("large", value)))
	for source.GetStatistics().RelocatedValueBytes < int64(len(value)) {
		require.NoError(t, commitChanges(source, newPut(fmt.Sprintf("%4096d", 0), nil)))
		require.NoError(t, source.Maintain(t.Context()))
	}
	target.InstallFrom(t, source, fullFilter, nil)
	item, _, err := target.Get([]byte("large"), store.Query{})
	require.NoError(t, err)
	require.True(t, bytes.Equal(value, item.Value))
}

// Readers and cleaning race with Apply, so values move while they are read.
func TestConcurrentReadsDuringCleaningMatchModel(t *testing.T) {
	t.Parallel()
	model, replica := storetest.NewModel(2, 500, 1000), newReplica(t, store.Options{RetentionBytes: 256 << 10, HistoryChanges: 1000})
	model.Generate(1500)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for _, step := range []func() error{
		func() error { return replica.Maintain(t.Context()) },
		func() error { return replica.Scrub(t.Context()) },
		func() error { return checkConcurrentScan(replica, model, 0) },
		func() error { return checkConcurrentScan(replica, model, 20) },
	} {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := step(); err != nil && protocol.GetCode(err) != protocol.CodeCompacted {
					t.Error(err)
					return
				}
			}
		})
	}
	for index := range model.Entries {
		require.NoError(t, replica.Commit(model.Entries[index:index+1]))
		if index%50 == 0 { // a checkpoint that overlapped with Apply must recover too
			recovered := newReplica(t, store.Options{FS: cloneDisk(replica)})
			require.EqualValues(t, index+1, recovered.Position().RaftIndex)
			recovered.CheckState(t, model)
			require.NoError(t, recovered.Close())
		}
	}
	require.NoError(t, replica.Maintain(t.Context()))
	require.Positive(t, replica.GetStatistics().RelocatedValueBytes)
	replica.CheckState(t, model)
}

func checkConcurrentScan(replica *storetest.Replica, model *storetest.Model, entriesBack uint64) error {
	raftIndex := max(replica.Position().RaftIndex, entriesBack) - entriesBack
	query := store.Query{AtIndex: model.Positions[raftIndex].LogIndex}
	expected, isEqual := model.Scan(raftIndex, fullFilter, nil, nil, query), true
	err := replica.Scan(nil, nil, query, func(actual record.KeyValue) bool {
		if isEqual = len(expected) > 0 && storetest.IsEqual(expected[0], actual); isEqual {
			expected = expected[1:]
		}
		return isEqual
	})
	if err == nil && (!isEqual || len(expected) > 0) {
		return fmt.Errorf("scan at log index %d differs from the model with %d keys left", query.AtIndex, len(expected))
	}
	return err
}
