package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A gateway names itself as the leader in its views, and passes each attempt on with Client.PassOn. So its client
// has one link, and sees no election. See journal/large-fleet.md.

const (
	// A stream of a client with a gateway ends after one to two gatewayIdleInterval without an attempt.
	gatewayIdleInterval = 15 * time.Second
	// gatewayRefusalDuration is how long the client connects directly after its gateway has refused it.
	gatewayRefusalDuration = time.Minute
)

var (
	errGatewayRefusal = errors.New("the feed server does not pass on the requests of this leaf")
	errGatewayUnused  = errors.New("the stream was idle, or the feed server has changed")
)

// Gateway is the node through which a leaf reaches the leader. With the zero value it connects to the voters.
type Gateway struct {
	IsRequired bool
	// Key is zero if the node is not known yet.
	Key identity.Key
}

type gatewayStream struct {
	gateway Gateway // at the start of the stream
	close   context.CancelCauseFunc
}

// gatewayTracker follows Config.GetGateway, and ends the streams that a change of the gateway outdates.
type gatewayTracker struct {
	*clientState

	current Gateway
	// streams has each link whose stream is opening or open.
	streams     map[*link]gatewayStream
	refusedKey  identity.Key
	refusalTime time.Time
	// clusterTime is that of the last refusal from protocol.RequestID.CheckAttemptAge.
	clusterTime time.Duration
}

// mayNameLeader reports whether the view of node counts for the choice of the leader.
func (g *gatewayTracker) mayNameLeader(node identity.Key) bool {
	return !g.current.IsRequired || node == g.current.Key
}

// isGateway reports whether the node of link serves its stream as a gateway.
func (g *gatewayTracker) isGateway(link *link) bool { return g.streams[link].gateway.Key == link.key }

// getSentAfter returns the RequestID.SentAfter of an attempt of write on link. A session needs none, because the
// cluster refuses one that it has forgotten.
func (g *gatewayTracker) getSentAfter(write *call, link *link) time.Duration {
	if write.effect != effectOnce || write.id.Name == "" || !g.isGateway(link) && !g.mayOutlastWindow(write) {
		return write.id.SentAfter // that of another client, for purposePassOn
	}
	if min(link.version, link.view.ClusterVersion) < version.V4 { // the gateway or the leader may lack the field
		return 0
	}
	return max(g.clusterTime, time.Nanosecond)
}

// refreshLocked adopts the result of Config.GetGateway, and ends the streams from before a change.
func (g *gatewayTracker) refreshLocked() {
	if g.config.GetGateway == nil {
		return
	}
	latest := g.config.GetGateway()
	if latest.Key == g.refusedKey && time.Since(g.refusalTime) < gatewayRefusalDuration {
		latest = Gateway{}
	}
	g.current = latest
	for _, stream := range g.streams {
		if stream.gateway != latest {
			stream.close(errGatewayUnused)
		}
	}
}

// selectVoterBesideGatewayLocked serves the rare read that only a voter can. It may return nil.
func (c *Client) selectVoterBesideGatewayLocked(read *call) *link {
	var usable *link
	for _, key := range c.directory.voters {
		if voter := c.dialer.connectLocked(key); voter.isUsable() {
			usable = voter
		}
	}
	if current := c.ranking.selectFartherLocked(read); current != nil {
		return current
	}
	return usable
}

// openLinkStream opens the request stream of link. If isTunnel is set, the caller must first name the node of link.
func (g *gatewayTracker) openLinkStream(
	ctx context.Context, link *link,
) (stream *transport.Stream, isTunnel bool, err error) {
	g.mutex.Lock()
	isGateway := g.isGateway(link)
	g.mutex.Unlock()
	switch {
	case link.isTunnel():
		stream, err = g.openStream(ctx, link.tunnel.via.key, transport.StreamTunnel)
		return stream, true, err
	case !isGateway:
		stream, err = g.openStream(ctx, link.key, transport.StreamRequest)
		return stream, false, err
	}
	if stream, err = g.openStream(ctx, link.key, transport.StreamTunnel); err == nil && stream.Version() < version.V3 {
		stream.Close()
		return nil, false, g.recordRefusal(link.key)
	}
	return stream, true, err
}

// follow precedes each stream of link. The returned context ends when that stream should.
func (g *gatewayTracker) follow(ctx context.Context, link *link) (_ context.Context, release func()) {
	if g.config.GetGateway == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refreshLocked()
	gateway, lastAttemptID := g.current, g.lastAttemptID
	g.streams[link] = gatewayStream{gateway: gateway, close: cancel}
	var idleTimer *time.Timer
	idleTimer = time.AfterFunc(gatewayIdleInterval, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.refreshLocked()
		isUsed := link.hasCalls() || link == g.leader && g.lastAttemptID != lastAttemptID
		if lastAttemptID = g.lastAttemptID; gateway.IsRequired && !isUsed {
			cancel(errGatewayUnused)
		}
		if ctx.Err() == nil {
			idleTimer.Reset(gatewayIdleInterval)
		}
	})
	return ctx, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		cancel(nil)
		idleTimer.Stop()
		delete(g.streams, link)
	}
}

func (g *gatewayTracker) recordRefusal(key identity.Key) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusedKey, g.refusalTime = key, time.Now()
	return errGatewayRefusal
}
