package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// An enrolment query takes the place of the hello, and opens no connection:
//
//	enrolment query ->  <- acceptance with the handler's reply, or refusal
//
// Its dialer need not be a member. It keeps its handshake slot until the reply, so admission bounds these queries.

// EnrolmentTimeout bounds the handler of an enrolment query.
const EnrolmentTimeout = 3 * time.Second

// enrolmentHandler answers the query of any key. Its error is sent to that key.
type enrolmentHandler = func(ctx context.Context, query []byte) (reply []byte, err error)

// HandleEnrolment is Handle for enrolment queries.
func (g *HandlerGroup) HandleEnrolment(handler enrolmentHandler) {
	g.transport.handshaker.enrolmentHandler.Store(new(func(ctx context.Context, query []byte) ([]byte, error) {
		if !g.enter() {
			return nil, errPeerShutdown
		}
		defer g.goroutines.Done()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.ctx, cancel)()
		return handler(ctx, query)
	}))
}

func (h *handshaker) serveEnrolmentQuery(link *link, query []byte) error {
	handler := h.enrolmentHandler.Load()
	if handler == nil {
		return writeReply(link, nil, newRefusal(ErrUnreachable, 0, "this node takes no enrolment request"))
	}
	ctx, cancel := context.WithTimeout(h.ctx, EnrolmentTimeout)
	defer cancel()
	reply, err := (*handler)(ctx, query)
	_ = link.SetWriteDeadline(time.Now().Add(handshakeTimeout))
	return writeReply(link, reply, err)
}

// QueryEnrolment sends query to the holder of key at address, and returns its handler's reply. network may be nil.
func QueryEnrolment(
	ctx context.Context, network Network, key identity.Key, address string, query []byte,
) ([]byte, error) {
	t, err := New(Config{
		PrivateKey: identity.GeneratePrivateKey(), Role: membership.RoleClient, Network: network, FollowsRotations: true,
	})
	if err != nil {
		return nil, err
	}
	defer t.Close()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+EnrolmentTimeout)
	defer cancel()
	reply, err := t.queryEnrolment(ctx, key, address, query)
	if err != nil && ctx.Err() != nil {
		return nil, ErrNoReply
	}
	return reply, err
}

func (t *Transport) queryEnrolment(
	ctx context.Context, key identity.Key, address string, query []byte,
) ([]byte, error) {
	raw, err := t.sockets.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	defer t.sockets.watchHandshake(raw)()
	link, err := t.tls.authenticate(ctx, raw, nil, key)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { link.Close() })()
	if link.getVersion() < version.V3 {
		return nil, fmt.Errorf("%w: enrolment needs version %d; upgrade that node", ErrVersion, version.V3)
	}
	if err := writeFrame(link, frameEnrolmentQuery, query); err != nil {
		return nil, err
	}
	return decodeReply(wire.NewFrameReader(link, maxHandshakeBytes).ReadFrame())
}

// GetRetryAfter returns the delay that the peer behind err has asked for, or 0.
func GetRetryAfter(err error) time.Duration { return getRetryAfter(err) }
