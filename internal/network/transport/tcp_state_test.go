package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/network/transport/mux"
)

func newTCPState(rtt, minRTT time.Duration, outOfOrderCount uint32) tcpState {
	return tcpState{rtt: rtt, minRTT: minRTT, outOfOrderCount: outOfOrderCount}
}

func TestTCPPollerDecisions(t *testing.T) {
	const rtt = 20 * time.Millisecond
	var poller TCPPoller
	for _, step := range []struct {
		name                        string
		now                         time.Duration
		state                       tcpState
		needsBBRRestart, hasNewLoss bool
	}{
		{"loss", time.Second, newTCPState(rtt, rtt, 5), false, true},
		{"a queue or a longer route needs a probe", 7 * time.Second, newTCPState(2*rtt, rtt, 5), false, false},
		{"before BBR's probe", 8 * time.Second, newTCPState(rtt, rtt, 5), true, false},
		{"reordering on a local network", 9 * time.Second, newTCPState(rtt/100, rtt/100, 9), false, false},
		{"local scheduling delay", 15 * time.Second, newTCPState(3*time.Millisecond, time.Millisecond, 9), true, false},
		{"not a socket", time.Minute, tcpState{}, false, false},
	} {
		needsBBRRestart, hasNewLoss := poller.recordState(step.now, step.state)
		require.Equal(t, step.needsBBRRestart, needsBBRRestart, step.name)
		require.Equal(t, step.hasNewLoss, hasNewLoss, step.name)
	}
}

func TestLossyPathLagsOnlyAfterOneRetransmission(t *testing.T) {
	const rtt = 2 * fastTickInterval
	getLagTime := func(isLossy bool) (now time.Duration) {
		conn := &connection{lane: laneControl, liveness: liveness{stats: mux.Stats{RTT: rtt, SentPing: 1, IsLossy: isLossy}}}
		for conn.health != healthLagging && now < time.Second {
			now += fastTickInterval
			conn.updateLag(now, true)
		}
		return now
	}
	require.Equal(t, rtt+fastTickInterval, getLagTime(true)-getLagTime(false))
}
