package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func generateTxn(random *rand.Rand, depth int) *protocol.Txn {
	generateRange := func(maySpan bool) protocol.KeyRange {
		keyRange := makeKey(string(rune('a' + random.IntN(12))))
		if maySpan && random.IntN(3) == 0 {
			keyRange.End = []byte{keyRange.Key[0] + byte(random.IntN(6))}
		}
		return keyRange
	}
	generateBranch := func() (branch []protocol.Operation) {
		for range random.IntN(4) {
			operation := protocol.Operation{Kind: protocol.OperationKind(1 + random.IntN(5))}
			operation.KeyRange = generateRange(operation.Kind == protocol.OperationRange || operation.Kind == protocol.OperationDelete)
			switch operation.Kind {
			case protocol.OperationRange:
				operation.Range = &protocol.RangeOptions{
					Limit: random.Uint64N(3), SortField: protocol.Field(random.IntN(5)), Descending: random.IntN(2) == 0, SkipCount: random.IntN(2) == 0,
				}
			case protocol.OperationTxn:
				if depth == 2 {
					continue
				}
				operation.Txn = generateTxn(random, depth+1)
			default:
				operation.PreviousValue = random.IntN(2) == 0
				if operation.KeepValue = operation.Kind == protocol.OperationPut && random.IntN(5) == 0; !operation.KeepValue {
					operation.Value = fmt.Append(nil, random.IntN(5))
				}
			}
			branch = append(branch, operation)
		}
		return branch
	}
	txn := &protocol.Txn{Then: generateBranch(), Else: generateBranch()}
	for range random.IntN(2) {
		txn.Compares = append(txn.Compares, protocol.Compare{
			KeyRange: generateRange(true), Field: protocol.Field(1 + random.IntN(5)), Relation: protocol.Relation(random.IntN(4)),
			Number: random.Int64N(3), Value: []byte("2"),
		})
	}
	return txn
}

// The overlay must be invisible: a leader that applies late answers as one that applies at once.
func TestOverlayMatchesImmediateApplication(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		eager, lazy := newFixture(t), newFixture(t)
		errorCount := 0
		for range 400 {
			request := &protocol.Request{Kind: protocol.KindTxn, Txn: generateTxn(random, 0)}
			if Validate(request, protocol.DefaultMaxRequestBytes) != nil {
				continue
			}
			expected, expectedErr := eager.evaluateAs(adminKey, request)
			eager.commit()
			actual, actualErr := lazy.evaluateAs(adminKey, request)
			require.Equal(t, expectedErr, actualErr, "seed %d", seed)
			if expectedErr != nil {
				errorCount++
				continue
			}
			require.Equal(t, protocol.AppendResponse(nil, expected),
				protocol.AppendResponse(nil, actual), "seed %d", seed)
			if random.IntN(3) == 0 {
				lazy.finishBatch()
			}
			if len(lazy.unapplied) > 0 && random.IntN(4) == 0 {
				lazy.applyOldestBatch()
			}
		}
		lazy.commit()
		require.Positive(t, errorCount, "the run must exercise rollback")
		require.Equal(t, eager.listKeys(store.SpaceUser), lazy.listKeys(store.SpaceUser))
		space := lazy.evaluator.overlay.getSpace(false)
		require.Zero(t, space.latest.count+space.order.Len()+len(space.unordered), "applied entries must leave the overlay")
	}
}

func TestLogIndexCountsRequestsThatChangeSomething(t *testing.T) {
	f := newFixture(t)
	require.EqualValues(t, 2, f.mustEvaluate(makeTxn(makePut("a", "1"), makePut("b", "1"))).LogIndex)
	require.EqualValues(t, 2, f.mustEvaluate(makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey("missing")})).LogIndex)
	require.EqualValues(t, 3, f.mustEvaluate(makeTxn(protocol.Operation{Kind: protocol.OperationAppend, KeyRange: makeKey("topic")})).LogIndex)
	swap := makeTxn(makePut("a", "2"))
	swap.Txn.Compares = []protocol.Compare{{KeyRange: makeKey("a"), Field: protocol.FieldModIndex, Number: 2}}
	require.True(t, f.mustEvaluate(swap).Txn.Succeeded)
	second := f.mustEvaluate(swap)
	require.False(t, second.Txn.Succeeded, "the compare must see the unapplied swap")
	require.EqualValues(t, 4, second.LogIndex)
	f.commit()
	require.Equal(t, []string{"a", "b"}, f.listKeys(store.SpaceUser))
}

func TestFailedTxnChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.requireRefusal(protocol.CodeLeaseNotFound, makeTxn(makePut("a", "1"), makeLeasedPut("b", 5)))
	f.commit()
	require.Empty(t, f.listKeys(store.SpaceUser))
	require.EqualValues(t, 1, f.replica.Position().LogIndex)
}

func TestOversizedDeleteIsRefusedWhole(t *testing.T) {
	f := newFixture(t)
	keyCount := maxEffectBytes/protocol.MaxKeyBytes + 1
	for number := range keyCount {
		f.mustEvaluate(makeTxn(makePut(fmt.Sprintf("%0*d", protocol.MaxKeyBytes, number), "")))
	}
	f.requireRefusal(protocol.CodeTooLarge, makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.NewPrefixRange(nil)}))
	f.commit()
	require.Len(t, f.listKeys(store.SpaceUser), keyCount)
}

func TestReadAtPastIndexRespectsCompaction(t *testing.T) {
	f := newFixture(t)
	for _, value := range []string{"at2", "at3", "at4"} {
		f.mustEvaluate(makeTxn(makePut("a", value)))
	}
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindCompact, Index: 3})
	f.commit()
	readAt := func(index uint64) (*protocol.Response, error) {
		return ReadTxn(f.replica.Store, makeTxn(protocol.Operation{
			Kind: protocol.OperationRange, KeyRange: makeKey("a"),
			Range: &protocol.RangeOptions{AtIndex: index, HonorsCompaction: true},
		}).Txn)
	}
	response, err := readAt(3)
	require.NoError(t, err)
	require.Equal(t, "at3", string(response.Txn.Results[0].KeyValues[0].Value))
	_, err = readAt(2)
	require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err))
	_, err = readAt(5)
	require.Equal(t, protocol.CodeFutureIndex, protocol.GetCode(err))
}

func TestValidateNamesTheLimit(t *testing.T) {
	deleteAll := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.NewPrefixRange(nil)}
	exclusive := protocol.Operation{Kind: protocol.OperationTxn, Txn: &protocol.Txn{
		Then: []protocol.Operation{makePut("a", "")}, Else: []protocol.Operation{makePut("a", "")},
	}}
	for name, testCase := range map[string]struct {
		request  *protocol.Request
		expected protocol.Code
	}{
		"longest key":         {makeTxn(makePut(strings.Repeat("k", protocol.MaxKeyBytes), "")), 0},
		"long key":            {makeTxn(makePut(strings.Repeat("k", protocol.MaxKeyBytes+1), "")), protocol.CodeTooLarge},
		"empty key":           {makeTxn(makePut("", "")), protocol.CodeEmptyKey},
		"large value":         {makeTxn(makePut("k", strings.Repeat("v", protocol.DefaultMaxRequestBytes))), protocol.CodeTooLarge},
		"many operations":     {makeTxn(make([]protocol.Operation, protocol.MaxTxnOperations+1)...), protocol.CodeTooManyOperations},
		"two puts":            {makeTxn(makePut("a", ""), makePut("a", "")), protocol.CodeDuplicateKey},
		"put and delete":      {makeTxn(makePut("a", ""), deleteAll), protocol.CodeDuplicateKey},
		"two deletes":         {makeTxn(deleteAll, deleteAll), 0},
		"exclusive branches":  {makeTxn(exclusive), 0},
		"nested and toplevel": {makeTxn(exclusive, makePut("a", "")), protocol.CodeDuplicateKey},
	} {
		require.Equal(t, testCase.expected, protocol.GetCode(Validate(testCase.request, protocol.DefaultMaxRequestBytes)), name)
	}
}
