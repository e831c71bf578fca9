package core

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
)

// proof says that the disk has applied the start that verifies it, and which one that is.
type proof struct {
	isSet   bool
	startID uint64
}

// advance is R4 and the second half of R5. It returns the proof of the process
// processID, once the last applied start of its key is appliedStartID.
func (p proof) advance(appliedStartID, processID uint64, hasBootEntry bool) proof {
	switch {
	case appliedStartID == processID, appliedStartID == 0 && hasBootEntry:
		// A quorum committed the entry after this process began. So the entry follows
		// every entry, and decides every election, that the disk may have forgotten.
		return proof{isSet: true, startID: appliedStartID}
	case appliedStartID != p.startID:
		// Another process of this key has started since, and the marker lacks what that one acknowledged.
		return proof{}
	default:
		return p
	}
}

func (m *Machine) isVerified() bool { return m.trust == TrustVerified }

// isVerifying reports whether the voter is verified as soon as a queued write finishes.
func (m *Machine) isVerifying() bool { return m.proof.isSet && !m.isVerified() }

// getStartID returns the start ID that this voter's responses carry.
func (m *Machine) getStartID() uint64 {
	if m.isVerified() {
		return m.proof.startID
	}
	return m.processID
}

// recordBootEntry looks for this process's boot entry among applied entries.
func (m *Machine) recordBootEntry(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == typeBoot && bytes.Equal(entry.GetData(), encodeBootControl(m.config.BootID)) {
			m.hasBootEntry = true
		}
	}
}

// updateProof runs after entries were applied. A lost proof takes effect at once,
// and a new one in confirmProof.
func (m *Machine) updateProof() {
	r := m.replica
	next := m.proof.advance(r.starts.applied[r.raft.id], m.processID, m.hasBootEntry)
	if next == m.proof {
		return
	}
	if !next.isSet {
		m.config.Logger.Warn("no longer verified: another process has started with this voter's key")
		m.trust = TrustUnverified
		m.publishStatus()
	}
	m.proof = next
	m.queueWrite(WriteJob{needsSync: true})
}

// confirmProof runs once a write with written has finished.
func (m *Machine) confirmProof(written proof) {
	if !m.isVerifying() || written != m.proof {
		return
	}
	m.config.Logger.Info("verified", "raft_index", m.replica.applied.Index, "was", m.trust.String())
	m.trust = TrustVerified
	if m.isLeader() {
		// No later entry may come to repeat the leader's own acknowledgement.
		m.recordAck(m.self, m.self.acks.getHighest(), m.classifySelf())
	}
	m.publishStatus()
}

// canFollow reports whether this process may take message from its leader. The library's
// match index never falls, so the leader must have none from a disk that has since lost entries.
func (m *Machine) canFollow(message *Message) bool {
	if m.trust != TrustLost && message.ElectorID == m.processID {
		return true // this process voted before the leader had any match index
	}
	// The voter has applied its last start, which follows everything that earlier processes acknowledged.
	return m.isVerified() && message.StartID == m.proof.startID
}

// handleStartRequest logs the start of the process bootID of sender. If that fails, the voter asks again.
func (m *Machine) handleStartRequest(sender *peer, bootID identity.BootID) {
	switch {
	case !m.isLeader() || m.handover != nil:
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
		voter.responseTrust = min(voter.responseTrust, TrustUnverified)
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
