package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// gappedReplica joined at Raft index 50, followed the log through 100, installed a snapshot at 200 and
// followed the log through 250.
type gappedReplica struct {
	*storetest.Replica
	t     *testing.T
	model *storetest.Model
}

func newGappedReplica(t *testing.T, seed uint64) gappedReplica {
	model, source := storetest.NewModel(seed, 100, 1000), newReplica(t, store.Options{})
	r := gappedReplica{Replica: newReplica(t, store.Options{}), t: t, model: model}
	for _, missedCount := range []int{50, 100} {
		model.Generate(missedCount)
		source.CatchUp(t, model)
		r.InstallFrom(t, source, fullFilter, nil)
		model.Generate(50)
		r.CatchUp(t, model)
	}
	return r
}

func (r gappedReplica) getBound(raftIndex uint64) store.HistoryBound {
	position := r.model.Positions[raftIndex]
	return store.HistoryBound{RaftIndex: raftIndex, Term: position.Term, LogIndex: position.LogIndex}
}

func (r gappedReplica) copyRange(after, through uint64) {
	require.NoError(r.t, r.CopyHistory(after, false, r.model.Entries[after:through]))
}

func (r gappedReplica) listGaps() []store.Gap {
	gaps, err := r.ListGaps()
	require.NoError(r.t, err)
	return gaps
}

// checkSearch compares FindRaftIndex with the model at both ends of each entry. classify returns nil for an
// entry that the replica holds, and otherwise a part of the expected error.
func (r gappedReplica) checkSearch(classify func(raftIndex, logIndex uint64) error) {
	r.t.Helper()
	for _, entry := range r.model.Entries {
		before, after := r.model.Positions[entry.Index-1].LogIndex, r.model.Positions[entry.Index].LogIndex
		if before == after {
			continue
		}
		for _, logIndex := range []uint64{before + 1, after} {
			raftIndex, err := r.FindRaftIndex(logIndex)
			if expected := classify(entry.Index, logIndex); expected != nil {
				require.ErrorContains(r.t, err, expected.Error(), "entry %d", entry.Index)
			} else {
				require.NoError(r.t, err, "entry %d", entry.Index)
				require.Equal(r.t, entry.Index, raftIndex)
			}
		}
	}
}

func (r gappedReplica) newCompactedError(logIndex, nextAfterRaftIndex uint64) error {
	return protocol.NewCompactedError(logIndex, r.model.Positions[nextAfterRaftIndex].LogIndex+1)
}

func TestSearchReportsEveryMissingRange(t *testing.T) {
	for seed := range uint64(4) {
		r := newGappedReplica(t, seed)
		r.Reopen(t, cloneDisk(r.Replica))
		require.Empty(t, r.listGaps())
		r.checkSearch(func(raftIndex, logIndex uint64) error {
			if raftIndex <= 50 {
				return r.newCompactedError(logIndex, 50)
			} else if raftIndex > 100 && raftIndex <= 200 {
				return r.newCompactedError(logIndex, 200)
			}
			return nil
		})

		r.EnableBackfill(true)
		require.Equal(t, []store.Gap{
			{Through: r.getBound(50), IsOldest: true},
			{After: r.getBound(100), Through: r.getBound(200)},
		}, r.listGaps())
		r.copyRange(100, 130)
		r.MarkUnavailable(0, 20)
		r.copyRange(20, 50)
		r.checkSearch(func(raftIndex, logIndex uint64) error {
			if raftIndex <= 20 {
				return r.newCompactedError(logIndex, 20)
			} else if raftIndex > 130 && raftIndex <= 200 {
				return store.ErrBackfillPending
			}
			return nil
		})

		r.ClearUnavailable()
		r.copyRange(0, 20)
		r.copyRange(130, 200)
		r.Reopen(t, cloneDisk(r.Replica))
		r.EnableBackfill(true)
		require.Empty(t, r.listGaps())
		r.checkSearch(func(uint64, uint64) error { return nil })
		r.CheckState(t, r.model)
	}
}

func TestNewFollowerNeedsOnlyItsCurrentLogIndex(t *testing.T) {
	source, follower := newReplica(t, store.Options{}), newReplica(t, store.Options{})
	for range 5 {
		require.NoError(t, commitChanges(source, newPut("a", nil)))
	}
	follower.InstallFrom(t, source, fullFilter, nil)
	follower.EnableBackfill(false)
	gaps, err := follower.ListGaps()
	require.NoError(t, err)
	through := store.HistoryBound{RaftIndex: 5, Term: 1, LogIndex: 6}
	require.Equal(t, []store.Gap{{After: store.HistoryBound{LogIndex: 5}, Through: through, IsOldest: true}}, gaps)
	_, err = follower.FindRaftIndex(6)
	require.ErrorIs(t, err, store.ErrBackfillPending)
	_, err = follower.FindRaftIndex(5)
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err))

	entries, err := source.Log.Read(5, 5, 1)
	require.NoError(t, err)
	require.NoError(t, follower.CopyHistory(4, false, entries))
	gaps, err = follower.ListGaps()
	require.NoError(t, err)
	require.Empty(t, gaps)
	oldestIndex, err := follower.GetOldestLogIndex()
	require.NoError(t, err)
	require.EqualValues(t, 6, oldestIndex)
}

func TestHistoryWriterRefusesAnotherHistory(t *testing.T) {
	r := newGappedReplica(t, 1)
	first, last := r.getBound(100), r.getBound(200)
	newEntry := func(index, term, baseLogIndex, lastLogIndex uint64) wal.Entry {
		batch := record.Batch{BaseLogIndex: baseLogIndex, LastLogIndex: lastLogIndex}
		return wal.Entry{Index: index, Term: term, Data: batch.Encode()}
	}
	for name, entry := range map[string]wal.Entry{
		"skipped log index":    newEntry(101, first.Term, first.LogIndex+1, first.LogIndex+2),
		"repeated log index":   newEntry(101, first.Term, first.LogIndex-1, first.LogIndex+2),
		"invalid batch":        {Index: 101, Term: first.Term, Data: []byte("invalid")},
		"wrong last term":      newEntry(200, last.Term+1, last.LogIndex-1, last.LogIndex),
		"wrong last log index": newEntry(200, last.Term, last.LogIndex-2, last.LogIndex-1),
	} {
		require.ErrorIs(t, r.CopyHistory(entry.Index-1, false, []wal.Entry{entry}), store.ErrHistoryMismatch, name)
	}
	_, err := r.NewHistoryWriter(100, first.Term+1, false)
	require.ErrorIs(t, err, store.ErrHistoryMismatch)
	require.ErrorIs(t, r.CopyHistory(99, false, r.model.Entries[99:101]), wal.ErrOverlap)
	require.ErrorIs(t, r.CopyHistory(199, false, r.model.Entries[199:201]), wal.ErrOverlap)
	require.NoError(t, r.Err())
	require.Len(t, r.ListRanges(), 2)
}

func TestInstallWithOtherPrefixesTurnsHistoryIntoGap(t *testing.T) {
	source, leaf := newReplica(t, store.Options{}), newReplica(t, store.Options{})
	install := func(prefix string) {
		require.NoError(t, commitChanges(source, newPut("a/1", nil), newPut("b/1", nil)))
		leaf.InstallFrom(t, source, store.Filter{Prefixes: membership.Prefixes{prefix}}, nil)
	}
	install("a/")
	install("a/")
	require.Len(t, leaf.ListRanges(), 2, "the same prefixes leave a gap to fill")
	startIndex := leaf.ListRanges()[0].AfterIndex
	for _, prefix := range []string{"b/", "b/", "a/"} {
		install(prefix)
		leaf.Reopen(t, leaf.Options.FS)
		leaf.EnableBackfill(false)
		gaps, err := leaf.ListGaps()
		require.NoError(t, err)
		require.Len(t, gaps, 1)
		require.Equal(t, startIndex, gaps[0].After.RaftIndex)
		require.Equal(t, leaf.Position().RaftIndex, gaps[0].Through.RaftIndex)
	}
}

func TestRetentionDropsHistoryFirst(t *testing.T) {
	r := newGappedReplica(t, 1)
	r.copyRange(100, 200)
	liveBytes, historyBytes := r.Log.Size(), r.Log.GetHistoryBytes()
	r.Options.RetentionBytes = liveBytes + historyBytes/2
	r.Reopen(t, r.Options.FS)
	r.EnableBackfill(true)
	require.NoError(t, r.Maintain(t.Context()))

	require.Equal(t, liveBytes, r.Log.Size())
	require.LessOrEqual(t, r.Log.GetHistoryBytes(), historyBytes/2)
	require.Greater(t, r.Log.GetHistoryBytes(), historyBytes/4)
	require.Empty(t, r.listGaps(), "what retention dropped is not copied again")
	start := r.ListRanges()[0].AfterIndex
	r.checkSearch(func(raftIndex, logIndex uint64) error {
		if raftIndex <= start {
			return r.newCompactedError(logIndex, start)
		}
		return nil
	})
}

func TestScrubTurnsDamagedHistoryIntoGap(t *testing.T) {
	r := newGappedReplica(t, 1)
	r.copyRange(100, 200)
	require.NoError(t, r.Close())
	path := fmt.Sprintf("%s/%016x.history", r.LogOptions.Directory, uint64(1<<63+2))
	data, err := disk.ReadFile(r.Options.FS, path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, disk.ReplaceFile(r.Options.FS, path, data))
	require.NoError(t, r.Open())
	r.EnableBackfill(false)

	require.NoError(t, r.Scrub(t.Context()))
	require.NoError(t, r.RecoverUnreadableHistory())
	require.NoError(t, errors.Join(r.Err(), r.Log.Err()))
	gaps := r.listGaps()
	require.Len(t, gaps, 1)
	require.Equal(t, gaps[0].After.RaftIndex+1, gaps[0].Through.RaftIndex)
	_, _, err = r.ReadHistory(gaps[0].Through.RaftIndex, math.MaxUint64, 1)
	require.ErrorIs(t, err, wal.ErrGap)
	r.copyRange(gaps[0].After.RaftIndex, gaps[0].Through.RaftIndex)
	require.Len(t, r.ListRanges(), 1)
}

func TestReadDuringInstallEndsWithItsContext(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		source, replica := newReplica(t, store.Options{}), newReplica(t, store.Options{})
		require.NoError(t, commitChanges(source, newPut("a", []byte("new"))))
		staged, err := replica.OpenImport(fullFilter)
		require.NoError(t, err)
		storetest.Transfer(t, source, staged, fullFilter, -1, nil)
		staged.BeforePublish = func(store.Position) error {
			time.Sleep(time.Minute)
			return nil
		}
		installed := make(chan error)
		go func() {
			_, err := staged.Install()
			installed <- err
		}()
		synctest.Wait()
		require.True(t, replica.IsInstalling())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reader, start := replica.WithContext(ctx), time.Now()
		_, _, getErr := reader.Get([]byte("a"), store.Query{})
		scanErr := reader.Scan(nil, nil, store.Query{}, func(record.KeyValue) bool { return true })
		_, countErr := reader.CountKeys(nil, nil, 1)
		for _, err := range []error{getErr, scanErr, countErr} {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Equal(t, time.Second, time.Since(start))

		_, _, err = replica.WithContext(t.Context()).Get([]byte("a"), store.Query{})
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err), "a read with no deadline may try another node")
		item, _, err := replica.Get([]byte("a"), store.Query{})
		require.NoError(t, errors.Join(err, <-installed))
		require.Equal(t, "new", string(item.Value))
		require.False(t, replica.IsInstalling())
	})
}
