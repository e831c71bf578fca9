package kv

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestRetryReturnsTheFirstOutcome(t *testing.T) {
	f := newFixture(t)
	session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
	for _, id := range []protocol.RequestID{{Name: "job-1"}, {Session: session, Sequence: 1, FirstPending: 1}} {
		request := withID(id, makeTxn(makePut("a", "1")))
		first := f.mustEvaluate(request)
		require.Equal(t, first.LogIndex, f.mustEvaluate(request).LogIndex, "within the batch")
		f.commit()
		f.changeLeader()
		require.Equal(t, first.LogIndex, f.mustEvaluate(request).LogIndex, "on the next leader")
		f.commit()
		require.Equal(t, first.LogIndex, f.replica.Position().LogIndex)
	}
}

func TestSessionAppliesEachSequenceOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(5) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
		logIndexes := map[uint64]uint64{}
		firstPending, lastSequence := uint64(1), uint64(1)
		for range 1000 {
			sequence := lastSequence + 1 + random.Uint64N(4)/3
			if random.IntN(4) == 0 {
				sequence = firstPending + random.Uint64N(lastSequence-firstPending+1)
			}
			lastSequence = max(lastSequence, sequence)
			id := protocol.RequestID{Session: session, Sequence: sequence, FirstPending: firstPending}
			if logIndexes[sequence] == 0 {
				logIndexes[sequence] = f.evaluator.logIndex + 1
			}
			require.Equal(t, logIndexes[sequence], f.mustEvaluate(withID(id, makeTxn(makePut("a", "1")))).LogIndex, "seed %d, sequence %d", seed, sequence)
			firstPending = max(firstPending, lastSequence-min(lastSequence, 30))
			switch choice := random.IntN(40); {
			case choice == 0:
				f.commit()
				f.changeLeader()
			case choice < 15:
				f.finishBatch()
			}
		}
		if current := f.evaluator.sessions.cache[session]; current != nil {
			require.Less(t, len(current.outcomes), 100, "completed outcomes must leave the index")
		}
	}
}

func TestRefusalIsFinal(t *testing.T) {
	f := newFixture(t)
	request := withID(protocol.RequestID{Name: "job-1"}, makeTxn(makeLeasedPut("a", 5)))
	f.requireRefusal(protocol.CodeLeaseNotFound, request)
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 5, TTL: time.Minute})
	f.requireRefusal(protocol.CodeLeaseNotFound, request)
}

func TestLostBatchLeavesNoOutcome(t *testing.T) {
	f := newFixture(t)
	request := withID(protocol.RequestID{Name: "job-1"}, makeTxn(makePut("a", "1")))
	f.mustEvaluate(request)
	f.changeLeader()
	f.mustEvaluate(request)
	f.commit()
	require.Equal(t, []string{"a"}, f.listKeys(store.SpaceUser))
}

func TestNamedIDsAreScopedCheckedAndCapped(t *testing.T) {
	f := newFixture(t)
	makeNamed := func(name, value string) *protocol.Request {
		return withID(protocol.RequestID{Name: name}, makeTxn(makePut("inbox/a", value)))
	}
	f.mustEvaluate(makeNamed("1", "x"))
	f.requireRefusal(protocol.CodeRequestIDConflict, makeNamed("1", "y"))
	other, err := f.evaluateAs(truckKey, makeNamed("1", "y"))
	require.NoError(t, err)
	require.EqualValues(t, 3, other.LogIndex)
	f.mustEvaluate(makeNamed("2", "x"))
	f.advanceClock(namedRetention)
	f.requireRefusal(protocol.CodeQuotaExceeded, makeNamed("3", "x"))
	require.EqualValues(t, 2, f.mustEvaluate(makeNamed("1", "x")).LogIndex, "the cap must not evict")
	f.advanceClock(namedRetention + 1)
	require.EqualValues(t, 5, f.mustEvaluate(makeNamed("3", "x")).LogIndex)
}

func TestForgottenUUIDIsRefusedWhateverTheWallClock(t *testing.T) {
	f := newFixture(t)
	request := withID(protocol.RequestID{Name: uuid.Must(uuid.NewV7()).String()}, makeTxn(makePut("a", "1")))
	f.mustEvaluate(request)
	f.evaluator.getWallTime = func() time.Time { return time.Now().Add(namedRetention + time.Second) }
	f.advanceClock(namedRetention + 1)
	f.changeLeader() // whose wall clock is a day behind
	f.requireRefusal(protocol.CodeRequestIDExpired, request)
}

func TestOldUUIDAppliesOnItsFirstUseAndNeverAgain(t *testing.T) {
	f := newFixture(t)
	f.startLeader(100)
	for number, age := range []time.Duration{26 * time.Hour, 1000 * time.Hour} {
		name := makeTimedName(wallEpoch.Add(-age), 0)
		f.requireNamedCode(0, truckKey, name)
		f.finishExpiry(time.Duration(number+1) * 2 * timedExpiryInterval)
		f.requireNamedCode(protocol.CodeRequestIDExpired, truckKey, name)
	}
	f.requireNamedCode(0, truckKey, makeTimedName(f.evaluator.getWallTime(), 0))
}

func TestUUIDFromTheFutureIsRefused(t *testing.T) {
	id := protocol.RequestID{Name: "f0000000-0000-7000-8000-000000000000"}
	newFixture(t).requireRefusal(protocol.CodeInvalidArgument, withID(id, makeTxn(makePut("a", "1"))))
}

func TestSessionDiscardsCompletedOutcomesAndExpires(t *testing.T) {
	f := newFixture(t)
	session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
	makeRequest := func(sequence uint64) *protocol.Request {
		return withID(protocol.RequestID{Session: session, Sequence: sequence, FirstPending: sequence}, makeTxn(makePut("a", "1")))
	}
	for sequence := uint64(1); sequence <= 30; sequence++ {
		f.advanceClock(time.Duration(sequence) * (sessionIdleTimeout - time.Second))
		f.mustEvaluate(makeRequest(sequence))
		f.commit()
	}
	require.Len(t, f.listKeys(store.SpaceSystem), 5, "two counts, session, expiry and the last outcome")
	f.changeLeader()
	f.requireRefusal(protocol.CodeRequestIDExpired, makeRequest(29))
	_, err := f.evaluateAs(truckKey, makeRequest(30))
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	f.advanceClock(32 * sessionIdleTimeout)
	f.requireRefusal(protocol.CodeRequestIDExpired, makeRequest(30))
	require.Equal(t, []string{"ns"}, f.listKeys(store.SpaceSystem))
}

func TestUnloggedResultsCountTowardTheBatchSize(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTxn(makePut("large", string(make([]byte, BatchBytes)))))
	session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
	for _, id := range []protocol.RequestID{{}, {Name: "job-1"}, {Session: session, Sequence: 1}} {
		request := withID(id, makeTxn(makePut("small", ""), protocol.Operation{Kind: protocol.OperationRange, KeyRange: makeKey("large")}))
		for attempt := range 2 {
			f.commit()
			f.mustEvaluate(request)
			require.True(t, f.evaluator.IsBatchFull(), "ID %+v, attempt %d", id, attempt)
		}
	}
}

func TestOrderedSequenceWaitsForItsPredecessorAndIsNeverOvertaken(t *testing.T) {
	f := newFixture(t)
	session := f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession}).Session
	makeOrdered := func(sequence, predecessor uint64, name string) *protocol.Request {
		id := protocol.RequestID{
			Session: session, Sequence: sequence, FirstPending: 1, IsOrdered: true, Predecessor: predecessor, Name: name,
		}
		return withID(id, makeTxn(makePut("a", "1")))
	}
	f.requireRefusal(protocol.CodeUnavailable, makeOrdered(2, 1, ""))
	first := f.mustEvaluate(makeOrdered(1, 0, "")).LogIndex
	// The client has abandoned the sequences 2 and 3.
	require.Equal(t, first+1, f.mustEvaluate(makeOrdered(4, 1, "fourth")).LogIndex)
	f.commit()
	f.changeLeader()
	f.requireRefusal(protocol.CodeRequestIDExpired, makeOrdered(2, 1, ""))
	f.requireRefusal(protocol.CodeRequestIDExpired, makeOrdered(3, 2, "third"))
	require.Equal(t, first, f.mustEvaluate(makeOrdered(1, 0, "")).LogIndex)
	require.False(t, f.mustEvaluate(makeOrdered(4, 1, "fourth")).IsReplay, "a retry")
	require.True(t, f.mustEvaluate(makeOrdered(5, 4, "fourth")).IsReplay, "another call")
	require.Equal(t, first+1, f.evaluator.logIndex)
}
