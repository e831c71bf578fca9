package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
)

// handleRaftMessage steps m unless the recovery rules forbid it or it would
// break an assumption of the library, which panics on such input.
func (l *loop) handleRaftMessage(sender *peer, m *message) {
	r := l.replica
	switch {
	case m.kind == kindRecoveryVote:
		l.handleRecoveryVote(m)
		return
	case m.kind == kindRecoveryVoteResponse:
		l.handleRecoveryVoteResponse(m)
		return
	case !l.isVerified() && !l.isFromSponsor(m):
		return
	}
	sender.heardTick = l.now
	switch m.kind {
	case kindAppend, kindHeartbeat, kindBehind:
		l.handleLeaderMessage(m)
		return
	case kindPreVote, kindVote:
		l.prepareVote(m)
	case kindPreVoteResponse:
		if l.election.hasYielded && !m.flags.has(flagRejected) {
			return
		}
	case kindVoteResponse:
		if m.term == l.recovery.round.term {
			return // a recovery round counts only its own votes
		}
	case kindTimeoutNow:
		l.handleTimeoutNow(m)
		return
	case kindResign:
		if m.term == r.state.Term && m.from == r.leader {
			l.expireLeader()
		}
		return
	case kindAppendResponse:
		if l.isLeader() && m.term == r.state.Term && m.index > r.tail.getLast().index {
			l.metrics.countDrop(dropInvalid)
			return
		}
	case kindHeartbeatResponse:
		if m.term == r.state.Term && m.sequence > r.maxReadCounter {
			l.metrics.countDrop(dropInvalid)
			return
		}
		// Only a response shows that the sender can be reached, and not merely send.
		if l.now-sender.responseTick > electionTicks {
			sender.returnTick = l.now
		}
		sender.responseTick = l.now
		sender.isUnhealthy, sender.quorumRoundTrip = m.flags.has(flagUnhealthy), time.Duration(m.hint)
	case kindRead:
		if !l.isLeader() || !l.canConfirmReads() {
			return
		}
	}
	l.step(m.convertToRaft())
}

func (l *loop) handleLeaderMessage(m *message) {
	r := l.replica
	if m.term < r.state.Term {
		l.step(m.convertToRaft()) // tells the sender about the newer term
		return
	}
	if m.term == r.state.Term && r.role == raft.StateLeader {
		l.metrics.countDrop(dropInvalid)
		return
	}
	if m.term != l.election.expiredTerm {
		l.election.recordLeaderContact(l.now)
	}
	last := r.tail.getLast()
	switch {
	case m.kind == kindHeartbeat:
		if m.commit > last.index {
			l.metrics.countDrop(dropInvalid)
			return
		}
	case r.hasCommittedConflict(m):
		// The feed can deliver entries that a deposed leader lacks, but CheckQuorum soon stops that leader.
		l.metrics.countDrop(dropInvalid)
		if r.conflictTerm != m.term {
			r.conflictTerm, r.conflictTick = m.term, l.now
		} else if l.now-r.conflictTick > gatherTicks {
			l.fail(fmt.Errorf("%w (the leader of term %d sent entries after raft index %d; the commit index here is %d)",
				ErrDiverged, m.term, m.index, r.state.Commit))
		}
		return
	case m.kind == kindBehind:
		if m.index > r.state.Commit && !r.tail.contains(m.getEntryID()) {
			l.leaveRaft(m.index)
			return
		}
	case r.writeCount > maxWriteJobs || r.writeCount+r.applyCount > 0 && r.tail.countBytes(r.appliedIndex, last.index) > maxBacklogBytes:
		l.metrics.countDrop(dropBacklog) // the leader sends it again
		return
	}
	l.step(m.convertToRaft())
}

// hasCommittedConflict reports whether m contradicts an entry that is committed
// here. The library does not compare such entries, and would acknowledge them.
func (r *replica) hasCommittedConflict(m *message) bool {
	conflicts := func(id entryID) bool {
		if id.index < r.tail.base.index {
			return id.term > r.tail.base.term
		}
		return id.index <= r.state.Commit && !r.tail.contains(id)
	}
	for _, entry := range m.entries {
		if conflicts(entryID{entry.Term, entry.Index}) {
			return true
		}
	}
	return conflicts(m.getEntryID())
}
