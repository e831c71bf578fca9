package core

import (
	"go.etcd.io/raft/v3"
)

// localState is this voter's own Raft state. The parts that implement a safety rule share it.
// The parts that implement a policy get a raftView instead.
type localState struct {
	mode    mode
	replica *replica
	copy    *copyState
	leader  leaderState

	diskStatus DiskStatus
	// verifiedStart is the value that the last queued write stores.
	verifiedStart verifiedStart
	// processID is the start ID that this process asks the leader to log.
	processID uint64

	status     *Status // as last published
	isStopping bool
}

func (s *localState) isLeader() bool { return s.mode == modeRaft && s.replica.role == raft.StateLeader }

func (s *localState) getTerm() uint64 {
	if s.mode == modeRaft {
		return s.replica.state.Term
	}
	return s.copy.getTerm()
}

func (s *localState) getApplied() Applied {
	if s.mode == modeRaft {
		return s.replica.applied
	}
	return s.copy.applied
}

// getCommitted returns the last entry that this voter knows to be committed.
func (s *localState) getCommitted() EntryID {
	if s.mode == modeRaft {
		return s.replica.getCommitted()
	}
	return s.copy.applied.EntryID
}
