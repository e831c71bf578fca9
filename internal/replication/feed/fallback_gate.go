package feed

import "time"

const (
	// fallbackDelay is the time that the feed servers get once the node's own link is known to work.
	fallbackDelay = time.Second
	// The delay between two probes doubles from minProbeDelay to maxProbeDelay.
	minProbeDelay = time.Second
	maxProbeDelay = 4 * time.Second
)

// fallbackGate keeps a node whose own link is down from taking that for the loss of the feed servers. Otherwise each
// node that returns from an outage would attach to whichever voter or depot it happened to be dialing.
// Until the gate opens, the search only probes such upstreams: it asks one of them, rarely, with a cost limit that
// makes it refuse. The gate opens fallbackDelay after the first refusal from any node.
type fallbackGate struct {
	openTime   time.Time // zero until some node has answered
	probeTime  time.Time
	probeDelay time.Duration
}

func (g *fallbackGate) restart(now time.Time) {
	*g = fallbackGate{probeTime: now.Add(minProbeDelay), probeDelay: minProbeDelay}
}

func (g *fallbackGate) isOpen(now time.Time) bool {
	return !g.openTime.IsZero() && !now.Before(g.openTime)
}

func (g *fallbackGate) isProbeDue(now time.Time) bool {
	return g.openTime.IsZero() && !now.Before(g.probeTime)
}

func (g *fallbackGate) recordProbe(now time.Time) {
	g.probeTime = now.Add(g.probeDelay)
	g.probeDelay = min(2*g.probeDelay, maxProbeDelay)
}

func (g *fallbackGate) recordAnswer(now time.Time) {
	if g.openTime.IsZero() {
		g.openTime = now.Add(fallbackDelay)
	}
}
