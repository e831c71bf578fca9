package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// An upstream of costRelayed or more is a last resort: it is tried after
	// lastResortDelay, or up to maxLastResortDelay while better ones are merely full.
	lastResortDelay    = 2 * time.Second
	maxLastResortDelay = 8 * time.Second

	wrongClusterDelay = 3 * time.Second

	// A follower that a current upstream has refused as full for overflowDelay asks it to exceed its limit.
	overflowDelay = maxLastResortDelay + 2*time.Second

	maxImprovementJoins = 5
)

// previousUpstream describes the subscription that a node has lost.
// Returning to that upstream keeps the tree's shape through a reconnection.
type previousUpstream struct {
	key      identity.Key
	cost     int
	isSilent bool
	// isFailing means that several subscriptions in a row ended at once, so the others are asked first.
	isFailing bool
}

// findUpstream searches until it succeeds or ctx ends. previous may be nil.
func (r *receiver) findUpstream(ctx context.Context, previous *previousUpstream) (*attachment, error) {
	candidates, now := newCandidateSet(r, identity.Key{}), time.Now()
	policy := &attachPolicy{candidateSet: candidates, startTime: now, lastResortTime: now.Add(lastResortDelay)}
	policy.fallback.share = r.fleetShare
	policy.fallback.restart(now)
	if previous != nil {
		first := &candidate{key: previous.key, cost: previous.cost, isPrevious: true, isSuspect: previous.isSilent}
		if previous.isFailing {
			first.isPrevious, first.round = false, 1
		} else {
			policy.previous = first
		}
		candidates.insertCandidate(first)
	}
	return runSearch(ctx, candidates, policy)
}

// attachPolicy is the searchPolicy of a node that has no upstream.
type attachPolicy struct {
	*candidateSet
	previous          *candidate // nil unless the node should return to it
	startTime         time.Time
	lastResortTime    time.Time // when the limit rises to maxCost
	networkChangeTime time.Time
	fallback          fallbackGate
}

func (*attachPolicy) isImprovement() bool { return false }

// isGated reports whether c may only be probed. A node that already was on c returns to it at once.
func (p *attachPolicy) isGated(c *candidate, now time.Time) bool {
	return c != p.previous && !c.isOnLAN && !p.fallback.isOpen(now) && p.receiver.isFallback(c.key)
}

func (p *attachPolicy) refresh(now time.Time) {
	p.fallback.observePeers(p.receiver.transport, p.roster.members, now)
}

func (p *attachPolicy) isEligible(c *candidate, _ int) bool {
	now := time.Now()
	return !p.isGated(c, now) || p.fallback.isProbeDue(now)
}

func (p *attachPolicy) handleAttempt(c *candidate, now time.Time) {
	if p.isGated(c, now) {
		p.fallback.recordProbe(now)
	}
}

func (p *attachPolicy) getLimit(c *candidate, now time.Time) int {
	if p.isGated(c, now) {
		return costFallback - 1
	}
	// The quorum may depend on a voter.
	if p.receiver.role == membership.RoleVoter || !now.Before(p.lastResortTime) {
		return maxCost
	}
	return costRelayed - 1
}

func (p *attachPolicy) handleFailure(c *candidate) error {
	var reason refusalReason
	if refused, isRefusal := errors.AsType[*refusal](c.err); isRefusal {
		reason = refused.reason
	}
	if reason != refusedCost {
		p.receiver.reportError(fmt.Errorf("subscribe to %s: %w", c.key.ShortString(), c.err))
	}
	now := time.Now()
	if reason != 0 {
		p.fallback.recordAnswer(now)
	}
	// Stale nodes name no vacancies, so a stale upstream's refusal does not show that the tree has none.
	if reason != refusedFull || c.cost >= costStale {
		c.fullTime = time.Time{}
	} else if c.fullTime.IsZero() {
		c.fullTime = now
	}
	canPostponeLastResort := now.Before(p.lastResortTime) && now.Sub(p.startTime) < maxLastResortDelay-lastResortDelay
	if c == p.previous && reason == 0 {
		// If this node is the one that is offline, a pending dial is the quickest way back.
		c.isPrevious, c.isSuspect = true, true
	}
	switch {
	case errors.Is(c.err, transport.ErrNotMember) && !p.isFollower(c.key):
		// A removed follower never receives its removal, so its children must get it elsewhere.
		p.receiver.suspendChildren()
	case reason == refusedFull && canPostponeLastResort:
		p.lastResortTime = now.Add(lastResortDelay)
	case reason == refusedResume:
		// The attempts go to the candidates that may still have the log, which c never regains.
		c.retryTime = p.receiver.resumeDeadline.recordRefusal(p.receiver.replica.store)
	}
	return p.checkCluster()
}

// handleNetworkChange postpones the last resort, unless changes keep coming.
func (p *attachPolicy) handleNetworkChange() {
	if now := time.Now(); now.Sub(p.networkChangeTime) > maxLastResortDelay {
		p.networkChangeTime, p.lastResortTime = now, now.Add(lastResortDelay)
		p.fallback.restart(now)
	}
}

// checkCluster fails once most voters say that they belong to another cluster,
// as after a restore. Otherwise this node's watches would wait forever.
func (p *attachPolicy) checkCluster() error {
	if p.receiver.role == membership.RoleVoter || p.roster.members == nil || time.Since(p.startTime) < wrongClusterDelay {
		return nil
	}
	count := 0
	for _, c := range p.candidates {
		if !errors.Is(c.err, transport.ErrWrongCluster) || p.isFollower(c.key) {
			continue
		}
		count++
		if 2*count > p.roster.total.voterCount {
			return fmt.Errorf("most voters, or all relays, have another cluster_id (%w); "+
				"if the cluster was restored, set the new one: %w", c.err, ErrDiverged)
		}
	}
	return nil
}

// findBetterUpstream makes a few attempts to join an upstream that costs at most limit.
func (r *receiver) findBetterUpstream(ctx context.Context, current identity.Key, limit int) (*attachment, error) {
	return runSearch(ctx, newCandidateSet(r, current), improvementPolicy{receiver: r, limit: limit})
}

// improvementPolicy is the searchPolicy of a node whose subscription is running.
type improvementPolicy struct {
	receiver *receiver
	limit    int
}

func (improvementPolicy) isImprovement() bool                  { return true }
func (p improvementPolicy) getLimit(*candidate, time.Time) int { return p.limit }
func (improvementPolicy) refresh(time.Time)                    {}
func (improvementPolicy) handleAttempt(*candidate, time.Time)  {}
func (improvementPolicy) handleNetworkChange()                 {}

// handleFailure keeps the staged snapshot unless the current upstream is stale, and so may never complete it.
func (p improvementPolicy) handleFailure(c *candidate) error {
	refused, isRefusal := errors.AsType[*refusal](c.err)
	if isRefusal && refused.reason == refusedResume && p.limit >= costStale-1 {
		p.receiver.resumeDeadline.recordRefusal(p.receiver.replica.store)
	}
	return nil
}

// isEligible exempts a voter from maxImprovementJoins. A quorum may depend on its
// catch-up, and unreachable or equally lagging voters must not use up the attempts.
// For the same reason a node with a stale upstream asks every voter: its whole site may be cut off.
func (p improvementPolicy) isEligible(c *candidate, joinCount int) bool {
	if p.receiver.isLimitedToFeedServers() {
		isAllowed := joinCount < maxFleetImprovementJoins && (c.isOnLAN || !p.receiver.isFallback(c.key))
		return isAllowed && c.round == 0 && c.cost <= p.limit
	}
	hasAttemptsLeft := joinCount < maxImprovementJoins || p.receiver.role == membership.RoleVoter
	if p.limit >= costStale-1 && !hasAttemptsLeft {
		member := p.receiver.getMembers().FindByKey(c.key)
		hasAttemptsLeft = member != nil && member.Role == membership.RoleVoter
	}
	return hasAttemptsLeft && c.round == 0 && c.cost <= p.limit
}
