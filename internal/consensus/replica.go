package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/delvane/peerlog/internal/wal"
)

// replica is one run of the Raft library. The loop takes its Ready after every
// input, so the fields below always equal the library's own state.
type replica struct {
	*workers
	id   uint64 // unlike loop.self, it stays set after a removal
	raft *raft.RawNode
	tail *tail

	role         raft.StateType
	leader       uint64
	state        wal.HardState
	appliedIndex uint64
	trust        trust // at the last write

	queuedCommit uint64 // the commit index of the last job that syncs
	// The counts of jobs in progress, and the ticks since each worker last finished one.
	writeCount, applyCount         int
	writeWaitTicks, applyWaitTicks int64
	// maxReadCounter is the highest counter that this term's heartbeats have carried.
	maxReadCounter uint64
	// conflictTerm is the last term whose leader contradicted a committed entry, first at conflictTick.
	conflictTerm uint64
	conflictTick int64
}

// startReplica starts Raft, or a catch-up if the member list lacks this voter.
func (l *loop) startReplica(loaded *diskState) {
	l.setMembers(loaded.members)
	if l.self.RaftID == 0 {
		l.startCatchUp(newMarker(loaded.state, loaded.tail.getLast()), 0)
		return
	}
	loaded.tail.initialGroup = buildGroup(loaded.members)
	loaded.tail.initialState = &raftpb.HardState{Term: new(loaded.state.Term), Vote: new(loaded.state.Vote), Commit: new(loaded.state.Commit)}
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: l.self.RaftID, Storage: loaded.tail, Applied: loaded.applied,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		ReadOnlyOption: raft.ReadOnlySafe, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(l.config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	l.replica = &replica{
		workers: startWorkers(l.Node), id: l.self.RaftID, raft: rawNode, tail: loaded.tail,
		state: loaded.state, appliedIndex: loaded.applied, queuedCommit: loaded.state.Commit, trust: loaded.trust,
	}
	l.election.leaderlessSince = l.now
	l.deferCampaign(electionTicks)
	if l.voterCount == 1 {
		l.election.campaignTick = l.now
	}
	if l.checkVerified(); l.replica.trust != loaded.trust {
		l.replica.queueWrite(writeJob{needsSync: true}) // writes the marker
	}
}

// close syncs the commit index and stops the workers.
func (r *replica) close() {
	if r.state.Commit > r.queuedCommit {
		r.queueWrite(writeJob{needsSync: true})
	}
	r.stop()
}

// step passes a message to the library and handles the output.
func (l *loop) step(m *raftpb.Message) {
	// The only errors are for a response from a voter that has been removed.
	_ = l.replica.raft.Step(m)
	l.processReady()
}

func (l *loop) processReady() {
	r := l.replica
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		previous, wasLeader := r.state, l.isLeader()
		if ready.HardState != nil {
			r.state = wal.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
		}
		if ready.SoftState != nil {
			r.role, r.leader = ready.RaftState, ready.Lead
		}
		r.tail.append(ready.Entries)
		l.checkVerified()
		if ready.SoftState != nil || r.state.Term != previous.Term {
			l.handleRoleChange(wasLeader, r.state.Term != previous.Term)
		}
		if r.state.Vote != 0 && (r.state.Vote != previous.Vote || r.state.Term != previous.Term) {
			l.deferCampaign(electionTicks << min(l.election.failureCount/2, 3))
		}
		l.dispatchMessages(&ready)
		for _, state := range ready.ReadStates {
			l.finishReadRound(decodeContext(state.RequestCtx), state.Index)
		}
	}
}

func (l *loop) dispatchMessages(ready *raft.Ready) {
	job := writeJob{entries: ready.Entries, needsSync: ready.MustSync}
	var apply *raftpb.Message
	for _, output := range ready.Messages {
		switch output.GetType() {
		case raftpb.MsgStorageAppend:
			for _, response := range output.GetResponses() {
				if response.GetTo() == l.replica.id {
					job.localResponses = append(job.localResponses, response)
				} else {
					job.messages = l.appendRecoveryAware(job.messages, newMessage(response))
				}
			}
		case raftpb.MsgStorageApply:
			apply = output
		case raftpb.MsgVote:
			// The library would send this before the candidate's term, vote and log are
			// synced. After a crash it could then lead the same term with another log.
			job.messages = l.appendRecoveryAware(job.messages, newMessage(output))
		default:
			l.sendRaftMessage(newMessage(output))
		}
	}
	r := l.replica
	if apply != nil {
		if slices.ContainsFunc(apply.GetEntries(), isVoterChange) {
			// A restart must not return to a group whose other voters may be gone.
			job.needsSync, job.synced = true, make(chan struct{})
		}
		r.applyCount++
		r.applies.push(applyJob{apply, job.synced})
	}
	hasMessages := len(job.localResponses)+len(job.messages) > 0
	if job.needsSync || hasMessages && r.writeCount > 0 {
		r.queueWrite(job)
	} else {
		l.releaseMessages(job)
	}
}

func (r *replica) queueWrite(job writeJob) {
	job.state, job.last, job.trust = r.state, r.tail.getLast(), r.trust
	if job.needsSync {
		r.queuedCommit = r.state.Commit
	}
	r.writeCount++
	r.writes.push(job)
}

// releaseMessages delivers what waited for a write. The caller then calls processReady.
func (l *loop) releaseMessages(job writeJob) {
	for _, m := range job.messages {
		l.send(m)
	}
	for _, response := range job.localResponses {
		_ = l.replica.raft.Step(response) // fails only if this voter has been removed
	}
}

func (l *loop) sendRaftMessage(m *message) {
	r := l.replica
	switch m.kind {
	case kindAppend:
		// Every heartbeat response makes the library repeat an unanswered probe,
		// which would fill a slow link with copies of the same entries.
		if p := l.findPeer(m.to); p != nil && len(m.entries) > 0 {
			if id := (entryID{m.term, m.index}); id != p.lastAppend {
				p.lastAppend = id
			} else if r.getProgress(m.to).State == tracker.StateProbe {
				m.entries = nil
			}
		}
	case kindHeartbeat:
		r.maxReadCounter = max(r.maxReadCounter, m.sequence)
	case kindHeartbeatResponse:
		m.flags |= selectFlag(flagUnhealthy, !l.isHealthy())
		m.hint = uint64(l.placement.quorumRoundTrip)
	case kindBehind:
		// No snapshot is in transfer, so the library should keep probing.
		r.raft.ReportSnapshot(m.to, raft.SnapshotFailure)
	}
	l.send(m)
}

func (r *replica) getProgress(id uint64) (result tracker.Progress) {
	r.raft.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visited == id {
			result = progress
		}
	})
	return result
}

func (l *loop) finishWrites(jobs []writeJob) {
	l.replica.writeCount -= len(jobs)
	l.replica.writeWaitTicks = 0
	for _, job := range jobs {
		l.releaseMessages(job)
	}
	l.processReady()
}

func (l *loop) finishApply(result applyResult) {
	r := l.replica
	r.applyCount -= len(result.jobs)
	r.applyWaitTicks, l.leading.stalledTicks, l.leading.replaceableTicks = 0, 0, 0
	for _, job := range result.jobs {
		entries := job.request.GetEntries()
		r.appliedIndex = entries[len(entries)-1].GetIndex()
		l.releaseMessages(writeJob{localResponses: job.request.GetResponses()})
	}
	l.completeProposals()
	if result.members != l.members {
		l.applyMembers(result)
	}
	l.processReady()
	if m := l.election.deferredTimeoutNow; m != nil {
		l.election.deferredTimeoutNow = nil
		l.handleTimeoutNow(m)
	}
}

func (l *loop) applyMembers(result applyResult) {
	changes, _ := compareGroups(l.members, result.members)
	for _, change := range changes {
		l.replica.raft.ApplyConfChange(change)
	}
	l.setMembers(result.members)
	if id := l.replica.leader; id != raft.None && !l.isLeader() {
		if leader := l.findPeer(id); leader == nil || leader.isLearner {
			l.expireLeader()
		}
	}
	l.publishStatus()
}

func (l *loop) tickReplica() {
	r := l.replica
	if r.writeCount > 0 {
		r.writeWaitTicks++
	}
	if r.applyCount > 0 {
		r.applyWaitTicks++
	}
	if l.now%electionTicks == 0 && r.writeCount == 0 && r.state.Commit > r.queuedCommit {
		r.queueWrite(writeJob{needsSync: true}) // under load the commit index is synced with entries
	}
	for _, p := range l.peerList {
		p.needsWake = p.hasQueued
		if p.link.hasLoss.Swap(false) && l.isLeader() {
			r.raft.ReportUnreachable(p.id)
		}
	}
	l.updateRoutes()
	if l.isLeader() {
		l.tickLeader()
	} else {
		l.tickElection()
	}
	l.trimTail()
}

// trimTail keeps TailBytes of applied entries, and more while a voter needs them.
func (l *loop) trimTail() {
	r := l.replica
	neededAfter := r.appliedIndex
	if l.isLeader() {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			switch p := l.findPeer(id); {
			case p == nil:
			case l.isActive(p) && progress.Match >= r.tail.base.index:
				neededAfter = min(neededAfter, progress.Match)
			case l.now-p.pollTick <= gatherTicks:
				neededAfter = min(neededAfter, p.pollIndex)
			}
		})
	}
	r.tail.trim(neededAfter, r.appliedIndex, l.config.TailBytes)
	r.tail.trim(r.appliedIndex, r.appliedIndex, maxTailFactor*l.config.TailBytes)
}
