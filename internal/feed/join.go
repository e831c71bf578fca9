package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/fragment"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

const joinTimeout = 5 * time.Second

// attachment is an accepted subscription that nothing has been read from yet.
type attachment struct {
	acceptance
	upstream identity.Key
	stream   *transport.Stream
	conn     *fragment.Conn
	endJoin  func()
	// hasSentStart means that the start message followed the join at once.
	hasSentStart bool
}

func (a *attachment) close() {
	a.stream.Close()
	a.endJoin()
}

// joinUpstream makes one attempt. A refusal is returned as a *refusal.
func (r *receiver) joinUpstream(ctx context.Context, key identity.Key, join joinRequest, isImprovement bool) (*attachment, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	stream, err := r.transport.OpenStream(ctx, key, transport.StreamFeed)
	if err != nil {
		return nil, err
	}
	a := &attachment{upstream: key, stream: stream, conn: fragment.NewConn(stream), endJoin: func() {}}
	if upstream := r.getMembers().FindByKey(key); r.role == membership.RoleFollower && (upstream == nil || upstream.Role != membership.RoleVoter) {
		a.endJoin = r.reads.beginJoin()
	}
	// Starting at once saves a round trip, but the position must not change any more.
	lastIndex, _ := r.replica.log.Last()
	a.hasSentStart = !isImprovement && lastIndex <= r.replica.store.Position().RaftIndex
	stopClosing := context.AfterFunc(ctx, func() { stream.Close() })
	a.acceptance, err = r.exchangeJoin(a.conn, join, a.hasSentStart)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

func (r *receiver) exchangeJoin(conn *fragment.Conn, join joinRequest, sendsStart bool) (acceptance, error) {
	join.role, join.membersVersion, join.raftIndex, join.clock = r.role, getVersion(r.getMembers()), r.replica.store.Position().RaftIndex, r.freshness.getClock()
	if err := conn.WriteMessage(messageJoin, join.encode()); err != nil {
		return acceptance{}, err
	}
	if sendsStart {
		_ = r.sendStart(conn) // fails if the refusal was quick, which the read then returns
	}
	messageType, payload, err := conn.ReadMessage(maxDownwardBytes, joinTimeout)
	switch {
	case err != nil:
		return acceptance{}, err
	case messageType == messageAccept:
		return decodeMessage(payload, readAcceptance)
	case messageType != messageRefuse:
		return acceptance{}, newUnexpectedMessageError(messageType)
	}
	refused, err := decodeMessage(payload, readRefusal)
	if err != nil {
		return acceptance{}, err
	}
	return acceptance{}, refused
}

func (r *receiver) sendStart(conn *fragment.Conn) error {
	local := r.replica.store
	return conn.WriteMessage(messageStart, startRequest{local.Position(), getVersion(local.Members()), local.Filter()}.encode())
}

func getVersion(members *membership.List) uint64 {
	if members == nil {
		return 0
	}
	return members.Version()
}
