package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A client with a gateway has no connection to a voter. Each of its links is a tunnel through the gateway, and it
// normally has only the link to the leader. See journal/carrier.md.

const (
	// gatewaySearchDelay is how long calls wait for the presumed leader before every voter is asked.
	gatewaySearchDelay = 300 * time.Millisecond
	// A tunnel through the gateway ends after one to two gatewayIdleInterval without an attempt.
	gatewayIdleInterval = 15 * time.Second
	// gatewayRefusalDuration is how long the client connects directly after its gateway has refused it.
	gatewayRefusalDuration = time.Minute
)

var (
	errNoGateway      = errors.New("this leaf has not reached a feed server yet")
	errGatewayRefusal = errors.New("the feed server does not pass on the requests of this leaf")
	errGatewayUnused  = errors.New("the stream was idle, or the feed server has changed")
)

// Gateway is the node through which a leaf reaches the voters. With the zero value it connects to them directly.
type Gateway struct {
	IsRequired bool
	// Key is zero if the node is not known yet.
	Key identity.Key
	// Leader may be zero or outdated.
	Leader identity.Key
}

// gatewayState is guarded by the mutex of the Client.
type gatewayState struct {
	current Gateway
	// streams has each link whose stream is opening or open.
	streams     map[*link]gatewayStream
	refusedKey  identity.Key
	refusalTime time.Time
	// searchDuration is how long calls have been pending without a responsive leader.
	searchDuration time.Duration
}

type gatewayStream struct {
	via   Gateway
	close context.CancelCauseFunc
}

// refreshGatewayLocked adopts the result of Config.GetGateway, and ends the streams that take another way.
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
		if stream.via.Key != latest.Key {
			stream.close(errGatewayUnused)
		}
	}
}

// tickGatewayLocked runs on each tick, which advances the clock by step.
func (c *Client) tickGatewayLocked(step time.Duration) {
	c.refreshGatewayLocked()
	state := &c.gateway
	if !state.current.IsRequired || !c.awaitsLeaderLocked() {
		state.searchDuration = 0
		return
	}
	state.searchDuration += step
	c.discoverLocked()
}

func (c *Client) awaitsLeaderLocked() bool {
	if c.leader != nil && c.leader.isResponsive() {
		return false
	}
	return len(c.waiting) > 0 || c.leader != nil && c.leader.hasCalls()
}

// discoverThroughGatewayLocked reports whether it has done the work of discoverLocked.
func (c *Client) discoverThroughGatewayLocked() (isDone bool) {
	c.refreshGatewayLocked()
	gateway := c.gateway.current
	switch {
	case !gateway.IsRequired:
		return false
	case c.leader != nil && c.leader.isResponsive():
		return true
	case c.leader != nil:
		c.connectLocked(c.leader.key)
	}
	if c.directory.isVoter(gateway.Leader) {
		c.connectLocked(gateway.Leader)
		return c.gateway.searchDuration < gatewaySearchDelay
	}
	return false
}

// openLinkStream opens the request stream of link. If isTunnel is set, the caller must first name the node of link.
func (c *Client) openLinkStream(ctx context.Context, link *link) (stream *transport.Stream, isTunnel bool, err error) {
	c.mutex.Lock()
	via := c.gateway.streams[link].via
	c.mutex.Unlock()
	switch {
	case link.isTunnel():
		stream, err = c.openStream(ctx, link.tunnel.via.key, transport.StreamTunnel)
		return stream, true, err
	case !via.IsRequired:
		stream, err = c.openStream(ctx, link.key, transport.StreamRequest)
		return stream, false, err
	case via.Key.IsZero():
		return nil, false, errNoGateway
	}
	if stream, err = c.openStream(ctx, via.Key, transport.StreamTunnel); err == nil && stream.Version() < version.V3 {
		stream.Close()
		return nil, false, c.recordGatewayRefusal(via.Key)
	}
	return stream, true, err
}

// followGateway fixes the way of the next stream of link. The returned context ends when that stream should.
func (c *Client) followGateway(ctx context.Context, link *link) (_ context.Context, release func()) {
	if c.config.GetGateway == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refreshGatewayLocked()
	via, lastAttemptID := c.gateway.current, c.lastAttemptID
	c.gateway.streams[link] = gatewayStream{via: via, close: cancel}
	var idleTimer *time.Timer
	idleTimer = time.AfterFunc(gatewayIdleInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refreshGatewayLocked()
		isUsed := link.hasCalls() || link == c.leader && c.lastAttemptID != lastAttemptID
		if lastAttemptID = c.lastAttemptID; via.IsRequired && !isUsed {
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
