package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const joinTimeout = 5 * time.Second

// attachment is an accepted subscription that nothing has been read from yet.
type attachment struct {
	acceptance
	*link
	endJoin func()
	// hasSentStart means that the start message followed the join at once.
	hasSentStart bool
}

func (a *attachment) close() {
	a.stream.Close()
	a.endJoin()
}

// joinUpstream makes one attempt. A refusal is returned as a *refusal.
func (r *receiver) joinUpstream(
	ctx context.Context, key identity.Key, join joinRequest, isImprovement bool,
) (*attachment, error) {
	if r.conflicts.isExcluded(key, r.replica.store.Position().RaftIndex) {
		return nil, errUpstreamExcluded
	}
	deadline := time.Now().Add(joinTimeout)
	dialCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	stream, err := r.transport.OpenStream(dialCtx, key, transport.StreamFeed)
	if err != nil {
		return nil, err
	}
	a := &attachment{link: newLink(r, stream), endJoin: func() {}}
	member := r.getMembers().FindByKey(key)
	if r.role == membership.RoleFollower && (member == nil || member.Role != membership.RoleVoter) {
		a.endJoin = r.reads.beginJoin()
	}
	// Starting at once saves a round trip, but a running subscription may still install a snapshot.
	lastIndex, _ := r.replica.log.Last()
	a.hasSentStart = !isImprovement && lastIndex <= r.replica.store.Position().RaftIndex
	stopClosing := context.AfterFunc(ctx, func() { stream.Close() })
	r.joiningStreams.Store(stream, nil)
	defer r.joiningStreams.Delete(stream)
	// The reply may have the member list, so its timeout restarts while a slow link delivers it.
	a.acceptance, err = a.exchangeJoin(join, max(time.Until(deadline), heartbeatTimeout+stream.GetRTT()))
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

func (a *attachment) exchangeJoin(join joinRequest, replyTimeout time.Duration) (acceptance, error) {
	r := a.receiver
	join.role = r.role
	join.pinnedName = r.pinnedName
	join.membersVersion, join.raftIndex = getVersion(r.getMembers()), r.replica.store.Position().RaftIndex
	join.clock = r.freshness.getClock()
	if err := a.sendChunkOffer(); err != nil {
		return acceptance{}, err
	}
	if err := a.conn.WriteMessage(messageJoin, join.encode()); err != nil {
		return acceptance{}, err
	}
	if a.hasSentStart {
		_ = a.sendStart() // fails if the refusal was quick, which the read then returns
	}
	messageType, payload, err := a.conn.ReadMessage(maxDownwardBytes, replyTimeout)
	switch {
	case err != nil:
		return acceptance{}, err
	case messageType == messageAccept:
		return wire.Decode(payload, readAcceptance)
	case messageType == messageRefuse:
		return acceptance{}, decodeRefusal(payload)
	}
	return acceptance{}, newUnexpectedMessageError(messageType)
}

// isReceivingJoinReply reports whether a slow link is delivering a reply, which further attempts would only delay.
func (r *receiver) isReceivingJoinReply() bool {
	for stream := range r.joiningStreams.Range {
		if stream.(*transport.Stream).GetSlowTransferAge() < joinStagger {
			return true
		}
	}
	return false
}

func getVersion(members *membership.List) uint64 {
	if members == nil {
		return 0
	}
	return members.Version()
}
