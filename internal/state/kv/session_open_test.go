package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func makeOpeningPut(session uint64, clientTime time.Time) *protocol.Request {
	id := protocol.RequestID{Session: session, Sequence: 1, FirstPending: 1, SessionTime: uint64(clientTime.UnixMilli())}
	return withID(id, makeTxn(makePut("a", "")))
}

// The wall clock stands still in cluster time, so only the replicated state can refuse the duplicates.
func TestWriteThatOpensItsSessionAppliesOnce(t *testing.T) {
	f, start := newFixture(t), time.Now()
	first := makeOpeningPut(5, start)
	logIndex := f.mustEvaluate(first).LogIndex
	f.commit()
	f.changeLeader()
	require.Equal(t, logIndex, f.mustEvaluate(first).LogIndex)
	_, err := f.evaluateAs(truckKey, first)
	require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))

	f.mustEvaluate(&protocol.Request{Kind: protocol.KindCloseSession, ID: protocol.RequestID{Session: 5}})
	f.requireRefusal(protocol.CodeRequestIDExpired, first)
	f.advanceClock(time.Hour)
	f.changeLeader()
	f.requireRefusal(protocol.CodeRequestIDExpired, first)
	require.Equal(t, []string{"U", "ns", "nu"}, f.listKeys(store.SpaceSystem))
	require.Equal(t, logIndex+1, f.mustEvaluate(makeOpeningPut(6, start.Add(time.Second))).LogIndex)
}

func TestWriteDoesNotOpenASessionThatCouldBeMistaken(t *testing.T) {
	f, now := newFixture(t), time.Now()
	f.requireRefusal(protocol.CodeRequestIDExpired, makeOpeningPut(5, now.Add(time.Hour)))
	f.requireRefusal(protocol.CodeRequestIDExpired, makeOpeningPut(5, now.Add(-time.Hour)))
	f.requireRefusal(protocol.CodeRequestIDExpired, makeOpeningPut(5|protocol.LeaderSessionBit, now))
}
