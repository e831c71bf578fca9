package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// The values of Status.State.
const (
	StateLeader     = "leader"
	StateFollower   = "follower"
	StateCandidate  = "candidate"
	StateCatchingUp = "catching-up"
	StateUnverified = "unverified"
)

// A problem is reported after problemTicks without a leader; any sooner, the other
// voters may just not be connected yet. It is logged once in problemLogTicks.
const (
	problemTicks    = 10 * ElectionTicks
	problemLogTicks = 10 * problemTicks
)

// Status is a recent view of a voter. Indexes are at most one tick old.
type Status struct {
	Term uint64
	// Leader is zero if no leader is known.
	Leader               identity.Key
	IsLeader, IsVerified bool
	DiskStatus           DiskStatus
	State                string
	CommitIndex          uint64
	// ReadableIndex is the result of the first read round of this process, or 0.
	ReadableIndex uint64
	// CompletedMembersVersion is the last member list version whose voter changes are complete (R10).
	// Only the voter that led a change, or that it removed, waits for that.
	CompletedMembersVersion uint64
	// Peers lists the other voters, on the leader only. Callers must not modify it.
	Peers []PeerProgress
	// HandoverCause is set on a leader to which the voter named Predecessor has handed over by itself.
	HandoverCause HandoverCause
	Predecessor   string
	// Slowness is the latency that this voter's disk, processors and paths have recently added, or would as the leader.
	Slowness time.Duration
	// PausedRatio is the recent share of the time in which a write would have waited over 10 ms for this voter's CPU.
	PausedRatio float64
	// Problem says why the reachable voters are no quorum, or that a read hangs, or is empty.
	Problem string
	// AwaitedVoters names the voters that a recovery waits for, because they are unreachable, copy or have a stalled
	// disk. It is set together with Problem. DeclaredLostVoters names those of this voter's declaration.
	AwaitedVoters, DeclaredLostVoters []string
}

// PeerProgress is the leader's view of another voter.
type PeerProgress struct {
	Key        identity.Key
	MatchIndex uint64
	// IsActive is set if the voter counts as verified, and took part in Raft within the last election timeout.
	IsActive bool
	// IsVerifying is set if the voter took part in Raft as recently, but no response has shown it as verified yet.
	IsVerifying bool
	IsLearner   bool
	// IsStalled is set if the voter's storage has not completed its last write in time, or is a learner's and untested.
	IsStalled bool
}

// ExplainUnavailable returns the most specific reason for refusing a read.
func (s *Status) ExplainUnavailable(fallback string) error {
	switch {
	case s.Problem != "":
		fallback = s.Problem
	case s.State == StateCatchingUp:
		fallback = "this voter is catching up"
	case !s.IsVerified:
		fallback = "this voter has not verified its disk against the other voters since it started"
	}
	return protocol.Errorf(protocol.CodeUnavailable, "%s", fallback)
}

func (m *Machine) publishStatus() {
	status := &Status{
		IsVerified: m.isVerified(), DiskStatus: m.diskStatus, ReadableIndex: m.reads.firstIndex,
		CompletedMembersVersion: m.change.getCompletedVersion(), Slowness: m.monitor.meanSlowness,
		PausedRatio: m.monitor.pauses.getMean().getRatio(),
	}
	if m.mode == modeRaft {
		m.describeReplica(status)
	} else {
		status.State, status.Term, status.CommitIndex = StateCatchingUp, m.copy.getTerm(), m.copy.applied.Index
		if leader := m.group.findReportedLeader(); leader != nil {
			status.Leader, status.Term = leader.key, leader.report.term
		}
	}
	if m.now-max(m.election.lastLeaderTick, 0) > problemTicks {
		status.Problem, status.AwaitedVoters = m.findProblem()
	}
	status.DeclaredLostVoters = m.group.listVoterNames(m.losses.declaration.raftIDs)
	if m.readWaitTicks > problemTicks {
		status.Problem = "a read from this voter's disk has not returned"
	}
	if status.Problem != "" && (m.status.Problem == "" || m.now%problemLogTicks == 0) {
		m.config.Logger.Warn(status.Problem)
	}
	m.status = status
	m.host.PublishStatus(status)
}

func (m *Machine) describeReplica(status *Status) {
	r := m.replica
	status.Term, status.CommitIndex = r.state.Term, r.state.Commit
	if leader := m.group.findPeer(r.leader); leader != nil {
		status.Leader = leader.key
	}
	switch {
	case r.role == raft.StateLeader:
		status.State, status.IsLeader, status.Leader = StateLeader, true, m.group.self.key
		if previous := m.placement.getPredecessor(); previous.cause != CauseNone {
			status.HandoverCause, status.Predecessor = previous.cause, previous.name
		}
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := m.group.findPeer(id); p != nil {
				isActive := m.group.isActive(p) && p.responseStatus == DiskVerified
				status.Peers = append(status.Peers, PeerProgress{
					Key: p.key, MatchIndex: progress.Match, IsActive: isActive, IsLearner: p.isLearner,
					IsVerifying: m.group.isActive(p) && !isActive, IsStalled: m.isPeerStalled(p),
				})
			}
		})
	case !status.IsVerified:
		status.State = StateUnverified
	case r.role == raft.StateFollower:
		status.State = StateFollower
	default:
		status.State = StateCandidate
	}
}
