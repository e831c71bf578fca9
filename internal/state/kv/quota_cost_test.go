package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// heldCountReader counts the owners' counts that the store reads, each of which decodes a block.
type heldCountReader struct {
	*store.Store
	readCount int
}

func (r *heldCountReader) addRead(key []byte, query store.Query) {
	if query.Space == store.SpaceSystem && key[0] == tagHeld && !query.KeysOnly {
		r.readCount++
	}
}

func (r *heldCountReader) Get(key []byte, query store.Query) (record.KeyValue, bool, error) {
	r.addRead(key, query)
	return r.Store.Get(key, query)
}

func (r *heldCountReader) Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error {
	return r.Store.Scan(start, end, query, func(keyValue record.KeyValue) bool {
		r.addRead(keyValue.Key, query)
		return visit(keyValue)
	})
}

// startCountingLeader is changeLeader with a heldCountReader.
func (f *fixture) startCountingLeader() *heldCountReader {
	reader := &heldCountReader{Store: f.replica.Store}
	f.evaluator = NewEvaluator(reader, f, 3)
	return reader
}

func TestMemberNearItsShareReadsOnlyTheCountsOfRemovedOwners(t *testing.T) {
	f := newFixtureWithManyOwners(t)
	f.openSessions(truckKey, 100)
	f.mustEvaluate(makeRemoval("owner-7"))
	f.commit()
	reader := f.startCountingLeader()
	limit := sessionQuota
	limit.Capacity = manyOwnerCount + 100
	held, used, total, err := f.evaluator.quotas.getShare(limit, truckKey)
	require.NoError(t, err)
	require.Equal(t, []int64{100, manyOwnerCount + 99, manyOwnerCount + 100}, []int64{held, used, total})
	require.Equal(t, 2, reader.readCount)
}

func TestEvictionReadsEachCountOncePerLeadership(t *testing.T) {
	f := newFixture(t)
	for number := range 200 {
		require.NoError(t, f.evaluator.quotas.addHeld(tagTimed, identity.Key{0xff, byte(number)}, 1))
	}
	f.commit()
	reader := f.startCountingLeader()
	for _, delta := range []int64{5, -6, 1} {
		require.NoError(t, f.evaluator.quotas.addHeld(tagTimed, identity.Key{0xff, 0}, delta))
		f.commit()
		listed, err := f.evaluator.quotas.getHoldings(tagTimed, func(*holdings) time.Duration { return 0 })
		require.NoError(t, err)
		expected, err := readHoldings(f.replica, tagTimed, f.replica.Members(), &firstKeys{})
		require.NoError(t, err)
		require.Equal(t, expected.owners, listed.owners)
	}
	require.LessOrEqual(t, reader.readCount, 201)
}
