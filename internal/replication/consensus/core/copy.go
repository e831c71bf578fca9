package core

// A copy with no leader ends after copyStallTicks without progress, and the next one waits
// as long. So a source with a hung disk cannot keep this voter out of the elections.
const copyStallTicks = 5 * ElectionTicks

// copyState is a period in which the feed, not Raft, writes the log and the store (R8).
// The leader reads no disk for it and sends no unpaced backlog, and the library
// never sees a log that is shorter than what the voter once acknowledged.
type copyState struct {
	// term and last are the Raft state when the copy began.
	term uint64
	last EntryID
	// targetIndex is an index that the leader's tail is known to start at or after.
	targetIndex uint64
	startTick   int64

	applied          Applied
	transferProgress int64
	progressTick     int64
	// followTick is when a leader last sent a message that this voter could follow.
	followTick int64
}

func (c *copyState) getTerm() uint64 { return max(c.term, c.applied.Term) }

func (c *copyState) getLast() EntryID {
	if c.last.isAfter(c.applied.EntryID) {
		return c.last
	}
	return c.applied.EntryID
}

// copySource decides whether another voter has entries to copy, and when a copy has caught up.
type copySource struct {
	*voterGroup
	local *localState

	// unlistedTick is when a voter that only a newer member list has last showed that it is ahead.
	unlistedTick int64
	retryTick    int64 // no copy without a leader starts before it
}

// leaveRaft replaces the replica by a copy.
func (m *Machine) leaveRaft(targetIndex uint64) {
	m.proposals.abandon()
	m.syncCommitIndex()
	m.election.deferredTimeoutNow = nil
	m.enterCopyMode(m.replica.state.Term, m.replica.tail.getLast(), targetIndex)
	m.publishStatus()
}

func (m *Machine) enterCopyMode(term uint64, last EntryID, targetIndex uint64) {
	c := &copyState{
		term: term, last: last, targetIndex: targetIndex,
		startTick: m.now, progressTick: m.now, followTick: expiredTick,
	}
	m.mode, m.replica, m.copy = modeCopy, nil, c
	m.config.Logger.Info("catching up", "raft_index", last.Index, "disk", m.diskStatus.String())
	m.host.StartCopy()
	c.applied, c.transferProgress = m.host.GetCopyProgress()
}

// FinishCopy reports that the copy has ended, and that Storage.Load then returned loaded.
func (m *Machine) FinishCopy(loaded *Loaded) {
	m.config.Logger.Info("caught up", "raft_index", loaded.applied.Index)
	m.resume(loaded)
}

// handleUnlistedSender takes a message from a voter that the applied list lacks as a reason to copy.
func (m *Machine) handleUnlistedSender(message *Message) {
	m.host.CountEvent(DropWrongPeer)
	applied := m.getApplied()
	hasAppliedMore := message.Kind == KindPoll && message.Index > applied.Index
	isNewerLeader := message.Kind.isFromLeader() && message.Term > applied.Term
	if hasAppliedMore || isNewerLeader {
		m.source.unlistedTick = m.now
	}
}

func (cs *copySource) hasUnlistedSource() bool { return cs.now-cs.unlistedTick <= reportTicks }

// hasSource reports whether a reachable voter has applied more than index.
// A longer log that ends in a term below the applied one is of another history, which the feed refuses.
func (cs *copySource) hasSource(index uint64) bool {
	return cs.hasUnlistedSource() || cs.findReport(func(r report) bool {
		return r.appliedIndex > index && r.lastTerm >= cs.local.getApplied().Term
	}) != nil
}

// tickSource starts a copy if no leader reaches this voter and another voter has applied more.
// It may lack a voter change without which no election can succeed.
func (m *Machine) tickSource() {
	isDeparted := m.group.self.id == 0 && !m.group.isListedAgain()
	if m.mode != modeRaft || isDeparted || m.election.hasLiveLeader() || m.isVerifying() || m.now < m.source.retryTick {
		return
	}
	// An ordinary election comes first, because a voter does not vote while it copies.
	isElectionOverdue := m.now-m.election.leaderlessSince > contentionTicks
	isListOutdated := m.source.hasUnlistedSource() && !m.isVerified()
	if (isElectionOverdue || isListOutdated) && m.source.hasSource(m.replica.state.Commit) {
		m.leaveRaft(0)
	}
}

func (m *Machine) handleMessageWhileCopying(message *Message) {
	// A leader of an older term must learn of the newer one, which only Raft tells it.
	isDeposed := message.Term < m.copy.term
	if message.Kind.isFromLeader() && (m.canFollow(message) || isDeposed && m.isVerified()) {
		m.copy.followTick = m.now
	}
}

// isNearHead reports whether a leader could replicate from the applied index with a short backlog.
func (cs *copySource) isNearHead() bool {
	leader := cs.findReportedLeader()
	return leader != nil && cs.local.copy.applied.Index >= max(leader.report.resumeIndex, cs.local.copy.targetIndex, 1)
}

func (m *Machine) tickCopy() {
	c := m.copy
	applied, transferProgress := m.host.GetCopyProgress()
	if applied.Index != c.applied.Index || transferProgress != c.transferProgress {
		c.progressTick = m.now
	}
	c.applied, c.transferProgress = applied, transferProgress
	m.setMembers(applied.Members)
	// Only Storage.RecordCopy ends the copy of a lost voter.
	if m.group.self.id != 0 && m.diskStatus != DiskLost && m.source.checkCopyEnd() {
		m.host.StopCopy()
	}
}

func (cs *copySource) checkCopyEnd() bool {
	c := cs.local.copy
	if cs.findReportedLeader() != nil {
		return cs.isNearHead() && cs.now-c.followTick <= leaseTicks
	}
	// With no leader the others may need this voter's vote.
	isSoleVoter := len(cs.voters) == 1 && cs.isVoter()
	hasContact := isSoleVoter || cs.findReport(func(report) bool { return true }) != nil
	switch {
	case !hasContact || cs.now-c.startTick <= ElectionTicks:
		return false
	case cs.isLeaderReported():
		return false // the others have a leader that this voter cannot reach
	case !cs.hasSource(c.applied.Index):
		return true
	case cs.now-c.progressTick > copyStallTicks:
		cs.retryTick = cs.now + copyStallTicks
		return true
	default:
		return false
	}
}
