package core

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// raftAdapter is the Raft library with the operations that it has no call for. Every message
// that no voter sent is forged here. The library's random election timeout is never used:
// only a leader ticks it.
type raftAdapter struct {
	*raft.RawNode
	id uint64 // unlike Machine.self.id, it stays set after a removal
}

func newRaftAdapter(id uint64, loaded *Loaded, logger *slog.Logger) raftAdapter {
	state := loaded.state
	loaded.tail.initialGroup = buildGroup(loaded.applied.Members)
	loaded.tail.initialState = &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: loaded.tail, Applied: loaded.applied.Index,
		ElectionTick: ElectionTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		ReadOnlyOption: raft.ReadOnlySafe, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: MaxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	return raftAdapter{RawNode: rawNode, id: id}
}

// deliver steps message. The only errors are for a response from a voter that has been removed.
func (a raftAdapter) deliver(message *raftpb.Message) { _ = a.Step(message) }

// stepDown makes the leader a follower in the same term. The first check marks
// every peer as inactive, and the second finds no quorum.
func (a raftAdapter) stepDown() {
	for range 2 {
		a.deliver(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// acknowledge tells the leader of term that the voter from holds its log through index.
func (a raftAdapter) acknowledge(from, term, index uint64) {
	a.deliver(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from, Term: &term, Index: &index})
}

// forgedSequence marks the heartbeat of commit, and so the response to it.
const forgedSequence = math.MaxUint64

// commit raises the commit index of a follower of leader to index. The library compares no term.
func (a raftAdapter) commit(leader, term, index uint64) {
	a.deliver(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &leader, Term: &term, Commit: &index, Context: encodeContext(forgedSequence),
	})
}

// grantVote gives the candidate of term the vote or pre-vote of the voter from.
func (a raftAdapter) grantVote(kind Kind, from, term uint64) {
	a.deliver(&raftpb.Message{Type: &raftTypes[kind], From: &from, Term: &term})
}

// proposeEntries appends all of entries or none.
func (a raftAdapter) proposeEntries(entries []*raftpb.Entry) (isAccepted bool) {
	return a.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &a.id, Entries: entries}) == nil
}

func (a raftAdapter) getProgress(id uint64) (result tracker.Progress) {
	a.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visited == id {
			result = progress
		}
	})
	return result
}

// transferContext is the library's mark on a vote request that overrides the lease.
const transferContext = "CampaignTransfer"

// raftTypes maps each kind that the library handles to its type.
var raftTypes = []raftpb.MessageType{
	KindAppend:            raftpb.MsgApp,
	KindAppendResponse:    raftpb.MsgAppResp,
	KindHeartbeat:         raftpb.MsgHeartbeat,
	KindHeartbeatResponse: raftpb.MsgHeartbeatResp,
	KindBehind:            raftpb.MsgSnap,
	KindPreVote:           raftpb.MsgPreVote,
	KindPreVoteResponse:   raftpb.MsgPreVoteResp,
	KindVote:              raftpb.MsgVote,
	KindVoteResponse:      raftpb.MsgVoteResp,
	KindTimeoutNow:        raftpb.MsgTimeoutNow,
	KindReadResponse:      raftpb.MsgReadIndexResp,
	KindRead:              raftpb.MsgReadIndex,
}

// newMessage converts a message that the library emitted.
func newMessage(source *raftpb.Message) *Message {
	position := slices.Index(raftTypes, source.GetType())
	if position < int(KindAppend) {
		panic(fmt.Sprintf("Raft emitted a message of unexpected type %v", source.GetType()))
	}
	m := &Message{
		Kind: Kind(position), To: source.GetTo(), Term: source.GetTerm(),
		Index: source.GetIndex(), LogTerm: source.GetLogTerm(), Commit: source.GetCommit(),
		Hint: source.GetRejectHint(), Flags: selectFlag(FlagRejected, source.GetReject()),
	}
	switch m.Kind {
	case KindAppend:
		m.Entries = convertFromRaft(source.GetEntries())
	case KindHeartbeat, KindHeartbeatResponse:
		m.Sequence = decodeContext(source.GetContext())
	case KindBehind:
		metadata := source.GetSnapshot().GetMetadata()
		m.Index, m.LogTerm = metadata.GetIndex(), metadata.GetTerm()
	case KindVote:
		m.Flags = selectFlag(FlagTransfer, string(source.GetContext()) == transferContext)
	case KindRead, KindReadResponse:
		m.Sequence = decodeContext(source.GetEntries()[0].GetData())
	}
	return m
}

// convertToRaft is the inverse of newMessage. The result points into m.
func (m *Message) convertToRaft() *raftpb.Message {
	result := &raftpb.Message{
		Type: &raftTypes[m.Kind], From: &m.From, To: &m.To, Term: &m.Term, Index: &m.Index, LogTerm: &m.LogTerm,
		Commit: &m.Commit, RejectHint: &m.Hint, Reject: new(m.Flags.Has(FlagRejected)),
	}
	switch m.Kind {
	case KindAppend:
		result.Entries = convertToRaft(m.Entries)
	case KindHeartbeat, KindHeartbeatResponse:
		result.Context = encodeContext(m.Sequence)
	case KindBehind:
		// The recipient has the named entry, so this acts as an append that matches.
		result.Type, result.Commit = raftpb.MsgApp.Enum(), &m.Index
	case KindVote:
		if m.Flags.Has(FlagTransfer) {
			result.Context = []byte(transferContext)
		}
	case KindRead:
		result.Term = nil
		fallthrough
	case KindReadResponse:
		result.Entries = []*raftpb.Entry{{Data: encodeContext(m.Sequence)}}
	}
	return result
}

// encodeContext returns a sequence in the form of the library's heartbeat context.
func encodeContext(sequence uint64) []byte {
	if sequence == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, sequence)
}

func decodeContext(context []byte) uint64 {
	if len(context) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(context)
}
