package main

// This file is the oracle for the commit index of a heartbeat. The Raft library sends the lower of the leader's
// commit index and the follower's match index, and the follower takes it without comparing a term. A match index
// never falls, so it can describe a disk that the follower no longer has.

// recordMatch raises the match index of node at the leader of campaign number.
func (m *Model) recordMatch(s *State, number uint8, node int, last uint8) {
	isLeading := s.Campaigns[number].Phase == Leader && s.Entries[last].Campaign == number
	if m.ChecksHeartbeats && isLeading && !s.hasEntry(s.Nodes[node].Match, last) {
		s.Nodes[node].Match = last
	}
}

// isAddressed reports whether follower takes appends and heartbeats from the leader of campaign number.
func (m *Model) isAddressed(s *State, number uint8, follower int) bool {
	node := &s.Nodes[follower]
	switch {
	case !m.AddressesStarts || node.VotedFor == number:
		return true
	case m.AddressesVerified && node.Trust != Verified:
		return false
	default:
		return s.hasLatestStart(s.Campaigns[number].Last, follower)
	}
}

// isWrongCommit reports whether the next heartbeat of campaign number makes follower commit
// an index at which it has another entry than the leader, or none.
func (m *Model) isWrongCommit(s *State, number uint8, follower int) bool {
	node, campaign := &s.Nodes[follower], &s.Campaigns[number]
	isDelivered := m.canRespond(node) && node.Term <= campaign.Term && m.isAddressed(s, number, follower)
	if !isDelivered || s.Entries[node.Match].Campaign != number {
		return false
	}
	commit := findHighestBit(s.Entries[node.Match].Ancestors & s.Entries[s.Committed].Ancestors)
	if m.ChecksHeartbeatTerm {
		if s.Entries[node.Last].Term != campaign.Term {
			return false
		}
		for s.Entries[commit].Index > s.Entries[node.Last].Index {
			commit = s.Entries[commit].Parent
		}
	}
	return !s.hasEntry(node.Last, commit)
}

// canVoteLate reports whether voter grants a vote request that arrives after the election of campaign number.
// The vote decides nothing, but the voter then follows that leader although no entry has its start.
func (m *Model) canVoteLate(s *State, number uint8, voter int) bool {
	node, campaign := &s.Nodes[voter], &s.Campaigns[number]
	hasVote := node.Term < campaign.Term || node.Term == campaign.Term && node.Vote == 0
	lastAtElection := campaign.Last
	for s.Entries[lastAtElection].Campaign == number && lastAtElection != foundingEntry {
		lastAtElection = s.Entries[lastAtElection].Parent
	}
	return m.canRespond(node) && hasVote && !s.isAfter(node.Last, lastAtElection)
}

func (e *Expander) expandHeartbeats(leader int) {
	if !e.ChecksHeartbeats {
		return
	}
	s := e.source
	number := s.Nodes[leader].Campaign
	for follower := range e.countNodes() {
		if e.isWrongCommit(s, number, follower) {
			e.cloneSource().Violation = WrongCommit
			e.emitStep(Step{Format: "{peer} takes the commit index of a heartbeat of {node}", Node: leader, Peer: follower})
		}
		if e.AddressesStarts && e.canVoteLate(s, number, follower) {
			next := e.cloneSource()
			e.storeVote(next, number, follower)
			next.Nodes[follower].clearVote(number)
			e.emitStep(Step{Format: "{peer} votes for {node}, which already leads", Node: leader, Peer: follower})
		}
	}
}
