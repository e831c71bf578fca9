package rpc

import (
	"cmp"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// One lost packet stalls a TCP connection for a round trip. While the connection to the leader loses packets, writes
// also use tunnels through the other voters of the leader's site. Those paths are as short, and stall
// independently. See journal/client-loss.md.

// LossRemedy selects how writes are sent while the connection to the leader loses packets.
type LossRemedy string

// The remedies. The zero value is LossDuplicate.
const (
	// LossDuplicate sends each write on the direct link, and a copy through one of the tunnels.
	LossDuplicate LossRemedy = "duplicate"
	// LossSpread sends each write on one of the paths, in turn. It adds no traffic, and fewer writes are delayed than
	// with LossIgnore, but still more than 1%. It is for metered links. See journal/client-loss.md.
	LossSpread LossRemedy = "spread"
	// LossIgnore uses only the connection to the leader.
	LossIgnore LossRemedy = "none"
)

// Validate returns an error unless r is a remedy or empty.
func (r LossRemedy) Validate() error {
	switch r {
	case "", LossDuplicate, LossSpread, LossIgnore:
		return nil
	default:
		return fmt.Errorf("got %q, expected %q, %q or %q", r, LossDuplicate, LossSpread, LossIgnore)
	}
}

const (
	// maxSpreadBytes is the largest write that is spread. A longer one would meet a loss on any path.
	maxSpreadBytes = 16 << 10
	// Loss delays some replies, and a queue delays all. So there is a queue if the fastest reply of
	// a queueWindow takes maxQueueDelay longer than a round trip.
	queueWindow   = 200 * time.Millisecond
	maxQueueDelay = 30 * time.Millisecond
	// A queue suspends the remedy while it lasts. One that the remedy may have caused suspends it for
	// longer, and twice as long if it returns soon after the last suspension.
	minSuspension = time.Second
	maxSuspension = time.Minute
)

// lossState holds the paths over which writes are spread, and keeps copies from adding to an overload.
type lossState struct {
	isObserved bool
	paths      []*link // empty unless writes are spread; the first is the direct link
	turnCount  int

	windowEnd          time.Duration
	hasReply, wasInUse bool // in the current window
	fastestReply       time.Duration

	suspendedUntil, suspension time.Duration
}

// recordReply takes an early or a final result of answered, which is nil if its attempt has ended.
func (s *lossState) recordReply(answered *call, now time.Duration) {
	if answered == nil {
		return
	}
	write := cmp.Or(answered.original, answered)
	if !write.isWrite() {
		return
	}
	if delay := now - write.startedAt; !s.hasReply || delay < s.fastestReply {
		s.hasReply, s.fastestReply = true, delay
	}
}

// checkQueue ends the current window if it is due.
func (s *lossState) checkQueue(roundTrip, now time.Duration) {
	if now < s.windowEnd {
		return
	}
	if s.hasReply && s.fastestReply > roundTrip+maxQueueDelay {
		if s.wasInUse {
			isRepeated := now-s.suspendedUntil < 2*s.suspension
			s.suspension = min(2*s.suspension, maxSuspension)
			if !isRepeated {
				s.suspension = minSuspension
			}
			s.suspendedUntil = now + s.suspension
		}
		s.suspendedUntil = max(s.suspendedUntil, now+queueWindow)
	}
	s.windowEnd, s.hasReply, s.wasInUse = now+queueWindow, false, false
}

// shouldSpreadLocked reports whether the direct link loses packets, and nothing shows an overload.
func (p *leaderPaths) shouldSpreadLocked() bool {
	p.loss.isObserved = p.config.LossRemedy != LossIgnore && p.leader.isResponsive() &&
		p.leader.stream.HasFrequentLoss()
	if !p.loss.isObserved {
		p.loss.hasReply = false
		return false
	}
	p.loss.checkQueue(p.leader.probe.roundTrip, p.clock.now)
	return p.clock.now >= p.loss.suspendedUntil && !p.window.isCongested
}

// isSpreadVoterLocked reports whether a tunnel through via is as short as the direct link. The voters of the client's
// own site do not qualify: their connection to the leader carries the appends, and so stalls far more often.
func (p *leaderPaths) isSpreadVoterLocked(via *link) bool {
	voter, leader := p.directory.members.FindByKey(via.key), p.directory.members.FindByKey(p.leader.key)
	return voter != nil && leader != nil && voter.Site == leader.Site && !via.view.IsLagging
}

func (p *leaderPaths) listSpreadPathsLocked() {
	paths := p.loss.paths[:0]
	paths = append(paths, p.leader)
	for _, tunnel := range p.tunnels {
		// Voters with no site, or the same one, can still be far apart. The first round trip may include a dial.
		isShort := tunnel.probe.roundTrip <= p.leader.probe.roundTrip*5/4+minTunnelGain
		switch {
		case !tunnel.isResponsive() || !p.leadsToLeaderLocked(tunnel) || !p.isSpreadVoterLocked(tunnel.tunnel.via):
		case isShort:
			paths = append(paths, tunnel)
		default:
			p.pinger.surveyLocked()
		}
	}
	if len(paths) > 1 {
		p.loss.paths, p.loss.wasInUse = paths, true
	}
}

// isSpreadingLocked reports whether a new attempt may use the tunnels.
func (p *leaderPaths) isSpreadingLocked() bool {
	return len(p.loss.paths) > 0 && p.fence.allowsSpreading()
}

// isSpreadable reports whether call is a write that can take any path, and whose attempts the leader recognizes.
func (call *call) isSpreadable() bool {
	isIdempotent := call.effect == effectOnce || call.kind == protocol.KindRenewLease
	isFirstAttempt := call.retry.lastError == nil
	return isIdempotent && isFirstAttempt && call.order == nil && call.kind != protocol.KindChangeMembers &&
		call.original == nil && len(call.body) <= maxSpreadBytes
}

func (s *lossState) takeTurn(paths []*link) *link {
	s.turnCount++
	return paths[s.turnCount%len(paths)]
}

// sendCopyLocked sends write, which has just been sent, through a tunnel too. The original always takes the direct
// link, so a tunnel whose congestion window is still small delays nothing.
func (p *leaderPaths) sendCopyLocked(write *call) {
	if p.config.LossRemedy == LossSpread || write.link != p.leader || !write.isSpreadable() {
		return
	}
	tunnel := p.loss.takeTurn(p.loss.paths[1:])
	if len(tunnel.queue) < maxBatchCalls {
		enqueueCopy(write, tunnel)
	}
}

func enqueueCopy(original *call, path *link) {
	original.copy = &call{original: original, kind: original.kind, state: callWaiting}
	path.enqueue(original.copy)
}

// withdrawCopy ends the copy of call, if it has one. A copy in flight may still apply.
func (call *call) withdrawCopy() {
	duplicate := call.copy
	if duplicate == nil {
		return
	}
	if duplicate.state == callSent && duplicate.link.cancelAttempt(duplicate) && call.isWrite() {
		call.retry.isUnknown = true
	}
	duplicate.setState(callFinished, nil)
	call.copy = nil
}

// settleCopiesLocked takes the result of one of two attempts, which its link no longer holds. It returns the call
// that the result decides, or nil. A success decides, and a refusal does only if no other attempt is in flight.
func (c *Client) settleCopiesLocked(answered *call, refusal *protocol.Error) (decided *call) {
	write := cmp.Or(answered.original, answered)
	duplicate := write.copy
	if refusal == nil || duplicate.state != callSent {
		write.withdrawCopy()
		write.link.cancelAttempt(write)
		return write
	}
	if refusal.Code == protocol.CodeUnknownOutcome && write.isWrite() {
		write.retry.isUnknown = true
	}
	if answered == write { // the attempt of the copy becomes its own
		write.link, write.attemptID = duplicate.link, duplicate.attemptID
		write.link.sent[write.attemptID] = write
	}
	duplicate.setState(callFinished, nil)
	write.copy = nil
	return nil
}
