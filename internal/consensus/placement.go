package consensus

import (
	"slices"
	"time"
)

// Another voter is better placed if its quorum round trip is shorter by both of these.
const (
	minPlacementGain        = 5 * time.Millisecond
	minPlacementGainPercent = 20
)

// placement moves the leadership to a voter that commits sooner. Elections do
// not: the old leader's site has the longest logs. See journal/leader-placement.md.
type placement struct {
	// quorumRoundTrip is this voter's round trip to its nearest quorum, or 0 if unknown.
	quorumRoundTrip time.Duration
	// wellPlacedTick is when this voter last was not a leader with a better placed peer.
	wellPlacedTick int64
	// pinnedTerm is a term that began with a handover, or in which one was tried.
	// So an election is followed by at most one move, and an operator's choice stands.
	pinnedTerm uint64
}

func (l *loop) tickPlacement() {
	if l.now%electionTicks != 0 {
		return
	}
	state := &l.placement
	state.quorumRoundTrip = l.measureQuorumRoundTrip()
	if !l.isLeader() || l.replica.state.Term == state.pinnedTerm || l.countBetterPlaced(state.quorumRoundTrip) == 0 {
		state.wellPlacedTick = l.now
		return
	}
	if l.config.convertTicks(l.now-state.wellPlacedTick) < l.config.PlacementDelay {
		return
	}
	// Writes stop until the successor has the whole log, so it must not lag.
	successor := l.chooseSuccessor()
	if successor == nil || !successor.isBetterPlaced(state.quorumRoundTrip) || l.replica.getProgress(successor.id).Match < l.leading.resumeIndexes[1] {
		return
	}
	l.config.Logger.Info("handing over to a voter with a shorter quorum round trip", "successor", successor.key.ShortString(),
		"quorum_round_trip", state.quorumRoundTrip, "successor_quorum_round_trip", successor.quorumRoundTrip)
	state.pinnedTerm = l.replica.state.Term
	l.startHandover(&handover{target: successor.key, result: make(chan error, 1)})
}

func (l *loop) measureQuorumRoundTrip() time.Duration {
	roundTrips := []time.Duration{0} // to itself
	for _, p := range l.peerList {
		if status, _ := l.config.Transport.GetPeer(p.key); !p.isLearner && status.IsResponsive && status.BaseRTT > 0 {
			roundTrips = append(roundTrips, status.BaseRTT)
		}
	}
	if len(roundTrips) < l.getQuorum() {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[l.getQuorum()-1]
}

func (p *peer) isBetterPlaced(quorumRoundTrip time.Duration) bool {
	return p.quorumRoundTrip > 0 && quorumRoundTrip-p.quorumRoundTrip >= max(minPlacementGain, quorumRoundTrip/100*minPlacementGainPercent)
}

// countBetterPlaced counts the possible successors that improve on quorumRoundTrip.
func (l *loop) countBetterPlaced(quorumRoundTrip time.Duration) int {
	return l.countVoters(func(p *peer) bool { return l.canSucceed(p) && p.isBetterPlaced(quorumRoundTrip) })
}
