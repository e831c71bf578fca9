package service

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

func TestSlowWriteLogNamesTheMemberTheRequestAndTheStage(t *testing.T) {
	const unit = time.Millisecond
	var output bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&output, nil))
	recorder := stageRecorder{histograms: &newMetrics(nil).stageSeconds, logger: logger}
	now := time.Now()
	newWrite := func(member string, id protocol.RequestID, arrival time.Time) *queuedWrite {
		access := kv.Access{Principal: &membership.Member{Name: member}}
		return &queuedWrite{Write: kv.Write{Request: &protocol.Request{ID: id}, Access: access}, arrival: arrival}
	}
	commitBatch := func(queueTime, evaluateTime, quorumTime time.Duration) (line string) {
		timing := batchTiming{takenAt: now.Add(queueTime)}
		timing.addWrite(newWrite("heavy", protocol.RequestID{Name: "scan-1"}, timing.takenAt), 1000)
		timing.addWrite(newWrite("light", protocol.RequestID{Session: 0xab, Sequence: 7}, now), 1)
		timing.closedAt = timing.takenAt.Add(evaluateTime)
		timing.appendedAt = timing.closedAt
		timing.committedAt = timing.appendedAt.Add(quorumTime)
		output.Reset()
		recorder.recordCommit(&timing, 9)
		return strings.TrimSpace(output.String())
	}

	require.Empty(t, commitBatch(1*unit, 1*unit, 300*unit), "a long round trip is not slow")
	require.Regexp(t, `member=light request_id=ab/7 .* stage=queue queue=150ms .* slow_batches=1`,
		commitBatch(150*unit, 1*unit, 300*unit))
	require.Empty(t, commitBatch(1*unit, 1*unit, 500*unit), "the log is rate-limited")
	now = now.Add(2 * slowWriteLogInterval)
	require.Regexp(t, `member=heavy request_id=scan-1 .* stage=evaluate .* slow_batches=2`,
		commitBatch(1*unit, 150*unit, 300*unit))
	now = now.Add(2 * slowWriteLogInterval)
	require.Contains(t, commitBatch(50*unit, 1*unit, 400*unit), "stage=quorum")
	now = now.Add(2 * slowWriteLogInterval)
	require.Contains(t, commitBatch(40*unit, 1*unit, 300*unit), "queue=40ms")
	require.Contains(t, commitBatch(90*unit, 1*unit, 300*unit), "queue=90ms", "twice the delay passes the rate limit")
}
