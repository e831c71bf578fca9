package transport

import (
	"net"
	"time"
)

// See journal/packet-loss.md.
const (
	tcpPollInterval = 500 * time.Millisecond
	// After 10 s without a new minimum round trip, BBR cuts its window to 4 packets for
	// 200 ms to measure one. Restarting it sooner keeps the window and resets that timer.
	bbrRestartInterval = 7 * time.Second
	// Within a site, scheduling alone can double the round trip, but by less than minRTTGrowth.
	minRTTGrowth = 5 * time.Millisecond
	// Below minLossRTT a retransmission is too quick to matter.
	minLossRTT = 2 * time.Millisecond
)

// tcpState is the kernel's view of a socket. It is zero for any other connection.
type tcpState struct {
	rtt, minRTT time.Duration
	// outOfOrderCount counts the packets received after a missing one. The sender's count
	// of retransmissions includes spurious ones, and misses the far side of a relay.
	outOfOrderCount uint32
	retransmitCount uint32
	hasUnsentData   bool
}

// lossReporter is a connection that is not a socket but models packet loss, as in a simulated network.
type lossReporter interface {
	GetLossState() (minRTT time.Duration, outOfOrderCount uint32)
}

func readTCPState(conn net.Conn) (state tcpState) {
	if reporter, ok := conn.(lossReporter); ok {
		state.minRTT, state.outOfOrderCount = reporter.GetLossState()
		return state
	}
	return getTCPState(conn)
}

// isRTTProbeRedundant reports whether BBR would find neither a long queue nor a longer route.
func (s tcpState) isRTTProbeRedundant() bool {
	return s.rtt > 0 && s.rtt-s.minRTT < max(s.minRTT/2, minRTTGrowth)
}

// TCPPoller restarts BBR on one socket and detects packet loss. Times are ages of the socket.
type TCPPoller struct {
	pollTime, bbrStartTime time.Duration
	outOfOrderCount        uint32
}

func (p *TCPPoller) recordState(now time.Duration, state tcpState) (needsBBRRestart, hasNewLoss bool) {
	if needsBBRRestart = now-p.bbrStartTime >= bbrRestartInterval && state.isRTTProbeRedundant(); needsBBRRestart {
		p.bbrStartTime = now
	}
	hasNewLoss = state.outOfOrderCount != p.outOfOrderCount && state.minRTT >= minLossRTT
	p.pollTime, p.outOfOrderCount = now, state.outOfOrderCount
	return needsBBRRestart, hasNewLoss
}

// PollSocket should be called whenever conn has traffic; it limits its own rate.
func (p *TCPPoller) PollSocket(conn net.Conn, age time.Duration) (hasNewLoss bool) {
	if age-p.pollTime < tcpPollInterval {
		return false
	}
	needsBBRRestart, hasNewLoss := p.recordState(age, readTCPState(conn))
	if needsBBRRestart {
		restartBBR(conn)
	}
	return hasNewLoss
}

func (c *connection) pollTCPState(now time.Duration) {
	isInUse := c.hasReceived && (c.isBetweenVoters || now < c.trafficEndTime)
	if isInUse && c.poller.PollSocket(c.socket.Conn, time.Since(c.startTime)) {
		c.session.RecordLoss()
		c.sendNotice(messageLoss, nil)
	}
}
