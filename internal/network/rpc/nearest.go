package rpc

import (
	"slices"
	"time"
)

const (
	// One voter is nearer than another if its round trip is shorter by at least minRoundTripGain.
	minRoundTripGain = 2 * time.Millisecond
	// The round trips to the voters of one site differ by less than maxSiteSpread.
	maxSiteSpread   = 10 * time.Millisecond
	rankingInterval = 100 * time.Millisecond
)

// voterRanking lists the voters that are nearer than the leader.
type voterRanking struct {
	*clientState

	voters []*link // in the order of isPreferredTo
	dueAt  time.Duration
}

// listNearVotersLocked returns the voters that are nearer than the leader, or all that are connected if
// it is not. Equally near ones keep their order, so that reads and watches do not move between them.
func (r *voterRanking) listNearVotersLocked() []*link {
	if r.clock.now < r.dueAt {
		return r.voters
	}
	r.dueAt = r.clock.now + rankingInterval
	candidates := slices.Clone(r.voters)
	for _, link := range r.links { // in random order, which spreads the clients of a site over its voters
		link.roundTrip = 0
		if link != r.local && link.isConnected() && r.directory.isVoter(link.key) {
			status, _ := r.config.Transport.GetPeer(link.key)
			link.roundTrip = status.BaseRTT
		}
		if !slices.Contains(candidates, link) {
			candidates = append(candidates, link)
		}
	}
	r.voters = nil
	for _, link := range candidates {
		hasMeasuredLeader := r.leader != nil && r.leader.roundTrip > 0
		if link.roundTrip == 0 || hasMeasuredLeader && !link.isNearerThan(r.leader) {
			continue
		}
		rank := slices.IndexFunc(r.voters, link.isPreferredTo)
		if rank < 0 {
			rank = len(r.voters)
		}
		r.voters = slices.Insert(r.voters, rank, link)
	}
	return r.voters
}

func (l *link) isNearerThan(other *link) bool { return l.roundTrip+minRoundTripGain <= other.roundTrip }

// isPreferredTo prefers the voter of a site that stalls less, and otherwise the nearer one.
func (l *link) isPreferredTo(other *link) bool {
	isSameSite := (l.roundTrip - other.roundTrip).Abs() < maxSiteSpread
	switch {
	case isSameSite && other.confirmer.isLaterThan(&l.confirmer):
		return true
	case isSameSite && l.confirmer.isLaterThan(&other.confirmer):
		return false
	default:
		return l.isNearerThan(other)
	}
}

// selectNearestLocked returns a voter that is nearer than the leader and fit for read, or nil.
func (c *Client) selectNearestLocked(read *call) *link {
	if read.scope == scopeNone {
		return nil // a status or a hash describes its node, which by default is the leader
	}
	for _, voter := range c.ranking.listNearVotersLocked() {
		if !c.isCurrentLocked(voter) || voter.mayHoldAgain(read) {
			continue
		}
		if voter.isFitFor(read, c.clock.now) {
			return voter
		}
		c.probeLocked(voter, read)
	}
	return nil
}

func (call *call) isLateRead(now time.Duration) bool {
	isRead := call.purpose == purposeRequest && call.scope != scopeNone && !call.isWrite()
	return isRead && call.state == callSent && now-call.sentAt >= lateReadAge
}

// mayHoldAgain reports whether the voter is as near as the node that has held read. It is then probably
// in the same site and lags for the same reason, and a second such wait would double the delay.
func (l *link) mayHoldAgain(read *call) bool {
	held := read.retry.heldBy
	return held != nil && (l.probe.roundTrip-held.probe.roundTrip).Abs() < maxSiteSpread
}

// selectFartherLocked returns the nearest of all voters that are current and fit for read, or nil.
func (r *voterRanking) selectFartherLocked(read *call) (best *link) {
	for _, voter := range r.links {
		isCandidate := r.directory.isVoter(voter.key) && r.isCurrentLocked(voter) && voter.isFitFor(read, r.clock.now)
		if isCandidate && !voter.mayHoldAgain(read) && (best == nil || voter.probe.roundTrip < best.probe.roundTrip) {
			best = voter
		}
	}
	return best
}

// isNearLocked reports whether node is a voter that is nearer than the leader.
func (r *voterRanking) isNearLocked(node *link) bool {
	return node != r.leader && slices.Contains(r.voters, node)
}
