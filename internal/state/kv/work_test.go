package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

func formatNumberedKey(prefix string, number int) string {
	return fmt.Sprintf("%s%07d", prefix, number)
}

// putKeys commits keyCount numbered keys.
func (f *fixture) putKeys(prefix string, keyCount int, value string, lease int64) {
	for first := 0; first < keyCount; first += 1000 {
		var puts []protocol.Operation
		for number := first; number < min(first+1000, keyCount); number++ {
			put := makePut(formatNumberedKey(prefix, number), value)
			put.Lease = lease
			puts = append(puts, put)
		}
		f.mustEvaluate(makeTxn(puts...))
		f.commit()
	}
}

func makeList(prefix string, options protocol.RangeOptions) protocol.Operation {
	keys := protocol.NewPrefixRange([]byte(prefix))
	return protocol.Operation{Kind: protocol.OperationRange, KeyRange: keys, Range: &options}
}

func makeDelete(keys protocol.KeyRange) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationDelete, KeyRange: keys}
}

// countingState counts what the evaluator takes from the store, independently of the evaluator's own meter.
type countingState struct {
	State
	keyCount, byteCount int
}

func (s *countingState) Get(key []byte, query store.Query) (record.KeyValue, bool, error) {
	keyValue, isFound, err := s.State.Get(key, query)
	s.keyCount++
	s.byteCount += len(keyValue.Value)
	return keyValue, isFound, err
}

func (s *countingState) Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error {
	return s.State.Scan(start, end, query, func(keyValue record.KeyValue) bool {
		s.keyCount++
		s.byteCount += len(keyValue.Key) + len(keyValue.Value)
		return visit(keyValue)
	})
}

func (f *fixture) startCounting() *countingState {
	counted := &countingState{State: f.replica.Store}
	f.evaluator.overlay.state = counted
	return counted
}

func TestClaimOfAJobDoesNotScanTheQueue(t *testing.T) {
	const jobCount = 20_000
	f := newFixture(t)
	f.putKeys("job/", jobCount, "payload", 0)
	counted := f.startCounting()
	response := f.mustEvaluate(makeTxn(makePut("job/new", ""), makeList("job/", protocol.RangeOptions{Limit: 1})))
	listed := response.Txn.Results[1]
	require.EqualValues(t, jobCount+1, listed.Count)
	require.True(t, listed.More)
	require.Equal(t, "payload", string(listed.KeyValues[0].Value))
	require.Less(t, counted.keyCount, 10)
}

func TestCountInAWriteIncludesUnappliedChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	f := newFixture(t)
	expected := map[string]bool{}
	for range 2000 {
		key := formatNumberedKey("job/", random.IntN(30))
		change := makePut(key, "")
		expected[key] = true
		if random.IntN(2) == 0 {
			change = makeDelete(makeKey(key))
			delete(expected, key)
		}
		options := protocol.RangeOptions{Limit: 1, CountOnly: random.IntN(2) == 0, Descending: random.IntN(2) == 0}
		response := f.mustEvaluate(makeTxn(makePut("other", ""), change, makeList("job/", options)))
		require.EqualValues(t, len(expected), response.Txn.Results[2].Count)
		switch draw := random.IntN(8); {
		case draw == 0:
			f.finishBatch()
		case draw == 1 && len(f.unapplied) > 0:
			f.applyOldestBatch()
		}
	}
}

func TestRangeComparesShareOneBudget(t *testing.T) {
	const keyCount = 10_000
	f := newFixture(t)
	f.putKeys("job/", keyCount, "", 0)
	guard := func(compareCount int) *protocol.Request {
		request := makeTxn(makePut("guarded", ""))
		for range compareCount {
			request.Txn.Compares = append(request.Txn.Compares, protocol.Compare{
				KeyRange: protocol.NewPrefixRange([]byte("job/")), Field: protocol.FieldVersion, Number: 1,
			})
		}
		return request
	}
	_, err := f.evaluateAs(adminKey, guard(maxVisitedKeys/keyCount+1))
	require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err))
	require.ErrorContains(t, err, "100000 keys")
	require.True(t, f.evaluator.IsBatchEmpty())
	require.True(t, f.mustEvaluate(guard(maxVisitedKeys/keyCount-1)).Txn.Succeeded, "each request has its own budget")
}

func TestDeletedKeysCountTowardTheBudget(t *testing.T) {
	f := newFixture(t)
	f.putKeys("job/", 2000, "", 0)
	f.mustEvaluate(makeTxn(makeDelete(protocol.NewPrefixRange([]byte("job/")))))
	operations := []protocol.Operation{makePut("other", "")}
	for range 1000 {
		operations = append(operations, makeList("job/", protocol.RangeOptions{Limit: 1}))
	}
	f.requireRefusal(protocol.CodeTooLarge, makeTxn(operations...)) // in the overlay
	f.commit()
	f.requireRefusal(protocol.CodeTooLarge, makeTxn(operations...)) // in the key index
}

func TestDeleteAboveTheKeyLimitIsRefusedWhole(t *testing.T) {
	f := newFixture(t)
	f.evaluator.SetMaxChangedKeys(100)
	f.putKeys("a/", 100, "", 0)
	f.putKeys("b/", 1, "", 0)
	deleteFirst, deleteSecond := makeDelete(protocol.NewPrefixRange([]byte("a/"))), makeDelete(makeKey("b/0000000"))
	_, err := f.evaluateAs(adminKey, makeTxn(deleteFirst, deleteSecond))
	require.Equal(t, protocol.CodeTooLarge, protocol.GetCode(err))
	require.ErrorContains(t, err, "100 keys (max_changed_keys)")
	require.EqualValues(t, 100, f.mustEvaluate(makeTxn(deleteFirst)).Txn.Results[0].Count)
}

func TestLeaseHoldsHalfOfTheKeyLimit(t *testing.T) {
	for _, keyBytes := range []int{40, 1000} {
		f := newFixture(t)
		f.evaluator.SetMaxChangedKeys(4000)
		lease := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease}).Lease.ID
		prefix := strings.Repeat("k", keyBytes-7)
		f.putKeys(prefix, 2000, "", lease)
		f.requireRefusal(protocol.CodeTooLarge, makeTxn(makeLeasedPut("next", lease)))
		f.mustEvaluate(makeTxn(makeDelete(makeKey(formatNumberedKey(prefix, 0))), makeLeasedPut("next", lease)))

		f.evaluator.SetMaxChangedKeys(2)
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease})
		f.commit()
		require.Empty(t, f.listKeys(store.SpaceUser), "a lease from before a lower limit still ends")
	}
}

func TestFullIndexRefusesOnlyNewKeys(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("old", "1")))
	var refusals Refusals
	f.evaluator.CountRefusals(&refusals)
	f.evaluator.SetIndexFull(true)
	f.requireRefusal(protocol.CodeQuotaExceeded, makeTxn(makePut("new", "")))
	require.EqualValues(t, 1, refusals.GetFullIndexCount())
	f.mustEvaluate(makeTxn(makePut("old", "2")))
	f.mustEvaluate(makeTxn(makeDelete(makeKey("old"))))
}

func BenchmarkLargeChange(b *testing.B) {
	const keyCount = 50_000
	for _, name := range []string{"delete", "revoke"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			f.evaluator.SetMaxChangedKeys(2 * keyCount)
			for range b.N {
				b.StopTimer()
				request := makeTxn(makeDelete(protocol.NewPrefixRange([]byte("job/"))))
				if name == "revoke" {
					lease := f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease}).Lease.ID
					request = &protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease}
				}
				f.putKeys("job/01234567890123456789012345678", keyCount, "", request.Lease)
				b.StartTimer()
				f.mustEvaluate(request)
				_, err := f.evaluator.Expire(0)
				require.NoError(b, err)
				f.commit()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
		})
	}
}
