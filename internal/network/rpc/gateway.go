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

// gatewayState is guarded by the mutex of the Client.
type gatewayState struct {
	current Gateway
	// streams has each link whose stream is opening or open.
	streams     map[*link]gatewayStream
	refusedKey  identity.Key
	refusalTime time.Time
}

type gatewayStream struct {
	gateway Gateway // at the start of the stream
	close   context.CancelCauseFunc
}

// mayNameLeader reports whether the view of node counts for the choice of the leader.
func (s *gatewayState) mayNameLeader(node identity.Key) bool {
	return !s.current.IsRequired || node == s.current.Key
}

// refreshGatewayLocked adopts the result of Config.GetGateway, and ends the streams from before a change.
func (c *Client) refreshGatewayLocked() {
	if c.config.GetGateway == nil {
		return
	}
	state, latest := &c.gateway, c.config.GetGateway()
	if latest.Key == state.refusedKey && time.Since(state.refusalTime) < gatewayRefusalDuration {
		latest = Gateway{}
	}
	state.current = latest
	for _, stream := range state.streams {
		if stream.gateway != latest {
			stream.close(errGatewayUnused)
		}
	}
}

// excludeHeldAttemptLocked precedes each attempt of write. A paused gateway may still hold an earlier attempt, and pass
// it on after the cluster has forgotten the request ID. So the retry takes a higher epoch, which excludes that attempt.
func (c *Client) excludeHeldAttemptLocked(write *call) {
	mayBeHeld := c.config.GetGateway != nil && write.retry.isUnknown
	if mayBeHeld && write.id.Name != "" && write.id.Fence == c.fence.current {
		c.fence.raise()
	}
}

// discoverGatewayLocked reports whether the client needs no other node than its gateway.
func (c *Client) discoverGatewayLocked() (isDone bool) {
	c.refreshGatewayLocked()
	if key := c.gateway.current.Key; !key.IsZero() {
		c.connectLocked(key)
	}
	return c.gateway.current.IsRequired
}

// selectVoterBesideGatewayLocked serves the rare read that only a voter can. It may return nil.
func (c *Client) selectVoterBesideGatewayLocked(read *call) *link {
	var usable *link
	for _, key := range c.directory.voters {
		if voter := c.connectLocked(key); voter.isUsable() {
			usable = voter
		}
	}
	if current := c.selectFartherLocked(read); current != nil {
		return current
	}
	return usable
}

// openLinkStream opens the request stream of link. If isTunnel is set, the caller must first name the node of link.
func (c *Client) openLinkStream(ctx context.Context, link *link) (stream *transport.Stream, isTunnel bool, err error) {
	c.mutex.Lock()
	isGateway := c.gateway.streams[link].gateway.Key == link.key
	c.mutex.Unlock()
	switch {
	case link.isTunnel():
		stream, err = c.openStream(ctx, link.tunnel.via.key, transport.StreamTunnel)
		return stream, true, err
	case !isGateway:
		stream, err = c.openStream(ctx, link.key, transport.StreamRequest)
		return stream, false, err
	}
	if stream, err = c.openStream(ctx, link.key, transport.StreamTunnel); err == nil && stream.Version() < version.V3 {
		stream.Close()
		return nil, false, c.recordGatewayRefusal(link.key)
	}
	return stream, true, err
}

// followGateway precedes each stream of link. The returned context ends when that stream should.
func (c *Client) followGateway(ctx context.Context, link *link) (_ context.Context, release func()) {
	if c.config.GetGateway == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshGatewayLocked()
	gateway, lastAttemptID := c.gateway.current, c.lastAttemptID
	c.gateway.streams[link] = gatewayStream{gateway: gateway, close: cancel}
	var idleTimer *time.Timer
	idleTimer = time.AfterFunc(gatewayIdleInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refreshGatewayLocked()
		isUsed := link.hasCalls() || link == c.leader && c.lastAttemptID != lastAttemptID
		if lastAttemptID = c.lastAttemptID; gateway.IsRequired && !isUsed {
			cancel(errGatewayUnused)
		}
		if ctx.Err() == nil {
			idleTimer.Reset(gatewayIdleInterval)
		}
	})
	return ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		cancel(nil)
		idleTimer.Stop()
		delete(c.gateway.streams, link)
	}
}

func (c *Client) recordGatewayRefusal(key identity.Key) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gateway.refusedKey, c.gateway.refusalTime = key, time.Now()
	return errGatewayRefusal
}
