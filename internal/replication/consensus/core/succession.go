package core

import "slices"

// turnTicks separates the campaigns of two voters. It covers a tick and a one-way delay,
// so a voter has usually yielded to an earlier one before its own turn.
const turnTicks = 2

// succession orders the campaigns after the loss of a leader, and shortens the wait if its process has exited.
// No rule of safety depends on it: a campaign, or the answer to a pre-vote, is safe at any time.
type succession struct {
	// rank counts the voters that campaign before this one. It is computed while the
	// leader is alive, because the estimates of latency have gaps just after its failure.
	rank int64
	// ignoredPreVotes holds each voter's last request that arrived while the leader seemed alive.
	ignoredPreVotes []ignoredPreVote
}

type ignoredPreVote struct {
	request *Message
	tick    int64
}

// getTurnDelay returns the ticks from the loss of a leader until this voter's campaign.
func (m *Machine) getTurnDelay() int64 { return m.election.rank * turnTicks }

// updateRank orders the voters other than the leader by placement, and then by Raft ID.
// One that has recently handed over for its slowness waits until all others have had their turn.
func (m *Machine) updateRank() {
	isPlacementKnown := m.isLocated(m.self)
	m.election.rank = int64(m.countOtherVoters(func(p *peer) bool {
		switch {
		case p.id == m.replica.leader:
			return false
		case !isPlacementKnown:
			return p.id < m.self.id
		case !m.isLocated(p):
			return false // it is down or unhealthy
		default:
			return m.isBetterPlaced(p, m.self) || p.id < m.self.id && !m.isBetterPlaced(m.self, p)
		}
	}))
	if m.isDemoted() {
		m.election.rank += int64(len(m.voters))
	}
}

// detectLeaderExit ends the wait for a leader whose process has exited. Voters without that evidence still
// ignore pre-votes, so it takes a quorum to depose the leader. If the evidence is false, a heartbeat undoes this.
func (m *Machine) detectLeaderExit() {
	leader := m.findPeer(m.replica.leader)
	if leader == nil || !leader.link.HasExited() {
		return
	}
	e := &m.election
	m.config.Logger.Info("the leader's address refuses connections", "leader", leader.key.ShortString())
	e.lastLeaderTick = expiredTick
	e.campaignTick = min(e.campaignTick, m.now+m.getTurnDelay())
	m.forgetLeader()
	// A candidate that is nearer to the leader had the evidence first.
	ignoredPreVotes := e.ignoredPreVotes
	e.ignoredPreVotes = nil
	for _, ignored := range ignoredPreVotes {
		if m.now-ignored.tick <= ElectionTicks/2 {
			m.handleVoteRequest(ignored.request)
		}
	}
}

func (m *Machine) recordIgnoredPreVote(request *Message) {
	e := &m.election
	e.ignoredPreVotes = slices.DeleteFunc(e.ignoredPreVotes, func(ignored ignoredPreVote) bool {
		return ignored.request.From == request.From
	})
	e.ignoredPreVotes = append(e.ignoredPreVotes, ignoredPreVote{request: request, tick: m.now})
}
