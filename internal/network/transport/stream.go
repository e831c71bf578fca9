package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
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
	t.handlers[streamType].Store(&handler)
}

func (t *Transport) getStreamOptions(streamType StreamType) mux.StreamOptions {
	info := &streamTypes[streamType]
	options := mux.StreamOptions{MaxFrameBytes: info.maxFrameBytes, WindowBytes: info.windowBytes, MaxStreams: info.maxStreams, IsPaced: info.isPaced}
	if t.hasRole(membership.RoleLeaf) {
		options.WindowBytes = min(options.WindowBytes, maxLeafWindowBytes)
	}
	return options
}

func (t *Transport) getHandler(streamType StreamType) func(*Stream) {
	if streamType == streamQuery {
		return t.serveQuery
	}
	if streamType == streamSuccession {
		return t.successions.serveOffer
	}
	if handler := t.handlers[streamType].Load(); handler != nil {
		return *handler
	}
	return nil
}

func (t *Transport) admitStream(conn *connection, streamType StreamType) (mux.StreamOptions, error) {
	if !streamType.isValid() || t.getHandler(streamType) == nil {
		return mux.StreamOptions{}, fmt.Errorf("%s %s does not serve %s streams", t.config.Role, t.self.ShortString(), streamType)
	}
	if conn.sharedPath.Load() != nil && streamTypes[streamType].lane != conn.lane {
		return mux.StreamOptions{}, fmt.Errorf("a %s stream cannot use the %s lane", streamType, conn.lane)
	}
	return t.getStreamOptions(streamType), nil
}

func (t *Transport) serveStream(stream *Stream) {
	defer stream.Close()
	reservation, err := t.admitClientStream(stream)
	if err != nil {
		t.logger.Debug("refused a stream", "peer", stream.Peer().ShortString(), "error", err)
		return
	}
	defer reservation.Release()
	if handler := t.getHandler(StreamType(stream.Type())); handler != nil {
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
		conn, err := t.getConnection(ctx, key, streamTypes[streamType].lane, goalAny)
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", key.ShortString(), err)
		}
		if err := streamType.checkVersion(conn.version); err != nil {
			return nil, fmt.Errorf("connect to %s: %w", key.ShortString(), err)
		}
		// On an error the connection has just become unusable, and is not chosen again.
		if stream, err := t.openStreamOn(conn, streamType); err == nil {
			return stream, nil
		}
	}
}

func (t *Transport) openStreamOn(conn *connection, streamType StreamType) (*Stream, error) {
	stream, err := conn.session.OpenStream(uint8(streamType), t.getStreamOptions(streamType))
	if err != nil {
		return nil, err
	}
	return &Stream{stream, conn}, nil
}

// getConnection returns the active connection of a lane. If there is none, it dials for goal.
func (t *Transport) getConnection(ctx context.Context, key identity.Key, lane lane, goal dialGoal) (*connection, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, ErrClosed
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// A client that borrows a node's key means the node.
	if key == t.self && !t.hasRole(membership.RoleClient) {
		return t.getLoopbackLocked(), nil
	}
	peer := t.getPeerLocked(peerID{key: key})
	state := &peer.lanes[lane]
	dial := &state.dials[goal]
	for seenFailures := dial.totalFailures; ; {
		if err := t.checkDialableLocked(key); err != nil {
			return nil, err
		}
		if conn := state.selectConnection(); conn != nil && !conn.isSuspect() {
			return conn, nil
		}
		if dial.totalFailures != seenFailures && !errors.Is(dial.err, ErrBusy) {
			return nil, dial.err
		}
		var wakeTime time.Time
		if t.startDialLocked(peer, lane, goal); t.isStarted && !dial.isRunning() {
			wakeTime = dial.nextTime
		}
		if err := t.waitForChangeLocked(ctx, peer, wakeTime); err != nil {
			if peer.lastErr != nil {
				err = fmt.Errorf("%w (last error: %s)", err, peer.lastErr.Error())
			} else if addresses := t.listAddressesLocked(peer); len(addresses) > 0 && isTimeout(err) {
				err = fmt.Errorf("%w (no reply from %s)", err, addresses[0])
			}
			return nil, err
		}
	}
}

func (t *Transport) checkDialableLocked(key identity.Key) error {
	switch t.getRoleLocked(key) {
	case 0:
		return newUnknownPeerError(key)
	case membership.RoleClient:
		return fmt.Errorf("%w: key %s belongs to a client, and clients accept no connections", ErrUnreachable, key.ShortString())
	default:
		return nil
	}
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
