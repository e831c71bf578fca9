package rpc

import (
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// A tunnel is a link to the leader whose frames another voter passes on. It opens in one round trip, over the
// connection that the client keeps to each voter, and the leader treats it like the direct link. So a call moves
// between paths as it does between leaders: with its request ID, and with an unknown outcome until one answers.

const (
	// directHoldDown is how long the direct link must be responsive before the calls return to it.
	directHoldDown = 2 * time.Second
	// minMoveSilence lets a short pause pass. A move makes the outcome of a write unknown if it is then refused.
	minMoveSilence = 180 * time.Millisecond
	// A tunnel replaces one that works if its round trip is shorter by minTunnelGain.
	minTunnelGain = 5 * time.Millisecond
	// laggingPenalty ranks a tunnel through a lagging voter, whose links or CPU may be short, after all others.
	laggingPenalty = time.Second
	// tunnelRedialDelay spaces the attempts through one voter.
	tunnelRedialDelay = 50 * time.Millisecond
)

// tunnelState is set on a link that is a tunnel. Unlike other links, a tunnel ends with its stream.
type tunnelState struct {
	via      *link
	openTime time.Time
	close    context.CancelFunc
	isClosed bool
}

// leaderPaths are the ways to the leader besides its own link.
type leaderPaths struct {
	tunnels []*link
	// detour, if not nil, is the tunnel that takes the calls for the leader.
	detour *link
	// holdDownEnd is when the direct link will have been responsive for directHoldDown.
	holdDownEnd time.Duration
}

func (l *link) isTunnel() bool { return l.tunnel.via != nil }

func (l *link) getTunnelCost() time.Duration {
	if l.tunnel.via.view.IsLagging {
		return l.probe.roundTrip + laggingPenalty
	}
	return l.probe.roundTrip
}

// allLinksLocked visits the links to nodes and the tunnels.
func (c *Client) allLinksLocked(visit func(*link) bool) {
	for _, link := range c.links {
		if !visit(link) {
			return
		}
	}
	for _, tunnel := range c.paths.tunnels {
		if !visit(tunnel) {
			return
		}
	}
}

// selectWriteLinkLocked returns the link for a call that must reach the leader, or nil.
func (c *Client) selectWriteLinkLocked(call *call) *link {
	c.discoverLocked()
	switch {
	case call.purpose == purposeSelection && c.hasUsableLeaderLocked():
		return c.leader
	case call.purpose == purposeSelection:
		return nil // a watch has its own stream
	case c.config.LossRemedy == LossSpread && c.isSpreadingLocked() && call.isSpreadable():
		return c.loss.takeTurn(c.loss.paths)
	case c.leader == nil && c.clock.now > call.startedAt && call.retry.lastError == nil:
		// A seed of this site would have answered within a tick, and nothing tells which of the others is one.
		for _, link := range c.links {
			syncutil.Notify(link.dial.wake)
		}
	}
	return c.connectLeaderPathLocked()
}

// connectLeaderPathLocked returns a usable path to the leader, or nil. A connection takes four round trips until its
// first view, so a new client reaches its own site long before a remote leader. Meanwhile it uses a tunnel at once.
func (c *Client) connectLeaderPathLocked() *link {
	if path := c.getLeaderPathLocked(); path != nil && path.isUsable() {
		return path
	}
	if c.leader == nil || c.paths.detour != nil || !c.leader.isInFirstDial(c.clock.now) {
		return nil
	}
	var first *link
	for _, voter := range c.links {
		if c.canOpenTunnelLocked(voter) && (first == nil || voter.connectedAt.Before(first.connectedAt)) {
			first = voter
		}
	}
	if first == nil {
		return nil
	}
	tunnel := c.openTunnelLocked(first)
	tunnel.setState(linkLive)
	tunnel.view, tunnel.version, tunnel.probe.roundTrip = first.view, first.version, first.probe.roundTrip
	c.paths.detour = tunnel
	return tunnel
}

// getLeaderPathLocked returns the detour or the direct link, or nil if no leader is known.
func (c *Client) getLeaderPathLocked() *link {
	if c.paths.detour != nil {
		return c.paths.detour
	}
	return c.leader
}

// canOpenTunnelLocked reports whether via follows the leader, which only a voter does, and carries no tunnel yet.
func (c *Client) canOpenTunnelLocked(via *link) bool {
	if via == c.leader || via == c.local || !via.isResponsive() || !c.directory.isTrusted(via.key) {
		return false
	}
	if c.gateway.current.IsRequired { // the gateway finds the path to the leader
		return false
	}
	followsLeader := via.view.Leader == c.leader.key && via.view.ClusterVersion >= version.V2
	hasTunnel := slices.ContainsFunc(c.paths.tunnels, func(tunnel *link) bool {
		return tunnel.tunnel.via == via && c.leadsToLeaderLocked(tunnel)
	})
	return followsLeader && !hasTunnel && c.clock.now >= via.tunnelDueAt && !c.isClosed
}

func (c *Client) leadsToLeaderLocked(tunnel *link) bool {
	return c.leader != nil && tunnel.key == c.leader.key && !tunnel.tunnel.isClosed
}

func (c *Client) openTunnelLocked(via *link) *link {
	ctx, cancel := context.WithCancel(c.ctx)
	tunnel := c.newLinkLocked(c.leader.key)
	tunnel.tunnel = tunnelState{via: via, openTime: time.Now(), close: cancel}
	tunnel.setState(linkDialing)
	c.paths.tunnels = append(c.paths.tunnels, tunnel)
	c.goroutines.Go(func() {
		defer cancel()
		c.handleStreamEnd(tunnel, c.serveStream(ctx, tunnel))
	})
	return tunnel
}

func (c *Client) removeTunnelLocked(ended *link) {
	c.paths.tunnels = slices.DeleteFunc(c.paths.tunnels, func(tunnel *link) bool { return tunnel == ended })
	if c.paths.detour == ended {
		c.paths.detour = nil
	}
	if !ended.tunnel.isClosed {
		ended.tunnel.via.tunnelDueAt = c.clock.now + tunnelRedialDelay
	}
}

// updatePathsLocked opens, selects and closes tunnels. It runs on each tick and after each change of a link.
func (c *Client) updatePathsLocked() {
	c.loss.paths = c.loss.paths[:0]
	if c.leader == nil || c.leader == c.local {
		c.closeIdleTunnelsLocked(func(*link) bool { return false })
		return
	}
	isDirectFailing := !c.isDirectFitLocked() && !c.leader.isInFirstDial(c.clock.now)
	if isDirectFailing {
		c.paths.holdDownEnd = c.clock.now + directHoldDown
	}
	c.paths.detour = c.selectDetourLocked()
	detour := c.paths.detour
	// Every voter is tried, because the failure may cut a whole site off from the leader.
	isSearching := isDirectFailing || detour != nil && (c.clock.now < c.paths.holdDownEnd || !detour.isResponsive())
	spreadsWrites := detour == nil && !isSearching && c.shouldSpreadLocked()
	needsTunnel := func(via *link) bool { return isSearching || spreadsWrites && c.isSpreadVoterLocked(via) }
	if !c.pending.isEmpty() {
		for _, via := range c.links {
			if needsTunnel(via) && c.canOpenTunnelLocked(via) {
				c.openTunnelLocked(via)
			}
		}
	}
	if isSearching && detour != nil {
		c.surveyLocked() // an idle direct link would fail again unnoticed
	}
	if spreadsWrites {
		c.listSpreadPathsLocked()
	}
	c.leaveFailingPathsLocked()
	c.closeIdleTunnelsLocked(needsTunnel)
}

// isDirectFitLocked reports whether nothing speaks against the direct link. On a voter that lags, the leader's replies
// may wait behind the appends that share its connection.
func (c *Client) isDirectFitLocked() bool {
	return c.leader.isResponsive() && (c.local == nil || !c.local.view.IsLagging)
}

// selectDetourLocked returns the tunnel that should replace the direct link, or nil.
func (c *Client) selectDetourLocked() *link {
	current := c.paths.detour
	switch {
	case !c.isDirectFitLocked():
	case current == nil:
		return nil
	case c.leader.hasAnswered() && (!current.isResponsive() || c.isDirectRestoredLocked()):
		return nil
	}
	best := current
	for _, tunnel := range c.paths.tunnels {
		if !tunnel.hasAnswered() || !c.leadsToLeaderLocked(tunnel) {
			continue
		}
		if best == nil || !best.isResponsive() || tunnel.getTunnelCost()+minTunnelGain <= best.getTunnelCost() {
			best = tunnel
		}
	}
	return best
}

// isDirectRestoredLocked reports whether the responsive direct link is as good as the detour.
func (c *Client) isDirectRestoredLocked() bool {
	detour := c.paths.detour
	// A relay may limit the rate, which no ping shows.
	addsRelay := c.leader.stream.IsRelayed() && detour.stream != nil && !detour.stream.IsRelayed()
	return c.clock.now >= c.paths.holdDownEnd && !addsRelay
}

// leaveFailingPathsLocked moves the calls for the leader from paths that do not respond to the one that does.
func (c *Client) leaveFailingPathsLocked() {
	selected := c.getLeaderPathLocked()
	if !selected.isResponsive() {
		return
	}
	leave := func(path *link) {
		timeout := minMoveSilence
		if path.stream == nil {
			timeout = silenceTimeout // a new client's tunnel, whose round trip is not known yet
		}
		hasFailed := !path.isResponsive() && c.clock.now-path.heardAt >= timeout
		isBehindAppends := path == c.leader && path.isResponsive() && !c.isDirectFitLocked()
		if path != selected && (hasFailed || isBehindAppends) {
			c.moveCallsLocked(path, (*call).followsLeader)
		}
	}
	leave(c.leader)
	for _, tunnel := range c.paths.tunnels {
		leave(tunnel)
	}
}

// followsLeader reports whether call goes to the leader, and may be sent again. A second transfer would move the
// leadership a second time.
func (call *call) followsLeader() bool {
	return call.route.isLeader && call.kind != protocol.KindTransferLeader
}

func (c *Client) closeIdleTunnelsLocked(needsTunnel func(via *link) bool) {
	for _, tunnel := range c.paths.tunnels {
		isNeeded := c.leadsToLeaderLocked(tunnel) && (tunnel == c.paths.detour || needsTunnel(tunnel.tunnel.via))
		if !isNeeded && !tunnel.hasCalls() {
			tunnel.tunnel.isClosed = true
			tunnel.tunnel.close()
		}
	}
}
