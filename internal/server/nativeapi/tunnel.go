package nativeapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A tunnel is a client's request stream to the leader, whose frames another voter copies without decoding them.
// The leader serves it as if the client had connected itself, so grants, shares, order and outcomes are the same.
//
//	client --StreamTunnel: leader's key, frames--> voter --StreamTunnelExit: client's key, frames--> leader
//
// To a leader of version 4, the voter sends the client's version after its key, if that is lower.

// tunnelOpenTimeout bounds the wait for the first frame of a tunnel, and for the voter's connection to the leader.
const tunnelOpenTimeout = 5 * time.Second

// serveTunnel copies frames between a client and the leader until either stream ends. The client retries the rest.
func (s *Server) serveTunnel(ctx context.Context, entry *transport.Stream) {
	leader, _, err := readTunnelKey(ctx, entry)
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
	client := entry.Peer()
	opening := client[:]
	switch {
	case exit.Version() >= version.V4 && entry.Version() < exit.Version():
		opening = append(opening, byte(entry.Version()))
	// The fields of version 4 depend on the cluster version, which a leader of version 3 keeps at 3.
	case exit.Version() != entry.Version() && min(exit.Version(), entry.Version()) < version.V3:
		return // each end would encode for the wrong reader
	}
	s.transport.LimitInput(exit, client)
	if errors.Join(exit.WriteFrame(protocol.FrameTunnel, opening), exit.Flush()) != nil {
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
	client, clientVersion, err := readTunnelKey(ctx, stream)
	if err == nil && members.FindByKey(client) != nil {
		s.transport.LimitInput(stream, client)
		s.serveRequests(ctx, stream, client, clientVersion)
	}
}

// readTunnelKey also returns the version of the frames that follow, which is at most that of stream.
func readTunnelKey(ctx context.Context, stream *transport.Stream) (key identity.Key, _ version.Protocol, _ error) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	_ = stream.SetReadDeadline(time.Now().Add(tunnelOpenTimeout))
	frameType, payload, err := stream.ReadFrame()
	if err != nil {
		return key, 0, err
	}
	frameVersion := stream.Version()
	if len(payload) == len(key)+1 {
		frameVersion = max(min(version.Protocol(payload[len(key)]), frameVersion), version.OldestPeer)
		payload = payload[:len(key)]
	}
	if frameType != protocol.FrameTunnel || len(payload) != len(key) {
		return key, 0, fmt.Errorf("a tunnel starts with %d bytes of frame type %d, expected a key", len(payload), frameType)
	}
	return identity.Key(payload), frameVersion, stream.SetReadDeadline(time.Time{})
}
