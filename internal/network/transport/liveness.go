package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/network/transport/mux"
)

// The liveness timers. Each timeout also allows two round trips. See journal/liveness.md.
const (
	tickInterval       = 100 * time.Millisecond
	clientTickInterval = 50 * time.Millisecond // while a client has traffic
	fastTickInterval   = 20 * time.Millisecond // while paths are compared or probes are outstanding

	pingInterval       = 500 * time.Millisecond
	voterPingInterval  = 200 * time.Millisecond
	clientPingInterval = 100 * time.Millisecond // while a client has traffic
	// A voter that receives data sends something every receiptInterval. Otherwise the
	// sender, whose own ping waits behind that data, would take a backlog for a stall.
	receiptInterval   = 40 * time.Millisecond
	rttSampleInterval = 2 * time.Second
	// A connection has traffic for trafficDuration after its last stream data.
	trafficDuration = time.Second

	// stallTimeout marks a connection as stalled, which is only advice.
	stallTimeout = 150 * time.Millisecond
	// latePingDelay exceeds the jitter of a mobile link.
	latePingDelay = 300 * time.Millisecond
	// suspicionTimeout starts to dial its replacement, and silenceTimeout closes it.
	suspicionTimeout       = time.Second
	clientSuspicionTimeout = 400 * time.Millisecond // while a client has traffic
	silenceTimeout         = 1500 * time.Millisecond
	// congestedSilenceTimeout applies instead while bulk data arrives on the same
	// link, because the peer's pings may be waiting in the same queue.
	congestedSilenceTimeout = 6 * time.Second
	bulkBytesPerTick        = 4 << 10
	// probeTimeout closes a connection that there is a reason to doubt: the
	// network has changed, or its key has connected with a new boot ID.
	probeTimeout = 150 * time.Millisecond

	// A connection lags once its reply is lagThreshold late, if another to the same
	// peer has delivered on two ticks meanwhile. It is avoided for holdDown more.
	lagThreshold = 2 * fastTickInterval
	holdDown     = 2 * time.Second

	drainTimeout = 5 * time.Second
	idleTimeout  = 20 * time.Second
)

var errSilent = errors.New("peer is silent")

// runClock counts only the time during which the monitor was running. A
// process that is paused or starved of CPU has not read its sockets either, and
// must not blame its peers for the silence.
type runClock struct {
	now      time.Duration
	lastTime time.Time
}

func (c *runClock) advance() time.Duration {
	now := time.Now()
	c.now += min(now.Sub(c.lastTime), tickInterval*5/4)
	c.lastTime = now
	return c.now
}

type health uint8

const (
	healthGood       health = iota
	healthRecovering        // in hold-down
	healthLagging
	healthSuspect
)

const pingHistoryLength = 128

// liveness is the monitor's view of one connection. Times are on the run clock.
type liveness struct {
	stats            mux.Stats // as of the last tick
	receivedBytes    uint64
	countedSentBytes uint64 // the part of stats.SentBytes that the metric includes
	hasReceived      bool   // during the last tick

	stallAllowance time.Duration // when it last received anything; 0 without a slow transfer

	receiveTime, sendTime, pingTime time.Duration
	useTime                         time.Duration // when it last had a stream
	drainTime                       time.Duration // when it was last seen not draining
	trafficEndTime                  time.Duration
	bulkTime                        time.Duration                    // when bulk data last arrived, or 0
	pingTimes                       [pingHistoryLength]time.Duration // by sequence

	probeSequence      uint64 // of the unanswered probe, or 0
	hasProbeTimeout    bool   // probeTimeout applies, from probeStartTime
	probeStartTime     time.Duration
	networkChangeProbe uint64 // the sequence of the ping sent at the last network change
	isLongSilent       bool   // for suspicionTimeout

	lagTickCount    int
	holdDownEndTime time.Duration
	health          health

	congestion
	quietState
}

func (c *connection) startLiveness(now time.Duration) {
	c.stats = c.session.GetStats()
	c.receiveTime, c.sendTime, c.useTime, c.drainTime = now, now, now, now
}

// restartLiveness forgets the silence of a connection that has resumed on a new socket.
func (c *connection) restartLiveness(now time.Duration) {
	c.startLiveness(now)
	c.receivedBytes, c.isLongSilent, c.networkChangeProbe, c.hasProbeTimeout = 0, false, 0, false
	c.isStalled.Store(false)
}

func (c *connection) sendPing(now time.Duration) uint64 {
	sequence := c.session.SendPing()
	c.pingTime, c.pingTimes[sequence%pingHistoryLength] = now, now
	stats := c.session.GetStats()
	c.sendTime, c.stats.SentBytes = now, stats.SentBytes
	return sequence
}

// sendProbe sends a ping whose answer confirms the connection.
func (c *connection) sendProbe(now time.Duration, hasProbeTimeout bool) uint64 {
	if hasProbeTimeout && !c.hasProbeTimeout {
		c.hasProbeTimeout, c.probeStartTime = true, now
	}
	c.probeSequence = c.sendPing(now)
	return c.probeSequence
}

// observe reads the counters, and reports whether a probe has just been answered.
func (c *connection) observe(now time.Duration) (isConfirmed bool) {
	previous := c.stats
	c.stats = c.session.GetStats()
	receivedBytes := c.socket.receivedBytes.Load()
	if c.hasReceived = receivedBytes != c.receivedBytes; c.hasReceived {
		c.receiveTime = now
	}
	if c.hasReceived && !c.isBetweenVoters {
		c.stallAllowance = c.getStallAllowance()
	}
	if receivedBytes-c.receivedBytes >= bulkBytesPerTick || c.hasReceived && c.stallAllowance > 0 {
		c.bulkTime = now
	}
	c.receivedBytes = receivedBytes
	if c.stats.SentBytes != previous.SentBytes {
		c.sendTime = now
	}
	c.observeCongestion(now, c.stats.SentBytes-previous.SentBytes, c.stats.AnsweredPing != previous.AnsweredPing)
	if c.stats.DataBytes != previous.DataBytes {
		c.trafficEndTime, c.useTime = now+trafficDuration, now
	}
	if c.stats.StreamCount > 0 {
		c.useTime = now
	}
	if !c.stats.IsDraining {
		c.drainTime = now
	}
	if c.stats.AnsweredPing != previous.AnsweredPing || c.hasReceived && c.lane == laneData {
		c.lagTickCount = 0
	}
	if c.probeSequence == 0 || c.stats.AnsweredPing < c.probeSequence {
		return false
	}
	c.probeSequence, c.networkChangeProbe, c.hasProbeTimeout = 0, 0, false
	return true
}

// isSuspect reports whether a replacement should be dialed while the connection
// still has time to answer. The dial is abandoned if it does.
func (c *connection) isSuspect() bool {
	if c.allowsResumption && c.session.GetStats().IsDetached {
		return true
	}
	if c.isLongSilent {
		return c.socket.receivedBytes.Load() == c.receivedBytes
	}
	return c.networkChangeProbe > 0 && c.session.GetStats().AnsweredPing < c.networkChangeProbe
}

func (c *connection) getHealth() health {
	if c.isSuspect() {
		return healthSuspect
	}
	return c.health
}

// getPingAge returns the age of the oldest unanswered ping, or 0.
func (c *connection) getPingAge(now time.Duration) time.Duration {
	if c.stats.AnsweredPing >= c.stats.SentPing {
		return 0
	}
	oldest := c.stats.AnsweredPing + 1
	if c.stats.SentPing-oldest >= pingHistoryLength-8 { // probes may have been sent since the last tick
		oldest = c.stats.SentPing - (pingHistoryLength - 8)
	}
	return now - c.pingTimes[oldest%pingHistoryLength]
}

// isBehindBulkData reports whether data that arrived on the same link at bulkTime explains the
// connection's silence. It does not if both stopped together, as they do when the link
// fails, nor if the data arrives on a replacement that was dialed because of that silence.
func (c *connection) isBehindBulkData(now, bulkTime time.Duration) bool {
	return !c.isLongSilent && now-bulkTime < silenceTimeout && bulkTime > c.receiveTime+stallTimeout
}

// checkTimeouts ends a connection that has been silent or draining for too long.
// Any received byte counts, since a pong may be waiting behind data.
func (c *connection) checkTimeouts(now time.Duration, isClient, isCongested bool) (hasTimedOut bool) {
	if c.stats.IsClosed {
		return false
	}
	silence := now - max(c.receiveTime, c.lastQuietTime)
	allowance := 2*c.stats.RTT + time.Duration(c.queueAllowance.Load())
	awaitsResumption := c.stats.Transfer.IsSlow && c.isResumable()
	timeout := silenceTimeout
	switch {
	case awaitsResumption:
		timeout = mux.ResumptionTimeout
	case isCongested:
		timeout = congestedSilenceTimeout
	case c.peer.id.isClient() && c.receiveTime >= c.trafficEndTime && !c.stats.IsDetached:
		// The pings of a client's standby connection may be waiting behind its transfer with another node.
		timeout = congestedSilenceTimeout
	}
	c.isStalled.Store(c.stats.IsDetached || min(silence, c.getPingAge(now)) > stallTimeout+allowance+c.stallAllowance)
	c.hasLatePings.Store(silence < stallTimeout && c.getPingAge(now) > c.stats.MinRTT+latePingDelay)
	c.isLongSilent = !isCongested && (silence > suspicionTimeout+allowance ||
		isClient && c.isStalled.Load() && c.receiveTime < c.trafficEndTime && silence > clientSuspicionTimeout+allowance)
	if awaitsResumption { // a needless replacement costs only its handshake, and the pause allowance is running
		c.isLongSilent = silence > suspicionTimeout+c.stats.RTT
	}
	hasFailedProbe := c.hasProbeTimeout && min(silence, now-c.probeStartTime) > probeTimeout+allowance
	if hasFailedProbe && awaitsResumption {
		c.hasProbeTimeout = false
		c.session.Detach()
	} else if hasFailedProbe || silence > timeout+allowance {
		c.session.Abort(fmt.Errorf("%w: nothing received for %v", errSilent, silence.Round(time.Millisecond)))
		return true
	}
	if now-c.drainTime > drainTimeout {
		c.session.Shutdown(errReplaced, encodeRefusal(errReplaced))
	}
	return false
}

// hasOvertaken reports whether c's last tick is evidence against late. Between control
// connections that takes the answer to a ping that is no older than late's unanswered
// one: a queue that both paths share delays their pings in order.
func (c *connection) hasOvertaken(late *connection, now time.Duration) bool {
	if late.lane == laneData {
		return c.hasReceived
	}
	return c.lane == laneControl && c.hasReceived && now-c.pingTimes[c.stats.AnsweredPing%pingHistoryLength] <= late.getPingAge(now)
}

// updateLag compares the connection with the others to the same peer. A pause
// of either process delays all of them alike, so it can use a far shorter
// threshold than a timeout could. A control connection carries no bulk data, so
// there a late pong is evidence by itself, and reveals a one-way black hole too.
func (c *connection) updateLag(now time.Duration, isOvertaken bool) {
	lateness := c.getPingAge(now) - c.stats.RTT
	if c.stats.IsLossy { // allow for one retransmission
		lateness -= c.stats.RTT + fastTickInterval
	}
	if isOvertaken && (c.isStalled.Load() || c.lane == laneControl && lateness > 0) {
		// The count reaches 2 only on a tick on which the reply is late enough.
		if c.lagTickCount == 0 || lateness >= lagThreshold {
			c.lagTickCount++
		}
	}
	switch {
	case c.lagTickCount >= 2:
		c.health, c.holdDownEndTime = healthLagging, now+holdDown
	case now < c.holdDownEndTime:
		c.health = healthRecovering
	default:
		c.health = healthGood
	}
}

// pingIfDue keeps both directions from going quiet. The acceptor waits longer,
// so that on an idle connection the dialer's pings serve both ends.
func (c *connection) pingIfDue(now, interval time.Duration) {
	if c.isQuiet {
		return
	}
	if !c.isBetweenVoters && c.stats.AnsweredPing < c.stats.SentPing {
		return // another ping could only wait behind that one
	}
	interval += time.Duration(c.queueAllowance.Load())
	// Only its own pings show a voter that its messages are lost while the peer's still arrive, or that its data waits.
	needsOwnPings := c.isBetweenVoters && c.lane == laneControl || c.needsQueuePings(now)
	if !c.isOutbound && interval > 0 && !needsOwnPings {
		interval += 2 * tickInterval
	}
	interval -= fastTickInterval / 2 // ticks are not exact
	sincePing := now - max(c.pingTime, c.lastQuietTime)
	needsReceipt := c.isBetweenVoters && c.hasReceived && now < c.trafficEndTime && now-c.sendTime >= receiptInterval
	hasPaused := now-min(c.receiveTime, c.sendTime) >= interval
	if needsReceipt || sincePing >= rttSampleInterval || sincePing >= interval && (hasPaused || needsOwnPings) {
		c.sendPing(now)
	}
}
