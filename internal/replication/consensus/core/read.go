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

// readTracker confirms linearizable reads (R11).
type readTracker struct {
	*voterGroup
	local    *localState
	driver   raftDriver
	sender   *peerSender
	election leaderContact

	rounds      []readRound // in flight, oldest first
	sequence    uint64      // of the last request
	retryTick   int64
	askAllUntil int64
	// firstIndex is the result of the first round of this process, or 0.
	firstIndex uint64
}

func (t *readTracker) start(done func(raftIndex uint64, err error)) {
	t.startRound(readRound{done: done})
}

func (t *readTracker) startRound(round readRound) {
	round.sequence, round.startTick = t.sequence+1, t.now
	t.rounds = append(t.rounds, round)
	t.requestReadIndex()
}

func (t *readTracker) hasRounds() bool { return len(t.rounds) > 0 }

// hasEarlyCommits reports whether the applied cluster version switches on R11 and R12.
func (r *replica) hasEarlyCommits() bool { return r.applied.ClusterVersion >= version.V2 }

// requestReadIndex sends a request whose answers count for every round in flight.
func (t *readTracker) requestReadIndex() {
	r := t.local.replica
	t.sequence++
	t.retryTick = t.now + readRetryTicks
	switch {
	case t.local.mode != modeRaft || !t.local.isVerified():
		t.failRounds(t.local.status.ExplainUnavailable("this voter is catching up"))
	case r.hasEarlyCommits():
		t.requestPositions()
	case r.leader == raft.None || t.local.isLeader() && !t.canConfirmReads():
		t.retryTick = t.now
	default:
		r.raft.ReadIndex(encodeContext(t.sequence))
		t.driver.processReady()
	}
}

func (t *readTracker) requestPositions() {
	for _, voter := range t.voters {
		switch {
		case voter == t.self:
			t.recordPosition(voter, t.sequence, t.local.replica.synced, t.local.classifySelf())
		case !voter.isDistant || t.now < t.askAllUntil:
			t.sender.send(&Message{Kind: KindPositionRequest, To: voter.id, Sequence: t.sequence})
		}
	}
}

// handlePositionRequest answers with the synced position, which covers everything that this
// voter has acknowledged. The last position would make reads wait for a stalled disk.
func (t *readTracker) handlePositionRequest(sender *peer, request *Message) {
	synced := t.local.replica.synced
	t.sender.send(&Message{
		Kind: KindPositionResponse, To: sender.id, Sequence: request.Sequence, Index: synced.Index, LogTerm: synced.Term,
	})
}

// recordPosition adds an answer to the rounds that began before the request with sequence.
func (t *readTracker) recordPosition(voter *peer, sequence uint64, position EntryID, diskStatus DiskStatus) {
	isForEarlierProcess := sequence > t.sequence
	if diskStatus != DiskVerified || voter.isLearner || isForEarlierProcess {
		return
	}
	for index := range t.rounds {
		round := &t.rounds[index]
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
func (t *readTracker) canConfirmReads() bool {
	r := t.local.replica
	if r.hasEarlyCommits() {
		return false // the sender repeats the read once it has applied the cluster version too
	}
	if t.local.classifySelf() != DiskVerified {
		return false // the library counts the leader's own confirmation
	}
	// For a sole voter it would answer at once, with a commit index that a restart has set back.
	return len(t.voters) > 1 || r.tail.contains(EntryID{Term: r.state.Term, Index: r.state.Commit})
}

// recordLeaderIndex gives the leader's answer to the rounds that began before the request with sequence.
func (t *readTracker) recordLeaderIndex(sequence, leaderIndex uint64) {
	if sequence > t.sequence {
		return // a response to an earlier process
	}
	for index := range t.rounds {
		round := &t.rounds[index]
		if round.sequence <= sequence && round.leaderIndex == 0 {
			round.leaderIndex, round.leaderTerm = leaderIndex, t.local.replica.state.Term
		}
	}
}

// changesQuorum reports whether entry changes whose answers count.
func changesQuorum(entry *raftpb.Entry) bool {
	return isVoterChange(entry) || entry.GetType() == typeStart
}

// repeatRounds discards every answer. It runs when this voter has applied a voter change, a start or the
// cluster version: later writes may have been acknowledged by a quorum that the answers do not intersect.
func (t *readTracker) repeatRounds() {
	for index := range t.rounds {
		round := &t.rounds[index]
		round.sequence, round.answers, round.leaderIndex = t.sequence+1, nil, 0
	}
	if t.hasRounds() {
		t.requestReadIndex()
	}
}

// findReadIndex returns the result of round, or 0 if it has none yet.
func (t *readTracker) findReadIndex(round *readRound) uint64 {
	r := t.local.replica
	if !r.hasEarlyCommits() {
		// Only the applied state shows that the version had not risen by the leader's index.
		// Only an entry of the leader's term shows that it is not a history that a forced recovery has lost.
		if r.applied.Index < round.leaderIndex || r.applied.Term < round.leaderTerm {
			return 0
		}
		return round.leaderIndex
	}
	if !t.isAnswered(round) {
		return 0
	}
	// A majority has nothing after required, and one of its voters holds each acknowledged write. That
	// entry itself may never commit, but every entry of a later term follows those writes too.
	required := round.answers[t.getMajority()-1].position
	committed := r.getCommitted()
	if required.isAfter(committed) {
		return 0
	}
	if slices.ContainsFunc(r.tail.getRange(r.applied.Index, committed.Index), changesQuorum) {
		return 0 // repeatRounds follows
	}
	return min(required.Index, committed.Index)
}

// isAnswered reports whether round only waits for this voter's own log or store.
func (t *readTracker) isAnswered(round *readRound) bool {
	if t.local.mode != modeRaft {
		return false
	}
	// Reads continue during an election, but not for longer: followers and
	// leaves conclude from a confirmed read that the cluster has a leader.
	hasRecentLeader := t.local.replica.leader != raft.None || t.now-t.election.getLastLeaderTick() <= readTicks
	hasQuorum := round.leaderIndex != 0 || len(round.answers) >= t.getMajority()
	return hasRecentLeader && hasQuorum
}

// finishRounds runs after each batch of events.
func (t *readTracker) finishRounds() {
	for t.hasRounds() && t.local.mode == modeRaft && t.local.isVerified() {
		round := t.rounds[0]
		index := t.findReadIndex(&round)
		if index == 0 {
			return
		}
		if t.firstIndex == 0 {
			t.firstIndex = index
			t.driver.publishStatus()
		}
		t.rounds = t.rounds[1:]
		round.done(index, nil)
	}
}

func (t *readTracker) tick() {
	t.rounds = slices.DeleteFunc(t.rounds, t.expireRound)
	isSlow := t.hasRounds() && t.now-t.rounds[0].startTick >= slowReadTicks
	if isSlow && t.now >= t.askAllUntil {
		t.askAllUntil, t.retryTick = t.now+askAllTicks, t.now
	}
	if t.hasRounds() && t.now >= t.retryTick {
		t.requestReadIndex()
	}
	needsFirstRound := t.firstIndex == 0 && t.local.mode == modeRaft && t.local.isVerified()
	if needsFirstRound && !slices.ContainsFunc(t.rounds, func(round readRound) bool { return round.isFirst }) {
		t.startRound(readRound{done: func(uint64, error) {}, isFirst: true})
	}
}

// expireRound fails round if its timeout has passed.
func (t *readTracker) expireRound(round readRound) (hasFailed bool) {
	waitedTicks := t.now - round.startTick
	switch {
	case round.isFirst || waitedTicks < readTicks:
		return false
	case !t.isAnswered(&round):
		round.done(0, t.local.status.ExplainUnavailable("no leader confirmed the read with a quorum of voters"))
		return true
	case waitedTicks >= readCatchUpTicks:
		round.done(0, t.local.status.ExplainUnavailable("this voter has not committed the entries that a quorum reported"))
		return true
	default:
		return false
	}
}

func (t *readTracker) failRounds(err error) {
	for _, round := range t.rounds {
		round.done(0, err)
	}
	t.rounds = nil
}
