package core

import (
	"slices"
	"time"
)

// The leader probes each voter at the interval of its heartbeats, and each response carries the sender's slowness.
// The other voters probe their own paths only during a survey, which the leader asks for while it may hand over.
const (
	probeRoundCount = 16
	// A response is timely up to maxTimelyDelay above its path's recent round trip, and late from minLateDelay on.
	// It was retransmitted if it is late while half of its round is timely: a stall or a queue delays a whole round.
	maxTimelyDelay = 8 * time.Millisecond
	minLateDelay   = 20 * time.Millisecond
	// Loss is the prober's own once minLossyPathCount paths, or all, have had it within lossySampleCount samples.
	// Fewer paths can all lead to one other site.
	minLossyPathCount = 3
	lossySampleCount  = 8
	// lossyPathLatency is the slowness for each path with a retransmission in a period. Loss adds little to the
	// mean latency and hundreds of milliseconds to the tail, so 5% of it must weigh as much as a slow disk.
	lossyPathLatency = 100 * time.Millisecond
)

// probeRound is one probe to each voter.
type probeRound struct {
	sendTime                time.Duration
	probeCount, timelyCount int
}

type probeState struct {
	rounds    [probeRoundCount]probeRound
	nextRound int
	// surveySampleCount is for how many more samples the leader asks the others to probe.
	surveySampleCount int
}

// pathSample is what the probes to one peer have shown.
type pathSample struct {
	// The lowest round trips of the period in progress and of the one before, or 0.
	minRoundTrip, previousRoundTrip time.Duration
	// lossyCount is for how many more samples the path counts as lossy. A loss sets it to lossySampleCount.
	lossyCount int
}

// condition is what a voter last said about itself, in a probe response or with its round trips. A probe response
// takes one path, and the transport drops it if a later message overtakes it on another. Round trips take every path.
type condition struct {
	slowness, storageStall time.Duration
	tick                   int64 // 0 before the first such message
	// hasPausedShare is not set for a voter that has just started or is of version 2, which reports neither share.
	stolenShare    share
	pausedShare    share
	hasPausedShare bool
	time           time.Duration // of Config.Clock, if hasPausedShare is set
}

// addCondition writes this voter's condition to message, and returns message.
func (m *monitor) addCondition(message *Message) *Message {
	message.Hint, message.Index = uint64(m.getReportedSlowness()), uint64(m.storageStall)
	if m.isMeasured() {
		message.Commit = 1 + uint64(m.getReportedPausedShare())
		message.LogTerm = uint64(m.steal.shares.getCurrent())
	}
	return message
}

func (m *monitor) recordCondition(sender *peer, message *Message) {
	sender.condition = condition{
		slowness: decodeDuration(message.Hint), storageStall: decodeDuration(message.Index), tick: m.now,
	}
	if message.Commit != 0 && m.config.Clock != nil {
		sender.condition.time, sender.condition.stolenShare = m.config.Clock.Now(), decodeShare(message.LogTerm)
		sender.condition.pausedShare, sender.condition.hasPausedShare = decodeShare(message.Commit-1), true
	}
}

// startSurvey makes the others measure their paths for as long as the newest sample counts.
func (m *monitor) startSurvey() { m.probes.surveySampleCount = sampleCount }

func (m *monitor) tickProbes() {
	if m.raft.isLeader() && m.now%heartbeatTicks == 0 {
		m.sendProbes(selectFlag(FlagSurvey, m.probes.surveySampleCount > 0))
	}
}

// sendProbes starts a round. Voters of version 1 are never located, and so get no probe.
func (m *monitor) sendProbes(flags Flags) {
	state := &m.probes
	round := probeRound{sendTime: m.config.Clock.Now()}
	for _, p := range m.peers {
		if m.matrix.isLocated(p) {
			m.send(&Message{Kind: KindProbe, To: p.id, Sequence: uint64(round.sendTime), Flags: flags})
			round.probeCount++
		}
	}
	state.rounds[state.nextRound] = round
	state.nextRound = (state.nextRound + 1) % probeRoundCount
}

func (m *monitor) handleProbe(sender *peer, probe *Message) {
	if m.config.Clock == nil {
		return
	}
	m.send(m.addCondition(&Message{
		Kind: KindProbeResponse, To: sender.id, Sequence: probe.Sequence,
		Flags: selectFlag(FlagStalled, m.hasStalledSince(m.config.Clock.Now()-minLateDelay)),
	}))
	if probe.Flags.Has(FlagSurvey) {
		m.sendProbes(0)
	}
}

func (m *monitor) handleProbeResponse(sender *peer, response *Message) {
	if m.config.Clock == nil {
		return
	}
	m.recordCondition(sender, response)
	rounds := m.probes.rounds[:]
	sendTime := time.Duration(response.Sequence)
	index := slices.IndexFunc(rounds, func(round probeRound) bool { return round.sendTime == sendTime })
	if index < 0 || response.Flags.Has(FlagStalled) || m.hasStalledSince(sendTime) {
		return // the round trip says nothing about the path
	}
	round, path := &rounds[index], &sender.path
	roundTrip := max(m.config.Clock.Now()-sendTime, 1)
	if path.minRoundTrip == 0 || roundTrip < path.minRoundTrip {
		path.minRoundTrip = roundTrip
	}
	delay := roundTrip - path.minRoundTrip
	if path.previousRoundTrip != 0 {
		delay = max(delay, roundTrip-path.previousRoundTrip)
	}
	switch {
	case delay <= maxTimelyDelay:
		round.timelyCount++
	case delay >= minLateDelay && round.timelyCount > 0 && 2*round.timelyCount >= round.probeCount:
		path.lossyCount = lossySampleCount
	}
}

// decodeDuration limits a peer's figure, so that sums of a few do not overflow.
func decodeDuration(nanoseconds uint64) time.Duration {
	return time.Duration(min(nanoseconds, uint64(unreachable)))
}

// finishPathSamples ends the period of each path, and returns the slowness that is common to this voter's paths.
func (m *monitor) finishPathSamples() (delay, loss time.Duration) {
	var delays []time.Duration
	lossyPathCount := 0
	for _, p := range m.peers {
		path := p.path
		p.path = pathSample{previousRoundTrip: path.minRoundTrip, lossyCount: max(0, path.lossyCount-1)}
		if path.minRoundTrip == 0 {
			continue
		}
		delays = append(delays, max(0, path.minRoundTrip-2*m.matrix.getDelay(m.self, p)))
		if path.lossyCount > 0 {
			lossyPathCount++
		}
		if path.lossyCount == lossySampleCount {
			loss += lossyPathLatency
		}
	}
	if lossyPathCount < min(minLossyPathCount, len(delays)) {
		loss = 0
	}
	return findLowerMedian(delays), loss
}

// findLowerMedian sorts values, and returns the highest that more than half of them reach, or 0 if there is none.
func findLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// estimateCommonStallTicks returns for how long the storage of most other voters has recently stalled.
func (m *monitor) estimateCommonStallTicks() int64 {
	var stalls []time.Duration
	for _, p := range m.peers {
		if m.hasCondition(p, storageStallTicks) {
			stalls = append(stalls, p.condition.storageStall)
		}
	}
	return int64(findLowerMedian(stalls) / m.config.TickInterval)
}

func (m *monitor) handleRoundTrips(sender *peer, message *Message) {
	sender.location = location{roundTrips: message.RoundTrips, isPreferred: message.Flags.Has(FlagPreferred), tick: m.now}
	m.recordCondition(sender, message)
}

func (m *monitor) tickRoundTrips(isHealthy bool) {
	if m.now%roundTripsTicks != 0 || !m.raft.isRunning() || !m.raft.hasEarlyCommits() {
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
	if m.isVoter() && m.raft.isVerified() && isHealthy {
		flags := selectFlag(FlagPreferred, isPreferred)
		for _, p := range m.peers {
			m.send(m.addCondition(&Message{Kind: KindRoundTrips, To: p.id, RoundTrips: own.roundTrips, Flags: flags}))
		}
	}
	m.matrix.selectRecipients()
}
