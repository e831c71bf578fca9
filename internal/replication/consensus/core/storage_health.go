package core

import (
	"go.etcd.io/raft/v3/raftpb"
)

// SetReadBlocked says, before each Tick, whether the code that prepares proposals is still in the read of
// the store that it was in at the last call. It proposes nothing meanwhile, so no entry would show the stall.
func (m *Machine) SetReadBlocked(isBlocked bool) {
	if isBlocked {
		m.readWaitTicks++
	} else {
		m.readWaitTicks = 0
	}
}

// recordWriteDuration runs when jobs have finished. Only a write of entries is certain to have reached the disk.
func (r *replica) recordWriteDuration(jobs []WriteJob) {
	if r.writeWaitTicks >= stallTicks {
		r.writeHealth = writesStalled
		return
	}
	for _, job := range jobs {
		if len(job.entries) > 0 {
			r.writeHealth, r.lastWriteTicks = writesPrompt, r.writeWaitTicks
		}
	}
}

// writeHealth is what a replica's last writes have shown.
type writeHealth uint8

const (
	writesUntested writeHealth = iota
	writesPrompt
	writesStalled
)

// isStorageStalled reports whether a quorum should not depend on this voter. A learner must first show the opposite.
func (m *Machine) isStorageStalled() bool {
	r := m.replica
	isUntestedLearner := r.writeHealth == writesUntested && m.group.self.isLearner
	return r.writeHealth == writesStalled || isUntestedLearner || max(r.writeWaitTicks, r.applyWaitTicks) >= stallTicks
}

// isPeerStalled also covers a voter that answers heartbeats between the reopenings of a full disk.
func (m *Machine) isPeerStalled(p *peer) bool {
	lacksOldEntry := p.acks.getHighest() < m.leader.resumeIndexes[0]
	return p.hasStalledStorage || lacksOldEntry && m.now-p.ackTick > stallTicks
}

// probeStalledStorage logs an empty entry if a voter with stalled storage has no write that could clear that state.
func (m *Machine) probeStalledStorage() {
	r := m.replica
	lastIndex := r.tail.getLast().Index
	if m.handover.isRunning() || r.applied.Index < lastIndex {
		return
	}
	for _, p := range m.group.peers {
		if p.hasStalledStorage && m.group.isActive(p) && p.acks.getHighest() == lastIndex {
			m.proposals.proposeEntries([]*raftpb.Entry{{}})
			return
		}
	}
}
