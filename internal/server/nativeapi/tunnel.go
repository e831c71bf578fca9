package nativeapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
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
// A feed server does the same for a leaf, to any voter, if membership.List.MayBeGateway allows it. Otherwise it
// replies with an empty FrameTunnel, and the leaf connects to the voters itself.

// tunnelOpenTimeout bounds the wait for the first frame of a tunnel, and for the voter's connection to the leader.
const tunnelOpenTimeout = 5 * time.Second

// serveTunnel copies frames between a client and the leader until either stream ends. The client retries the rest.
func (s *Server) serveTunnel(ctx context.Context, entry *transport.Stream) {
	voter, err := readTunnelKey(ctx, entry)
	if err != nil || !s.admitTunnel(entry, voter) {
		return
	}
	openCtx, cancel := context.WithTimeout(ctx, tunnelOpenTimeout)
	defer cancel()
	exit, err := s.transport.OpenStream(openCtx, voter, transport.StreamTunnelExit)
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
	group.Go(func() error { return copyFrames(exit, entry) })
	group.Go(func() error { return copyFrames(entry, exit) })
	select {
	case <-ctx.Done():
	case <-exit.Draining(): // the next tunnel gets the better connection
	}
	entry.Close()
	exit.Close()
	_ = group.Wait()
}

// admitTunnel reports whether this node passes on the frames of entry to target.
func (s *Server) admitTunnel(entry *transport.Stream, target identity.Key) bool {
	members, view, self := s.backend.Members(), s.backend.GetView(), s.transport.Self()
	if member := members.FindByKey(self); member == nil || member.Role == membership.RoleVoter {
		return target == view.Leader
	}
	if view.ClusterVersion < version.V3 || !members.MayBeGateway(self, entry.Peer()) {
		_ = errors.Join(entry.WriteFrame(protocol.FrameTunnel, nil), entry.Flush()) // the leaf retries after a failure
		return false
	}
	member := members.FindByKey(target)
	return member != nil && member.Role == membership.RoleVoter
}

func copyFrames(destination, source *transport.Stream) error {
	for {
		frameType, payload, err := source.ReadFrame()
		if err != nil {
			return err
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

// serveTunnelExit serves the client that a voter or a gateway names. No other node is trusted to speak for another key.
func (s *Server) serveTunnelExit(ctx context.Context, stream *transport.Stream) {
	sender := s.backend.Members().FindByKey(stream.Peer())
	if sender == nil || sender.Role != membership.RoleVoter && !sender.FeedServer {
		return
	}
	client, err := readTunnelKey(ctx, stream)
	if err != nil || s.backend.Members().FindByKey(client) == nil {
		return
	}
	grant := gatewayGrant{backend: s.backend, client: client}
	if sender.Role != membership.RoleVoter {
		grant.gateway = sender.Key
	}
	if grant.check() == nil {
		s.transport.LimitInput(stream, client)
		s.serveRequests(ctx, stream, client, grant)
	}
}

// gatewayGrant is the right of a gateway to speak for client. It has no effect if gateway is zero.
type gatewayGrant struct {
	backend         Backend
	gateway, client identity.Key
	checkedVersion  uint64 // of the member list
}

// check precedes each request, because the member list can withdraw the right while the stream is open.
func (g *gatewayGrant) check() error {
	if g.gateway.IsZero() {
		return nil
	}
	members := g.backend.Members()
	if members.Version() != g.checkedVersion && !members.MayBeGateway(g.gateway, g.client) {
		return fmt.Errorf("node %s may not be the gateway of %s", g.gateway.ShortString(), g.client.ShortString())
	}
	g.checkedVersion = members.Version()
	return nil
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
