package core

import "slices"

// The leader decides here which sites count as congested, and for how long. See journal/false-congestion.md.
const (
	// settleTicks is the time for a queue to form, or to drain, after a change of route.
	settleTicks = 3 * ElectionTicks

	// Only direct appends show whether they fit again. They resume after a hold of holdFactor times the age of the
	// episode, so noise costs a short hold, and attempts on a full link become too rare to delay 1% of the writes.
	holdFactor   = 3
	minHoldTicks = settleTicks
	maxHoldTicks = 60 * settleTicks
	// An episode ends once direct appends have had no congestion for episodeEndTicks.
	episodeEndTicks = 2 * settleTicks

	// It also ends once the bytes appended in loadWindowTicks fall below reducedLoadPercent of its peak.
	loadWindowTicks    = settleTicks
	reducedLoadPercent = 70
)

// congestionEpisode spans congestion that returns with each attempt at direct appends. The zero value is no episode.
type congestionEpisode struct {
	isActive           bool
	startTick, endTick int64
	lastCongestionTick int64
	// isUplinkFull is as of the last tick, and hasFullUplink is set if that was so at any time in the episode.
	isUplinkFull, hasFullUplink bool

	windowStartTick   int64
	windowStartOffset int // the tail's end offset at windowStartTick
	peakWindowBytes   int
}

// updateCongestion runs on each tick of a leader.
func (rt *router) updateCongestion() {
	// The pings of a process without CPU are late on every link. A hold would outlast that, and leave
	// voters behind forwarders that may be slow themselves.
	if rt.monitor.samples[sampleCount-1].starvedTime >= rt.monitor.getSamplePeriod()*minStarvedPercent/100 {
		// An older episode has another cause, and the backlog of the pause needs its forwarders.
		if rt.congestion.lastCongestionTick-rt.congestion.startTick < settleTicks {
			rt.endEpisode()
		}
		return
	}
	if rt.congestion.isActive {
		rt.updateEpisode()
	}
	isUplinkFull := rt.isUplinkFull()
	isLastResort := isUplinkFull && !rt.congestion.isUplinkFull && rt.hasOnlyLocalCopiesToSave()
	for position, p := range rt.peers {
		if !isUplinkFull && !p.route.link.IsCongested {
			p.route.congestedTicks = 0
			continue
		}
		p.route.congestedTicks++
		// A brief queue on one connection is usual for TCP, and the quorum hides it. The nearest quorum has
		// the leader's whole site, so that depends on a forwarder only as a last resort.
		isUrgent := isLastResort || isUplinkFull && !isSameSite(p, rt.self)
		if isUrgent || p.route.congestedTicks > ElectionTicks {
			// Holds end one after another, so that an attempt exceeds the link by one copy at most.
			rt.recordCongestion(p, int64(position)*ElectionTicks)
		}
	}
	if episode := &rt.congestion; episode.isActive {
		episode.isUplinkFull, episode.hasFullUplink = isUplinkFull, episode.hasFullUplink || isUplinkFull
	}
}

// hasOnlyLocalCopiesToSave reports whether an uplink that was full before already has a hold for every other site.
func (rt *router) hasOnlyLocalCopiesToSave() bool {
	return rt.congestion.hasFullUplink && !slices.ContainsFunc(rt.peers, func(p *peer) bool {
		return !isSameSite(p, rt.self) && !rt.needsForwarder(p)
	})
}

func (rt *router) updateEpisode() {
	episode := &rt.congestion
	if rt.now >= episode.endTick {
		rt.endEpisode()
		return
	}
	if rt.now-episode.windowStartTick < loadWindowTicks {
		return
	}
	offset := rt.raft.getLog().getEndOffset()
	windowBytes := offset - episode.windowStartOffset
	episode.windowStartTick, episode.windowStartOffset = rt.now, offset
	episode.peakWindowBytes = max(episode.peakWindowBytes, windowBytes)
	// Congestion reduces the appended bytes by itself.
	wasCongested := rt.now-episode.lastCongestionTick <= loadWindowTicks
	if !wasCongested && 100*windowBytes < reducedLoadPercent*episode.peakWindowBytes {
		rt.endEpisode()
	}
}

func (rt *router) endEpisode() {
	rt.congestion = congestionEpisode{}
	for _, p := range rt.peers {
		p.route.congestionEndTick = 0
	}
}

func (rt *router) recordCongestion(p *peer, staggerTicks int64) {
	episode := &rt.congestion
	if !episode.isActive {
		*episode = congestionEpisode{
			isActive: true, startTick: rt.now,
			windowStartTick: rt.now, windowStartOffset: rt.raft.getLog().getEndOffset(),
		}
	}
	if rt.now >= p.route.congestionEndTick {
		rt.countEvent(EventCongestion)
		rt.config.Logger.Info("appends wait for bandwidth", "peer", p.key.ShortString())
	}
	episode.lastCongestionTick = rt.now
	holdTicks := min(max(holdFactor*(rt.now-episode.startTick), minHoldTicks), maxHoldTicks)
	p.route.congestionEndTick = rt.now + holdTicks + staggerTicks
	episode.endTick = max(episode.endTick, p.route.congestionEndTick+episodeEndTicks)
}

// isUplinkFull reports whether every link within the leader's site is congested. Those links have the
// shortest round trips, so they report a queue in the uplink first.
func (rt *router) isUplinkFull() bool {
	isLocal := func(p *peer) bool {
		// A link without appends is pinged too rarely. The other links suffice once all have shown the queue.
		isIdle := p.route.forwarder != nil && rt.congestion.hasFullUplink
		return isSameSite(p, rt.self) && rt.isResponding(p) && !isIdle
	}
	congestedCount := rt.countOtherVoters(func(p *peer) bool { return isLocal(p) && p.route.link.IsCongested })
	return congestedCount > 0 && congestedCount == rt.countOtherVoters(isLocal)
}
