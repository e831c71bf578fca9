package core

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// Commit learning (R12). An entry is on a majority of disks when it reaches a second site, half a round trip before
// the leader knows that. Voters tell each other what they have synced, and a follower counts the quorum itself.

// recordSync runs when job is durable, before any message that waited for it leaves.
func (m *Machine) recordSync(job WriteJob) {
	r := m.replica
	r.synced = job.last
	// An entry that a quorum took from a later leader can still be replaced, so only one of the voter's own term counts.
	if len(job.entries) > 0 && job.last.Term == job.state.Term {
		m.group.self.announcement = announcement{entry: job.last, diskStatus: m.diskStatus, startID: m.getStartID()}
		r.needsAnnouncement, r.needsCount = true, true
	}
}

// announcement is the last entry that a voter has synced in that entry's term.
type announcement struct {
	entry      EntryID
	diskStatus DiskStatus
	startID    uint64
}

func (m *Machine) handleAnnouncement(sender *peer, message *Message) {
	entry := message.getEntryID()
	if entry.isAfter(sender.announcement.entry) {
		sender.announcement = announcement{entry: entry, diskStatus: message.DiskStatus, startID: message.StartID}
		m.replica.needsCount = true
	}
}

// flushLearning runs after each batch of events.
func (m *Machine) flushLearning() {
	r := m.replica
	if m.mode != modeRaft || !r.hasEarlyCommits() {
		return
	}
	if r.needsAnnouncement && m.group.isVoter() {
		m.announce()
	}
	if r.needsCount && r.role == raft.StateFollower && r.leader != raft.None {
		m.learnCommit()
	}
	r.needsAnnouncement, r.needsCount = false, false
}

func (m *Machine) announce() {
	entry := m.group.self.announcement.entry
	for _, p := range m.group.peers {
		if p.id != m.replica.leader && !p.isLearner && !p.skipsAnnouncements {
			m.sender.send(&Message{Kind: KindAnnouncement, To: p.id, Index: entry.Index, LogTerm: entry.Term})
		}
	}
}

// learnCommit commits the last local entry of the current term that an R6 quorum has announced.
func (m *Machine) learnCommit() {
	r := m.replica
	term, limit := r.state.Term, r.tail.getLast().Index
	if limit <= r.state.Commit {
		return
	}
	// The applied list is not the one that decides the entries after an unapplied voter change.
	changeOffset := slices.IndexFunc(r.tail.getRange(r.applied.Index, limit), isVoterChange)
	if changeOffset >= 0 {
		limit = r.applied.Index + uint64(changeOffset)
	}
	for _, voter := range m.group.voters {
		announced := voter.announcement
		voter.announced = position{}
		if announced.entry.Term == term {
			// R5 applies now and not on receipt, because an announcement can overtake an append with a start.
			diskStatus := m.classifyResponse(voter.id, &Message{DiskStatus: announced.diskStatus, StartID: announced.startID})
			voter.announced.record(min(announced.entry.Index, limit), diskStatus)
		}
	}
	// Only the leader knows which voters its election has omitted as lost.
	index := quorumRule{}.findQuorumIndex(m.group.voters, func(voter *peer) *position { return &voter.announced })
	// The local entry at index may be a leftover of an earlier term.
	if index > r.state.Commit && r.tail.contains(EntryID{Term: term, Index: index}) {
		r.raft.commit(r.leader, term, index)
		m.processReady()
	}
}
