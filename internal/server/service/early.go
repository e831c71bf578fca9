package service

import (
	"github.com/delvane/peerlog/internal/format/protocol"
)

// EarlyReceiver takes the outcome of one write before it is committed. See docs/consensus.md, R13.
type EarlyReceiver interface {
	// ReceiveEarly must not block. The outcome holds if and only if entry commits. It is followed by the
	// write's done function: with ErrConfirmed once entry has committed, and otherwise with another error.
	ReceiveEarly(entry protocol.EntryID, response *protocol.Response, err error)
}

// ErrConfirmed is the final result of a write whose early outcome holds.
var ErrConfirmed error = protocol.Errorf(protocol.CodeUnknownOutcome, "the outcome of the write was sent earlier")

var errMembersChanging = protocol.Errorf(protocol.CodeUnavailable,
	"the leader has not applied a member change that may grant the request")

// GetAppliedEntry returns the last entry that this node has applied, and a channel that is closed after the next.
func (s *Service) GetAppliedEntry() (entry protocol.EntryID, changed <-chan struct{}) {
	changed = s.config.Store.Changed() // first, or a change in between would be missed
	position := s.config.Store.Position()
	return protocol.EntryID{Term: position.Term, Index: position.RaftIndex}, changed
}

// isChangingMembers reports whether this node has proposed a member list that it has not applied. Another voter
// may already list a new grant, because followers can apply an entry before the leader does.
func (s *Service) isChangingMembers() bool {
	return s.proposer != nil && s.proposer.memberChangeCount.Load() > 0
}

// GetCommittedEntry is GetAppliedEntry, except that a voter does not wait for its store.
func (s *Service) GetCommittedEntry() (entry protocol.EntryID, changed <-chan struct{}) {
	if s.config.Consensus == nil {
		return s.GetAppliedEntry()
	}
	committed, changed := s.config.Consensus.GetCommitted()
	return protocol.EntryID(committed), changed
}
