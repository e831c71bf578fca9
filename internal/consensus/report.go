package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/identity"
)

// report is a peer's answer to a poll. A voter polls the others while it is
// unverified, is catching up or has no leader.
type report struct {
	*message
	senderBootID identity.BootID
	tick         int64
}

func (l *loop) hasReport(p *peer) bool { return l.now-p.report.tick <= reportTicks }

// findReport returns the first peer with a recent report that satisfies predicate, or nil.
func (l *loop) findReport(predicate func(report) bool) *peer {
	for _, p := range l.peerList {
		if l.hasReport(p) && predicate(p.report) {
			return p
		}
	}
	return nil
}

// findReportedLeader returns the peer that claims to lead the highest term, or nil.
func (l *loop) findReportedLeader() (leader *peer) {
	for _, p := range l.peerList {
		if l.hasReport(p) && p.report.flags.has(flagIsLeader) && (leader == nil || p.report.term > leader.report.term) {
			leader = p
		}
	}
	return leader
}

func showsLeader(r report) bool { return r.flags.has(flagHasLeader) }

func (l *loop) sendPolls() {
	applied := l.config.Store.Position().RaftIndex
	// An entry logged any earlier could arrive inside a snapshot, where it is invisible.
	needsBootEntry := l.catchUp != nil && !l.isVerified() && l.isNearHead(applied)
	for _, p := range l.peerList {
		l.send(&message{kind: kindPoll, to: p.id, index: applied, flags: selectFlag(flagNeedsBootEntry, needsBootEntry)})
	}
}

func (l *loop) handlePoll(sender *peer, m *message, bootID identity.BootID) {
	sender.pollTick, sender.pollIndex = l.now, m.index
	if l.isLeader() && m.flags.has(flagNeedsBootEntry) && l.now-sender.bootEntryTick >= electionTicks && l.leading.handover == nil {
		sender.bootEntryTick = l.now
		// If it is dropped, the voter asks again.
		l.proposeEntries([]*raftpb.Entry{{Type: typeControl.Enum(), Data: encodeBootControl(bootID)}})
	}
	response := l.buildReport()
	response.to = sender.id
	l.send(response)
}

func (l *loop) buildReport() *message {
	m := &message{
		kind: kindReport, from: l.self.RaftID, trust: l.recovery.trust, sequence: l.members.Version(),
		flags: selectFlag(flagIsLeader, l.isLeader()) | selectFlag(flagHasLeader, l.hasLiveLeader()) |
			selectFlag(flagUnhealthy, !l.isHealthy()) | selectFlag(flagForced, l.recovery.isForced),
	}
	var last entryID
	if r := l.replica; r != nil {
		m.term, m.commit, last = r.state.Term, r.appliedIndex, r.tail.getLast()
		m.hint = max(l.leading.resumeIndexes[0], r.tail.base.index)
	} else {
		floor, position := l.catchUp.floor, l.config.Store.Position()
		m.term, m.commit, last = max(floor.Term, position.Term), position.RaftIndex, entryID{position.Term, position.RaftIndex}
		if floorLast := (entryID{floor.LastTerm, floor.LastIndex}); floorLast.isAfter(last) {
			last = floorLast
		}
		m.flags |= flagCatchingUp
	}
	m.logTerm, m.index = last.term, last.index
	return m
}
