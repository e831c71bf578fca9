package kv

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store"
)

func TestHeldAttemptNeverAppliesAfterItsRequestIDOrFenceIsForgotten(t *testing.T) {
	for name, pause := range map[string]time.Duration{
		"peerlog:window:30s:scan":   31 * time.Second,
		"peerlog:window:1m:scan":    2 * protocol.FenceRetention,
		"scan":                      2 * protocol.MaxRequestWindow,
		"peerlog:sequence:1:outbox": 2 * protocol.FenceRetention,
	} {
		f := newFixture(t)
		f.advanceClock(time.Minute)
		id := protocol.RequestID{Name: name, SentAfter: f.evaluator.now}
		held := withID(id, makeTxn(makePut("a", "")))
		f.mustEvaluate(held)
		f.advanceClock(id.SentAfter + pause)
		f.changeLeader()
		f.requireRefusal(protocol.CodeUnavailable, held)
		stored, _, err := f.replica.Get([]byte("a"), store.Query{})
		require.NoError(t, err)
		require.EqualValues(t, 1, stored.Version, name)
	}
}

func TestAttemptAppliesWithTheClusterTimeOfItsRefusal(t *testing.T) {
	for _, sentAfter := range []time.Duration{time.Nanosecond, 1000 * time.Hour} {
		f := newFixture(t)
		f.advanceClock(time.Hour)
		id := protocol.RequestID{Name: "peerlog:window:40s:scan", SentAfter: sentAfter}
		_, err := f.evaluateAs(adminKey, withID(id, makeTxn(makePut("a", ""))))
		refusal, isTyped := errors.AsType[*protocol.Error](err)
		require.True(t, isTyped)

		id.SentAfter = refusal.ClusterTime
		f.advanceClock(id.SentAfter + 9*time.Second)
		require.False(t, f.mustEvaluate(withID(id, makeTxn(makePut("a", "")))).IsReplay)
		f.advanceClock(id.SentAfter + 10*time.Second)
		f.requireRefusal(protocol.CodeUnavailable, withID(id, makeTxn(makePut("a", ""))))
	}
}
