package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport/mux"
)

// Stream is a flow-controlled sequence of frames to and from one peer, for one
// reading and one writing goroutine. It fails when its connection ends.
// Draining fires when a new stream would get a better connection; if the old
// one is being retired, the stream has drainTimeout left.
type Stream struct {
	*mux.Stream
	conn *connection
}

// Peer returns the authenticated key of the other end.
func (s *Stream) Peer() identity.Key { return s.conn.peer.id.key }

// PeerBootID returns the boot ID of the process at the other end.
func (s *Stream) PeerBootID() identity.BootID { return s.conn.peerBootID }

// IsStalled reports whether the connection has ended, or has been silent while
// a ping is overdue. It is an early and fallible sign that the peer is gone.
// A transfer within its allowance is not stalled, because another peer would have to start it again.
func (s *Stream) IsStalled() bool { return s.conn.isStalled.Load() && s.GetSlowTransferAge() > 0 }

// HasLatePings reports whether the connection delivers data while its pings are late, as they are behind a backlog.
func (s *Stream) HasLatePings() bool { return s.conn.hasLatePings.Load() }

// HasFrequentLoss reports whether the connection keeps losing packets, in either direction.
func (s *Stream) HasFrequentLoss() bool { return s.conn.session.GetStats().HasFrequentLoss }

// IsRelayed reports whether the connection passes through a relay.
func (s *Stream) IsRelayed() bool { return !s.Relay().IsZero() }

// GetRTT returns the smoothed round trip of the connection, which starts as that of its handshake.
func (s *Stream) GetRTT() time.Duration { return s.conn.session.GetStats().RTT }

// Handle sets the handler of inbound streams of one type, before or after
// Start. Each stream has its own goroutine, and is closed when handler returns.
func (t *Transport) Handle(streamType StreamType, handler func(*Stream)) {
	t.streams.handlers[streamType].Store(&handler)
}

// streamTable opens streams, and passes each inbound one to the handler of its type.
type streamTable struct {
	*endpoint
	limits      *resourceLimits
	successions *successionTracker
	serveQuery  func(*Stream)

	handlers [streamTypeCount]atomic.Pointer[func(*Stream)]
}

func (s *streamTable) getStreamOptions(streamType StreamType) mux.StreamOptions {
	info := &streamTypes[streamType]
	options := mux.StreamOptions{MaxFrameBytes: info.maxFrameBytes, WindowBytes: info.windowBytes, MaxStreams: info.maxStreams, IsPaced: info.isPaced}
	if s.hasRole(membership.RoleLeaf) {
		options.WindowBytes = min(options.WindowBytes, maxLeafWindowBytes)
	}
	return options
}

func (s *streamTable) getHandler(streamType StreamType) func(*Stream) {
	if streamType == streamQuery {
		return s.serveQuery
	}
	if streamType == streamSuccession {
		return s.successions.serveOffer
	}
	if handler := s.handlers[streamType].Load(); handler != nil {
		return *handler
	}
	return nil
}

func (s *streamTable) admitStream(conn *connection, streamType StreamType) (mux.StreamOptions, error) {
	if !streamType.isValid() || s.getHandler(streamType) == nil {
		return mux.StreamOptions{}, fmt.Errorf("%s %s does not serve %s streams", s.config.Role, s.self.ShortString(),
			streamType)
	}
	if conn.sharedPath.Load() != nil && streamTypes[streamType].lane != conn.lane {
		return mux.StreamOptions{}, fmt.Errorf("a %s stream cannot use the %s lane", streamType, conn.lane)
	}
	return s.getStreamOptions(streamType), nil
}

func (s *streamTable) serveStream(stream *Stream) {
	defer stream.Close()
	reservation, err := s.limits.admitClientStream(stream)
	if err != nil {
		s.logger.Debug("refused a stream", "peer", stream.Peer().ShortString(), "error", err)
		return
	}
	defer reservation.Release()
	if handler := s.getHandler(StreamType(stream.Type())); handler != nil {
		handler(stream)
	}
}

// OpenStream opens a stream to key, which may be Self. Without a connection it
// waits for the backoff and then for one dial, which all callers share and
// which outlives the last of them by 1 to 2 s. A peer that is busy with handshakes is retried.
func (t *Transport) OpenStream(ctx context.Context, key identity.Key, streamType StreamType) (*Stream, error) {
	if !streamType.isValid() {
		return nil, fmt.Errorf("cannot open a stream of %s", streamType)
	}
	for {
		conn, err := t.dialer.getConnection(ctx, key, streamTypes[streamType].lane, goalAny)
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", key.ShortString(), err)
		}
		if err := streamType.checkVersion(conn.version); err != nil {
			return nil, fmt.Errorf("connect to %s: %w", key.ShortString(), err)
		}
		// On an error the connection has just become unusable, and is not chosen again.
		if stream, err := t.streams.openStreamOn(conn, streamType); err == nil {
			return stream, nil
		}
	}
}

func (s *streamTable) openStreamOn(conn *connection, streamType StreamType) (*Stream, error) {
	stream, err := conn.session.OpenStream(uint8(streamType), s.getStreamOptions(streamType))
	if err != nil {
		return nil, err
	}
	return &Stream{stream, conn}, nil
}

// getLoopbackLocked returns the dialing end of an in-memory connection to self.
func (t *Transport) getLoopbackLocked() *connection {
	if t.loopback == nil || !t.loopback[0].isUsable() {
		t.loopback = nil
		outbound, inbound := net.Pipe()
		for _, carrier := range []net.Conn{outbound, inbound} {
			conn := &connection{peer: &peer{id: peerID{key: t.self}}, peerBootID: t.config.BootID}
			conn.version, conn.isOutbound = t.config.MaxVersion, carrier == outbound
			conn.session = t.newSession(conn, carrier, 0)
			t.loopback = append(t.loopback, conn)
			t.tasks.Go(func() { _ = conn.session.Run() }) // its streams report the cause
		}
	}
	return t.loopback[0]
}
