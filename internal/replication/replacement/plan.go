package replacement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// minShrunkCount is the smallest list into which a larger one shrinks. It tolerates two failures.
const minShrunkCount = 5

// Health is the leader's view of a voter or a candidate.
type Health uint8

// The values of Health.
const (
	// HealthDown is any state but the next two.
	HealthDown Health = iota
	// HealthUp is a voter or learner that acknowledges entries, or a follower that has been current and complete.
	HealthUp
	// HealthDead is a voter or learner that has been down for its whole timeout.
	HealthDead
)

// Survey is the input of Plan.
type Survey struct {
	Members *membership.List
	Leader  identity.Key
	Health  map[identity.Key]Health
	// TargetSize is the result of membership.ComputeTargetSize for Members.
	TargetSize int
	// MayShrink permits the demotion of a dead voter that no candidate can replace.
	MayShrink bool
	// IsPaused permits only the completion or the reversal of the replacement in progress.
	IsPaused bool
}

// Step is a change, and its cause as a clause about the changed member.
type Step struct {
	membership.RoleChange
	Reason string
}

func newStep(kind membership.RoleChangeKind, member *membership.Member, format string, arguments ...any) *Step {
	change := membership.RoleChange{Kind: kind, Name: member.Name}
	return &Step{RoleChange: change, Reason: fmt.Sprintf(format, arguments...)}
}

// planner indexes one Survey.
type planner struct {
	*Survey
	voters []*membership.Member // without learners
	// exceedsTarget means that a promotion has made the list larger than it should stay.
	exceedsTarget bool
	// vacantSeat is the one of voters that the next promotion fills, or nil.
	vacantSeat *membership.Member
	// configured holds the voters that an admin has chosen, with the demoted ones and without the standbys.
	configured []*membership.Member
	// learner is the candidate that an earlier step has made a learner, or nil. The others are in followers.
	learner   *membership.Member
	followers []*membership.Member
}

func newPlanner(survey *Survey) *planner {
	p := &planner{Survey: survey, exceedsTarget: survey.Members.ExceedsTargetSize(survey.TargetSize)}
	for _, member := range listParticipants(survey.Members) {
		switch {
		case member.IsVoting():
			p.voters = append(p.voters, member)
		case member.Learner:
			p.learner = member
		default:
			p.followers = append(p.followers, member)
		}
		if member.IsVacantSeat() && p.vacantSeat == nil {
			p.vacantSeat = member
		}
		if member.IsConfiguredVoter() {
			p.configured = append(p.configured, member)
		}
	}
	return p
}

// listParticipants returns the voters and the candidates. A learner that an admin has added is neither.
func listParticipants(members *membership.List) []*membership.Member {
	replicas := slices.Concat(members.FilterByRole(membership.RoleVoter), members.FilterByRole(membership.RoleFollower))
	return slices.DeleteFunc(replicas, func(member *membership.Member) bool {
		return !member.IsVoting() && !member.IsCandidate()
	})
}

// Plan returns the next change of the member list, or nil.
func Plan(survey *Survey) *Step {
	p := newPlanner(survey)
	hasMajority := 2*len(p.selectVoters(HealthUp)) > len(p.voters)
	switch {
	case len(p.voters) < membership.MinChangeableVoterCount || !hasMajority:
		return nil
	case p.learner != nil:
		return p.planLearner()
	case p.hasSurplus():
		return p.planSurplus()
	case p.IsPaused:
		return nil
	default:
		return cmp.Or(p.planCandidate(), p.planShrink())
	}
}

func (p *planner) selectVoters(health Health) []*membership.Member {
	return slices.DeleteFunc(slices.Clone(p.voters), func(voter *membership.Member) bool {
		return p.Health[voter.Key] != health
	})
}

// hasSurplus reports whether a voter should leave although none takes its seat. Without a target size, an odd list
// above the configured size stays: an admin has removed demoted voters, and their standbys remain until new voters
// are added.
func (p *planner) hasSurplus() bool { return p.exceedsTarget || p.isMidExchange() }

// isMidExchange reports whether the list is an even one between two odd ones, both above the configured size or at it.
// It is one too small if a learner is about to be promoted. Otherwise it is one too large, and its target size may be
// missing, because a leader of version 3 records none.
func (p *planner) isMidExchange() bool {
	return !p.exceedsTarget && p.vacantSeat == nil && len(p.voters) > len(p.configured) && len(p.voters)%2 == 0
}

// countSeatedVoters returns the number of voters without the vacant seat.
func (p *planner) countSeatedVoters() int {
	if p.vacantSeat != nil {
		return len(p.voters) - 1
	}
	return len(p.voters)
}

// hasOpenSeat reports whether candidate may get a vote although no voter leaves.
func (p *planner) hasOpenSeat(candidate *membership.Member) bool {
	isOpen := p.countSeatedVoters() < len(p.configured) || p.isMidExchange() || p.vacantSeat != nil && candidate.Learner
	return isOpen && p.keepsSitesBalanced(p.vacantSeat, candidate)
}

// exchangeOrder is the list through which an exchange passes.
type exchangeOrder uint8

const (
	orderNone exchangeOrder = iota
	// orderDemoteFirst passes through the next smaller list.
	orderDemoteFirst
	// orderPromoteFirst passes through the next larger list.
	orderPromoteFirst
	// orderVacateFirst passes through a list of the same size with a vacant seat.
	orderVacateFirst
)

// selectOrder returns orderNone if candidate cannot replace outgoing with the sites balanced at each step.
func (p *planner) selectOrder(outgoing, candidate *membership.Member) exchangeOrder {
	// With one more voter, a list that has no vote to spare would need the candidate's, also to end the exchange.
	needsCandidateVote := 2*len(p.selectVoters(HealthUp)) <= len(p.voters)+1
	switch {
	case !p.keepsSitesBalanced(outgoing, candidate):
		return orderNone
	case outgoing == p.vacantSeat:
		return orderPromoteFirst
	case len(p.voters) > minShrunkCount && p.keepsSitesBalanced(outgoing, nil):
		return orderDemoteFirst
	case needsCandidateVote && p.Health[outgoing.Key] == HealthDead && len(p.voters) <= minShrunkCount:
		return orderVacateFirst
	case len(p.voters) <= minShrunkCount+1 && p.keepsSitesBalanced(nil, candidate):
		return orderPromoteFirst
	default:
		return orderNone
	}
}

// planCandidate begins an exchange, or fills an open seat.
func (p *planner) planCandidate() *Step {
	for _, candidate := range p.rankCandidates() {
		if p.hasOpenSeat(candidate) {
			return newStep(membership.AddLearner, candidate, "only %d of %d voters are left",
				p.countSeatedVoters(), len(p.configured))
		}
		if outgoing := p.findOutgoing(candidate); outgoing != nil {
			return newStep(membership.AddLearner, candidate, "it will replace %s, which %s",
				outgoing.Name, p.describeOutgoing(outgoing))
		}
	}
	return nil
}

// planLearner continues or reverses the exchange in progress. No voter leaves until the learner could take its seat.
func (p *planner) planLearner() *Step {
	learner := p.learner
	isOpen := p.hasOpenSeat(learner)
	outgoing := p.findOutgoing(learner)
	isUndecided := !p.IsPaused && learner.Demoted && p.vacantSeat == nil && len(p.selectVoters(HealthDown)) > 0
	switch {
	case p.Health[learner.Key] == HealthDead:
		return newStep(membership.Demote, learner, "it has not caught up as a learner")
	case !isOpen && outgoing == nil && !isUndecided:
		return newStep(membership.Demote, learner, "its vote is no longer needed")
	case p.Health[learner.Key] != HealthUp:
		return nil
	case isOpen:
		return newStep(membership.Promote, learner, "it has caught up, and a seat is open")
	case outgoing == nil:
		return nil
	default:
		return p.planExchange(outgoing, learner)
	}
}

// planExchange returns the first of the two steps by which learner replaces outgoing.
func (p *planner) planExchange(outgoing, learner *membership.Member) *Step {
	order, cause := p.selectOrder(outgoing, learner), p.describeOutgoing(outgoing)
	if order == orderPromoteFirst {
		return newStep(membership.Promote, learner, "it replaces %s, which %s", outgoing.Name, cause)
	}
	step := newStep(membership.Demote, outgoing, "it %s, and %s replaces it", cause, learner.Name)
	step.LeavesVacantSeat = order == orderVacateFirst
	return step
}

// planSurplus ends an exchange that began with the promotion, or returns a standby's seat to an admin's new voter.
func (p *planner) planSurplus() *Step {
	for _, voter := range p.rankOutgoing(true) {
		if !voter.IsVacantSeat() && p.keepsSitesBalanced(voter, nil) {
			return newStep(membership.Demote, voter, "it %s, and another voter has its seat", p.describeOutgoing(voter))
		}
	}
	return nil
}

func (p *planner) planShrink() *Step {
	if !p.MayShrink || len(p.voters) <= minShrunkCount {
		return nil
	}
	for _, voter := range p.rankOutgoing(false) {
		if p.keepsSitesBalanced(voter, nil) {
			return newStep(membership.Demote, voter, "it %s, and no standby can replace it", p.describeOutgoing(voter))
		}
	}
	return nil
}

// findOutgoing returns the voter that candidate should replace, or nil.
func (p *planner) findOutgoing(candidate *membership.Member) *membership.Member {
	if p.IsPaused {
		return nil
	}
	for _, voter := range p.rankOutgoing(candidate.Demoted) {
		isReplaceable := p.vacantSeat == nil || voter == p.vacantSeat
		if isReplaceable && p.selectOrder(voter, candidate) != orderNone {
			return voter
		}
	}
	return nil
}

// rankOutgoing returns the voters that may leave: the dead ones, and then with includesStandbys the other standbys.
// Those stay while a voter is down, because the list may need every vote, and that voter may be the one to replace.
func (p *planner) rankOutgoing(includesStandbys bool) []*membership.Member {
	outgoing := p.selectVoters(HealthDead)
	if includesStandbys && len(p.selectVoters(HealthDown)) == 0 {
		isConfigured := func(voter *membership.Member) bool { return !voter.StandbyVoter }
		outgoing = append(outgoing, slices.DeleteFunc(p.selectVoters(HealthUp), isConfigured)...)
	}
	siteCounts := countBySite(p.voters)
	slices.SortStableFunc(outgoing, func(a, b *membership.Member) int {
		return cmp.Or(
			compareTrueFirst(p.Health[a.Key] == HealthDead, p.Health[b.Key] == HealthDead),
			cmp.Compare(siteCounts[b.Site], siteCounts[a.Site]),
			compareTrueFirst(a.Key != p.Leader, b.Key != p.Leader), // the demotion of the leader costs an election
		)
	})
	return outgoing
}

// rankCandidates returns the followers that are up: the demoted voters first, and then by the need of their site.
func (p *planner) rankCandidates() []*membership.Member {
	candidates := slices.DeleteFunc(slices.Clone(p.followers), func(follower *membership.Member) bool {
		return p.Health[follower.Key] != HealthUp
	})
	configuredCounts, upCounts := countBySite(p.configured), countBySite(p.selectVoters(HealthUp))
	lacksVoter := func(site string) bool { return upCounts[site] < configuredCounts[site] }
	slices.SortStableFunc(candidates, func(a, b *membership.Member) int {
		return cmp.Or(
			compareTrueFirst(a.Demoted, b.Demoted),
			compareTrueFirst(lacksVoter(a.Site), lacksVoter(b.Site)),
			cmp.Compare(upCounts[a.Site], upCounts[b.Site]),
		)
	})
	return candidates
}

// keepsSitesBalanced reports whether the list without outgoing and with incoming, which may each be nil, gives no site
// a new majority. With two sites left, any odd list gives one of them a majority.
func (p *planner) keepsSitesBalanced(outgoing, incoming *membership.Member) bool {
	next := slices.DeleteFunc(slices.Clone(p.voters), func(voter *membership.Member) bool { return voter == outgoing })
	if incoming != nil {
		next = append(next, incoming)
	}
	isDead := func(voter *membership.Member) bool { return p.Health[voter.Key] == HealthDead }
	if livingSites := countBySite(slices.DeleteFunc(slices.Clone(next), isDead)); len(livingSites) <= 2 {
		return true
	}
	for site := range countBySite(next) {
		if hasSiteMajority(next, site) && !hasSiteMajority(p.voters, site) && !hasSiteMajority(p.configured, site) {
			return false
		}
	}
	return true
}

func (p *planner) describeOutgoing(voter *membership.Member) string {
	if p.Health[voter.Key] == HealthDead {
		return "has been down for replacement_delay"
	}
	return "is only a standby"
}

func hasSiteMajority(voters []*membership.Member, site string) bool {
	return 2*countBySite(voters)[site] > len(voters)
}

func countBySite(members []*membership.Member) map[string]int {
	counts := map[string]int{}
	for _, member := range members {
		counts[member.Site]++
	}
	return counts
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
