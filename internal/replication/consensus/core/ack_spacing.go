package core

import "time"

// Each acknowledgement wakes the leader. Those of a voter that is much nearer or farther than the leader's quorum do
// not decide when an entry commits, so that voter sends fewer. See journal/leader-cpu.md.
const (
	// spareAckInterval is the least time between two of them. The next step sends one that is due, at worst a tick.
	spareAckInterval = 4 * time.Millisecond
	// minFartherDelay exceeds the differences within a site.
	minFartherDelay = 5 * time.Millisecond
)

// hasSpareAcks reports whether this voter's acknowledgements can wait for a tick, and delay no commit of leader unless
// a voter of its nearest quorum stalls with no other as near.
func (x *roundTripMatrix) hasSpareAcks(leader *peer) bool {
	quorumDelay := x.getQuorumDelay(leader, leader)
	ownDelay := x.getDelay(leader, x.self) + x.getDelay(x.self, leader)
	if max(quorumDelay, ownDelay) >= unreachable {
		return false
	}
	isNearer := ownDelay+spareAckInterval+x.config.TickInterval <= quorumDelay
	// With no spare voter as near as the quorum, one stall would make this voter part of it.
	spareDelay := x.getDelayOfVoters(leader, leader, min(x.getMajority()+1, len(x.voters)))
	return isNearer || ownDelay >= spareDelay+minFartherDelay
}

// mustHoldAck reports whether the pending acknowledgement for leader should wait for a later step.
func (s *peerSender) mustHoldAck(leader *peer) bool {
	if !leader.getsSpareAcks || !s.local.isVerified() || s.config.Clock == nil {
		return false
	}
	now := s.config.Clock.Now()
	if leader.pendingAck.Term == leader.lastAck.Term && now-leader.spareAckTime < spareAckInterval {
		return true
	}
	leader.spareAckTime = now
	return false
}
