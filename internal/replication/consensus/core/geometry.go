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

func (m *Machine) handleRoundTrips(sender *peer, message *Message) {
	sender.location = location{roundTrips: message.RoundTrips, isPreferred: message.Flags.Has(FlagPreferred), tick: m.now}
	m.recordCondition(sender, message)
}

func (m *Machine) tickGeometry() {
	if m.now%roundTripsTicks != 0 || m.mode != modeRaft || !m.replica.hasEarlyCommits() {
		return
	}
	isPreferred := m.config.LeaderSite != "" && m.config.LeaderSite == m.self.site
	own := location{isPreferred: isPreferred, tick: m.now}
	for _, p := range m.peers {
		_, base, isResponsive := p.link.GetRoundTrip()
		if isResponsive && !p.isLearner {
			own.roundTrips = append(own.roundTrips, RoundTrip{RaftID: p.id, Duration: base})
		}
	}
	m.self.location = own
	if m.isVoter() && m.isVerified() && m.isHealthy() {
		flags := selectFlag(FlagPreferred, isPreferred)
		for _, p := range m.peers {
			m.send(m.addCondition(&Message{Kind: KindRoundTrips, To: p.id, RoundTrips: own.roundTrips, Flags: flags}))
		}
	}
	m.selectRecipients()
}

func (m *Machine) isLocated(voter *peer) bool {
	return voter.location.tick != 0 && m.now-voter.location.tick <= roundTripsExpiryTicks
}

// getDelay returns the one-way delay between two voters, or unreachable.
func (m *Machine) getDelay(from, to *peer) time.Duration {
	switch {
	case !m.isLocated(from) || !m.isLocated(to):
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
func (m *Machine) getQuorumDelay(source, destination *peer) time.Duration {
	return m.getDelayOfVoters(source, destination, m.getMajority())
}

// getDelayOfVoters is getQuorumDelay for voterCount voters.
func (m *Machine) getDelayOfVoters(source, destination *peer, voterCount int) time.Duration {
	delays := make([]time.Duration, len(m.voters))
	for index, voter := range m.voters {
		delays[index] = m.getDelay(source, voter) + m.getDelay(voter, destination)
	}
	slices.Sort(delays)
	return min(delays[voterCount-1], unreachable)
}

// selectRecipients leaves out the messages that could not make a read or a commit any sooner.
// With voters placed 3/2/2 that saves 20 of the 36 announcements of an entry, and within one site all.
func (m *Machine) selectRecipients() {
	if len(m.voters) == 0 {
		return
	}
	leader := m.findPeer(m.replica.leader)
	if m.isLeader() {
		leader = m.self
	}
	readDelay := m.getQuorumDelay(m.self, m.self)
	for _, p := range m.peers {
		p.isDistant = m.isLocated(p) && 2*m.getDelay(m.self, p) > readDelay+delayTolerance
		p.skipsAnnouncements = leader != nil && !m.canHastenCommit(leader, p) && !m.isFallback(leader, p)
		p.getsSpareAcks = p == leader && m.hasSpareAcks(leader)
	}
}

// canHastenCommit reports whether this voter's announcements can let recipient commit the entries of leader sooner.
func (m *Machine) canHastenCommit(leader, recipient *peer) bool {
	learnedDelay := m.getQuorumDelay(leader, recipient)
	if learnedDelay == unreachable {
		return true // too little is known
	}
	noticeDelay := m.getQuorumDelay(leader, leader) + m.getDelay(leader, recipient)
	ownDelay := m.getDelay(leader, m.self) + m.getDelay(m.self, recipient)
	return learnedDelay+delayTolerance < noticeDelay && ownDelay <= learnedDelay+delayTolerance
}

// isFallback reports whether this voter's announcements let recipient commit much sooner while two voters stall, one
// of which is noisy. With voters placed 3/2/2, that saves the third site 12 ms while both of the leader's neighbors do.
func (m *Machine) isFallback(leader, recipient *peer) bool {
	ownDelay := m.getDelay(leader, m.self) + m.getDelay(m.self, recipient)
	isNoisyAndSooner := func(p *peer) bool {
		return p.condition.isNoisy() && m.getDelay(leader, p)+m.getDelay(p, recipient)+delayTolerance < ownDelay
	}
	if !slices.ContainsFunc(m.peers, isNoisyAndSooner) {
		return false
	}
	voterCount := min(m.getMajority()+2, len(m.voters))
	learnedDelay := m.getDelayOfVoters(leader, recipient, voterCount)
	noticeDelay := m.getDelayOfVoters(leader, leader, voterCount) + m.getDelay(leader, recipient)
	return learnedDelay+minFallbackGain <= noticeDelay && ownDelay <= learnedDelay+delayTolerance
}

// estimateWriteLatency returns the mean latency of a write under leader, for
// one client beside each voter that is up. It returns 0 if that is unknown.
func (m *Machine) estimateWriteLatency(leader *peer) time.Duration {
	var total, clientCount time.Duration
	for _, client := range m.voters {
		if !m.isLocated(client) {
			continue
		}
		latency := m.getDelay(client, leader) + m.getQuorumDelay(leader, client)
		if latency >= unreachable {
			return 0
		}
		total += latency
		clientCount++
	}
	return total / max(clientCount, 1)
}
