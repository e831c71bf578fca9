package consensus

import (
	"context"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

// inboxCapacity is in messages. Control messages have a small fixed size, and
// Node.inboxBytes bounds the appends.
const inboxCapacity = 4096

// envelope is a received message with its authenticated sender.
type envelope struct {
	*message
	sender       identity.Key
	senderBootID identity.BootID
	heldBytes    int64 // acquired from Node.inboxBytes
}

func (n *Node) isVoter(key identity.Key) bool {
	member := n.config.Store.Members().FindByKey(key)
	return member != nil && member.Role == membership.RoleVoter
}

// receiveControl runs on a connection's reader, so it drops rather than waits.
func (n *Node) receiveControl(received transport.Message) {
	if !n.isVoter(received.Peer) {
		n.metrics.countDrop(dropWrongPeer)
		return
	}
	if kind(received.Type) == kindAppend {
		n.metrics.countDrop(dropInvalid)
		return
	}
	m, err := decodeMessage(received.Type, received.Payload)
	if err != nil {
		n.metrics.countDrop(dropInvalid)
		return
	}
	select {
	case n.inbox <- envelope{message: m, sender: received.Peer, senderBootID: received.PeerBootID}:
	default:
		n.metrics.countDrop(dropInboxFull)
	}
}

func (n *Node) receiveStream(stream *transport.Stream) {
	defer context.AfterFunc(n.ctx, func() { stream.Close() })()
	var cache entryCache
	for n.isVoter(stream.Peer()) {
		frameType, payload, err := stream.ReadFrame()
		if err != nil {
			return
		}
		m, err := decodeMessage(frameType, payload)
		if err == nil {
			err = cache.restoreData(m)
		}
		if err != nil {
			n.metrics.countDrop(dropInvalid)
			n.config.Logger.Warn("closing the append stream of a voter", "peer", stream.Peer().ShortString(), "error", err)
			return
		}
		heldBytes := int64(min(m.countBytes(), maxInboxBytes))
		if n.inboxBytes.Acquire(n.ctx, heldBytes) != nil {
			return
		}
		select {
		case n.inbox <- envelope{m, stream.Peer(), stream.PeerBootID(), heldBytes}:
		case <-n.ctx.Done():
			return
		}
	}
}
