package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/delvane/peerlog/internal/base/identity"
)

// A voter stops once its leaders have contradicted its committed entries for divergenceTicks.
const divergenceTicks = 10 * ElectionTicks

// handleRaftMessage steps message unless the rules forbid it or it would
// break an assumption of the library, which panics on such input.
func (m *Machine) handleRaftMessage(sender *peer, bootID identity.BootID, message *Message) {
	r := m.replica
	sender.lastReceiveTick = m.now
	switch message.Kind {
	case KindAppend:
		m.handleAppend(message)
	case KindHeartbeat, KindBehind:
		m.handleLeaderMessage(message)
	case KindPreVote, KindVote:
		m.election.handleVoteRequest(message)
	case KindPreVoteResponse, KindVoteResponse:
		m.election.handleVoteResponse(sender, bootID, message)
	case KindAppendResponse, KindHeartbeatResponse:
		m.handleFollowerResponse(sender, message)
	case KindTimeoutNow:
		m.placement.recordPredecessor(sender, message)
		m.election.handleTimeoutNow(message)
	case KindResign:
		if message.Term == r.state.Term && message.From == r.leader {
			m.election.expireLeader()
		}
	case KindRead:
		if m.isLeader() && m.reads.canConfirmReads() {
			m.step(message)
		}
	case KindReadResponse:
		m.step(message)
	}
}

func (m *Machine) handleLeaderMessage(message *Message) {
	r := m.replica
	switch {
	case message.Term < r.state.Term:
		m.step(message) // tells the sender about the newer term
		return
	case message.Term == r.state.Term && r.role == raft.StateLeader:
		m.host.CountEvent(DropInvalid)
		return
	case !m.canFollow(message):
		if !m.isVerifying() {
			m.leaveRaft(0)
		}
		return
	}
	if message.Term != m.election.expiredTerm {
		m.election.recordLeaderContact()
	}
	last := r.tail.getLast()
	switch {
	case message.Term == r.conflictTerm: // an idle leader may not repeat the append that showed the conflict
		m.handleConflict(message)
	case message.Kind == KindHeartbeat && message.Commit > last.Index:
		// A heartbeat's commit index is at most the match index, so the leader will never send these entries again.
		m.config.Logger.Warn("the log lacks entries that this voter has acknowledged: "+
			"marker_file was rolled back together with data_dir", "raft_index", last.Index, "acknowledged", message.Commit)
		m.leaveRaft(message.Commit)
	case message.Kind == KindHeartbeat:
		// The library commits without comparing terms. Only an entry of the
		// leader's term shows that this log is a prefix of the leader's.
		checked := *message
		checked.Commit = min(message.Commit, last.Index)
		if last.Term != message.Term {
			checked.Commit = 0
		}
		m.step(&checked)
	case r.hasCommittedConflict(message):
		m.handleConflict(message)
	case message.Kind == KindBehind && message.Index > r.state.Commit && !r.tail.contains(message.getEntryID()):
		m.leaveRaft(message.Index)
	case message.Kind == KindAppend && r.hasBacklog():
		m.host.CountEvent(DropBacklog) // the leader sends it again
	case message.Index < r.state.Commit && r.getCommitted().Term < message.Term:
		// The library would acknowledge every committed entry, although this leader may not have them.
		r.ackLimit = new(message.Index + uint64(len(message.Entries)))
		m.step(message)
		r.ackLimit = nil
	default:
		m.step(message)
	}
}

func (r *replica) hasBacklog() bool {
	isBusy := r.writeCount+r.applyCount > 0
	unappliedBytes := r.tail.countBytes(r.applied.Index, r.tail.getLast().Index)
	return r.writeCount > maxWriteJobs || isBusy && unappliedBytes > maxBacklogBytes
}

// hasCommittedConflict reports whether message contradicts an entry that is committed
// here. The library does not compare such entries, and would acknowledge them.
func (r *replica) hasCommittedConflict(message *Message) bool {
	conflicts := func(id EntryID) bool {
		if id.Index < r.tail.base.Index {
			return id.Term > r.tail.base.Term
		}
		return id.Index <= r.state.Commit && !r.tail.contains(id)
	}
	for _, entry := range message.Entries {
		if conflicts(EntryID{Term: entry.Term, Index: entry.Index}) {
			return true
		}
	}
	return conflicts(message.getEntryID())
}

// handleConflict waits before it fails: a copy can deliver entries that a
// deposed leader lacks, but that leader soon finds that it has no quorum.
func (m *Machine) handleConflict(message *Message) {
	r := m.replica
	m.host.CountEvent(DropInvalid)
	// Leaders that need this voter for a quorum resign in turn, so the wait spans their terms.
	isContinued := r.conflictTerm != 0 && r.conflictCommit == r.state.Commit
	r.conflictTerm = message.Term
	if !isContinued {
		r.conflictTick, r.conflictCommit = m.now, r.state.Commit
	} else if m.now-r.conflictTick > divergenceTicks {
		m.host.Fail(fmt.Errorf("%w (the leader of term %d contradicts the entries through %v)",
			ErrDiverged, message.Term, r.getCommitted()))
	}
}

func (m *Machine) handleFollowerResponse(sender *peer, response *Message) {
	r := m.replica
	if !m.isLeader() || response.Term != r.state.Term {
		m.step(response) // only its term matters
		return
	}
	isAck := response.Kind == KindAppendResponse
	if isAck && response.Index > r.tail.getLast().Index || !isAck && response.Sequence > m.leader.maxReadCounter {
		m.host.CountEvent(DropInvalid)
		return
	}
	diskStatus := m.classifyResponse(sender.id, response)
	sender.responseStatus = diskStatus
	if diskStatus == DiskVerified {
		sender.electorID = 0
	}
	switch {
	case !isAck:
		m.handleHeartbeatResponse(sender, response, diskStatus)
	case response.Flags.Has(FlagRejected):
		m.step(response)
	default:
		m.recordAck(sender, response.Index, diskStatus)
		m.processReady()
	}
}

func (m *Machine) handleHeartbeatResponse(sender *peer, response *Message, diskStatus DiskStatus) {
	// Only a response shows that the sender can be reached, and not merely send.
	if m.now-sender.responseTick > ElectionTicks {
		sender.returnTick = m.now
	}
	sender.responseTick = m.now
	if response.Flags.Has(FlagCongested) {
		sender.route.congestionReportTick = m.now
	}
	sender.isUnhealthy = response.Flags.Has(FlagUnhealthy)
	sender.hasStalledStorage = response.Flags.Has(FlagStorageStalled)
	sender.quorumRoundTrip = time.Duration(response.Hint)
	converted := response.convertToRaft()
	if diskStatus != DiskVerified {
		converted.Context = nil // only verified voters confirm reads
	}
	m.replica.raft.deliver(converted)
	m.processReady()
}
