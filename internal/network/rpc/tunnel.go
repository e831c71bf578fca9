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

func (l *link) isTunnel() bool { return l.tunnel.via != nil }

func (l *link) getTunnelCost() time.Duration {
	if l.tunnel.via.view.IsLagging {
		return l.probe.roundTrip + laggingPenalty
	}
	return l.probe.roundTrip
}

// leaderPaths opens and closes clientState.tunnels, and selects the path to the leader for each call.
type leaderPaths struct {
	*clientState
	dialer          *linkDialer
	gateway         *gatewayTracker
	pinger          *pinger
	window          *writeWindow
	runStream       func(context.Context, *link)
	moveCallsLocked func(link *link, matches func(*call) bool)

	// detour, if not nil, is the tunnel that takes the calls for the leader.
	detour *link
	// holdDownEnd is when the direct link will have been responsive for directHoldDown.
	holdDownEnd time.Duration
	loss        lossState
}

// selectWriteLinkLocked returns the link for a call that must reach the leader, or nil.
func (p *leaderPaths) selectWriteLinkLocked(call *call) *link {
	p.dialer.discoverLocked()
	switch {
	case call.purpose == purposeSelection && p.hasUsableLeaderLocked():
		return p.leader
	case call.purpose == purposeSelection:
		return nil // a watch has its own stream
	case p.config.LossRemedy == LossSpread && p.isSpreadingLocked() && call.isSpreadable():
		return p.loss.takeTurn(p.loss.paths)
	case p.leader == nil && p.clock.now > call.startedAt && call.retry.lastError == nil:
		// A seed of this site would have answered within a tick, and nothing tells which of the others is one.
		for _, link := range p.links {
			syncutil.Notify(link.dial.wake)
		}
	}
	return p.connectLeaderPathLocked()
}

// connectLeaderPathLocked returns a usable path to the leader, or nil. A connection takes four round trips until its
// first view, so a new client reaches its own site long before a remote leader. Meanwhile it uses a tunnel at once.
func (p *leaderPaths) connectLeaderPathLocked() *link {
	if path := p.getLeaderPathLocked(); path != nil && path.isUsable() {
		return path
	}
	if p.leader == nil || p.detour != nil || !p.leader.isInFirstDial(p.clock.now) {
		return nil
	}
	var first *link
	for _, voter := range p.links {
		if p.canOpenTunnelLocked(voter) && (first == nil || voter.connectedAt.Before(first.connectedAt)) {
			first = voter
		}
	}
	if first == nil {
		return nil
	}
	tunnel := p.openTunnelLocked(first)
	tunnel.setState(linkLive)
	tunnel.view, tunnel.version, tunnel.probe.roundTrip = first.view, first.version, first.probe.roundTrip
	p.detour = tunnel
	return tunnel
}

// getLeaderPathLocked returns the detour or the direct link, or nil if no leader is known.
func (p *leaderPaths) getLeaderPathLocked() *link {
	if p.detour != nil {
		return p.detour
	}
	return p.leader
}

// canOpenTunnelLocked reports whether via follows the leader, which only a voter does, and carries no tunnel yet.
func (p *leaderPaths) canOpenTunnelLocked(via *link) bool {
	if via == p.leader || via == p.local || !via.isResponsive() || !p.directory.isTrusted(via.key) {
		return false
	}
	if p.gateway.current.IsRequired { // the gateway finds the path to the leader
		return false
	}
	followsLeader := via.view.Leader == p.leader.key && via.view.ClusterVersion >= version.V2
	hasTunnel := slices.ContainsFunc(p.tunnels, func(tunnel *link) bool {
		return tunnel.tunnel.via == via && p.leadsToLeaderLocked(tunnel)
	})
	return followsLeader && !hasTunnel && p.clock.now >= via.tunnelDueAt && !p.isClosed
}

func (p *leaderPaths) leadsToLeaderLocked(tunnel *link) bool {
	return p.leader != nil && tunnel.key == p.leader.key && !tunnel.tunnel.isClosed
}

func (p *leaderPaths) openTunnelLocked(via *link) *link {
	ctx, cancel := context.WithCancel(p.ctx)
	tunnel := p.newLinkLocked(p.leader.key)
	tunnel.tunnel = tunnelState{via: via, openTime: time.Now(), close: cancel}
	tunnel.setState(linkDialing)
	p.tunnels = append(p.tunnels, tunnel)
	p.goroutines.Go(func() {
		defer cancel()
		p.runStream(ctx, tunnel)
	})
	return tunnel
}

func (p *leaderPaths) removeTunnelLocked(ended *link) {
	p.tunnels = slices.DeleteFunc(p.tunnels, func(tunnel *link) bool { return tunnel == ended })
	if p.detour == ended {
		p.detour = nil
	}
	if !ended.tunnel.isClosed {
		ended.tunnel.via.tunnelDueAt = p.clock.now + tunnelRedialDelay
	}
}

// updateLocked opens, selects and closes tunnels. It runs on each tick and after each change of a link.
func (p *leaderPaths) updateLocked() {
	p.loss.paths = p.loss.paths[:0]
	if p.leader == nil || p.leader == p.local {
		p.closeIdleTunnelsLocked(func(*link) bool { return false })
		return
	}
	isDirectFailing := !p.isDirectFitLocked() && !p.leader.isInFirstDial(p.clock.now)
	if isDirectFailing {
		p.holdDownEnd = p.clock.now + directHoldDown
	}
	p.detour = p.selectDetourLocked()
	detour := p.detour
	// Every voter is tried, because the failure may cut a whole site off from the leader.
	isSearching := isDirectFailing || detour != nil && (p.clock.now < p.holdDownEnd || !detour.isResponsive())
	spreadsWrites := detour == nil && !isSearching && p.shouldSpreadLocked()
	needsTunnel := func(via *link) bool { return isSearching || spreadsWrites && p.isSpreadVoterLocked(via) }
	if !p.pending.isEmpty() {
		for _, via := range p.links {
			if needsTunnel(via) && p.canOpenTunnelLocked(via) {
				p.openTunnelLocked(via)
			}
		}
	}
	if isSearching && detour != nil {
		p.pinger.surveyLocked() // an idle direct link would fail again unnoticed
	}
	if spreadsWrites {
		p.listSpreadPathsLocked()
	}
	p.leaveFailingPathsLocked()
	p.closeIdleTunnelsLocked(needsTunnel)
}

// isDirectFitLocked reports whether nothing speaks against the direct link. On a voter that lags, the leader's replies
// may wait behind the appends that share its connection.
func (p *leaderPaths) isDirectFitLocked() bool {
	return p.leader.isResponsive() && (p.local == nil || !p.local.view.IsLagging)
}

// selectDetourLocked returns the tunnel that should replace the direct link, or nil.
func (p *leaderPaths) selectDetourLocked() *link {
	current := p.detour
	switch {
	case !p.isDirectFitLocked():
	case current == nil:
		return nil
	case p.leader.hasAnswered() && (!current.isResponsive() || p.isDirectRestoredLocked()):
		return nil
	}
	best := current
	for _, tunnel := range p.tunnels {
		if !tunnel.hasAnswered() || !p.leadsToLeaderLocked(tunnel) {
			continue
		}
		if best == nil || !best.isResponsive() || tunnel.getTunnelCost()+minTunnelGain <= best.getTunnelCost() {
			best = tunnel
		}
	}
	return best
}

// isDirectRestoredLocked reports whether the responsive direct link is as good as the detour.
func (p *leaderPaths) isDirectRestoredLocked() bool {
	detour := p.detour
	// A relay may limit the rate, which no ping shows.
	addsRelay := p.leader.stream.IsRelayed() && detour.stream != nil && !detour.stream.IsRelayed()
	return p.clock.now >= p.holdDownEnd && !addsRelay
}

// leaveFailingPathsLocked moves the calls for the leader from paths that do not respond to the one that does.
func (p *leaderPaths) leaveFailingPathsLocked() {
	selected := p.getLeaderPathLocked()
	if !selected.isResponsive() {
		return
	}
	leave := func(path *link) {
		timeout := minMoveSilence
		if path.stream == nil {
			timeout = silenceTimeout // a new client's tunnel, whose round trip is not known yet
		}
		hasFailed := !path.isResponsive() && p.clock.now-path.heardAt >= timeout
		isBehindAppends := path == p.leader && path.isResponsive() && !p.isDirectFitLocked()
		if path != selected && (hasFailed || isBehindAppends) {
			p.moveCallsLocked(path, (*call).followsLeader)
		}
	}
	leave(p.leader)
	for _, tunnel := range p.tunnels {
		leave(tunnel)
	}
}

// followsLeader reports whether call goes to the leader, and may be sent again. A second transfer would move the
// leadership a second time.
func (call *call) followsLeader() bool {
	return call.route.isLeader && call.kind != protocol.KindTransferLeader
}

func (p *leaderPaths) closeIdleTunnelsLocked(needsTunnel func(via *link) bool) {
	for _, tunnel := range p.tunnels {
		isNeeded := p.leadsToLeaderLocked(tunnel) && (tunnel == p.detour || needsTunnel(tunnel.tunnel.via))
		if !isNeeded && !tunnel.hasCalls() {
			tunnel.tunnel.isClosed = true
			tunnel.tunnel.close()
		}
	}
}
