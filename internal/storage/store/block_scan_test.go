package store_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// scatteredKeyCount values of 1 KB fill two buckets of a spool.
const scatteredKeyCount = 20_000

// scatteredReplica has values in blocks that neighboring keys do not share, and counts its reads.
type scatteredReplica struct {
	*storetest.Replica
	readCount atomic.Int64
}

func getScatteredKey(number int) string { return fmt.Sprintf("truck/%d/%d", number%10, number) }

func newScatteredReplica(t *testing.T) *scatteredReplica {
	r := &scatteredReplica{}
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: identity.Key{1}, Role: membership.RoleVoter},
		{Name: "leaf", Key: identity.Key{2}, Role: membership.RoleLeaf, Read: []string{"truck/3/", "truck/7/"}},
	})
	require.NoError(t, err)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			r.readCount.Add(1)
		}
		return nil
	}))
	r.Replica = storetest.NewReplica(t, store.Options{FS: disk, InitialMembers: members, DefersMaintenance: true})
	for numbers := range slices.Chunk(rand.New(rand.NewPCG(1, 0)).Perm(scatteredKeyCount), 64) {
		var changes []record.Change
		for _, number := range numbers {
			changes = append(changes, newPut(getScatteredKey(number), fmt.Appendf(nil, "%1000d", number)))
		}
		require.NoError(t, commitChanges(r.Replica, changes...))
	}
	r.readCount.Store(0)
	return r
}

func requireHashSum(t *testing.T, replica *storetest.Replica, atIndex uint64, prefixes ...string) protocol.StateHash {
	hash, err := replica.ComputeHashSum(t.Context(), atIndex, prefixes)
	require.NoError(t, err)
	return hash
}

func TestHashSumReadsEachBlockOnceForAllLeaves(t *testing.T) {
	r := newScatteredReplica(t)
	expected := requireHashSum(t, r.Replica, 0, "truck/3/", "truck/7/")
	require.EqualValues(t, scatteredKeyCount/5, expected.KeyCount)
	atIndex := r.Position().LogIndex

	r.readCount.Store(0)
	require.EqualValues(t, scatteredKeyCount, requireHashSum(t, r.Replica, 0, "").KeyCount)
	require.Less(t, r.readCount.Load(), int64(scatteredKeyCount/4))

	require.NoError(t, commitChanges(r.Replica, newPut(getScatteredKey(3), []byte("changed"))))
	r.readCount.Store(0)
	require.Equal(t, expected, requireHashSum(t, r.Replica, atIndex, "truck/7/", "truck/3/"))
	require.Zero(t, r.readCount.Load())
	require.NotEqual(t, expected, requireHashSum(t, r.Replica, 0, "truck/3/", "truck/7/"))
	require.EqualValues(t, scatteredKeyCount/10, requireHashSum(t, r.Replica, atIndex, "truck/4/").KeyCount)
}

func TestHashSumCoversEachKeyValueAndField(t *testing.T) {
	hashes := map[protocol.StateHash]string{}
	for name, edit := range map[string]func(first, second *record.Change){
		"unchanged":      func(_, _ *record.Change) {},
		"key":            func(first, _ *record.Change) { first.Key = []byte("c") },
		"value":          func(first, _ *record.Change) { first.Value = []byte("3") },
		"empty value":    func(first, _ *record.Change) { first.Value = nil },
		"swapped values": func(first, second *record.Change) { first.Value, second.Value = second.Value, first.Value },
		"lease":          func(first, _ *record.Change) { first.Lease = 7 },
	} {
		replica := storetest.NewReplica(t, store.Options{})
		first, second := newPut("a", []byte("1")), newPut("b", []byte("2"))
		edit(&first, &second)
		require.NoError(t, commitChanges(replica, first, second))
		hash := requireHashSum(t, replica, 0, "")
		require.EqualValues(t, 2, hash.KeyCount)
		require.Empty(t, hashes[hash], "%s has the same hash", name)
		hashes[hash] = name
	}
}

// movingEngine fails a share of the reads by location, as cleaning does when it moves their values.
type movingEngine struct {
	engine.Engine
	readCount atomic.Int64
}

func (e *movingEngine) ReadLocation(buffer []byte, location datafile.Location) ([]byte, error) {
	if e.readCount.Add(1)%3 == 0 {
		return nil, store.ErrCorrupt
	}
	return e.Engine.(engine.LocationReader).ReadLocation(buffer, location)
}

func openMovingEngine(options engine.Options) (engine.Engine, error) {
	opened, err := indexstore.Open(options)
	return &movingEngine{Engine: opened}, err
}

func TestHashSumAndSpoolSurviveMovedValues(t *testing.T) {
	stable, model := newSource(t, store.Options{}, 300)
	moving := storetest.NewReplica(t, store.Options{OpenEngine: openMovingEngine})
	moving.CatchUp(t, model)
	require.Equal(t, requireHashSum(t, stable, 0, ""), requireHashSum(t, moving, 0, ""))
	copyWithSpool(t, moving, func() {}).CheckState(t, model)
}

// copyWithSpool installs a snapshot of source in a new replica. It calls afterSpool before the first chunk.
func copyWithSpool(t *testing.T, source *storetest.Replica, afterSpool func()) *storetest.Replica {
	copied := storetest.NewReplica(t, store.Options{})
	target, err := copied.OpenImport(fullFilter)
	require.NoError(t, err)
	export, err := source.OpenExport(target.Cursor(), fullFilter)
	require.NoError(t, err)
	defer export.Close()
	export.HashOmittedValues()
	spool, err := export.StartSpool()
	require.NoError(t, err)
	defer spool.Close()
	<-spool.Done()
	afterSpool()
	for chunk, err := export.Next(t.Context()); !errors.Is(err, io.EOF); chunk, err = export.Next(t.Context()) {
		require.NoError(t, err)
		require.NoError(t, target.Add(chunk))
	}
	_, err = target.Install()
	require.NoError(t, err)
	return copied
}

func TestExportWithSpoolReadsFewBlocksAndTheLatestValues(t *testing.T) {
	r := newScatteredReplica(t)
	copied := copyWithSpool(t, r.Replica, func() {
		deletion := record.Change{Kind: record.KindDelete, KeyValue: record.KeyValue{Key: []byte(getScatteredKey(5))}}
		require.NoError(t, commitChanges(r.Replica, newPut(getScatteredKey(3), []byte("changed")), deletion))
	})
	require.Less(t, r.readCount.Load(), int64(scatteredKeyCount/4))
	expected, err := r.ComputeHash(t.Context(), 0, membership.AllPrefixes)
	require.NoError(t, err)
	actual, err := copied.ComputeHash(t.Context(), 0, membership.AllPrefixes)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, requireHashSum(t, r.Replica, 0, ""), requireHashSum(t, copied, 0, ""))
}
