package kv

import (
	"testing"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestWriteFromAWrongClockOpensItsSessionOnce(t *testing.T) {
	f := newFixture(t)
	f.startLeader(1000)
	behind := makeOpeningPut(5, wallEpoch.Add(-2*time.Minute))
	ahead := makeOpeningPut(6, wallEpoch.Add(20*time.Minute))
	for _, opening := range []*protocol.Request{behind, ahead} {
		f.mustEvaluate(opening)
		id := protocol.RequestID{Session: opening.ID.Session}
		f.mustEvaluate(&protocol.Request{Kind: protocol.KindCloseSession, ID: id})
	}
	for minutes := range 30 {
		f.advanceClock(time.Duration(minutes) * time.Minute)
		f.requireRefusal(protocol.CodeRequestIDExpired, behind)
		f.requireRefusal(protocol.CodeRequestIDExpired, ahead)
		f.mustEvaluate(makeOpeningPut(uint64(100+minutes), f.evaluator.getWallTime()))
	}
}
