package kv

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store/creationindex"
)

func makeCreationRead(isNewest bool, maxCreateIndex uint64) protocol.Operation {
	return makeList("lock/", protocol.RangeOptions{
		SortField: protocol.FieldCreateIndex, Limit: 1, Descending: isNewest, MaxCreateIndex: maxCreateIndex,
	})
}

func TestJoinOfALongQueueCostsNoMoreThanOfAShortOne(t *testing.T) {
	const sampleCount = 100
	f := newFixture(t)
	var work []int64
	for number := range 20_000 {
		before := f.evaluator.GetWork()
		f.mustEvaluate(makeTxn(makeCreationRead(true, 0), makePut(formatNumberedKey("lock/", number), "")))
		work = append(work, f.evaluator.GetWork()-before)
		if number%5000 == 0 {
			f.commit()
		}
	}
	require.LessOrEqual(t, work[len(work)-1], 2*work[sampleCount])
	f.commit()

	counted := &countingState{State: f.replica.Store}
	for number := range uint64(sampleCount) {
		_, err := ReadTxn(counted, &protocol.Txn{Then: []protocol.Operation{makeCreationRead(true, 200*number)}})
		require.NoError(t, err)
		f.mustEvaluate(makeTxn(makeDelete(makeKey(formatNumberedKey("lock/", int(number))))))
		f.commit()
	}
	require.Less(t, counted.keyCount, 20_000+2*sampleCount, "only the first read scans the queue")
}

// A filter that matches every key makes the second read scan.
func TestCreationOrderAgreesWithAScan(t *testing.T) {
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() string { return formatNumberedKey("lock/a/"[:5+2*random.IntN(2)], random.IntN(50)) }
	indexedCount := 0
	for step := range 5000 {
		indexed := makeCreationRead(random.IntN(2) == 0, random.Uint64N(f.evaluator.logIndex+2))
		scanned := makeCreationRead(indexed.Range.Descending, indexed.Range.MaxCreateIndex)
		scanned.Range.MinModIndex = 1
		changes := []protocol.Operation{makePut(drawKey(), "value"), makePut(drawKey()+"x", "")}
		if isShrinking := step/500%2 == 1; isShrinking || random.IntN(4) == 0 {
			changes = []protocol.Operation{makeDelete(protocol.NewPrefixRange([]byte(drawKey())))}
		}
		if random.IntN(20) == 0 { // rolled back
			f.requireRefusal(protocol.CodeLeaseNotFound, makeTxn(append(changes, indexed, makeLeasedPut("b", 9))...))
			continue
		}
		results := f.mustEvaluate(makeTxn(append(changes, indexed, scanned)...)).Txn.Results[len(changes):]
		require.Equal(t, results[1], results[0], "write in step %d", step)
		switch random.IntN(100) / 5 {
		case 0, 1, 2:
			f.commit()
		case 3:
			f.changeLeader()
		}
		response, err := ReadTxn(f.replica.Store, &protocol.Txn{Then: []protocol.Operation{indexed, scanned}})
		require.NoError(t, err)
		require.Equal(t, response.Txn.Results[1], response.Txn.Results[0], "read in step %d", step)
		query := creationindex.Query{Prefix: []byte("lock/")}
		if _, isIndexed, _ := f.replica.FindByCreation(query, response.LogIndex); isIndexed {
			indexedCount++
		}
	}
	require.Greater(t, indexedCount, 1000)
}

func TestCreationOrderAnswersForAnEarlierIndexOnlyIfNoKeyWasDeleted(t *testing.T) {
	f := newFixture(t)
	f.putKeys("lock/", 100, "", 0)
	f.replica.IndexByCreation([]byte("lock/"), 100)
	readIndex, query := f.replica.Position().LogIndex, creationindex.Query{Prefix: []byte("lock/"), IsNewest: true}
	f.mustEvaluate(makeTxn(makePut("lock/new", "")))
	f.commit()
	result, isIndexed, err := f.replica.FindByCreation(query, readIndex)
	require.NoError(t, err)
	require.True(t, isIndexed)
	require.Equal(t, formatNumberedKey("lock/", 0), string(result.Key))
	require.EqualValues(t, 100, result.KeyCount)

	f.mustEvaluate(makeTxn(makeDelete(protocol.KeyRange{Key: result.Key})))
	f.commit()
	_, isIndexed, err = f.replica.FindByCreation(query, readIndex)
	require.NoError(t, err)
	require.False(t, isIndexed)
}
