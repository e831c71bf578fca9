package store_test

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/race"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	fullFilter = storetest.FullFilter
	newReplica = storetest.NewReplica
)

// runInBubble is synctest.Test for a test that is not parallel. The race runtime
// of Go 1.26 crashes if two goroutines of a bubble receive from timers in parallel.
func runInBubble(t *testing.T, test func(*testing.T)) {
	if race.IsEnabled {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}

// newSource returns a replica with entryCount random entries and about 5 MB of live data.
func newSource(t testing.TB, options store.Options, entryCount int) (*storetest.Replica, *storetest.Model) {
	model, replica := storetest.NewModel(1, 1500, 24_000), newReplica(t, options)
	model.Generate(entryCount)
	replica.CatchUp(t, model)
	return replica, model
}

// commitChanges gives each user change the next log index, and commits them as one entry.
func commitChanges(replica *storetest.Replica, changes ...record.Change) error {
	position := replica.Position()
	batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Changes: changes}
	for index := range changes {
		batch.LastLogIndex++
		changes[index].ModIndex, changes[index].CreateIndex, changes[index].Version = batch.LastLogIndex, batch.LastLogIndex, 1
	}
	return replica.Commit([]wal.Entry{{Index: position.RaftIndex + 1, Term: 1, Data: batch.Encode()}})
}

func newPut(key string, value []byte) record.Change {
	return record.Change{Kind: record.KindPut, KeyValue: record.KeyValue{Key: []byte(key), Value: value}}
}

func exportChunks(t testing.TB, source *storetest.Replica, cursor []byte, filter store.Filter) (chunks [][]byte) {
	export, err := source.OpenExport(cursor, filter)
	require.NoError(t, err)
	defer export.Close()
	for {
		chunk, err := export.Next(t.Context())
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
}

// measureDataFiles returns the total size of the store's data files, listed in a manifest or not.
func measureDataFiles(t testing.TB, replica *storetest.Replica) (total int64) {
	names, err := replica.Options.FS.List(replica.Options.Directory)
	require.NoError(t, err)
	for _, name := range names {
		if info, err := replica.Options.FS.Stat(replica.Options.Directory + "/" + name); err == nil && strings.HasSuffix(name, ".data") {
			total += info.Size()
		}
	}
	return total
}

// cloneDisk returns a copy of what is durable on the replica's disk.
func cloneDisk(replica *storetest.Replica) *vfs.MemFS {
	return replica.Options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}
