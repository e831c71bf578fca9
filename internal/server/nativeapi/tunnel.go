package nativeapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A tunnel is a client's request stream to the leader, whose frames another voter copies without decoding them.
// The leader serves it as if the client had connected itself, so grants, shares, order and outcomes are the same.
//
//	client --StreamTunnel: leader's key, frames--> voter --StreamTunnelExit: client's key, frames--> leader

// tunnelOpenTimeout bounds the wait for the first frame of a tunnel, and for the voter's connection to the leader.
const tunnelOpenTimeout = 5 * time.Second

// serveTunnel copies frames between a client and the leader until either stream ends. The client retries the rest.
func (s *Server) serveTunnel(ctx context.Context, entry *transport.Stream) {
	leader, err := readTunnelKey(ctx, entry)
	if err == nil && leader == s.transport.Self() {
		s.serveLeaf(ctx, entry)
		return
	}
	if err != nil || leader != s.backend.GetView().Leader {
		return
	}
	openCtx, cancel := context.WithTimeout(ctx, tunnelOpenTimeout)
	defer cancel()
	exit, err := s.transport.OpenStream(openCtx, leader, transport.StreamTunnelExit)
	if err != nil {
		return
	}
	defer exit.Close()
	if exit.Version() != entry.Version() {
		return // each end would encode for the wrong reader
	}
	client := entry.Peer()
	s.transport.LimitInput(exit, client)
	if errors.Join(exit.WriteFrame(protocol.FrameTunnel, client[:]), exit.Flush()) != nil {
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.copyFrames(exit, entry) })
	group.Go(func() error { return s.copyFrames(entry, exit) })
	select {
	case <-ctx.Done():
	case <-exit.Draining(): // the next tunnel gets the better connection
	}
	entry.Close()
	exit.Close()
	_ = group.Wait()
}

// SetPauseMonitor makes s end its tunnels after a pause. It must precede the first tunnel.
func (s *Server) SetPauseMonitor(pauses *suspend.PauseMonitor) { s.pauses = pauses }

// copyFrames does not see the request IDs, so it takes each frame for an attempt with the shortest window.
func (s *Server) copyFrames(destination, source *transport.Stream) error {
	for {
		frameType, payload, err := source.ReadFrame()
		if err != nil {
			return err
		}
		if age := s.pauses.GetInputAge(); age >= protocol.MinRequestWindow/protocol.TransitDivisor {
			return fmt.Errorf("a frame of the tunnel may have waited for %v while the node was paused", age)
		}
		if err := destination.WriteFrame(frameType, payload); err != nil {
			return err
		}
		if source.Buffered() > 0 {
			continue
		}
		if err := destination.Flush(); err != nil {
			return err
		}
	}
}

// serveTunnelExit serves the client that a voter names. No other role is trusted to speak for another key.
func (s *Server) serveTunnelExit(ctx context.Context, stream *transport.Stream) {
	members := s.backend.Members()
	sender := members.FindByKey(stream.Peer())
	if sender == nil || sender.Role != membership.RoleVoter {
		return
	}
	client, err := readTunnelKey(ctx, stream)
	if err == nil && members.FindByKey(client) != nil {
		s.transport.LimitInput(stream, client)
		s.serveRequests(ctx, stream, client)
	}
}

func readTunnelKey(ctx context.Context, stream *transport.Stream) (key identity.Key, err error) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	_ = stream.SetReadDeadline(time.Now().Add(tunnelOpenTimeout))
	frameType, payload, err := stream.ReadFrame()
	if err != nil {
		return key, err
	}
	if frameType != protocol.FrameTunnel || len(payload) != len(key) {
		return key, fmt.Errorf("a tunnel starts with %d bytes of frame type %d, expected a key", len(payload), frameType)
	}
	return identity.Key(payload), stream.SetReadDeadline(time.Time{})
}
