package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestOutcomesOfSessionsStayWithinTheShareOfTheirMember(t *testing.T) {
	const valueBytes, capacity, key = 10_000, 500_000, "truck/1/large"
	f := newFixture(t)
	pool := share.NewPool(share.Limit{Capacity: capacity})
	f.evaluator.quotas.sessionOutcomes = pool
	f.mustEvaluate(makeTxn(makePut(key, string(make([]byte, valueBytes)))))
	openSession := func(caller identity.Key) uint64 {
		response, err := f.evaluateAs(caller, &protocol.Request{Kind: protocol.KindOpenSession})
		require.NoError(t, err)
		return response.Session
	}
	write := func(caller identity.Key, session, sequence, firstPending uint64) (*protocol.Response, error) {
		defer f.commit()
		read := protocol.Operation{Kind: protocol.OperationRange, KeyRange: makeKey(key)}
		txn := makeTxn(makePut("truck/1/small", ""), read)
		id := protocol.RequestID{Session: session, Sequence: sequence, FirstPending: firstPending}
		return f.evaluateAs(caller, withID(id, txn))
	}

	pipelined, sequence := openSession(truckKey), uint64(0)
	var err error
	for err == nil && sequence < 2*capacity/valueBytes {
		sequence++
		_, err = write(truckKey, pipelined, sequence, 1)
	}
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.ErrorContains(t, err, "limit session_outcome_bytes")
	used := pool.GetUsage().Used
	require.InDelta(t, pool.GetMaxAmount(), used, valueBytes)

	for range 20 {
		idle := openSession(truckKey)
		first, err := write(truckKey, idle, 1, 1)
		require.NoError(t, err)
		require.Equal(t, used, pool.GetUsage().Used, "an idle session beyond the share is not cached")
		retried, err := write(truckKey, idle, 1, 1)
		require.NoError(t, err)
		require.Equal(t, first.LogIndex, retried.LogIndex)
		require.Equal(t, used, pool.GetUsage().Used, "nor is it after a retry")
	}

	other := openSession(adminKey)
	for otherSequence := range uint64(2) {
		_, err = write(adminKey, other, otherSequence+1, 1)
		require.NoError(t, err)
	}

	for next := sequence; next < sequence+3; next++ {
		_, err = write(truckKey, pipelined, next, sequence)
		require.NoError(t, err, "the completed outcomes are free")
	}
	f.advanceClock(2 * sessionIdleTimeout)
	require.Zero(t, pool.GetUsage().Used)
}
