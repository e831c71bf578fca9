package feed

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Probe is a voter's subscription that copies nothing. It lets a voter of protocol version 2 compare a position.
type Probe struct {
	// RaftIndex and Members are what the other voter has applied.
	RaftIndex uint64
	Members   *membership.List

	stream      *transport.Stream
	conn        *fragment.Conn
	stopClosing func() bool
}

// OpenProbe joins voter. The end of ctx closes the result.
func OpenProbe(ctx context.Context, keyed *transport.Transport, voter identity.Key) (*Probe, error) {
	stream, err := keyed.OpenStream(ctx, voter, transport.StreamFeed)
	if err != nil {
		return nil, err
	}
	probe := &Probe{stream: stream, conn: fragment.NewConn(stream)}
	probe.stopClosing = context.AfterFunc(ctx, func() { stream.Close() })
	if err := probe.join(); err != nil {
		probe.Close()
		return nil, err
	}
	return probe, nil
}

func (p *Probe) join() error {
	// With Raft index 0, a voter that is not verified accepts too.
	join := joinRequest{role: membership.RoleVoter, maxCost: maxCost}
	if err := p.conn.WriteMessage(messageJoin, join.encode()); err != nil {
		return err
	}
	messageType, payload, err := p.conn.ReadMessage(maxDownwardBytes, joinTimeout)
	if err != nil {
		return err
	}
	if messageType != messageAccept {
		return newUnexpectedMessageError(messageType)
	}
	accepted, err := wire.Decode(payload, readAcceptance)
	p.RaftIndex, p.Members = accepted.raftIndex, accepted.members
	return err
}

// HasDiverged reports whether the other voter's history contradicts position, which must not exceed p.RaftIndex.
// A voter without a quorum reports no contradiction, and closes the stream instead. Call it once.
func (p *Probe) HasDiverged(position store.Position) (bool, error) {
	// The empty filter is not a voter's, so a snapshot offer follows the comparison, and no entries.
	if err := p.conn.WriteMessage(messageStart, startRequest{position: position}.encode()); err != nil {
		return false, err
	}
	for {
		switch messageType, _, err := p.conn.ReadMessage(maxDownwardBytes, joinTimeout); {
		case err != nil:
			return false, err
		case messageType == messageDiverged, messageType == messageSnapshotOffer:
			return messageType == messageDiverged, nil
		case messageType != messageHeartbeat:
			return false, newUnexpectedMessageError(messageType)
		}
	}
}

// Close ends the subscription.
func (p *Probe) Close() {
	p.stopClosing()
	p.stream.Close()
}
