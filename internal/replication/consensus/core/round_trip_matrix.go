package core

import (
	"math"
	"slices"
	"time"
)

// Each voter that can commit sends its round trips to the others, so that all know the delay between any
// two. That decides who gets announcements and read requests, and who leads. No rule of safety depends on it.
const (
	roundTripsTicks = ElectionTicks
	// Round trips are used for roundTripsExpiryTicks after they arrive.
	roundTripsExpiryTicks = 2*roundTripsTicks + PollTicks
	// Paths whose delays differ by less than delayTolerance count as equally fast.
	delayTolerance = 2 * time.Millisecond
	// minFallbackGain is what an announcement must save if it helps only while two voters stall.
	minFallbackGain = 5 * time.Millisecond
	// unreachable is the delay of a path that is not known to work. Sums of a few do not overflow.
	unreachable = time.Duration(math.MaxInt64 >> 8)
)

// RoundTrip is the lowest round trip from the sender of a message to the voter RaftID.
type RoundTrip struct {
	RaftID   uint64
	Duration time.Duration
}

// location is what a voter last said about its position in the network.
type location struct {
	roundTrips []RoundTrip // to the voters that respond
	// isPreferred is set if the operator has named its site for the leadership.
	isPreferred bool
	tick        int64
}

// roundTripMatrix estimates delays from peer.location, and sets the fields of each peer that thin out its messages.
type roundTripMatrix struct {
	*voterGroup
	raft raftView
}

func (x *roundTripMatrix) isLocated(voter *peer) bool {
	return voter.location.tick != 0 && x.now-voter.location.tick <= roundTripsExpiryTicks
}

// getDelay returns the one-way delay between two voters, or unreachable.
func (x *roundTripMatrix) getDelay(from, to *peer) time.Duration {
	switch {
	case !x.isLocated(from) || !x.isLocated(to):
		return unreachable
	case from == to:
		return 0
	}
	for _, roundTrip := range from.location.roundTrips {
		if roundTrip.RaftID == to.id {
			return roundTrip.Duration / 2
		}
	}
	return unreachable
}

// getQuorumDelay returns the time from a message of source until destination has heard from a majority that got it.
func (x *roundTripMatrix) getQuorumDelay(source, destination *peer) time.Duration {
	return x.getDelayOfVoters(source, destination, x.getMajority())
}

// getDelayOfVoters is getQuorumDelay for voterCount voters.
func (x *roundTripMatrix) getDelayOfVoters(source, destination *peer, voterCount int) time.Duration {
	delays := make([]time.Duration, len(x.voters))
	for index, voter := range x.voters {
		delays[index] = x.getDelay(source, voter) + x.getDelay(voter, destination)
	}
	slices.Sort(delays)
	return min(delays[voterCount-1], unreachable)
}

// selectRecipients leaves out the messages that could not make a read or a commit any sooner.
// With voters placed 3/2/2 that saves 20 of the 36 announcements of an entry, and within one site all.
func (x *roundTripMatrix) selectRecipients() {
	if len(x.voters) == 0 {
		return
	}
	leader := x.findPeer(x.raft.getLeaderID())
	if x.raft.isLeader() {
		leader = x.self
	}
	readDelay := x.getQuorumDelay(x.self, x.self)
	for _, p := range x.peers {
		p.isDistant = x.isLocated(p) && 2*x.getDelay(x.self, p) > readDelay+delayTolerance
		p.skipsAnnouncements = leader != nil && !x.canHastenCommit(leader, p) && !x.isFallback(leader, p)
		p.getsSpareAcks = p == leader && x.hasSpareAcks(leader)
	}
}

// canHastenCommit reports whether this voter's announcements can let recipient commit the entries of leader sooner.
func (x *roundTripMatrix) canHastenCommit(leader, recipient *peer) bool {
	learnedDelay := x.getQuorumDelay(leader, recipient)
	if learnedDelay == unreachable {
		return true // too little is known
	}
	noticeDelay := x.getQuorumDelay(leader, leader) + x.getDelay(leader, recipient)
	ownDelay := x.getDelay(leader, x.self) + x.getDelay(x.self, recipient)
	return learnedDelay+delayTolerance < noticeDelay && ownDelay <= learnedDelay+delayTolerance
}

// isFallback reports whether this voter's announcements let recipient commit much sooner while two voters stall, one
// of which is noisy. With voters placed 3/2/2, that saves the third site 12 ms while both of the leader's neighbors do.
func (x *roundTripMatrix) isFallback(leader, recipient *peer) bool {
	ownDelay := x.getDelay(leader, x.self) + x.getDelay(x.self, recipient)
	isNoisyAndSooner := func(p *peer) bool {
		return p.condition.isNoisy() && x.getDelay(leader, p)+x.getDelay(p, recipient)+delayTolerance < ownDelay
	}
	if !slices.ContainsFunc(x.peers, isNoisyAndSooner) {
		return false
	}
	voterCount := min(x.getMajority()+2, len(x.voters))
	learnedDelay := x.getDelayOfVoters(leader, recipient, voterCount)
	noticeDelay := x.getDelayOfVoters(leader, leader, voterCount) + x.getDelay(leader, recipient)
	return learnedDelay+minFallbackGain <= noticeDelay && ownDelay <= learnedDelay+delayTolerance
}

// estimateWriteLatency returns the mean latency of a write under leader, for
// one client beside each voter that is up. It returns 0 if that is unknown.
func (x *roundTripMatrix) estimateWriteLatency(leader *peer) time.Duration {
	var total, clientCount time.Duration
	for _, client := range x.voters {
		if !x.isLocated(client) {
			continue
		}
		latency := x.getDelay(client, leader) + x.getQuorumDelay(leader, client)
		if latency >= unreachable {
			return 0
		}
		total += latency
		clientCount++
	}
	return total / max(clientCount, 1)
}

func (x *roundTripMatrix) measureQuorumRoundTrip() time.Duration {
	roundTrips := []time.Duration{0} // to itself
	for _, p := range x.peers {
		_, base, isResponsive := p.link.GetRoundTrip()
		if !p.isLearner && isResponsive && base > 0 {
			roundTrips = append(roundTrips, base)
		}
	}
	if len(roundTrips) < x.getMajority() {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[x.getMajority()-1]
}

// estimateLatency returns the figure by which leaders are compared, or 0 if it is unknown.
func (x *roundTripMatrix) estimateLatency(leader *peer) time.Duration {
	if !x.raft.hasEarlyCommits() {
		return leader.quorumRoundTrip // voters of version 1 report nothing else
	}
	return x.estimateWriteLatency(leader)
}

// isBetterPlaced reports whether candidate should lead instead of other.
func (x *roundTripMatrix) isBetterPlaced(candidate, other *peer) bool {
	candidateLatency, otherLatency := x.estimateLatency(candidate), x.estimateLatency(other)
	switch {
	case candidateLatency == 0:
		return false
	case otherLatency == 0 && other != x.self:
		return true // some voter does not reach it
	case candidate.location.isPreferred != other.location.isPreferred:
		return candidate.location.isPreferred
	default:
		return otherLatency-candidateLatency >= max(minPlacementGain, otherLatency/100*minPlacementGainPercent)
	}
}
