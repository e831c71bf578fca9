package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// sender is one connection, whose writes each cost work.
type sender struct {
	member     byte
	connection uint64
	kind       protocol.RequestKind
	work       int64
}

func (s sender) newWrite(arrival time.Time) *queuedWrite {
	return &queuedWrite{
		Write: kv.Write{
			Request: &protocol.Request{Kind: s.kind, Lease: s.work},
			Access:  kv.Access{Principal: &membership.Member{Key: identity.Key{s.member}}},
		},
		ctx: context.Background(), connection: s.connection, size: 1 << 10, arrival: arrival,
	}
}

func (s sender) addWrites(queue *fairQueue, count int, arrival time.Time) {
	for number := range count {
		write := s.newWrite(arrival)
		write.Request.Index = uint64(number)
		queue.add(queue.getFlow(write), write)
	}
}

func serveWrite(queue *fairQueue) queuedWrite {
	source := queue.getNextFlow()
	served := *source.getFirstWrite()
	queue.removeFirstWrite(source, served.Request.Lease)
	return served
}

func TestWorkIsSharedByMemberAndThenByConnection(t *testing.T) {
	queue := newFairQueue()
	for _, s := range []sender{
		{member: 1, connection: 1, work: 10}, {member: 2, connection: 2, work: 10}, {member: 2, connection: 3, work: 500},
	} {
		s.addWrites(queue, 10_000, time.Time{})
	}
	work, counts := map[uint64]int64{}, map[uint64]uint64{}
	for work[1] < 50_000 {
		served := serveWrite(queue)
		require.Equal(t, counts[served.connection], served.Request.Index, "a connection keeps its order")
		counts[served.connection]++
		work[served.connection] += served.Request.Lease
	}
	require.InDelta(t, 25_000, work[2], 1000)
	require.InDelta(t, 25_000, work[3], 1000)
}

func TestCheapWritesPassManyExpensiveConnections(t *testing.T) {
	queue := newFairQueue()
	addExpensiveWrites := func() {
		for connection := range uint64(100) {
			sender{connection: 1 + connection, work: 100_000}.addWrites(queue, 1, time.Time{})
		}
	}
	for addExpensiveWrites(); !queue.isEmpty(); {
		serveWrite(queue)
	}
	addExpensiveWrites()
	for range 90 {
		serveWrite(queue)
		sender{work: 100}.addWrites(queue, 3, time.Time{})
		for range 3 {
			require.Zero(t, serveWrite(queue).connection)
		}
	}
}

func TestLightFlowPassesAHeavyOneWhoseTurnItIs(t *testing.T) {
	queue := newFairQueue()
	for member := range byte(5) {
		sender{member: member, connection: 1, work: 100}.addWrites(queue, 1000, time.Time{})
	}
	require.Nil(t, queue.findLightFlow())
	passCount := 0
	for range 100 {
		serveWrite(queue)
		sender{member: 3, connection: 2, work: 100}.addWrites(queue, 1, time.Time{})
		light := queue.findLightFlow()
		require.EqualValues(t, 2, light.key.connection)
		if light != queue.getNextFlow() {
			passCount++
		}
		queue.removeFirstWrite(light, 100)
		require.Nil(t, queue.findLightFlow())
	}
	require.Positive(t, passCount)
	counts := map[byte]int{}
	for range 400 {
		counts[serveWrite(queue).Access.Principal.Key[0]]++
	}
	require.InDelta(t, 20, counts[3], 3, "the member has paid for the writes that passed")
	require.InDelta(t, 95, counts[0], 3)
	queueLength := 0
	for ; !queue.isEmpty(); queueLength++ {
		serveWrite(queue)
	}
	require.Equal(t, 5*1000-100-400, queueLength)
}

func TestRenewalsAreFirstButStarveNoWrite(t *testing.T) {
	queue, start := newFairQueue(), time.Now()
	sender{kind: protocol.KindTxn, work: 100}.addWrites(queue, 1000, start)
	serveWrite(queue)
	sender{kind: protocol.KindRenewLease, work: 100}.addWrites(queue, 1000, start.Add(time.Second))
	require.Equal(t, start.Add(time.Second), queue.findOldestUrgentArrival(start.Add(time.Hour)))
	require.Equal(t, protocol.KindRenewLease, serveWrite(queue).Request.Kind)
	counts := map[protocol.RequestKind]int{}
	for range 900 {
		counts[serveWrite(queue).Request.Kind]++
	}
	require.InDelta(t, 100, counts[protocol.KindTxn], 2)
}

func TestIdleFlowsAreRemoved(t *testing.T) {
	queue, start := newFairQueue(), time.Now()
	sender{member: 1}.addWrites(queue, 1, start)
	serveWrite(queue)
	sender{member: 2}.addWrites(queue, 1, start)
	queue.removeIdleFlows(start.Add(flowIdleTimeout))
	require.Len(t, queue.flows, 3)
	serveWrite(queue)
	queue.removeIdleFlows(start.Add(flowIdleTimeout))
	require.Empty(t, queue.flows)
}

func TestOnlyTheBackloggedConnectionIsRefused(t *testing.T) {
	queue, window, start := newFairQueue(), newCommitWindow(), time.Now()
	check := func(s sender, elapsed time.Duration) refusalReason {
		return checkBacklog(queue.getFlow(s.newWrite(start)), window, start.Add(elapsed))
	}
	heavy := sender{member: 1, connection: 1}
	heavy.addWrites(queue, 1000, start)
	require.Equal(t, reasonNone, check(heavy, time.Second), "a stall says nothing about the capacity")
	for range 500 {
		serveWrite(queue)
	}
	require.Equal(t, reasonNone, check(heavy, maxQueueDelay/2))
	require.Equal(t, reasonQueueDelay, check(heavy, 2*maxQueueDelay))
	require.Equal(t, reasonNone, check(sender{member: 1, connection: 2}, time.Second))

	heavy.addWrites(queue, maxQueuedBytes>>10, start)
	require.Equal(t, reasonQueueBytes, check(heavy, 0))
	require.Equal(t, reasonNone, check(sender{member: 1, connection: 2}, 0))
	heavy.addWrites(queue, reserveBytes>>10, start)
	require.Equal(t, reasonQueueBytes, check(sender{member: 1, connection: 2}, 0))
	require.Equal(t, reasonNone, check(sender{member: 2}, 0))
	require.Equal(t, reasonNone, check(sender{member: 1, connection: 1, kind: protocol.KindChangeMembers}, time.Second))
}

func TestSuccessorsOfARefusedOrderedWriteAreRefusedAtOnce(t *testing.T) {
	queue, window, start := newFairQueue(), newCommitWindow(), time.Now()
	target := queue.getFlow(sender{}.newWrite(start))
	check := func(session, sequence uint64) refusalReason {
		id := protocol.RequestID{Session: session, Sequence: sequence, IsOrdered: true, Predecessor: sequence - 1}
		return checkAdmission(target, &id, window, start)
	}
	sender{}.addWrites(queue, (maxQueuedBytes+2*reserveBytes)>>10, start)
	require.Equal(t, reasonQueueBytes, check(1, 5))
	for !queue.isEmpty() {
		serveWrite(queue)
	}
	require.Equal(t, reasonQueueBytes, check(1, 6))
	require.Equal(t, reasonNone, check(2, 7), "another session")
	require.Equal(t, reasonQueueBytes, check(1, 7))
	for sequence := uint64(5); sequence <= 8; sequence++ {
		require.Equal(t, reasonNone, check(1, sequence), "the retry of sequence %d", sequence)
	}
}

func TestWriteIsDroppedOnceItsCallerCannotGetTheOutcome(t *testing.T) {
	const commitLatency = 50 * time.Millisecond
	start := time.Now()
	write := sender{}.newWrite(start)
	require.Equal(t, reasonNone, write.checkCaller(start.Add(time.Hour), commitLatency))
	write.Request.Read.MaxWait = time.Second
	require.Equal(t, reasonNone, write.checkCaller(start.Add(900*time.Millisecond), commitLatency))
	require.Equal(t, reasonDeadline, write.checkCaller(start.Add(960*time.Millisecond), commitLatency))
	require.Equal(t, reasonAbandoned, write.checkCaller(start.Add(time.Second), commitLatency))
}
