package storetest

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Replica is a log and a store in the directories data/log and data/state.
type Replica struct {
	*store.Store
	Log        *wal.Log
	Options    store.Options
	LogOptions wal.Options
}

const logDirectory, stateDirectory = "data/log", "data/state"

// NewReplica opens a replica with small segments, by default in memory, and closes it when the test ends.
func NewReplica(t testing.TB, options store.Options) *Replica {
	options.FS, options.Directory = cmp.Or[vfs.FS](options.FS, vfs.NewCrashableMem()), stateDirectory
	r := &Replica{Options: options, LogOptions: wal.Options{Directory: logDirectory, SegmentBytes: 32 << 10, CacheBytes: 16 << 10}}
	require.NoError(t, r.Open())
	t.Cleanup(func() { _ = r.Close() })
	return r
}

// Open opens the log and the store on Options.FS.
func (r *Replica) Open() (err error) {
	r.LogOptions.FS = r.Options.FS
	if r.Log, err = wal.Open(r.LogOptions); err == nil {
		r.Options.Log = r.Log
		r.Store, err = store.Open(r.Options)
	}
	return err
}

// Close closes whatever is open.
func (r *Replica) Close() (err error) {
	if r.Store != nil {
		err = r.Store.Close()
	}
	if r.Log != nil {
		err = errors.Join(err, r.Log.Close())
	}
	r.Store, r.Log = nil, nil
	return err
}

// Reopen closes the replica and opens it on fileSystem.
func (r *Replica) Reopen(t testing.TB, fileSystem vfs.FS) {
	_ = r.Close() // a test may have injected a failure
	r.Options.FS = fileSystem
	require.NoError(t, r.Open())
}

// Commit appends, syncs and applies entries.
func (r *Replica) Commit(entries []wal.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	if err := r.Log.Append(entries, wal.HardState{Term: last.Term, Commit: last.Index}); err != nil {
		return err
	}
	if err := r.Log.Sync(); err != nil {
		return err
	}
	return r.Apply(entries)
}

// CopyHistory adds entries, which follow afterIndex, to the history.
func (r *Replica) CopyHistory(afterIndex uint64, isEventsOnly bool, entries []wal.Entry) error {
	writer, err := r.NewHistoryWriter(afterIndex, 0, isEventsOnly)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.Append(entries); err != nil {
		return err
	}
	return writer.Commit()
}

// CatchUp commits the model's entries that the replica lacks, a few at a time.
func (r *Replica) CatchUp(t testing.TB, model *Model) {
	for entries := range slices.Chunk(model.Entries[r.Position().RaftIndex:], 8) {
		require.NoError(t, r.Commit(entries))
	}
}

// Transfer moves up to maxChunks chunks from source to the import, or all if
// that is negative. It calls onChunk, if set, after each, and returns their total size.
func Transfer(t testing.TB, source *Replica, target *store.Import, filter store.Filter, maxChunks int, onChunk func()) (byteCount int) {
	export, err := source.OpenExport(target.Cursor(), filter)
	require.NoError(t, err)
	defer export.Close()
	for ; maxChunks != 0; maxChunks-- {
		chunk, err := export.Next(t.Context())
		if errors.Is(err, io.EOF) {
			require.True(t, target.IsComplete())
			break
		}
		require.NoError(t, err)
		require.NoError(t, target.Add(chunk))
		if byteCount += len(chunk); onChunk != nil {
			onChunk()
		}
	}
	return byteCount
}

// InstallFrom installs a snapshot of source and returns the bytes transferred.
func (r *Replica) InstallFrom(t testing.TB, source *Replica, filter store.Filter, onChunk func()) int {
	target, err := r.OpenImport(filter)
	require.NoError(t, err)
	byteCount := Transfer(t, source, target, filter, -1, onChunk)
	position, err := target.Install()
	require.NoError(t, err)
	require.Equal(t, position, r.Position())
	require.Equal(t, filter, r.Filter())
	return byteCount
}

// CheckState compares the replica's whole state with the model at the replica's position.
func (r *Replica) CheckState(t testing.TB, model *Model) {
	raftIndex := r.Position().RaftIndex
	require.Equal(t, model.Positions[raftIndex], r.Position())
	if expected := model.Members[raftIndex]; expected != nil {
		require.Equal(t, expected.Members(), r.Members().Members())
	}
	for _, space := range []store.Space{store.SpaceUser, store.SpaceSystem} {
		require.NoError(t, r.CheckScan(t, model, nil, nil, store.Query{Space: space}))
	}
}

// CheckScan compares one scan and its count with the model, unless either returns an error.
func (r *Replica) CheckScan(t testing.TB, model *Model, start, end []byte, query store.Query) error {
	expected, count := model.Scan(r.Position().RaftIndex, r.Filter(), start, end, query), 0
	err := r.Scan(start, end, query, func(actual record.KeyValue) bool {
		if count >= len(expected) || !IsEqual(expected[count], actual) {
			t.Fatalf("scan of [%.40q, %.40q) with %+v: item %d of %d expected is wrong: key %.40q at index %d", start, end, query, count, len(expected), actual.Key, actual.ModIndex)
		}
		count++
		return true
	})
	if err != nil {
		return err
	}
	require.Equal(t, len(expected), count, "scan of [%.40q, %.40q) with %+v", start, end, query)
	if query.Space != store.SpaceUser {
		return nil
	}
	keyCount, err := r.CountKeys(start, end, query.AtIndex)
	if err == nil {
		require.EqualValues(t, count, keyCount, "count of [%.40q, %.40q) with %+v", start, end, query)
	}
	return err
}

// CheckRandomReads compares random reads, at current and past indexes, with the model.
func (r *Replica) CheckRandomReads(t testing.TB, model *Model, readCount int) {
	random, position := model.Random, r.Position()
	for range readCount {
		query := store.Query{Space: store.Space(random.IntN(4) / 3), KeysOnly: random.IntN(4) == 0, Descending: random.IntN(2) == 0}
		if query.Space == store.SpaceUser && random.IntN(4) > 0 {
			earlier := model.Positions[position.RaftIndex-random.Uint64N(1+position.RaftIndex>>random.IntN(6))].LogIndex
			query.AtIndex = min(earlier+random.Uint64N(8), position.LogIndex)
		}
		key := model.GenerateKey()
		actual, isFound, err := r.Get(key, query)
		if err == nil {
			expected, isExpected := model.Get(position.RaftIndex, r.Filter(), key, query)
			require.Equal(t, isExpected, isFound, "get %.40q with %+v", key, query)
			require.True(t, IsEqual(expected, actual), "get %.40q with %+v", key, query)
			if random.IntN(8) == 0 {
				err = r.CheckScan(t, model, key, [][]byte{nil, model.GenerateKey()}[random.IntN(2)], query)
			}
		}
		if err != nil {
			require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "%v", err)
			require.Less(t, query.AtIndex, r.GetStatistics().OldestIndex)
			require.NotZero(t, query.AtIndex)
		}
	}
}
