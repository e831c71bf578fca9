package core

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// The leader can send the appends for one voter over its link to another voter of the same site, the forwarder.
// An entry cache on that link omits the duplicate data. This only changes the route of a message. Raft still tracks
// each voter, which acknowledges and receives heartbeats directly, so a forwarder can only delay, reorder, repeat or
// lose appends. route.go chooses the routes. See journal/site-forwarding.md.

// EntryCacheBytes is how much of the last entries both ends of a link keep. It covers 100 ms at 80 MB/s, the most by
// which the appends to two voters of one site should differ. It is part of the wire format.
const EntryCacheBytes = 8 << 20

// cachedRange holds the entries after startIndex and through endIndex, which a link has carried in a row with
// FlagCached. It only guides the choice of a route: the link itself sends any data that its cache lacks.
type cachedRange struct{ startIndex, endIndex uint64 }

func (c *cachedRange) addAppend(message *Message) {
	if len(message.Entries) == 0 {
		return
	}
	if message.Index != c.endIndex {
		c.startIndex = message.Index
	}
	c.endIndex = message.Index + uint64(len(message.Entries))
}

// hasCachedEntries reports whether the link to p can omit the data of the entries that it has carried after index.
func (rt *router) hasCachedEntries(p *peer, index uint64) bool {
	cached, tail := p.route.cached, rt.raft.getLog()
	endIndex := min(cached.endIndex, tail.getLast().Index) // the range may be from an earlier term
	isInRange := max(cached.startIndex, tail.getBaseIndex()) <= index && index < endIndex
	return isInRange && tail.countBytes(index, endIndex) <= EntryCacheBytes
}

// sendAppend sends message on the route to recipient.
func (s *peerSender) sendAppend(recipient *peer, message *Message) {
	route := &recipient.route
	if !route.isReplicating() && s.local.replica.raft.getProgress(recipient.id).State == tracker.StateProbe {
		s.sendProbeAppend(recipient, message)
		return
	}
	message.Flags |= selectFlag(FlagRerouted, route.isRerouted())
	if s.router.canPassThrough(route.forwarder, message) {
		message.Flags |= FlagForwarded | FlagCached
		s.sendData(route.forwarder, message)
		return
	}
	if s.router.canPassThrough(route.duplicator, message) && !message.IsCatchUp() && len(message.Entries) > 0 {
		duplicate := *message
		duplicate.Flags |= FlagForwarded | FlagCached | FlagRerouted | FlagDuplicate
		s.sendData(route.duplicator, &duplicate)
	}
	// During congestion any voter may become a forwarder, and then pass on a backlog.
	if s.router.congestion.isActive || s.router.carriesOtherAppends(recipient) {
		message.Flags |= FlagCached
		route.cached.addAppend(message)
	}
	s.sendData(recipient, message)
}

// sendProbeAppend sends probe directly and without FlagRerouted, because it needs its rejection.
func (s *peerSender) sendProbeAppend(recipient *peer, probe *Message) {
	if behind := s.router.redirectProbe(recipient, probe); behind != nil {
		s.sendControl(recipient, behind)
		return
	}
	s.sendData(recipient, probe)
}

// canPassThrough reports whether message may take the link to carrier, which may be nil.
func (rt *router) canPassThrough(carrier *peer, message *Message) bool {
	if carrier == nil || message.ElectorID != 0 { // a voter of version 1 would refuse an elector ID
		return false
	}
	// The data of a backlog would delay the carrier's own appends.
	return !message.IsCatchUp() || rt.hasCachedEntries(carrier, message.Index)
}

func (rt *router) carriesOtherAppends(p *peer) bool {
	for _, other := range rt.peers {
		if other.route.forwarder == p || other.route.duplicator == p {
			return true
		}
	}
	return false
}

// hasCongestedSiteLink reports whether this voter would be a slow forwarder. The leader cannot infer that: it
// adapts its rate to a slow quorum, and the voter behind this one then keeps up.
func (s *peerSender) hasCongestedSiteLink() bool {
	return slices.ContainsFunc(s.peers, func(p *peer) bool {
		// The leader's pongs wait in the queue of its own uplink.
		return isSameSite(p, s.self) && p.key != s.local.status.Leader && p.link.GetState().IsCongested
	})
}

// forwardAppend passes on an append that sender addressed to another voter. It does not
// wait for the local disk, and works whether or not Config.ForwardAppends is set here.
func (s *peerSender) forwardAppend(sender *peer, message *Message) {
	recipient := s.findPeer(message.To)
	if recipient == nil || message.From != sender.id {
		s.host.CountEvent(DropWrongPeer)
		return
	}
	if message.Flags.Has(FlagDuplicate) && recipient.link.GetState().IsCongested {
		return // it would arrive late, and delay this voter's acknowledgements
	}
	forwarded := *message
	forwarded.Flags &^= FlagCached
	if !recipient.link.QueueData(&forwarded) {
		s.host.CountEvent(DropSendQueue)
	}
	recipient.needsWake = true
}
