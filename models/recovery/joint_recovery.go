package main

// This file holds the mechanisms of version 1 and of getJointRules that the final rules do not have.

// isRefused is Rules.RecordsRoundStarts: either node knows a later start of the other than that of its marker.
func (m *Model) isRefused(s *State, first, second int) bool {
	return m.RecordsRoundStarts && (s.knowsLaterStart(first, second) || s.knowsLaterStart(second, first))
}

// knowsLaterStart orders starts by their true creation time, which is the most favourable reading.
func (s *State) knowsLaterStart(observer, subject int) bool {
	known := (s.Entries[s.Nodes[observer].Last].Ancestors | s.Nodes[observer].RecordedStarts) & s.getStartEntries(subject)
	return s.Nodes[subject].Trust == Verified && findHighestBit(known) > findHighestBit(s.Nodes[subject].Starts)
}

// canPreVote reports whether responders is a majority of verified voters that includes owner.
func (m *Model) canPreVote(s *State, owner int, responders NodeSet) bool {
	voters := s.getVoters(s.Nodes[owner].Commit)
	if !responders.contains(owner) || responders&^voters != 0 || responders.countNodes() != countMajority(voters) {
		return false
	}
	for index := range m.countNodes() {
		node := &s.Nodes[index]
		if responders.contains(index) && (node.Trust != Verified || s.isAfter(node.Last, s.Nodes[owner].Last)) {
			return false
		}
	}
	return true
}

// startCampaignAfterPreVote raises responders to term-1, on which joint recovery relies.
func (m *Model) startCampaignAfterPreVote(s *State, owner int, term uint8, responders NodeSet) {
	for index := range m.countNodes() {
		if responders.contains(index) {
			m.raiseTerm(s, index, term-1)
		}
	}
	m.startCampaign(s, owner, term)
}

// findRecoveryTerm returns the term of a joint recovery by participants, or 0 if they are not sufficient.
func (m *Model) findRecoveryTerm(s *State, owner int, participants NodeSet) (term uint8) {
	voters := s.getVoters(s.Nodes[owner].Commit)
	if !participants.contains(owner) || participants&^voters != 0 || participants.countNodes() < countMajority(voters) {
		return 0
	}
	withDataCount, verifiedCount, oldCount, hasHistory := 0, 0, 0, false
	for index := range m.countNodes() {
		node := &s.Nodes[index]
		if !participants.contains(index) {
			continue
		}
		if m.ExcludesLost && node.Trust >= Lost || m.isRefused(s, owner, index) || s.isAfter(node.Last, s.Nodes[owner].Last) {
			return 0
		}
		if node.Trust <= Verified {
			withDataCount++
		}
		if node.Trust == Verified {
			verifiedCount++
		}
		if node.IsOld {
			oldCount++
		}
		hasHistory = hasHistory || node.Trust != Lost || node.Last > foundingEntry
		term = max(term, node.Term+2)
	}
	switch {
	case verifiedCount >= countMajority(voters) || oldCount > m.getTolerance(voters):
		return 0
	case !m.HasPermit && participants == voters && !hasHistory:
		return term
	case m.AcceptsHalfVerified && verifiedCount > voters.countNodes()-countMajority(voters):
		return term
	case withDataCount >= countRecoveryQuorum(voters, m.HasEvenMargin):
		return term
	default:
		return 0
	}
}

func (m *Model) startJointRecovery(s *State, owner int, term uint8, participants NodeSet) {
	number := m.createCampaign(s, owner, term, JointCandidate)
	campaign := &s.Campaigns[number]
	campaign.MissingVotes = uint8(participants.countNodes())
	if m.RecordsRoundStarts {
		s.EntryCount++
		campaign.Round = s.EntryCount
		s.Entries[campaign.Round].Kind = RoundEntry
	}
	for index := range m.countNodes() {
		node := &s.Nodes[index]
		if !participants.contains(index) {
			continue
		}
		node.StartKnownIn |= 1 << number
		if m.RecordsRoundStarts && node.Trust != Verified {
			node.ListedIn |= 1 << campaign.Round
			node.Starts |= 1 << campaign.Round
		}
	}
	m.grantRecoveryVote(s, owner, owner)
}

func (m *Model) canVoteInRecovery(s *State, owner, voter int) bool {
	number, node := s.Nodes[owner].Campaign, &s.Nodes[voter]
	campaign := &s.Campaigns[number]
	return campaign.Phase == JointCandidate && node.StartKnownIn>>number&1 != 0 && campaign.Term >= node.Term+2 &&
		!s.isAfter(node.Last, campaign.Last) && !m.isRefused(s, owner, voter)
}

// grantRecoveryVote delivers the vote of voter to owner, which leads once every participant has voted.
func (m *Model) grantRecoveryVote(s *State, owner, voter int) {
	number, node := s.Nodes[owner].Campaign, &s.Nodes[voter]
	campaign := &s.Campaigns[number]
	m.storeVote(s, number, voter)
	if node.Trust != Verified {
		node.Sponsor = number
	}
	if m.RecordsRoundStarts {
		node.RecordedStarts |= 1 << campaign.Round
	}
	if campaign.MissingVotes--; campaign.MissingVotes > 0 {
		return
	}
	var listed, starting NodeSet
	if m.RecordsRoundStarts {
		listed = s.getListedNodes(campaign.Round)
		for index := range m.countNodes() {
			starting |= NodeSet(s.Nodes[index].Starts>>campaign.Round&1) << index
		}
	}
	s.Nodes[owner].setVerified()
	m.becomeLeader(s, owner, listed, starting)
}
