package core

// Trust says how sure a voter is that its disk holds everything that it has
// acknowledged. The values are part of the wire format.
type Trust uint8

// The levels of trust, in ascending order.
const (
	// TrustLost is a voter that knows that it lost data. It neither votes nor acknowledges (R2).
	TrustLost Trust = iota
	// TrustFounding is a disk that came from a permit and was never verified (R3).
	TrustFounding
	// TrustUnverified is a disk with a log and no marker: intact, or an old copy.
	TrustUnverified
	// TrustVerified is a disk that is at least as new as its marker.
	TrustVerified

	// trustAbsent is how a voter counts that has not responded.
	trustAbsent = TrustLost
)

func (t Trust) String() string {
	return [...]string{"lost", "founding", "unverified", "verified"}[t]
}

// tally counts the voters of the applied list, by how their responses count.
type tally struct {
	voterCount int
	byTrust    [TrustVerified + 1]int
}

func (t tally) countAtLeast(trust Trust) (count int) {
	for _, levelCount := range t.byTrust[trust:] {
		count += levelCount
	}
	return count
}

func countMajority(voterCount int) int { return voterCount/2 + 1 }

func countRecoveryQuorum(voterCount int) int { return min(voterCount, countMajority(voterCount)+1) }

func (t tally) hasVerifiedMajority() bool {
	return t.byTrust[TrustVerified] >= countMajority(t.voterCount)
}

// isQuorum is R6, the only rule for votes, acknowledgements and reads.
func (t tally) isQuorum(isForced bool) bool {
	switch {
	case t.hasVerifiedMajority():
		// Any two majorities share a voter, and a verified voter has forgotten nothing.
		return true
	case t.countAtLeast(TrustUnverified) >= countRecoveryQuorum(t.voterCount):
		// Without any one old disk these voters are still a majority.
		return true
	case t.countAtLeast(TrustFounding) == t.voterCount:
		// A permit may have been delivered twice, so it counts only if no voter with a history is left out.
		return t.voterCount > 0
	default:
		// The operator states that no disk is an old copy.
		return isForced && t.countAtLeast(TrustUnverified) >= countMajority(t.voterCount)
	}
}

// classifyResponse is R5: it returns how a response of the voter raftID counts at this node.
func (m *Machine) classifyResponse(raftID uint64, response *Message) Trust {
	if response.Trust == TrustVerified && response.StartID != m.replica.starts.findLast(raftID) {
		// The key has run elsewhere since the sender's marker was written, or this log is outdated.
		return TrustUnverified
	}
	return response.Trust
}

// classifySelf applies R5 to this voter's own response.
func (m *Machine) classifySelf() Trust {
	return m.classifyResponse(m.replica.raft.id, &Message{Trust: m.trust, StartID: m.getStartID()})
}

// tallyVoters counts every voter of the applied list, this one included and learners excluded.
func (m *Machine) tallyVoters(classify func(*peer) Trust) tally {
	result := tally{voterCount: len(m.voters)}
	for _, voter := range m.voters {
		result.byTrust[classify(voter)]++
	}
	return result
}

// position is how far a voter's responses reach in some sequence, such as the log of one leader.
// For each trust, it holds the highest index of a response that counted as at least that trust.
type position [TrustVerified + 1]uint64

func (p *position) record(index uint64, trust Trust) {
	for level := TrustFounding; level <= trust; level++ {
		p[level] = max(p[level], index)
	}
}

func (p *position) getHighest() uint64 { return p[TrustFounding] }

// classifyIndex returns how the voter counts for index.
func (p *position) classifyIndex(index uint64) Trust {
	for level := TrustVerified; level >= TrustFounding; level-- {
		if p[level] >= index {
			return level
		}
	}
	return trustAbsent
}

// findQuorumIndex returns the highest index that an R6 quorum has reached, or 0.
func (m *Machine) findQuorumIndex(getPosition func(*peer) *position, isForced bool) (best uint64) {
	for _, candidate := range m.voters {
		for _, index := range getPosition(candidate) {
			if index <= best {
				continue
			}
			responses := m.tallyVoters(func(voter *peer) Trust { return getPosition(voter).classifyIndex(index) })
			if responses.isQuorum(isForced) {
				best = index
			}
		}
	}
	return best
}
