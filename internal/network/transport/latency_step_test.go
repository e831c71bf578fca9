package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepDetectorDecisions(t *testing.T) {
	const minRTT, queuedRTT, steppedRTT = 20 * time.Millisecond, 70 * time.Millisecond, 170 * time.Millisecond
	var detector stepDetector
	var now time.Duration
	for _, step := range []struct {
		name            string
		elapsed, rtt    time.Duration
		hasUnsentData   bool
		retransmitCount uint32
		usesReno        bool
	}{
		{name: "a short queue", rtt: queuedRTT, hasUnsentData: true},
		{name: "a step with a sufficient window", rtt: steppedRTT},
		{name: "a step that holds data back", rtt: steppedRTT, hasUnsentData: true, retransmitCount: 1, usesReno: true},
		{
			name: "a backlog without loss", elapsed: maxRenoBacklog, rtt: steppedRTT, hasUnsentData: true,
			retransmitCount: 1, usesReno: true,
		},
		{name: "a loss without a backlog", elapsed: time.Minute, rtt: steppedRTT, retransmitCount: 2, usesReno: true},
		{name: "the end of the step", rtt: minRTT, retransmitCount: 2},
		{name: "another step", rtt: steppedRTT, hasUnsentData: true, retransmitCount: 2, usesReno: true},
		{name: "a backlog with loss", elapsed: maxRenoBacklog, rtt: steppedRTT, hasUnsentData: true, retransmitCount: 3},
		{name: "the backoff", elapsed: renoBackoff - 1, rtt: steppedRTT, hasUnsentData: true},
		{name: "the end of the backoff", elapsed: 1, rtt: steppedRTT, hasUnsentData: true, usesReno: true},
	} {
		now += step.elapsed
		usedReno := detector.usesReno
		hasChanged := detector.recordState(now, tcpState{
			rtt: step.rtt, minRTT: minRTT, hasUnsentData: step.hasUnsentData, retransmitCount: step.retransmitCount,
		})
		require.Equal(t, step.usesReno, detector.usesReno, step.name)
		require.Equal(t, step.usesReno != usedReno, hasChanged, step.name)
	}
}
