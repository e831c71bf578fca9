package core

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
)

// report is a peer's answer to a poll. Reports decide when to copy or stop, when a voter change is
// complete, what the status says, and which voters a recovery quorum may omit as lost.
type report struct {
	tick           int64
	diskStatus     DiskStatus
	flags          Flags
	term           uint64
	lastTerm       uint64 // Message.LogTerm
	appliedIndex   uint64 // Message.Commit
	resumeIndex    uint64 // Message.Hint: a leader replicates from this index on
	membersVersion uint64 // Message.Sequence
	pollSequence   uint64 // Message.ElectorID: that of the poll, or 0 below protocol version 3
	conflictCount  int64  // of consecutive reports that contradict this voter's log
}

func (m *Machine) handleReport(sender *peer, message *Message) {
	sender.report = report{
		tick: m.now, diskStatus: message.DiskStatus, flags: message.Flags, term: message.Term, lastTerm: message.LogTerm,
		appliedIndex: message.Commit, resumeIndex: message.Hint, membersVersion: message.Sequence,
		pollSequence: message.ElectorID, conflictCount: sender.report.conflictCount + 1,
	}
	if !message.Flags.Has(FlagUnhealthy) {
		sender.healthyReportTick = m.now
	}
	m.change.checkCompletion()
	m.checkReportedHistory(sender, message)
	if message.DiskStatus == DiskLost {
		m.election.handleLossReport()
	}
}

// checkReportedHistory stops this voter if a peer has applied, in place of one of this voter's entries, one of a forced
// recovery by protocol version 2. No leader may show the conflict, because the lost member list can lack the leader.
func (m *Machine) checkReportedHistory(sender *peer, message *Message) {
	applied, reported := m.getApplied(), message.getEntryID()
	isApplied := message.Commit == reported.Index && !message.Flags.Has(FlagCopying)
	isConflict := reported.Index <= applied.Index && reported.Term >= applied.Term+record.MinForcedTermSkip
	if !isApplied || !isConflict || !message.Flags.Has(FlagHasLeader) || m.election.hasLiveLeader() {
		sender.report.conflictCount = 0
	} else if sender.report.conflictCount*PollTicks > divergenceTicks {
		m.host.Fail(fmt.Errorf("%w (another voter has applied %v, which contradicts the entries through %v)",
			ErrDiverged, reported, applied.EntryID))
	}
}

func (m *Machine) buildReport() *Message {
	message := &Message{Kind: KindReport, DiskStatus: m.diskStatus, Sequence: m.group.getMembersVersion()}
	applied := m.getApplied()
	message.Commit = applied.Index
	var last EntryID
	if m.mode == modeRaft {
		r := m.replica
		message.Term, last = r.state.Term, r.tail.getLast()
		message.Hint = max(m.leader.resumeIndexes[0], r.tail.base.Index)
	} else {
		message.Term, last = m.copy.getTerm(), m.copy.getLast()
	}
	message.LogTerm, message.Index = last.Term, last.Index
	message.Flags = selectFlag(FlagIsLeader, m.isLeader()) |
		selectFlag(FlagHasLeader, m.election.hasLiveLeader()) |
		selectFlag(FlagUnhealthy, !m.isHealthy()) |
		selectFlag(FlagCopying, m.mode == modeCopy)
	return message
}

func (m *Machine) tickPolls() {
	hasRecentLeader := m.mode == modeRaft && m.now-m.election.leaderlessSince <= ElectionTicks
	isSettled := hasRecentLeader && m.isVerified() && m.change.pendingVersion == 0
	if !isSettled && m.now%PollTicks == 1 {
		m.Poll()
	}
}

// Poll asks every peer for a report, and the leader for a start if one is needed. Tick calls it when it is due.
func (m *Machine) Poll() {
	// A boot entry that is logged any earlier could arrive inside a snapshot, where it is invisible.
	isCurrent := m.mode == modeRaft && m.election.hasLiveLeader() || m.mode == modeCopy && m.source.isNearHead()
	flags := selectFlag(FlagNeedsStart, !m.verifiedStart.isSet && isCurrent)
	m.losses.polls.sequence++
	sequence := m.losses.polls.sequence
	for _, p := range m.group.peers {
		m.sender.send(&Message{Kind: KindPoll, To: p.id, Index: m.getApplied().Index, Sequence: sequence, Flags: flags})
	}
}

func (m *Machine) handlePoll(sender *peer, bootID identity.BootID, poll *Message) {
	sender.pollTick, sender.pollIndex = m.now, poll.Index
	if poll.Flags.Has(FlagNeedsStart) {
		m.handleStartRequest(sender, bootID)
	}
	response := m.buildReport()
	response.To, response.ElectorID = sender.id, poll.Sequence
	m.sender.send(response)
}
