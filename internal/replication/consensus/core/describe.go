package core

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Describe returns the protocol state as one line. It leaves out the timers, the reports,
// the payloads, and what queued jobs hold.
func (m *Machine) Describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v start=%x", m.diskStatus, m.getStartID())
	if m.isVerifying() {
		text.WriteString(" verifying")
	}
	if len(m.losses.declaration.raftIDs) > 0 {
		fmt.Fprintf(&text, " declared=%v", m.losses.declaration.raftIDs)
	}
	if m.mode == modeCopy {
		fmt.Fprintf(&text, " copying term=%d applied=%d", m.copy.getTerm(), m.copy.applied.Index)
		return text.String()
	}
	r := m.replica
	role := strings.ToLower(strings.TrimPrefix(r.role.String(), "State"))
	fmt.Fprintf(&text, " %s term=%d vote=%d leader=%d last=%v commit=%d applied=%d",
		role, r.state.Term, r.state.Vote, r.leader, r.tail.getLast(), r.state.Commit, r.applied.Index)
	if r.writeCount+r.applyCount+len(m.reads.rounds) > 0 {
		fmt.Fprintf(&text, " writes=%d applies=%d reads=%d", r.writeCount, r.applyCount, len(m.reads.rounds))
	}
	switch r.role {
	case raft.StatePreCandidate, raft.StateCandidate:
		for _, voter := range m.group.voters {
			if voter.grant != diskAbsent {
				fmt.Fprintf(&text, " [%d %v]", voter.id, voter.grant)
			}
		}
	case raft.StateLeader:
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			p := m.group.self
			if id != m.group.self.id {
				p = m.group.findPeer(id)
			}
			fmt.Fprintf(&text, " [%d %v acks=%v match=%d next=%d %v elector=%x]",
				id, p.responseStatus, p.acks[DiskFounding:], progress.Match, progress.Next, progress.State, p.electorID)
		})
	}
	return text.String()
}

// ListOmittedVoters returns the keys of the voters that a quorum at this voter may omit now.
func (m *Machine) ListOmittedVoters() (keys []identity.Key) {
	raftIDs := m.losses.getElectionRule().lostIDs
	if m.isLeader() {
		raftIDs = append(raftIDs, m.getAckRule().lostIDs...)
	}
	for _, voter := range m.group.voters {
		if slices.Contains(raftIDs, voter.id) {
			keys = append(keys, voter.key)
		}
	}
	return keys
}

// String returns "index@term".
func (e EntryID) String() string { return fmt.Sprintf("%d@%d", e.Index, e.Term) }

// String returns the fields that are set, and the IDs of the entries.
func (m *Message) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d->%d %v", m.From, m.To, m.Kind)
	writeField := func(format string, value uint64) {
		if value != 0 {
			fmt.Fprintf(&text, format, value)
		}
	}
	writeField(" term=%d", m.Term)
	writeField(" index=%d", m.Index)
	writeField(" log_term=%d", m.LogTerm)
	writeField(" commit=%d", m.Commit)
	writeField(" hint=%d", m.Hint)
	writeField(" sequence=%x", m.Sequence)
	writeField(" flags=%b", uint64(m.Flags))
	if m.Kind.isCounted() || m.Kind == KindReport {
		fmt.Fprintf(&text, " %v", m.DiskStatus)
	}
	writeField(" start=%x", m.StartID)
	writeField(" elector=%x", m.ElectorID)
	for _, entry := range m.Entries {
		fmt.Fprintf(&text, " %v", EntryID{Term: entry.Term, Index: entry.Index})
	}
	return text.String()
}

// String returns what the job writes and what waits for it.
func (j WriteJob) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "write %v last=%v proof=%v sync=%t", j.state, j.last, j.verifiedStart, j.needsSync)
	for _, message := range j.messages {
		fmt.Fprintf(&text, " (%v)", message)
	}
	for _, response := range j.localResponses {
		if response.GetType() != raftpb.MsgStorageAppendResp {
			fmt.Fprintf(&text, " (%v)", newMessage(response))
		}
	}
	return text.String()
}
