package feed

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// fallbackDelay is the time that the feed servers get once the node's own link is known to work.
	fallbackDelay = time.Second
	// Without relays, the delay between two probes doubles from minProbeDelay to maxProbeDelay.
	minProbeDelay = time.Second
	maxProbeDelay = 4 * time.Second
	// With relays, probes only matter if all of those are lost too. The delay exceeds most outages of a link.
	relayedProbeDelay = 15 * time.Second
	// maxBusyDuration bounds the time for which a node waits for feed servers that refuse its handshakes.
	maxBusyDuration = 30 * time.Second
)

// fallbackGate keeps a node whose own link is down from taking that for the loss of the feed servers. Otherwise each
// node that returns from an outage would attach to whichever voter or depot it happened to be dialing.
//
// The gate opens fallbackDelay after the node has heard from a relay, or got a refusal from any node. Until then, the
// search only probes the other upstreams: it asks one of them, rarely, with a cost limit that makes it refuse.
// For most leaves of a large fleet it never opens.
type fallbackGate struct {
	share         *fleetShare
	rareProbeTime time.Time // of the next probe, if the gate never opens
	startTime     time.Time
	openTime      time.Time // zero until some node has answered
	probeTime     time.Time // of the last probe, or startTime
	probeCount    int
	busyTime      time.Time // when a feed server was first busy, or zero
	hasRelays     bool
}

func (g *fallbackGate) restart(now time.Time) {
	g.startTime, g.openTime = now, time.Time{}
	g.probeTime, g.probeCount = now, 0
	g.rareProbeTime = now.Add(g.share.drawProbeDelay())
}

func (g *fallbackGate) isOpen(now time.Time) bool {
	return !g.openTime.IsZero() && !now.Before(g.openTime) && g.share.mayFallBack()
}

func (g *fallbackGate) isProbeDue(now time.Time) bool {
	if !g.share.mayFallBack() {
		return !now.Before(g.rareProbeTime)
	}
	delay := min(minProbeDelay<<min(g.probeCount, 8), maxProbeDelay)
	if g.hasRelays {
		delay = relayedProbeDelay
	}
	return g.openTime.IsZero() && now.Sub(g.probeTime) >= delay
}

func (g *fallbackGate) recordProbe(now time.Time) {
	g.probeTime = now
	g.probeCount++
	g.rareProbeTime = now.Add(g.share.drawProbeDelay())
}

func (g *fallbackGate) recordAnswer(now time.Time) {
	if g.openTime.IsZero() {
		g.openTime = now.Add(fallbackDelay)
	}
}

// observePeers takes what the transport knows of the relays and the feed servers of members, which may be nil.
func (g *fallbackGate) observePeers(keyed *transport.Transport, members *membership.List, now time.Time) {
	if len(members.FeedServers()) == 0 {
		return
	}
	isBusy := func(server *membership.Member) bool {
		peer, _ := keyed.GetPeer(server.Key)
		return peer.IsBusy
	}
	hasAnswered := func(relay *membership.Member) bool {
		peer, _ := keyed.GetPeer(relay.Key)
		return peer.IsResponsive && peer.LastContact.After(g.startTime)
	}
	relays := members.FilterByRole(membership.RoleRelay)
	g.hasRelays = len(relays) > 0
	if slices.ContainsFunc(members.FeedServers(), isBusy) {
		if g.busyTime.IsZero() {
			g.busyTime = now
		}
		if now.Sub(g.busyTime) < maxBusyDuration { // a mass redial must not move on to the voters
			g.restart(now)
			return
		}
	}
	if slices.ContainsFunc(relays, hasAnswered) {
		g.recordAnswer(now)
	}
}
