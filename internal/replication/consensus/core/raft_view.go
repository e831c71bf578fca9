package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// raftView is the read-only access to localState that the policies have: placement, routes, the monitor, the round-trip
// matrix and the campaign order. A bug in one of them can cost latency, but cannot change a term, a vote or the log.
// Only isRunning, isLeader and isVerified may be called while the voter copies.
type raftView struct{ local *localState }

// logView is the read-only access to the entries in memory.
type logView interface {
	getBaseIndex() uint64
	getLast() EntryID
	getEndOffset() int
	countBytes(after, through uint64) int
	findEntryBefore(index uint64, byteCount int) EntryID
}

func (v raftView) isRunning() bool { return v.local.mode == modeRaft }

func (v raftView) isLeader() bool { return v.local.isLeader() }

func (v raftView) isVerified() bool { return v.local.isVerified() }

func (v raftView) hasEarlyCommits() bool { return v.local.replica.hasEarlyCommits() }

func (v raftView) getLeaderID() uint64 { return v.local.replica.leader }

func (v raftView) getTerm() uint64 { return v.local.replica.state.Term }

func (v raftView) getCommitIndex() uint64 { return v.local.replica.state.Commit }

func (v raftView) getLastIndex() uint64 { return v.local.replica.tail.getLast().Index }

func (v raftView) getLog() logView { return v.local.replica.tail }

// getTermStartTick returns the tick at which this voter last became the leader.
func (v raftView) getTermStartTick() int64 { return v.local.leader.startTick }

// getResumeIndex returns an index that this leader had applied at least ElectionTicks ago, or when its term began.
func (v raftView) getResumeIndex() uint64 { return v.local.leader.resumeIndexes[0] }

// getStorageWaitTicks returns for how long a write or an apply in progress has been waiting.
func (v raftView) getStorageWaitTicks() int64 {
	return max(v.local.replica.writeWaitTicks, v.local.replica.applyWaitTicks)
}

func (v raftView) getProgress(raftID uint64) tracker.Progress {
	return v.local.replica.raft.getProgress(raftID)
}

func (v raftView) visitProgress(visit func(raftID uint64, _ raft.ProgressType, progress tracker.Progress)) {
	v.local.replica.raft.WithProgress(visit)
}
