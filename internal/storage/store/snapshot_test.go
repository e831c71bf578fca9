package store_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func openImport(t *testing.T, replica *storetest.Replica, filter store.Filter) *store.Import {
	target, err := replica.OpenImport(filter)
	require.NoError(t, err)
	return target
}

func TestSnapshotsUnderWritesMatchModelAsFilterChanges(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{}, 200)
	target := newReplica(t, store.Options{})
	for _, filter := range []store.Filter{
		{Prefixes: membership.Prefixes{"b/1"}},
		{Prefixes: membership.Prefixes{"\xff", "b/", "b/2", "a/"}},
		fullFilter,
		{},
	} {
		target.InstallFrom(t, source, filter, func() {
			target.CheckState(t, model) // the old state stays readable
			require.NoError(t, source.Commit(model.Generate(10)))
		})
		target.CheckState(t, model)
		target.Reopen(t, cloneDisk(target))
		target.CheckState(t, model)
		target.CheckRandomReads(t, model, 50)
	}
	_, err := target.OpenExport(nil, store.Filter{Prefixes: membership.Prefixes{"a/"}})
	require.Equal(t, protocol.CodeNotHeld, protocol.GetCode(err))
}

func TestSnapshotResumesAfterRestartsFromAnyUpstream(t *testing.T) {
	t.Parallel()
	first, model := newSource(t, store.Options{}, 200)
	sources, replica := []*storetest.Replica{first, newReplica(t, store.Options{})}, newReplica(t, store.Options{})
	var byteCount, resumeCount int
	for ; ; resumeCount++ {
		require.Less(t, resumeCount, 100, "the transfer loops")
		source := sources[resumeCount%2]
		model.Generate(5)
		source.CatchUp(t, model)
		source.Reopen(t, cloneDisk(source))
		target := openImport(t, replica, fullFilter)
		byteCount += storetest.Transfer(t, source, target, fullFilter, 1, nil)
		if target.IsComplete() {
			doneBytes, totalBytes := target.Progress()
			require.Equal(t, totalBytes, doneBytes)
			require.InEpsilon(t, byteCount, doneBytes, 0.01, "no chunk was repeated")
			_, err := target.Install()
			require.NoError(t, err)
			break
		}
		require.NoError(t, target.Close())
		replica.Reopen(t, cloneDisk(replica))
	}
	require.Greater(t, resumeCount, 4)
	require.EqualValues(t, len(model.Entries), replica.Position().RaftIndex)
	replica.CheckState(t, model)
}

func TestSnapshotOmitsValuesThatTheReceiverHas(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{}, 200)
	filter, target := store.Filter{Prefixes: membership.AllPrefixes}, newReplica(t, store.Options{})
	fullBytes := target.InstallFrom(t, source, filter, nil)
	require.NoError(t, source.Commit(model.Generate(3)))
	require.Less(t, source.EstimateSnapshotBytes(target.Position().LogIndex, filter), source.EstimateSnapshotBytes(0, filter)/4)
	require.Less(t, target.InstallFrom(t, source, filter, nil), fullBytes/10)
	target.CheckState(t, model)
}

func TestSlowSnapshotFailsAndThenRestarts(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{RetentionBytes: 1 << 20}, 200)
	replica := newReplica(t, store.Options{})
	target := openImport(t, replica, fullFilter)
	export, err := source.OpenExport(target.Cursor(), fullFilter)
	require.NoError(t, err)
	defer export.Close()
	writeAndFetch := func(entryCount int) ([]byte, error) {
		model.Generate(entryCount)
		source.CatchUp(t, model)
		require.NoError(t, source.Maintain(t.Context()))
		return export.Next(t.Context())
	}
	chunk, err := writeAndFetch(80) // more than the retention
	require.NoError(t, err)
	require.NoError(t, target.Add(chunk))
	_, err = writeAndFetch(600)
	require.ErrorIs(t, err, wal.ErrCompacted)

	storetest.Transfer(t, source, target, fullFilter, -1, nil)
	_, err = target.Install()
	require.NoError(t, err)
	replica.CheckState(t, model)
	require.NoError(t, replica.Maintain(t.Context()))
	require.Equal(t, replica.GetStatistics().FileBytes, measureDataFiles(t, replica))
}

func TestSnapshotOutlastsTheBoundOfItsLogHold(t *testing.T) {
	t.Parallel()
	source, model := newSource(t, store.Options{RetentionBytes: 1 << 20}, 200)
	startIndex, replica := source.Position().RaftIndex, newReplica(t, store.Options{})
	maxHeldBytes := 1<<20 + 2*int(source.EstimateSnapshotBytes(0, fullFilter))
	var writtenBytes int
	replica.InstallFrom(t, source, fullFilter, func() {
		for targetBytes := min(writtenBytes+maxHeldBytes/3, 2*maxHeldBytes); writtenBytes < targetBytes; {
			writtenBytes += len(model.Generate(1)[0].Data)
		}
		source.CatchUp(t, model)
		require.NoError(t, source.Maintain(t.Context()))
	})
	baseIndex, _ := source.Log.Base()
	require.Greater(t, baseIndex, startIndex)
	replica.CheckState(t, model)
}

func TestImportRejectsInvalidStreams(t *testing.T) {
	source, model := newSource(t, store.Options{}, 100)
	chunks, replica := exportChunks(t, source, nil, fullFilter), newReplica(t, store.Options{})
	target := openImport(t, replica, fullFilter)
	_, err := replica.OpenImport(fullFilter)
	require.ErrorContains(t, err, "another snapshot import")
	require.NoError(t, target.Add(chunks[0]))
	damaged := bytes.Clone(chunks[1])
	damaged[len(damaged)/2] ^= 1
	require.ErrorContains(t, target.Add(damaged), "checksum mismatch")
	require.ErrorContains(t, target.Add(chunks[2]), "expected chunk 2")
	require.ErrorContains(t, target.Add(exportChunks(t, source, nil, store.Filter{})[0]), "chunk has filter")
	_, err = target.Install()
	require.ErrorContains(t, err, "incomplete")
	_, err = source.OpenExport(chunks[0], fullFilter)
	require.ErrorIs(t, err, store.ErrInvalidSnapshot)

	sourceImport := openImport(t, source, fullFilter)
	require.ErrorContains(t, target.Add(exportChunks(t, source, sourceImport.Cursor(), fullFilter)[0]), "does not hold it")
	require.NoError(t, source.Commit(model.Generate(1)))
	for _, chunk := range chunks {
		require.NoError(t, sourceImport.Add(chunk))
	}
	_, err = sourceImport.Install()
	require.ErrorContains(t, err, "below the applied index")
	require.NoError(t, sourceImport.Close())
	require.NoError(t, target.Close())
	require.NoError(t, replica.Err())

	require.NoError(t, source.Maintain(t.Context()))
	require.Zero(t, measureDataFiles(t, source), "an obsolete staged snapshot is removed")
}

func TestExportRefusesReceiverThatIsAhead(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		ahead, _ := newSource(t, store.Options{}, 2)
		export, err := newReplica(t, store.Options{}).OpenExport(openImport(t, ahead, fullFilter).Cursor(), fullFilter)
		require.NoError(t, err)
		defer export.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err = export.Next(ctx)
		require.ErrorContains(t, err, "must reach Raft index 2")
		require.NoError(t, ctx.Err())
	})
}

func TestInstallKeepsOnlyAMatchingLogSuffix(t *testing.T) {
	source, model := newSource(t, store.Options{}, 10)
	model.Generate(5)
	for termOffset, expectedLast := range []uint64{15, 10} {
		replica := newReplica(t, store.Options{})
		for _, entry := range model.Entries {
			entry.Term += uint64(termOffset)
			require.NoError(t, replica.Log.Append([]wal.Entry{entry}, wal.HardState{Term: entry.Term}))
		}
		require.NoError(t, replica.Log.Sync())
		replica.InstallFrom(t, source, fullFilter, nil)
		replica.Reopen(t, cloneDisk(replica))
		lastIndex, _ := replica.Log.Last()
		require.Equal(t, expectedLast, lastIndex)
		require.EqualValues(t, 10, replica.Position().RaftIndex)
		replica.CatchUp(t, model)
		replica.CheckState(t, model)
	}
}

func TestLeafAppliesAndRecoversASparseLog(t *testing.T) {
	source, leaf := newReplica(t, store.Options{}), newReplica(t, store.Options{RetentionBytes: 64 << 10})
	leaf.LogOptions.Sparse = true
	leaf.Reopen(t, leaf.Options.FS)
	require.NoError(t, commitChanges(source, newPut("a/old", []byte("old"))))
	leaf.InstallFrom(t, source, store.Filter{Prefixes: membership.Prefixes{"a/"}}, nil)
	for step := uint64(1); step <= 100; step++ {
		change := newPut(fmt.Sprintf("a/%4000d", step), nil)
		change.ModIndex = 100*step - 1
		batch := record.Batch{BaseLogIndex: leaf.Position().LogIndex, LastLogIndex: 100 * step, Changes: []record.Change{change}}
		require.NoError(t, leaf.Commit([]wal.Entry{{Index: 10 * step, Term: 1, Data: batch.Encode()}}))
	}
	require.NoError(t, leaf.Maintain(t.Context()))
	leaf.Reopen(t, cloneDisk(leaf))
	require.NoError(t, leaf.Scrub(t.Context()))
	require.Equal(t, store.Position{RaftIndex: 1000, Term: 1, LogIndex: 10_000}, leaf.Position())
	raftIndex, err := leaf.FindRaftIndex(9850)
	require.NoError(t, err)
	require.EqualValues(t, 990, raftIndex)
	hash, err := leaf.ComputeHash(t.Context(), 0, leaf.Prefixes())
	require.NoError(t, err)
	require.EqualValues(t, 101, hash.KeyCount)
}
