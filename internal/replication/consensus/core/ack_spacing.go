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
func (m *Machine) hasSpareAcks(leader *peer) bool {
	quorumDelay := m.getQuorumDelay(leader, leader)
	ownDelay := m.getDelay(leader, m.self) + m.getDelay(m.self, leader)
	if max(quorumDelay, ownDelay) >= unreachable {
		return false
	}
	isNearer := ownDelay+spareAckInterval+m.config.TickInterval <= quorumDelay
	// With no spare voter as near as the quorum, one stall would make this voter part of it.
	spareDelay := m.getDelayOfVoters(leader, leader, min(m.getMajority()+1, len(m.voters)))
	return isNearer || ownDelay >= spareDelay+minFartherDelay
}

// mustHoldAck reports whether the pending acknowledgement for leader should wait for a later step.
func (m *Machine) mustHoldAck(leader *peer) bool {
	if !leader.getsSpareAcks || !m.isVerified() || m.config.Clock == nil {
		return false
	}
	now := m.config.Clock.Now()
	if leader.pendingAck.Term == leader.lastAck.Term && now-leader.spareAckTime < spareAckInterval {
		return true
	}
	leader.spareAckTime = now
	return false
}
