package feed

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	// joinStagger is how long an unanswered attempt delays the next one.
	joinStagger      = 300 * time.Millisecond
	maxJoinsInFlight = 4
	// After fastJoinCount attempts, the delay between two grows by joinDelayStep up to maxJoinDelay.
	fastJoinCount = 12
	joinDelayStep = 25 * time.Millisecond
	maxJoinDelay  = 500 * time.Millisecond
	// minRetryDelay separates two attempts at one candidate.
	minRetryDelay = 200 * time.Millisecond

	costTolerance = 3 // by which an upstream may exceed its estimate without a new ranking
)

var errNoImprovement = errors.New("no better upstream was found")

// searchPolicy is what differs between the search of a node that has no upstream and of one that has.
type searchPolicy interface {
	// refresh is called before each choice of a candidate.
	refresh(now time.Time)
	// getLimit returns the highest cost at which c is acceptable.
	getLimit(c *candidate, now time.Time) int
	// isEligible reports whether c may be asked after joinCount attempts.
	isEligible(c *candidate, joinCount int) bool
	// isImprovement reports whether a subscription is running. The search then ends once no candidate is eligible.
	isImprovement() bool
	// handleAttempt is called when c is asked.
	handleAttempt(c *candidate, now time.Time)
	// handleFailure is called after c.err is set. An error ends the search.
	handleFailure(c *candidate) error
	handleNetworkChange()
}

type joinResult struct {
	candidate  *candidate
	maxCost    int
	wasSuspect bool
	attachment *attachment
	err        error
}

// search is a best-first search for an upstream, with a few staggered attempts in flight.
type search struct {
	*candidateSet
	policy searchPolicy

	results                  chan joinResult
	joinCount, inFlightCount int
	nextJoinTime             time.Time
}

func runSearch(ctx context.Context, candidates *candidateSet, policy searchPolicy) (*attachment, error) {
	s := &search{candidateSet: candidates, policy: policy, results: make(chan joinResult)}
	ctx, cancel := context.WithCancel(ctx)
	var lanSearch sync.WaitGroup
	defer lanSearch.Wait()
	defer s.discardAttempts()
	defer cancel()
	foundOnLAN := make(chan []identity.Key)
	if s.receiver.findLANUpstreams != nil && !policy.isImprovement() {
		lanSearch.Go(func() { s.receiver.searchLAN(ctx, foundOnLAN) })
	}
	s.addListedCandidates()
	networkChanged := s.receiver.transport.NetworkChanged()
	for {
		s.addLinkedVoters()
		now := time.Now()
		policy.refresh(now)
		next := s.selectNext(now)
		if next == nil && s.inFlightCount == 0 && policy.isImprovement() {
			return nil, errNoImprovement
		}
		// Dead feed servers all rank first, and must not keep the others from being asked.
		hasCapacity := s.inFlightCount < maxJoinsInFlight+s.roster.total.serverCount && !now.Before(s.nextJoinTime) &&
			!s.receiver.isReceivingJoinReply() && !s.isFeedServerAnswering()
		if next != nil && (hasCapacity || next.isPrevious) {
			s.startAttempt(ctx, next, now)
			continue
		}
		select {
		case result := <-s.results:
			s.inFlightCount--
			if result.err == nil {
				return result.attachment, nil
			}
			if err := s.handleFailure(result); err != nil {
				return nil, err
			}
		case keys := <-foundOnLAN:
			s.promoteLANUpstreams(keys)
		case <-networkChanged:
			networkChanged = s.receiver.transport.NetworkChanged()
			s.forgetFailures()
		case <-time.After(s.getWakeDelay(now)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// getWakeDelay returns the time until an attempt may be due. That at the previous upstream ignores nextJoinTime.
func (s *search) getWakeDelay(now time.Time) time.Duration {
	delay := s.nextJoinTime.Sub(now)
	if delay <= 0 {
		delay = minRetryDelay / 2
	}
	for _, c := range s.candidates {
		if c.isPrevious && c.retryTime.After(now) {
			delay = min(delay, c.retryTime.Sub(now))
		}
	}
	return delay
}

// isFeedServerAnswering reports whether an attempt is likely to succeed. On a long link one outlasts joinStagger,
// and in a mass redial seconds, so each node would otherwise cost every feed server a handshake.
func (s *search) isFeedServerAnswering() bool {
	return slices.ContainsFunc(s.roster.members.FeedServers(), func(server *membership.Member) bool {
		c := s.byKey[server.Key]
		return c != nil && c.isInFlight && s.receiver.transport.IsDialAdvancing(c.key)
	})
}

// forgetFailures is for a node whose own link may have caused them.
func (s *search) forgetFailures() {
	s.joinCount, s.nextJoinTime = 0, time.Time{}
	s.resetRounds()
	s.policy.handleNetworkChange()
}

func (s *search) discardAttempts() {
	for range s.inFlightCount {
		if result := <-s.results; result.err == nil {
			result.attachment.close()
		}
	}
}

// selectNext returns nil if no candidate is due. One that was above the
// limit is asked again in later rounds, because its cost may have fallen. The
// leader is not, because its refusals would cost it handshakes in proportion to the fleet.
func (s *search) selectNext(now time.Time) *candidate {
	leader := s.receiver.getLeader()
	return s.selectCandidate(now, func(c *candidate) bool {
		isAvoided := c.key == leader && s.policy.getLimit(c, now) < costLeader
		return !isAvoided && s.policy.isEligible(c, s.joinCount)
	})
}

func (s *search) startAttempt(ctx context.Context, c *candidate, now time.Time) {
	s.inFlightCount++
	if !c.isSuspect {
		s.joinCount++
		s.nextJoinTime = now.Add(s.receiver.drawJoinStagger())
	}
	s.policy.handleAttempt(c, now)
	join := joinRequest{
		maxCost:     min(s.policy.getLimit(c, now), c.cost+costTolerance),
		resumeIndex: s.receiver.resumeDeadline.getResumeIndex(s.receiver.replica.store),
	}
	if !c.fullTime.IsZero() && now.Sub(c.fullTime) >= overflowDelay {
		join.maxCost = overflowMaxCost
	}
	result := joinResult{candidate: c, maxCost: join.maxCost, wasSuspect: c.isSuspect}
	c.isInFlight, c.isPrevious, c.isSuspect = true, false, false
	go func() {
		result.attachment, result.err = s.receiver.joinUpstream(ctx, c.key, join, s.policy.isImprovement())
		s.results <- result
	}()
}

func (s *search) handleFailure(result joinResult) error {
	now, c := time.Now(), result.candidate
	c.isInFlight, c.err = false, result.err
	refused, isRefusal := errors.AsType[*refusal](result.err)
	isUnderestimated := isRefusal && refused.reason == refusedCost && refused.cost > result.maxCost
	if isUnderestimated {
		c.cost = refused.cost
	}
	// A candidate that was only ranked too well keeps its round and waits for its turn.
	if !isUnderestimated || c.cost > s.policy.getLimit(c, now) {
		c.round++
		c.retryTime = now.Add(minRetryDelay)
	}
	if isRefusal {
		s.learnFromRefusal(refused)
	}
	if !result.wasSuspect {
		s.nextJoinTime = now.Add(s.receiver.drawDelayAfterFailure(s.joinCount))
	}
	return s.policy.handleFailure(c)
}

func (r *receiver) drawJoinStagger() time.Duration {
	if r.isLimitedToFeedServers() {
		return addJitter(fleetJoinStagger)
	}
	return joinStagger
}

func (r *receiver) drawDelayAfterFailure(joinCount int) time.Duration {
	if r.isLimitedToFeedServers() {
		return addJitter(min(time.Duration(joinCount)*fleetJoinDelayStep, maxFleetJoinDelay))
	}
	return addJitter(min(time.Duration(max(0, joinCount-fastJoinCount))*joinDelayStep, maxJoinDelay))
}

func (s *search) learnFromRefusal(refused *refusal) {
	if !refused.leader.IsZero() {
		s.receiver.setLeader(refused.leader)
	}
	s.receiver.learnMembers(refused.members)
	s.addListedCandidates()
	if s.receiver.role == membership.RoleFollower {
		for _, named := range refused.vacancies {
			s.promoteVacancy(named)
		}
	}
}
