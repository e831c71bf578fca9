package core

import "time"

// peerSender passes messages to the links, on the routes that the router has chosen. It owns each peer's sendState.
type peerSender struct {
	*voterGroup
	local  *localState
	host   Host
	router *router
}

// sendState is what waits to be sent to one peer.
type sendState struct {
	needsWake bool // the link has messages that should leave now
	hasQueued bool // the link has messages that can wait for the next tick

	// An acknowledgement waits for Flush, since a later one supersedes it.
	pendingAck  *Message
	lastAck     EntryID
	lastAckTick int64
	// getsSpareAcks is set if it leads, and this voter hasSpareAcks. The last one left at spareAckTime.
	getsSpareAcks bool
	spareAckTime  time.Duration
}

// send sends message to the peer message.To, or drops it.
func (s *peerSender) send(message *Message) {
	p := s.findPeer(message.To)
	if p == nil {
		return
	}
	message.From = s.self.id
	if message.Kind.isFromLeader() {
		message.StartID, message.ElectorID = s.local.replica.starts.findLast(p.id), p.electorID
	}
	switch {
	case message.Kind == KindAppend:
		s.sendAppend(p, message)
	case message.Kind == KindLaneProbe:
		s.sendData(p, message)
	case message.Kind == KindAppendResponse && !message.Flags.Has(FlagRejected):
		if p.pendingAck == nil || !getAck(p.pendingAck).isAfter(getAck(message)) {
			p.pendingAck = message
		}
	default:
		s.sendControl(p, message)
	}
}

func getAck(response *Message) EntryID { return EntryID{Term: response.Term, Index: response.Index} }

func (s *peerSender) sendData(p *peer, message *Message) {
	// While entries are in flight another append follows soon and carries the commit index.
	isCommitNotice := message.Kind == KindAppend && len(message.Entries) == 0
	canWait := isCommitNotice && message.Commit < s.local.replica.tail.getLast().Index
	p.hasQueued = true
	p.needsWake = p.needsWake || !canWait
	if !p.link.QueueData(message) {
		s.host.CountEvent(DropSendQueue)
	}
}

func (s *peerSender) sendControl(p *peer, message *Message) {
	if message.Kind.isCounted() {
		message.DiskStatus, message.StartID = s.local.diskStatus, s.local.getStartID()
	}
	if message.Kind == KindHeartbeatResponse {
		message.Flags |= selectFlag(FlagCongested, s.hasCongestedSiteLink())
	}
	if !p.link.SendControl(message) {
		s.host.CountEvent(DropSendQueue)
	}
}

func (s *peerSender) flush() {
	for _, p := range s.peers {
		if p.needsWake {
			p.needsWake, p.hasQueued = false, false
			p.link.FlushData()
		}
		response := p.pendingAck
		if response == nil || s.mustHoldAck(p) {
			continue
		}
		p.pendingAck = nil
		// Each commit notice repeats the last acknowledgement. Repeating it once
		// per heartbeat is enough to replace one that was lost.
		if getAck(response) != p.lastAck || s.now-p.lastAckTick >= heartbeatTicks {
			p.lastAck, p.lastAckTick = getAck(response), s.now
			s.sendControl(p, response)
		}
	}
}
