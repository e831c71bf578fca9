package transport

import (
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
)

// BBR sizes its window by the lowest round trip of the last 10 s. After the round trip has risen several times, the
// window therefore lowers the rate, and the rate the window, down to a few packets. Reno has no such memory, so a
// connection on the write path uses it meanwhile. See journal/latency-step.md.
const (
	stepPollInterval = tickInterval * 3 / 4 // each tick, which is not exact
	// BBR's window covers twice the lowest round trip. Scheduling and a leader's own queue add less than minStepDelay.
	minStepFactor = 2
	minStepDelay  = 60 * time.Millisecond
	// Reno is too slow for a path if data waits for maxRenoBacklog, and a packet is lost meanwhile.
	// BBR then stays for renoBackoff, in which it measures the round trip again.
	maxRenoBacklog = 2 * time.Second
	renoBackoff    = 11 * time.Second
)

// stepDetector chooses the congestion control of one socket. Times are ages of the socket.
type stepDetector struct {
	usesReno                 bool
	pollTime, backoffEndTime time.Duration
	// Reno's backlog began at backlogTime, when the socket had retransmitCount.
	backlogTime     time.Duration
	retransmitCount uint32
}

func (s tcpState) hasLatencyStep() bool {
	return s.rtt > minStepFactor*s.minRTT && s.rtt-s.minRTT >= minStepDelay
}

// recordState reports whether usesReno has changed.
func (d *stepDetector) recordState(now time.Duration, state tcpState) (hasChanged bool) {
	usedReno := d.usesReno
	d.pollTime = now
	if !usedReno || !state.hasUnsentData {
		d.backlogTime, d.retransmitCount = now, state.retransmitCount
	}
	switch {
	case !usedReno:
		d.usesReno = state.hasLatencyStep() && state.hasUnsentData && now >= d.backoffEndTime
	case now-d.backlogTime >= maxRenoBacklog && state.retransmitCount != d.retransmitCount:
		d.usesReno, d.backoffEndTime = false, now+renoBackoff
	default:
		d.usesReno = state.hasLatencyStep()
	}
	return d.usesReno != usedReno
}

// isOnWritePath leaves out the links of depots and trucks, whose round trip rises with their own queue.
func (c *connection) isOnWritePath(ownRole membership.Role) bool {
	isVoterOrClient := func(role membership.Role) bool {
		return role == membership.RoleVoter || role == membership.RoleClient
	}
	return c.isDirect() && isVoterOrClient(ownRole) && isVoterOrClient(c.peerRole)
}

func (c *connection) pollLatencyStep(now time.Duration, ownRole membership.Role) {
	age := time.Since(c.startTime)
	if now >= c.trafficEndTime || age-c.steps.pollTime < stepPollInterval || !c.isOnWritePath(ownRole) {
		return
	}
	state := getTCPState(c.socket.Conn)
	if !c.steps.usesReno && state.hasLatencyStep() {
		state.minRTT = max(state.minRTT, getBBRMinRTT(c.socket.Conn)) // the kernel's own minimum lasts for 5 minutes
	}
	switch {
	case !c.steps.recordState(age, state):
	case c.steps.usesReno:
		startReno(c.socket.Conn)
	default:
		resumeBBR(c.socket.Conn)
	}
}
