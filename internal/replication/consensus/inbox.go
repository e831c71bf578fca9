package consensus

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// inboxCapacity is in messages. Control messages have a small fixed size, and
// Node.inboxBytes bounds the appends.
const inboxCapacity = 4096

// envelope is a received message with its authenticated sender.
type envelope struct {
	message      *core.Message
	sender       identity.Key
	senderBootID identity.BootID
	heldBytes    int64 // acquired from Node.inboxBytes
}

func (n *Node) isVoter(key identity.Key) bool {
	member := n.config.Store.Members().FindByKey(key)
	isListed := member != nil && member.Role == membership.RoleVoter
	return isListed || n.config.IsNewerVoter != nil && n.config.IsNewerVoter(key)
}

// receiveControl runs on a connection's reader, so it drops rather than waits.
func (n *Node) receiveControl(received transport.Message) {
	if !n.isVoter(received.Peer) {
		n.metrics.countEvent(core.DropWrongPeer)
		return
	}
	if core.Kind(received.Type) == core.KindAppend {
		n.metrics.countEvent(core.DropInvalid)
		return
	}
	m, err := core.DecodeMessage(received.Type, received.Payload)
	if err != nil {
		n.metrics.countEvent(core.DropInvalid)
		return
	}
	select {
	case n.inbox <- envelope{message: m, sender: received.Peer, senderBootID: received.PeerBootID}:
		n.loop.step()
	default:
		n.metrics.countEvent(dropInboxFull)
	}
}

func (n *Node) receiveStream(stream *transport.Stream) {
	defer context.AfterFunc(n.ctx, func() { stream.Close() })()
	var cache entryCache
	var leg legTimer
	gate := n.newAppendGate()
	for n.isVoter(stream.Peer()) {
		frameType, payload, err := stream.ReadFrame()
		if err != nil {
			return
		}
		m, err := core.DecodeMessage(frameType, payload)
		if err == nil {
			err = cache.restoreData(m)
		}
		if err != nil {
			n.metrics.countEvent(core.DropInvalid)
			n.config.Logger.Warn("closing the append stream of a voter", "peer", stream.Peer().ShortString(), "error", err)
			return
		}
		if delay, isMeasured := leg.measureAppend(m, time.Now()); isMeasured {
			n.metrics.appendLeg.ObserveDuration(delay)
		}
		if !gate.admitMessage(m) {
			n.metrics.countEvent(dropDiskSpace)
			continue
		}
		heldBytes := int64(min(m.CountBytes(), maxInboxBytes))
		if n.inboxBytes.Acquire(n.ctx, heldBytes) != nil {
			return
		}
		if len(m.Entries) > 0 {
			n.unwrittenBytes.Add(heldBytes)
		}
		select {
		case n.inbox <- envelope{message: m, sender: stream.Peer(), senderBootID: stream.PeerBootID(), heldBytes: heldBytes}:
		case <-n.ctx.Done():
			return
		}
		n.loop.step()
	}
}
