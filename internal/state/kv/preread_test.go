package kv

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// observedState calls afterGet between a lookup and its return.
type observedState struct {
	State
	afterGet func()
}

func (s observedState) Get(key []byte, query store.Query) (record.KeyValue, bool, error) {
	defer s.afterGet()
	return s.State.Get(key, query)
}

func (f *fixture) makeWrite(request *protocol.Request) *Write {
	return &Write{Request: request, Access: *f.getAccess(adminKey)}
}

func (f *fixture) listKeyValues() (keyValues []record.KeyValue) {
	require.NoError(f.t, f.replica.Scan([]byte{0}, nil, store.Query{}, func(keyValue record.KeyValue) bool {
		keyValues = append(keyValues, keyValue)
		return true
	}))
	return keyValues
}

// generatePrereadRequest returns mostly single puts, and otherwise any other cause of a key's change.
func generatePrereadRequest(random *rand.Rand) *protocol.Request {
	lease := 1 + random.Int64N(2)
	switch random.IntN(12) {
	case 0:
		return &protocol.Request{Kind: protocol.KindGrantLease, Lease: lease, TTL: time.Minute}
	case 1:
		return &protocol.Request{Kind: protocol.KindRevokeLease, Lease: lease}
	case 2, 3:
		return &protocol.Request{Kind: protocol.KindTxn, Txn: generateTxn(random, 0)}
	}
	txn := generateTxn(random, 0)
	put := makePut(string(rune('a'+random.IntN(12))), "2")
	put.PreviousValue = random.IntN(5) == 0
	if random.IntN(4) == 0 {
		put.Lease = lease
	}
	if random.IntN(6) == 0 {
		put = protocol.Operation{Kind: protocol.OperationDelete, KeyRange: put.KeyRange, PreviousValue: put.PreviousValue}
	}
	if txn.Then = []protocol.Operation{put}; len(txn.Compares) > 0 && random.IntN(2) == 0 {
		txn.Compares[0].KeyRange = put.KeyRange
	}
	return &protocol.Request{Kind: protocol.KindTxn, Txn: txn}
}

// requireSameOutcome evaluates write on subject, and its request on plain, which applies it at once.
func requireSameOutcome(t *testing.T, plain, subject *fixture, write *Write, seed uint64) {
	expected, expectedErr := plain.evaluateAs(adminKey, write.Request)
	plain.commit()
	subject.evaluator.Prefetch(write, false)
	subject.evaluator.Prefetch(write, true)
	actual, actualErr := subject.evaluator.Evaluate(write)
	require.Equal(t, expectedErr, actualErr, "seed %d", seed)
	if expectedErr == nil {
		require.Equal(t, protocol.AppendResponse(nil, expected), protocol.AppendResponse(nil, actual), "seed %d", seed)
	}
}

// A leader with prereads of any age, and batches at any stage, answers as one that has neither.
func TestPrereadsChangeNoOutcome(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		plain, subject := newFixture(t), newFixture(t)
		applyAtRandom := func() {
			for len(subject.unapplied) > 0 && random.IntN(3) == 0 {
				subject.applyOldestBatch()
			}
		}
		var queued []*Write
		for range 600 {
			for len(queued) < 4 {
				request := generatePrereadRequest(random)
				if Validate(request, protocol.DefaultMaxRequestBytes) == nil {
					write := subject.makeWrite(request)
					write.Preread(observedState{State: subject.replica.Store, afterGet: applyAtRandom})
					queued = append(queued, write)
				}
			}
			index := random.IntN(len(queued))
			write := queued[index]
			queued = slices.Delete(queued, index, index+1)

			requireSameOutcome(t, plain, subject, write, seed)
			switch choice := random.IntN(20); {
			case choice == 0:
				subject.commit()
				subject.changeLeader()
				require.Equal(t, plain.listKeyValues(), subject.listKeyValues(), "seed %d", seed)
			case choice < 12:
				subject.finishBatch()
			}
			applyAtRandom()
		}
	}
}

func TestValidPrereadSparesTheEvaluatorItsLookups(t *testing.T) {
	f := newFixture(t)
	created := f.mustEvaluate(makeTxn(makePut("a", "1")))
	lookupCount := 0
	f.evaluator.overlay.state = observedState{State: f.replica.Store, afterGet: func() { lookupCount++ }}
	f.commit()
	swap := f.makeWrite(makeTxn(makePut("a", "2")))
	swap.Request.Txn.Compares = []protocol.Compare{
		{KeyRange: makeKey("a"), Field: protocol.FieldModIndex, Number: int64(created.LogIndex)},
	}
	swap.Preread(f.replica.Store)
	response, err := f.evaluator.Evaluate(swap)
	require.NoError(t, err)
	require.True(t, response.Txn.Succeeded)
	require.Zero(t, lookupCount)
}
