package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestRestoreDeletesTheKeyOfASmallLeaseOnlyIfItJoinedAQueue(t *testing.T) {
	type operations = []protocol.Operation
	put, key := makeLeasedPut("truck/7", 7), protocol.KeyRange{Key: []byte("truck/7")}
	put.Value = []byte("Lyon")
	read := protocol.Operation{Kind: protocol.OperationRange, KeyRange: key}
	makeCreation := func(field protocol.Field, then operations, otherwise ...protocol.Operation) *protocol.Request {
		compares := []protocol.Compare{{KeyRange: key, Field: field}}
		return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Compares: compares, Then: then, Else: otherwise}}
	}
	campaign := makeCreation(protocol.FieldCreateIndex, operations{put}, read)
	emptyPut := protocol.Operation{Kind: protocol.OperationPut, KeyRange: key, Lease: 7}
	readQueue := protocol.Operation{
		Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange([]byte("truck/")),
		Range: &protocol.RangeOptions{SortField: protocol.FieldCreateIndex, Limit: 1},
	}
	join := makeCreation(protocol.FieldVersion, operations{readQueue, put}, read)
	for name, test := range map[string]struct {
		requests []*protocol.Request
		isLock   bool
	}{
		"put":              {[]*protocol.Request{makeTxn(put), makeTxn(put)}, false},
		"creation":         {[]*protocol.Request{makeCreation(protocol.FieldCreateIndex, operations{put})}, false},
		"creation or read": {[]*protocol.Request{makeCreation(protocol.FieldVersion, operations{emptyPut}, read)}, false},
		"campaign":         {[]*protocol.Request{campaign}, false},
		"empty campaign":   {[]*protocol.Request{campaign, makeTxn(emptyPut)}, false},
		"version 1 client": {[]*protocol.Request{makeTxn(emptyPut, read, readQueue)}, true},
		"join, then put":   {[]*protocol.Request{join, makeTxn(put)}, true},
		"join, then adopt": {[]*protocol.Request{join, campaign}, true},
		"put, then join":   {[]*protocol.Request{makeTxn(put), join}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Hour})
			f.mustEvaluate(makeTxn(makeLeasedPut("route", 7)))
			for _, request := range test.requests {
				f.mustEvaluate(request)
			}
			f.commit()

			var expectedKeys []string
			if test.isLock {
				expectedKeys = []string{"truck/7"}
			}
			require.ElementsMatch(t, expectedKeys, listRestoreDeletions(t, f))
		})
	}
}

// An import writes the same attachments as cluster version 1.
func TestRestoreKeepsUnmarkedValuesWithNewTokens(t *testing.T) {
	const importIndex, restoreIndex = 100, 1000
	f := newFixture(t)
	commitChanges := func(changes []record.Change, logIndex uint64) {
		old := f.replica.Position()
		batch := record.Batch{BaseLogIndex: old.LogIndex, LastLogIndex: logIndex, Changes: changes}
		require.NoError(t, f.replica.Commit([]wal.Entry{{Index: old.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
	}
	keyValues := []record.KeyValue{
		{Key: []byte("truck/8"), Lease: 8, Value: []byte("Nice")},
		{Key: []byte("truck/7"), Lease: 7, Value: []byte("Lyon")},
		{Key: []byte("route"), Lease: 7},
		{Key: []byte("lock/7"), Lease: 7},
		{Key: []byte("election/1000000000000"), Lease: minGeneratedLeaseID, Value: []byte("leader")},
	}
	for index := range keyValues {
		keyValue := &keyValues[index]
		keyValue.CreateIndex, keyValue.ModIndex, keyValue.Version = uint64(50+index), importIndex, 2
	}
	leases := []ImportedLease{{ID: 7, TTL: time.Hour}, {ID: 8, TTL: time.Hour}, {ID: minGeneratedLeaseID, TTL: time.Hour}}
	changes, err := ListImportChanges(f.replica.Store, leases, keyValues)
	require.NoError(t, err)
	commitChanges(changes, importIndex)

	changes, err = ListRestoreChanges(f.replica.Store, f.replica.Members(), restoreIndex)
	require.NoError(t, err)
	commitChanges(changes, restoreIndex)
	f.changeLeader()
	require.Equal(t, []string{"lock/7", "route", "truck/7", "truck/8"}, f.listKeys(store.SpaceUser))
	for index, expected := range []record.KeyValue{keyValues[0], keyValues[1], keyValues[3]} {
		expected.CreateIndex, expected.ModIndex, expected.Version = uint64(restoreIndex-3+index), restoreIndex, 3
		actual, _, err := f.replica.Get(expected.Key, store.Query{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err = ListRestoreChanges(f.replica.Store, f.replica.Members(), restoreIndex+3)
	require.ErrorContains(t, err, "must be at least 1004")

	f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(7))
	f.commit()
	require.Equal(t, []string{"truck/8"}, f.listKeys(store.SpaceUser))
}

func TestRestoreKeepsUnmarkedValuesOfAnyTotalSize(t *testing.T) {
	const keyCount, restoreIndex = 200, 1000
	state, value := newFixture(t).replica.Store, make([]byte, 1<<20)
	var contenders []record.KeyValue
	for number := range keyCount {
		contenders = append(contenders, record.KeyValue{Key: []byte{byte(number), '/', '7'}, Lease: 7, Value: value})
	}
	evaluator := &Evaluator{state: state, overlay: newOverlay(state)}
	require.NoError(t, evaluator.replaceTokens(contenders, restoreIndex))
	putCount := 0
	for _, part := range SplitRestoreChanges(evaluator.listChanges(), restoreIndex) {
		require.LessOrEqual(t, len(part)*len(value), maxEffectBytes)
		putCount += len(part)
	}
	require.Equal(t, keyCount, putCount)
}

func TestRestoreEndsElectionsOfNpmEtcd3(t *testing.T) {
	const generatedID = protocol.MinRandomLeaseID
	f := newFixture(t)
	expectedKeys := []string{"election/a/4611686018427387904", "app/election/a/4611686018427387905"}
	for key, id := range map[string]int64{
		expectedKeys[0]:                   generatedID,
		expectedKeys[1]:                   generatedID + 1,
		"services/a/4611686018427387906":  generatedID + 2,
		"selection/a/4611686018427387907": generatedID + 3,
		"election/a/1":                    generatedID + 4,
		"election/a/12":                   12,
	} {
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: id, TTL: time.Hour})
		f.mustEvaluate(makeTxn(makeLeasedPut(key, id)))
	}
	f.commit()

	require.ElementsMatch(t, expectedKeys, listRestoreDeletions(t, f))
}

func listRestoreDeletions(t *testing.T, f *fixture) (deletedKeys []string) {
	changes, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), 1000)
	require.NoError(t, err)
	for _, change := range changes {
		if change.Kind == record.KindDelete {
			deletedKeys = append(deletedKeys, string(change.Key))
		}
	}
	return deletedKeys
}
