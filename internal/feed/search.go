package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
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

	// An upstream of costRelayed or more is a last resort: it is tried after
	// lastResortDelay, or up to maxLastResortDelay while better ones are merely full.
	lastResortDelay    = 2 * time.Second
	maxLastResortDelay = 8 * time.Second

	// A child looks for an upstream that can resume its snapshot for minResumeDelay,
	// plus the time to receive the staged bytes again at resumeBytesPerSecond.
	minResumeDelay       = 5 * time.Second
	maxResumeDelay       = time.Minute
	resumeBytesPerSecond = 10e6

	wrongClusterDelay = 3 * time.Second

	maxImprovementJoins = 5
	followersPerRound   = 3
	assumedDepth        = 2 // of a follower that is known only from the member list
	costTolerance       = 3 // by which an upstream may exceed its estimate without a new ranking
)

var errNoImprovement = errors.New("no better upstream was found")

type candidate struct {
	key  identity.Key
	cost int // an estimate, until the candidate refuses because of it
	// round orders the attempts: every candidate of one round precedes the next.
	round      int
	retryTime  time.Time
	isInFlight bool
	// isSuspect means that the next candidate should not wait for this one.
	isSuspect bool
	err       error // of the latest attempt
}

type joinResult struct {
	candidate  *candidate
	maxCost    int
	attachment *attachment
	err        error
}

// search is a best-first search for an upstream. It starts from a random sample
// of the member list, and follows the vacancies that refusals name.
type search struct {
	receiver   *receiver
	members    *membership.List
	candidates []*candidate
	byKey      map[identity.Key]*candidate
	excluded   identity.Key

	limit          int       // the highest acceptable cost
	lastResortTime time.Time // when limit rises to maxCost; zero for an improvement
	startTime      time.Time
	resumeDeadline time.Time // when the staged snapshot is given up; zero before the first refusedResume
}

// findUpstream searches until it succeeds or ctx ends. It tries previous first, unless that is nil.
func (r *receiver) findUpstream(ctx context.Context, previous *candidate) (*attachment, error) {
	s := &search{receiver: r, limit: costRelayed - 1, startTime: time.Now(), lastResortTime: time.Now().Add(lastResortDelay)}
	if r.role == membership.RoleVoter {
		s.limit = maxCost // the quorum may depend on this voter
	}
	if previous != nil {
		s.candidates = append(s.candidates, previous)
	}
	return s.run(ctx)
}

// findBetterUpstream makes a few attempts to join an upstream that costs at most limit.
func (r *receiver) findBetterUpstream(ctx context.Context, current identity.Key, limit int) (*attachment, error) {
	return (&search{receiver: r, excluded: current, limit: limit}).run(ctx)
}

func (s *search) isImprovement() bool { return s.lastResortTime.IsZero() }

// hasReachedJoinLimit exempts a voter. A quorum may depend on its catch-up, and
// unreachable or equally lagging voters must not use up the attempts.
func (s *search) hasReachedJoinLimit(joinCount int) bool {
	return joinCount >= maxImprovementJoins && s.receiver.role != membership.RoleVoter
}

func (s *search) run(ctx context.Context) (*attachment, error) {
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan joinResult)
	inFlightCount, joinCount := 0, 0
	defer func() {
		cancel()
		for range inFlightCount {
			if result := <-results; result.err == nil {
				result.attachment.close()
			}
		}
	}()
	s.indexCandidates()
	s.addListedCandidates()
	var nextJoinTime time.Time
	for {
		now := time.Now()
		if !s.isImprovement() && !now.Before(s.lastResortTime) {
			s.limit = maxCost
		}
		next := s.selectCandidate(now)
		if s.isImprovement() && (next == nil || s.hasReachedJoinLimit(joinCount)) {
			if next = nil; inFlightCount == 0 {
				return nil, errNoImprovement
			}
		}
		if next != nil && inFlightCount < maxJoinsInFlight && !now.Before(nextJoinTime) {
			next.isInFlight = true
			inFlightCount++
			joinCount++
			result := joinResult{candidate: next, maxCost: min(s.limit, next.cost+costTolerance)}
			join, isImprovement := joinRequest{maxCost: result.maxCost, resumeIndex: s.getResumeIndex()}, s.isImprovement()
			go func() {
				result.attachment, result.err = s.receiver.joinUpstream(ctx, next.key, join, isImprovement)
				results <- result
			}()
			if next.isSuspect {
				next.isSuspect = false
				continue
			}
			nextJoinTime = now.Add(joinStagger)
		}
		delay := nextJoinTime.Sub(now)
		if delay <= 0 {
			delay = minRetryDelay / 2
		}
		select {
		case result := <-results:
			inFlightCount--
			if result.err == nil {
				return result.attachment, nil
			}
			s.handleFailure(result)
			if err := s.checkCluster(); err != nil {
				return nil, err
			}
			nextJoinTime = time.Now().Add(addJitter(min(time.Duration(max(0, joinCount-fastJoinCount))*joinDelayStep, maxJoinDelay)))
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// selectCandidate returns nil if no candidate is due. One that was above the
// limit is asked again in later rounds, because its cost may have fallen. The
// leader is not, because its refusals would cost it handshakes in proportion to the fleet.
func (s *search) selectCandidate(now time.Time) (best *candidate) {
	leader := s.receiver.getLeader()
	for _, c := range s.candidates {
		if s.limit < costLeader && c.key == leader {
			continue
		}
		if c.isInFlight || now.Before(c.retryTime) || (s.isImprovement() && (c.round > 0 || c.cost > s.limit)) {
			continue
		}
		if best == nil || cmp.Or(c.round-best.round, c.cost-best.cost) < 0 {
			best = c
		}
	}
	return best
}

func (s *search) handleFailure(result joinResult) {
	c := result.candidate
	c.isInFlight, c.err = false, result.err
	refused, isRefusal := errors.AsType[*refusal](result.err)
	if isRefusal && refused.reason == refusedCost && refused.cost > result.maxCost {
		c.cost = refused.cost
	}
	// A candidate that was only ranked too well keeps its round and waits for its turn.
	if !isRefusal || refused.reason != refusedCost || c.cost <= result.maxCost || c.cost > s.limit {
		c.round = max(c.round, 0) + 1
		c.retryTime = time.Now().Add(minRetryDelay)
	} else {
		c.round = max(c.round, 0)
	}
	if !s.isImprovement() && (!isRefusal || refused.reason != refusedCost) {
		s.receiver.reportError(fmt.Errorf("subscribe to %s: %w", c.key.ShortString(), result.err))
	}
	// A removed follower never receives its removal, so its children must get it elsewhere.
	if errors.Is(result.err, transport.ErrNotMember) && !s.isImprovement() && !s.isFollower(c.key) {
		s.receiver.suspendChildren()
	}
	if !isRefusal {
		return
	}
	if refused.reason == refusedFull && !s.isImprovement() && time.Since(s.startTime) < maxLastResortDelay-lastResortDelay {
		s.lastResortTime = time.Now().Add(lastResortDelay)
	}
	if refused.reason == refusedResume && !s.isImprovement() {
		s.deferUntilResumeDeadline(c)
	}
	if !refused.leader.IsZero() {
		s.receiver.setLeader(refused.leader)
	}
	s.receiver.learnMembers(refused.members)
	s.addListedCandidates()
	if s.receiver.role == membership.RoleFollower {
		for _, vacancy := range refused.vacancies {
			if s.isFollower(vacancy.key) {
				s.addCandidate(vacancy.key, vacancy.depth, 0, true)
			}
		}
	}
}

// getResumeIndex returns 0 once the staged snapshot may be given up. With a short
// retention only its sender has the log for it, and that node may be restarting.
func (s *search) getResumeIndex() uint64 {
	if !s.resumeDeadline.IsZero() && !time.Now().Before(s.resumeDeadline) {
		return 0
	}
	raftIndex, _ := s.receiver.replica.store.GetStagedProgress()
	return raftIndex
}

// deferUntilResumeDeadline leaves the attempts to the candidates that may still have the log, which c never regains.
func (s *search) deferUntilResumeDeadline(c *candidate) {
	if s.resumeDeadline.IsZero() {
		_, stagedBytes := s.receiver.replica.store.GetStagedProgress()
		s.resumeDeadline = time.Now().Add(min(minResumeDelay+time.Duration(float64(stagedBytes)/resumeBytesPerSecond*float64(time.Second)), maxResumeDelay))
	}
	c.retryTime = s.resumeDeadline
}

// checkCluster fails once most voters say that they belong to another cluster,
// as after a restore. Otherwise this node's watches would wait forever.
func (s *search) checkCluster() error {
	if s.isImprovement() || s.receiver.role == membership.RoleVoter || time.Since(s.startTime) < wrongClusterDelay {
		return nil
	}
	count := 0
	for _, c := range s.candidates {
		if errors.Is(c.err, transport.ErrWrongCluster) && !s.isFollower(c.key) {
			if count++; s.members != nil && 2*count > len(s.members.FilterByRole(membership.RoleVoter)) {
				return fmt.Errorf("most voters, or all relays, have another cluster_id (%w); if the cluster was restored, set the new one: %w", c.err, ErrDiverged)
			}
		}
	}
	return nil
}

func (s *search) isFollower(key identity.Key) bool {
	member := s.members.FindByKey(key)
	return member != nil && member.Role == membership.RoleFollower
}

// addListedCandidates adds the members of a new list, or the seeds if there is none.
func (s *search) addListedCandidates() {
	members := s.receiver.getMembers()
	if members != nil && members == s.members {
		return
	}
	s.members = members
	if members == nil {
		for _, index := range rand.Perm(len(s.receiver.seeds)) {
			s.addCandidate(s.receiver.seeds[index], 0, 0, false)
		}
		return
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(c *candidate) bool {
		member := members.FindByKey(c.key)
		return member == nil || !member.Role.IsFullReplica()
	})
	s.indexCandidates()
	voters := members.FilterByRole(membership.RoleVoter)
	for _, index := range rand.Perm(len(voters)) {
		s.addCandidate(voters[index].Key, 0, 0, false)
	}
	if s.receiver.role != membership.RoleFollower && s.receiver.role != membership.RoleLeaf {
		return
	}
	// Each round samples a few followers, so that offline ones cannot delay the voters for long.
	self, followers := members.FindByKey(s.receiver.transport.Self()), members.FilterByRole(membership.RoleFollower)
	localCount, remoteCount := 0, 0
	for _, index := range rand.Perm(len(followers)) {
		follower, round := followers[index], remoteCount
		if self == nil || follower.Site == self.Site {
			round = localCount / followersPerRound
			localCount++
		} else {
			remoteCount++
		}
		s.addCandidate(follower.Key, assumedDepth, round, false)
	}
}

func (s *search) indexCandidates() {
	s.byKey = make(map[identity.Key]*candidate, len(s.candidates))
	for _, c := range s.candidates {
		s.byKey[c.key] = c
	}
}

func (s *search) addCandidate(key identity.Key, depth, round int, isVacancy bool) {
	if key == s.excluded || key == s.receiver.transport.Self() {
		return
	}
	cost := 0
	if self, upstream := s.members.FindByKey(s.receiver.transport.Self()), s.members.FindByKey(key); self != nil && upstream != nil {
		hasFollowers := self.Role == membership.RoleLeaf && depth == 0 && len(s.members.FilterByRole(membership.RoleFollower)) > 0
		cost = computePlacementCost(self, upstream, depth, hasFollowers)
	}
	if c := s.byKey[key]; c == nil {
		s.byKey[key] = &candidate{key: key, cost: cost, round: round}
		s.candidates = append(s.candidates, s.byKey[key])
	} else if !isVacancy {
		c.cost = max(c.cost, cost)
	} else if c.retryTime.IsZero() && c.round > 0 {
		c.cost, c.round = cost, round // promotes a follower that was not in the first sample
	}
}
