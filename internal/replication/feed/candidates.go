package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	followersPerRound   = 3
	siteServersPerRound = 2
	assumedDepth        = 2 // of a follower that is known only from the member list
)

// candidate is a node that a search may ask to be the upstream.
type candidate struct {
	key  identity.Key
	cost int // an estimate, until the candidate refuses because of it
	// isPrevious puts the first attempt before all others.
	isPrevious bool
	// round orders the other attempts: every candidate of one round precedes the next.
	round, initialRound int
	retryTime           time.Time
	fullTime            time.Time // of the first of its consecutive refusals as full; unused by an improvement search
	isInFlight          bool
	// isSuspect means that the next candidate should not wait for this one.
	isSuspect bool
	isOnLAN   bool
	err       error // of the latest attempt
}

func (c *candidate) isBefore(other *candidate) bool {
	if c.isPrevious != other.isPrevious {
		return c.isPrevious
	}
	return cmp.Or(c.round-other.round, c.cost-other.cost) < 0
}

// candidateSet holds the candidates of one search: a random sample of the
// member list, and the vacancies that refusals name.
type candidateSet struct {
	receiver     *receiver
	excluded     identity.Key
	roster       *roster
	voterVersion uint64 // of the transport's voter list, when its voters were last added
	candidates   []*candidate
	byKey        map[identity.Key]*candidate
}

func newCandidateSet(r *receiver, excluded identity.Key) *candidateSet {
	return &candidateSet{receiver: r, excluded: excluded, roster: newRoster(nil), byKey: map[identity.Key]*candidate{}}
}

func (s *candidateSet) insertCandidate(c *candidate) {
	c.initialRound = c.round
	s.byKey[c.key] = c
	s.candidates = append(s.candidates, c)
}

func (s *candidateSet) resetRounds() {
	for _, c := range s.candidates {
		c.round = min(c.round, c.initialRound)
	}
}

// selectCandidate returns the first candidate that is due and that isEligible accepts, or nil.
func (s *candidateSet) selectCandidate(now time.Time, isEligible func(*candidate) bool) (best *candidate) {
	for _, c := range s.candidates {
		isDue := !c.isInFlight && !now.Before(c.retryTime)
		if isDue && (best == nil || c.isBefore(best)) && isEligible(c) {
			best = c
		}
	}
	return best
}

func (s *candidateSet) isFollower(key identity.Key) bool {
	member := s.roster.members.FindByKey(key)
	return member != nil && member.Role == membership.RoleFollower
}

// addListedCandidates adds the members of a new list, or the seeds if there is none.
func (s *candidateSet) addListedCandidates() {
	members := s.receiver.getMembers()
	if members == nil {
		s.addVoters(s.receiver.seeds)
		return
	}
	if members == s.roster.members {
		return
	}
	s.roster = newRoster(members)
	s.candidates = slices.DeleteFunc(s.candidates, func(c *candidate) bool {
		member := members.FindByKey(c.key)
		isObsolete := member == nil || !member.Role.IsFullReplica()
		if isObsolete {
			delete(s.byKey, c.key)
		}
		return isObsolete
	})
	s.voterVersion = 0 // the linked voters were among the deleted candidates
	var voters []identity.Key
	for _, member := range members.FilterByRole(membership.RoleVoter) {
		voters = append(voters, member.Key)
	}
	s.addVoters(voters)
	if s.receiver.role == membership.RoleFollower || s.receiver.role == membership.RoleLeaf {
		s.addFollowers(members)
	}
}

func (s *candidateSet) addVoters(keys []identity.Key) {
	for _, index := range rand.Perm(len(keys)) {
		s.addCandidate(keys[index], 0, 0)
	}
}

// addFollowers gives each round a few followers, so that offline ones cannot delay the voters for long.
func (s *candidateSet) addFollowers(members *membership.List) {
	self, followers := members.FindByKey(s.receiver.transport.Self()), members.FilterByRole(membership.RoleFollower)
	localCount, remoteCount, drawServerRound := 0, 0, s.newServerRounds(members)
	for _, index := range rand.Perm(len(followers)) {
		switch follower := followers[index]; {
		case follower.FeedServer:
			s.addCandidate(follower.Key, 1, drawServerRound(follower))
		case follower.Name == s.receiver.pinnedName:
			s.addCandidate(follower.Key, assumedDepth, 0)
		case self == nil || follower.Site == self.Site:
			s.addCandidate(follower.Key, assumedDepth, localCount/followersPerRound)
			localCount++
		default:
			s.addCandidate(follower.Key, assumedDepth, remoteCount)
			remoteCount++
		}
	}
}

// newServerRounds returns a function that assigns the round of each new feed server. A leaf of a large fleet asks them
// slowly, so it must not try every server of a lost site before the first of another. Its previous one counts too.
func (s *candidateSet) newServerRounds(members *membership.List) func(server *membership.Member) int {
	if !s.receiver.isLimitedToFeedServers() {
		return func(*membership.Member) int { return 0 }
	}
	countsBySite := map[string]int{}
	for _, server := range members.FeedServers() {
		if s.byKey[server.Key] != nil {
			countsBySite[server.Site]++
		}
	}
	return func(server *membership.Member) int {
		if s.byKey[server.Key] != nil || server.Key == s.excluded {
			return 0 // it is not added
		}
		countsBySite[server.Site]++
		return (countsBySite[server.Site] - 1) / siteServersPerRound
	}
}

// addLinkedVoters adds the voters of a list that is newer than the member list. They may be the only ones left.
func (s *candidateSet) addLinkedVoters() {
	voters := s.receiver.transport.GetVoterList()
	if voters.Version > max(getVersion(s.roster.members), s.voterVersion) {
		s.voterVersion = voters.Version
		s.addVoters(voters.Keys)
	}
}

func (s *candidateSet) addCandidate(key identity.Key, depth, round int) {
	if key == s.excluded || key == s.receiver.transport.Self() {
		return
	}
	if known := s.byKey[key]; known != nil {
		known.cost = max(known.cost, s.estimateCost(key, depth))
		return
	}
	s.insertCandidate(&candidate{key: key, cost: s.estimateCost(key, depth), round: round})
}

// promoteVacancy moves a follower that was not in the first sample, and has not been asked, to the first round.
func (s *candidateSet) promoteVacancy(named vacancy) {
	c := s.byKey[named.key]
	if c != nil && s.isFollower(c.key) && c.retryTime.IsZero() && c.round > 0 {
		c.cost, c.round = s.estimateCost(c.key, named.depth), 0
	}
}

func (s *candidateSet) estimateCost(key identity.Key, depth int) int {
	members := s.roster.members
	self, upstream := members.FindByKey(s.receiver.transport.Self()), members.FindByKey(key)
	if self == nil || upstream == nil {
		return 0
	}
	preferences := s.roster.newPlacement(self, s.receiver.pinnedName)
	cost := s.roster.computePlacementCost(preferences, upstream, depth)
	if upstream.Role == membership.RoleFollower && !upstream.FeedServer {
		cost = s.receiver.slowUpstream.raiseCost(key, cost)
		if self.Role == membership.RoleFollower && s.receiver.getPath().isRelayed {
			cost = addMinorCost(cost, costWeakPath) // the path to another depot is likely to be relayed too
		}
	}
	// A leaf cannot know that it has a long replay. Then the voters report costFallback, and a follower must rank first.
	mayBeLongReplay := self.Role == membership.RoleLeaf && preferences.pinned == nil && s.roster.total.serverCount == 0
	if mayBeLongReplay && cost >= costFallback && upstream.Role == membership.RoleFollower {
		return cost - 1
	}
	return cost
}
