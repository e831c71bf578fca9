package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/version"
)

// From cluster version 2 on, the leader's commit index does not cover every acknowledged write, because
// followers learn commits by themselves. So a read asks a majority for their synced positions (R11).
// Below that version it asks the leader, through the library.
const (
	readTicks      = 80 // spans most failovers, and refuses a minority within 1 s
	readRetryTicks = ElectionTicks / 2
	// A round that has its answers waits up to readCatchUpTicks for this voter's log.
	readCatchUpTicks = 10 * ElectionTicks
	// Requests go to the nearest majority. Once a round has taken
	// slowReadTicks, they go to every voter for askAllTicks.
	slowReadTicks = ElectionTicks / 4
	askAllTicks   = 10 * ElectionTicks
)

// readRound is one quorum confirmation, shared by the reads that began before it.
type readRound struct {
	done func(raftIndex uint64, err error)
	// sequence is that of the first request whose answers count for the round.
	sequence  uint64
	startTick int64
	// isFirst marks the round for Status.ReadableIndex. It has no timeout, or a voter
	// that always lags by more than the timeout would never become readable.
	isFirst bool

	answers     []readAnswer // of verified voters, in ascending order of position
	leaderIndex uint64       // the leader's answer below cluster version 2, or 0
	leaderTerm  uint64
}

type readAnswer struct {
	voter    *peer
	position EntryID
}

type readState struct {
	rounds      []readRound // in flight, oldest first
	sequence    uint64      // of the last request
	retryTick   int64
	askAllUntil int64
	// firstIndex is the result of the first round of this process, or 0.
	firstIndex uint64
}

// StartRead calls done with a raft index that covers every write acknowledged before this call, or with
// a *protocol.Error: within readTicks if no quorum answers, and otherwise within readCatchUpTicks.
func (m *Machine) StartRead(done func(raftIndex uint64, err error)) {
	m.startRound(readRound{done: done})
}

func (m *Machine) startRound(round readRound) {
	round.sequence, round.startTick = m.reads.sequence+1, m.now
	m.reads.rounds = append(m.reads.rounds, round)
	m.requestReadIndex()
}

// HasReads reports whether a read round is in flight.
func (m *Machine) HasReads() bool { return len(m.reads.rounds) > 0 }

// hasEarlyCommits reports whether the applied cluster version switches on R11 and R12.
func (r *replica) hasEarlyCommits() bool { return r.applied.ClusterVersion >= version.V2 }

// requestReadIndex sends a request whose answers count for every round in flight.
func (m *Machine) requestReadIndex() {
	reads, r := &m.reads, m.replica
	reads.sequence++
	reads.retryTick = m.now + readRetryTicks
	switch {
	case m.mode != modeRaft || !m.isVerified():
		m.failReads(m.status.ExplainUnavailable("this voter is catching up"))
	case r.hasEarlyCommits():
		m.requestPositions()
	case r.leader == raft.None || m.isLeader() && !m.canConfirmReads():
		reads.retryTick = m.now
	default:
		r.raft.ReadIndex(encodeContext(reads.sequence))
		m.processReady()
	}
}

func (m *Machine) requestPositions() {
	reads := &m.reads
	for _, voter := range m.voters {
		switch {
		case voter == m.self:
			m.recordPosition(voter, reads.sequence, m.replica.synced, m.classifySelf())
		case !voter.isDistant || m.now < reads.askAllUntil:
			m.send(&Message{Kind: KindPositionRequest, To: voter.id, Sequence: reads.sequence})
		}
	}
}

// handlePositionRequest answers with the synced position, which covers everything that this
// voter has acknowledged. The last position would make reads wait for a stalled disk.
func (m *Machine) handlePositionRequest(sender *peer, request *Message) {
	synced := m.replica.synced
	m.send(&Message{
		Kind: KindPositionResponse, To: sender.id, Sequence: request.Sequence, Index: synced.Index, LogTerm: synced.Term,
	})
}

// recordPosition adds an answer to the rounds that began before the request with sequence.
func (m *Machine) recordPosition(voter *peer, sequence uint64, position EntryID, trust Trust) {
	reads := &m.reads
	isForEarlierProcess := sequence > reads.sequence
	if trust != TrustVerified || voter.isLearner || isForEarlierProcess {
		return
	}
	for index := range reads.rounds {
		round := &reads.rounds[index]
		hasAnswered := slices.ContainsFunc(round.answers, func(answer readAnswer) bool { return answer.voter == voter })
		if round.sequence > sequence || hasAnswered {
			continue
		}
		rank := 0
		for rank < len(round.answers) && position.isAfter(round.answers[rank].position) {
			rank++
		}
		round.answers = slices.Insert(round.answers, rank, readAnswer{voter: voter, position: position})
	}
}

// canConfirmReads reports whether the leader may pass a read to the library.
func (m *Machine) canConfirmReads() bool {
	r := m.replica
	if r.hasEarlyCommits() {
		return false // the sender repeats the read once it has applied the cluster version too
	}
	if m.classifySelf() != TrustVerified {
		return false // the library counts the leader's own confirmation
	}
	// For a sole voter it would answer at once, with a commit index that a restart has set back.
	return len(m.voters) > 1 || r.tail.contains(EntryID{Term: r.state.Term, Index: r.state.Commit})
}

// recordLeaderIndex gives the leader's answer to the rounds that began before the request with sequence.
func (m *Machine) recordLeaderIndex(sequence, leaderIndex uint64) {
	reads := &m.reads
	if sequence > reads.sequence {
		return // a response to an earlier process
	}
	for index := range reads.rounds {
		round := &reads.rounds[index]
		if round.sequence <= sequence && round.leaderIndex == 0 {
			round.leaderIndex, round.leaderTerm = leaderIndex, m.replica.state.Term
		}
	}
}

// changesQuorum reports whether entry changes whose answers count.
func changesQuorum(entry *raftpb.Entry) bool {
	return isVoterChange(entry) || entry.GetType() == typeStart
}

// repeatReads discards every answer. It runs when this voter has applied a voter change, a start or the
// cluster version: later writes may have been acknowledged by a quorum that the answers do not intersect.
func (m *Machine) repeatReads() {
	reads := &m.reads
	for index := range reads.rounds {
		round := &reads.rounds[index]
		round.sequence, round.answers, round.leaderIndex = reads.sequence+1, nil, 0
	}
	if m.HasReads() {
		m.requestReadIndex()
	}
}

// findReadIndex returns the result of round, or 0 if it has none yet.
func (m *Machine) findReadIndex(round *readRound) uint64 {
	r := m.replica
	if !r.hasEarlyCommits() {
		// Only the applied state shows that the version had not risen by the leader's index.
		// Only an entry of the leader's term shows that it is not a history that a forced recovery has lost.
		if r.applied.Index < round.leaderIndex || r.applied.Term < round.leaderTerm {
			return 0
		}
		return round.leaderIndex
	}
	if !m.isAnswered(round) {
		return 0
	}
	// A majority has nothing after required, and one of its voters holds each acknowledged write. That
	// entry itself may never commit, but every entry of a later term follows those writes too.
	required := round.answers[m.getMajority()-1].position
	committed := r.getCommitted()
	if required.isAfter(committed) {
		return 0
	}
	if slices.ContainsFunc(r.tail.getRange(r.applied.Index, committed.Index), changesQuorum) {
		return 0 // repeatReads follows
	}
	return min(required.Index, committed.Index)
}

// isAnswered reports whether round only waits for this voter's own log or store.
func (m *Machine) isAnswered(round *readRound) bool {
	if m.mode != modeRaft {
		return false
	}
	// Reads continue during an election, but not for longer: followers and
	// leaves conclude from a confirmed read that the cluster has a leader.
	hasRecentLeader := m.replica.leader != raft.None || m.now-m.election.lastLeaderTick <= readTicks
	hasQuorum := round.leaderIndex != 0 || len(round.answers) >= m.getMajority()
	return hasRecentLeader && hasQuorum
}

// finishReads runs after each batch of events.
func (m *Machine) finishReads() {
	reads := &m.reads
	for m.HasReads() && m.mode == modeRaft && m.isVerified() {
		round := reads.rounds[0]
		index := m.findReadIndex(&round)
		if index == 0 {
			return
		}
		if reads.firstIndex == 0 {
			reads.firstIndex = index
			m.publishStatus()
		}
		reads.rounds = reads.rounds[1:]
		round.done(index, nil)
	}
}

func (m *Machine) tickReads() {
	reads := &m.reads
	reads.rounds = slices.DeleteFunc(reads.rounds, m.expireRound)
	isSlow := m.HasReads() && m.now-reads.rounds[0].startTick >= slowReadTicks
	if isSlow && m.now >= reads.askAllUntil {
		reads.askAllUntil, reads.retryTick = m.now+askAllTicks, m.now
	}
	if m.HasReads() && m.now >= reads.retryTick {
		m.requestReadIndex()
	}
	needsFirstRound := reads.firstIndex == 0 && m.mode == modeRaft && m.isVerified()
	if needsFirstRound && !slices.ContainsFunc(reads.rounds, func(round readRound) bool { return round.isFirst }) {
		m.startRound(readRound{done: func(uint64, error) {}, isFirst: true})
	}
}

// expireRound fails round if its timeout has passed.
func (m *Machine) expireRound(round readRound) (hasFailed bool) {
	waitedTicks := m.now - round.startTick
	switch {
	case round.isFirst || waitedTicks < readTicks:
		return false
	case !m.isAnswered(&round):
		round.done(0, m.status.ExplainUnavailable("no leader confirmed the read with a quorum of voters"))
		return true
	case waitedTicks >= readCatchUpTicks:
		round.done(0, m.status.ExplainUnavailable("this voter has not committed the entries that a quorum reported"))
		return true
	default:
		return false
	}
}

func (m *Machine) failReads(err error) {
	for _, round := range m.reads.rounds {
		round.done(0, err)
	}
	m.reads.rounds = nil
}
