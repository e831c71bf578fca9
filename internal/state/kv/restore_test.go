package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const restoreIndex = 1000

type restoreFunction func(State, *membership.List, uint64) ([]record.Change, error)

func newSuccession(minEmbargo time.Duration) restoreFunction {
	return func(state State, members *membership.List, logIndex uint64) ([]record.Change, error) {
		return ListSuccessionChanges(state, members, logIndex, minEmbargo)
	}
}

// restore applies the changes of listChanges at restoreIndex, and starts a leader of the new history.
func (f *fixture) restore(listChanges restoreFunction, members *membership.List) {
	changes, err := listChanges(f.replica.Store, members, restoreIndex)
	require.NoError(f.t, err)
	old := f.replica.Position()
	batch := record.Batch{
		BaseLogIndex: old.LogIndex, LastLogIndex: restoreIndex, ClusterTime: old.ClusterTime,
		Members: members, Changes: changes,
	}
	require.NoError(f.t, f.replica.Commit([]wal.Entry{{Index: old.RaftIndex + 1, Term: 1, Data: batch.Encode()}}))
	f.changeLeader()
}

func (f *fixture) getKeyValue(key string) record.KeyValue {
	keyValue, exists, err := f.replica.Get([]byte(key), store.Query{})
	require.NoError(f.t, err)
	require.True(f.t, exists, key)
	return keyValue
}

// isGuardValid reports whether a write applies if field of key must equal token.
func (f *fixture) isGuardValid(key string, field protocol.Field, token uint64) bool {
	request := makeTxn(makePut("guarded", "1"))
	request.Txn.Compares = []protocol.Compare{{KeyRange: makeKey(key), Field: field, Number: int64(token)}}
	return f.mustEvaluate(request).Txn.Succeeded
}

func TestNoTokenOfALeasedKeySurvivesARestore(t *testing.T) {
	const generatedID = protocol.MinRandomLeaseID
	for isSuccession, listChanges := range map[bool]restoreFunction{false: ListRestoreChanges, true: newSuccession(0)} {
		f := newFixture(t)
		for _, id := range []int64{7, generatedID} {
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: id, TTL: time.Hour})
		}
		keys := []string{"truck/7", "planner", fmt.Sprint("appelection/a/", generatedID), "route", "run/1"}
		for index, id := range []int64{7, generatedID, generatedID, 7} {
			put := makeLeasedPut(keys[index], id)
			put.Value = []byte("value")
			f.mustEvaluate(makeTxn(put))
		}
		f.mustEvaluate(makeTxn(makePut("job/1", "value"), makePut("permanent", "value")))
		f.mustEvaluate(makeClaim("job/", "run/", 7, 0))
		f.commit()
		permanent := f.getKeyValue("permanent")
		var before []record.KeyValue
		for _, key := range keys {
			before = append(before, f.getKeyValue(key))
		}

		f.restore(listChanges, f.replica.Members())
		require.Equal(t, permanent, f.getKeyValue("permanent"))
		for index, old := range before {
			require.False(t, f.isGuardValid(keys[index], protocol.FieldCreateIndex, old.CreateIndex), keys[index])
			require.False(t, f.isGuardValid(keys[index], protocol.FieldModIndex, old.ModIndex), keys[index])
			expected := old
			expected.CreateIndex = uint64(restoreIndex - len(keys) + index)
			expected.ModIndex, expected.Version = restoreIndex, old.Version+1
			require.Equal(t, expected, f.getKeyValue(keys[index]))
		}

		f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(7))
		if isSuccession { // after which a renewal ends no lease
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: 7})
		}
		f.commit()
		require.Equal(t, []string{keys[2], "job/1", "permanent", "planner"}, f.listKeys(store.SpaceUser))
	}
}

func TestRestoreNeedsALogIndexForEachLeasedKey(t *testing.T) {
	f := newFixture(t)
	f.grantWithKeys(adminKey, "a", "b", "c")
	f.commit()
	minIndex := f.replica.Position().LogIndex + 4
	_, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), minIndex-1)
	require.ErrorContains(t, err, fmt.Sprint("must be at least ", minIndex))
}

func TestRestoreKeepsLeasedValuesOfAnyTotalSize(t *testing.T) {
	const keyCount = 40
	f, value := newFixture(t), strings.Repeat("x", 1<<20)
	id := f.grantWithKeys(adminKey)
	for number := range keyCount {
		put := makePut(fmt.Sprint("truck/", number), value)
		put.Lease = id
		f.mustEvaluate(makeTxn(put))
		f.commit()
	}
	changes, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), restoreIndex)
	require.NoError(t, err)
	putCount := 0
	for _, part := range SplitRestoreChanges(changes, restoreIndex) {
		valueBytes := 0
		for _, change := range part {
			if change.Kind == record.KindPut {
				valueBytes += len(change.Value)
				putCount++
			}
		}
		require.LessOrEqual(t, valueBytes, maxEffectBytes)
	}
	require.Equal(t, keyCount, putCount)
}

func TestSuccessionKeepsEachLockForItsWholeTTL(t *testing.T) {
	f := newFixture(t)
	id := f.grantWithKeys(adminKey)
	lockKey := fmt.Sprintf("dock/%x", id)
	f.mustEvaluate(makeTxn(makeLeasedPut(lockKey, id)))
	const restoreTime = 59 * time.Minute
	f.advanceClock(restoreTime)
	token := f.getKeyValue(lockKey).CreateIndex

	f.restore(newSuccession(0), f.replica.Members())
	require.False(t, f.isGuardValid(lockKey, protocol.FieldCreateIndex, token))
	// The holder may never receive this refusal.
	f.requireRefusal(protocol.CodeLeaseNotFound, makeRenewal(id))
	f.advanceClock(restoreTime + time.Hour)
	require.Equal(t, []string{lockKey}, f.listKeys(store.SpaceUser))
	f.advanceClock(restoreTime + time.Hour + time.Second)
	require.Empty(t, f.listKeys(store.SpaceUser))
}
