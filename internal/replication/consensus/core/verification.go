package core

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

// verifiedStart is set once the disk has applied the start entry that verifies it (R4). startID names that entry.
type verifiedStart struct {
	isSet   bool
	startID uint64
}

// advance is R4 and the second half of R5. It returns the verified start of the process
// processID, once the last applied start of its key is appliedStartID.
func (v verifiedStart) advance(appliedStartID, processID uint64, hasBootEntry bool) verifiedStart {
	switch {
	case appliedStartID == processID, appliedStartID == 0 && hasBootEntry:
		// A quorum committed the entry after this process began. So the entry follows
		// every entry, and decides every election, that the disk may have forgotten.
		return verifiedStart{isSet: true, startID: appliedStartID}
	case appliedStartID != v.startID:
		// Another process of this key has started since, and the marker lacks what that one acknowledged.
		return verifiedStart{}
	default:
		return v
	}
}

func (s *localState) isVerified() bool { return s.diskStatus == DiskVerified }

// isVerifying reports whether the voter is verified as soon as a queued write finishes.
func (s *localState) isVerifying() bool { return s.verifiedStart.isSet && !s.isVerified() }

// getStartID returns the start ID that this voter's responses carry.
func (s *localState) getStartID() uint64 {
	if s.isVerified() {
		return s.verifiedStart.startID
	}
	return s.processID
}

// recordBootEntry looks for this process's boot entry among applied entries.
func (m *Machine) recordBootEntry(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == typeBoot && bytes.Equal(entry.GetData(), encodeBootControl(m.config.BootID)) {
			m.hasBootEntry = true
		}
	}
}

// updateVerifiedStart runs after entries were applied. The voter is unverified as soon as its verifiedStart is
// cleared, and verified only once confirmVerifiedStart has seen the new value on the disk.
func (m *Machine) updateVerifiedStart() {
	r := m.replica
	next := m.verifiedStart.advance(r.starts.applied[r.raft.id], m.processID, m.hasBootEntry)
	if next == m.verifiedStart {
		return
	}
	if !next.isSet {
		m.config.Logger.Warn("no longer verified: another process has started with this voter's key")
		m.diskStatus = DiskUnverified
		m.publishStatus()
	}
	m.verifiedStart = next
	m.queueWrite(WriteJob{needsSync: true})
}

// confirmVerifiedStart runs once a write with written has finished.
func (m *Machine) confirmVerifiedStart(written verifiedStart) {
	if !m.isVerifying() || written != m.verifiedStart {
		return
	}
	m.config.Logger.Info("verified", "raft_index", m.replica.applied.Index, "was", m.diskStatus.String())
	m.diskStatus = DiskVerified
	if m.isLeader() {
		// No later entry may come to repeat the leader's own acknowledgement.
		m.recordAck(m.group.self, m.group.self.acks.getHighest(), m.classifySelf())
	}
	m.publishStatus()
}

// canFollow reports whether this process may take message from its leader. The library's
// match index never falls, so the leader must have none from a disk that has since lost entries.
func (s *localState) canFollow(message *Message) bool {
	if s.diskStatus != DiskLost && message.ElectorID == s.processID {
		return true // this process voted before the leader had any match index
	}
	// The voter has applied its last start, which follows everything that earlier processes acknowledged.
	return s.isVerified() && message.StartID == s.verifiedStart.startID
}

// handleStartRequest logs the start of the process bootID of sender. If that fails, the voter asks again.
func (m *Machine) handleStartRequest(sender *peer, bootID identity.BootID) {
	switch {
	case !m.isLeader() || m.handover.isRunning():
	case sender.link.GetState().BootID != bootID:
		// The process has ended, and its start would supersede that of the running one.
	case m.replica.starts.findLast(sender.id) == deriveStartID(bootID):
	case sender.startBootID == bootID && m.now-sender.startTick < ElectionTicks:
	default:
		sender.startBootID = bootID
		m.proposeStarts([]*peer{sender}, nil)
		m.processReady()
	}
}

// proposeStarts logs the process startBootID of each of voters, and boundaries.
func (m *Machine) proposeStarts(voters []*peer, boundaries []record.TermBoundary) {
	r := m.replica
	var entries []*raftpb.Entry
	var starts []Start
	if r.applied.ClusterVersion < version.V2 && len(boundaries) > 0 {
		// Voters of version 1 refuse a start entry, but store the system keys of an ordinary batch.
		entries = append(entries, &raftpb.Entry{Data: encodeStartBatch(nil, boundaries, r.findLogIndex())})
	}
	for _, voter := range voters {
		voter.startTick = m.now
		voter.responseStatus = min(voter.responseStatus, DiskUnverified)
		if r.applied.ClusterVersion < version.V2 {
			entries = append(entries, &raftpb.Entry{Type: typeBoot.Enum(), Data: encodeBootControl(voter.startBootID)})
		} else {
			starts = append(starts, Start{RaftID: voter.id, StartID: deriveStartID(voter.startBootID)})
		}
	}
	if len(starts) > 0 {
		data := encodeStartBatch(starts, boundaries, r.findLogIndex())
		entries = append(entries, &raftpb.Entry{Type: typeStart.Enum(), Data: data})
	}
	if len(entries) > 0 {
		r.raft.proposeEntries(entries)
	}
}

// findLogIndex returns the log index after the last entry.
func (r *replica) findLogIndex() uint64 {
	unapplied := r.tail.getRange(r.applied.Index, r.tail.getLast().Index)
	for position := len(unapplied) - 1; position >= 0; position-- {
		// An empty entry and a boot entry have no header.
		header, err := record.DecodeHeader(unapplied[position].GetData())
		if err == nil && unapplied[position].GetType() != typeBoot {
			return header.LastLogIndex
		}
	}
	return r.applied.LogIndex
}
