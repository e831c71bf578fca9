package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// transferContext is the library's mark on a vote request that overrides the lease.
const transferContext = "CampaignTransfer"

// raftTypes maps each kind that the library handles to its type.
var raftTypes = []raftpb.MessageType{
	kindAppend:               raftpb.MsgApp,
	kindAppendResponse:       raftpb.MsgAppResp,
	kindHeartbeat:            raftpb.MsgHeartbeat,
	kindHeartbeatResponse:    raftpb.MsgHeartbeatResp,
	kindBehind:               raftpb.MsgSnap,
	kindPreVote:              raftpb.MsgPreVote,
	kindPreVoteResponse:      raftpb.MsgPreVoteResp,
	kindVote:                 raftpb.MsgVote,
	kindVoteResponse:         raftpb.MsgVoteResp,
	kindTimeoutNow:           raftpb.MsgTimeoutNow,
	kindReadResponse:         raftpb.MsgReadIndexResp,
	kindRead:                 raftpb.MsgReadIndex,
	kindRecoveryVote:         raftpb.MsgVote,
	kindRecoveryVoteResponse: raftpb.MsgVoteResp,
}

// newMessage converts a message that the library emitted.
func newMessage(source *raftpb.Message) *message {
	position := slices.Index(raftTypes, source.GetType())
	if position < int(kindAppend) {
		panic(fmt.Sprintf("Raft emitted a message of unexpected type %v", source.GetType()))
	}
	m := &message{
		kind: kind(position), to: source.GetTo(), term: source.GetTerm(), index: source.GetIndex(), logTerm: source.GetLogTerm(),
		commit: source.GetCommit(), hint: source.GetRejectHint(), flags: selectFlag(flagRejected, source.GetReject()),
	}
	switch m.kind {
	case kindAppend:
		m.entries = convertFromRaft(source.GetEntries())
	case kindHeartbeat, kindHeartbeatResponse:
		m.sequence = decodeContext(source.GetContext())
	case kindBehind:
		m.index, m.logTerm = source.GetSnapshot().GetMetadata().GetIndex(), source.GetSnapshot().GetMetadata().GetTerm()
	case kindVote:
		m.flags = selectFlag(flagTransfer, string(source.GetContext()) == transferContext)
	case kindRead, kindReadResponse:
		m.sequence = decodeContext(source.GetEntries()[0].GetData())
	}
	return m
}

// convertToRaft is the inverse of newMessage. The result points into m.
func (m *message) convertToRaft() *raftpb.Message {
	result := &raftpb.Message{
		Type: &raftTypes[m.kind], From: &m.from, To: &m.to, Term: &m.term, Index: &m.index, LogTerm: &m.logTerm,
		Commit: &m.commit, RejectHint: &m.hint, Reject: new(m.flags.has(flagRejected)),
	}
	switch m.kind {
	case kindAppend:
		result.Entries = convertToRaft(m.entries)
	case kindHeartbeat, kindHeartbeatResponse:
		result.Context = encodeContext(m.sequence)
	case kindBehind:
		// The recipient has the named entry, so this acts as an append that matches.
		result.Type, result.Commit = raftpb.MsgApp.Enum(), &m.index
	case kindVote, kindRecoveryVote:
		if m.flags.has(flagTransfer) {
			result.Context = []byte(transferContext)
		}
	case kindRead:
		result.Term = nil
		fallthrough
	case kindReadResponse:
		result.Entries = []*raftpb.Entry{{Data: encodeContext(m.sequence)}}
	}
	return result
}
