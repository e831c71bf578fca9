package core

import "slices"

// The leader can send the appends for one voter over its link to another voter of the same site, the forwarder.
// An entry cache on that link omits the duplicate data. This only changes the route of a message. Raft still tracks
// each voter, which acknowledges and receives heartbeats directly, so a forwarder can only delay, reorder, repeat or
// lose appends. route.go chooses the routes. See journal/site-forwarding.md.

// sendAppend sends message on the route to recipient.
func (m *Machine) sendAppend(recipient *peer, message *Message) {
	route := &recipient.route
	if !route.isReplicating() {
		if behind := m.redirectProbe(recipient, message); behind != nil {
			m.sendControl(recipient, behind)
			return
		}
	}
	message.Flags |= selectFlag(FlagRerouted, route.isRerouted())
	// A backlog would delay the forwarder's own appends. A forwarder of version 1 would refuse an elector ID.
	canForward := !message.IsCatchUp() && message.ElectorID == 0
	if route.forwarder != nil && canForward {
		message.Flags |= FlagForwarded | FlagCached
		m.sendData(route.forwarder, message)
		return
	}
	if route.duplicator != nil && canForward && len(message.Entries) > 0 {
		duplicate := *message
		duplicate.Flags |= FlagForwarded | FlagCached | FlagRerouted | FlagDuplicate
		m.sendData(route.duplicator, &duplicate)
	}
	message.Flags |= selectFlag(FlagCached, m.carriesOtherAppends(recipient))
	m.sendData(recipient, message)
}

func (m *Machine) carriesOtherAppends(p *peer) bool {
	for _, other := range m.peers {
		if other.route.forwarder == p || other.route.duplicator == p {
			return true
		}
	}
	return false
}

// hasCongestedSiteLink reports whether this voter would be a slow forwarder. The leader cannot infer that: it
// adapts its rate to a slow quorum, and the voter behind this one then keeps up.
func (m *Machine) hasCongestedSiteLink() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		return isSameSite(p, m.self) && p.link.GetState().IsCongested
	})
}

// forwardAppend passes on an append that sender addressed to another voter. It does not
// wait for the local disk, and works whether or not Config.ForwardAppends is set here.
func (m *Machine) forwardAppend(sender *peer, message *Message) {
	recipient := m.findPeer(message.To)
	if recipient == nil || message.From != sender.id {
		m.host.CountEvent(DropWrongPeer)
		return
	}
	if message.Flags.Has(FlagDuplicate) && recipient.link.GetState().IsCongested {
		return // it would arrive late, and delay this voter's acknowledgements
	}
	forwarded := *message
	forwarded.Flags &^= FlagCached
	if !recipient.link.QueueData(&forwarded) {
		m.host.CountEvent(DropSendQueue)
	}
	recipient.needsWake = true
}
