package recoverer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

// maxGrownVoterCount is the largest cluster that cannot gain a voter by a member change.
const maxGrownVoterCount = 2

func (p *proposer) classifyVoters() error {
	isClassified := map[identity.Key]bool{}
	for _, voter := range slices.Concat(p.voterLists...) {
		if isClassified[voter.Key] {
			continue
		}
		isClassified[voter.Key] = true
		switch current := p.findCurrentEntry(voter); {
		case current == nil:
			p.absent = append(p.absent, *voter)
			p.RemovedVoters = append(p.RemovedVoters, voter.Name)
		case current.Role != membership.RoleVoter: // it stays in the role that an admin has given it
		case p.survey.isOutdated(voter.Key):
			return fmt.Errorf("%s runs a release that cannot retire its cluster; upgrade it or stop it", voter.Name)
		case p.survey.isRunning(voter.Key): // the other voters will tell one that has refused this key
			p.survivors = append(p.survivors, *current)
		default:
			p.absent = append(p.absent, *voter)
			p.RemovedVoters = append(p.RemovedVoters, voter.Name)
		}
	}
	for _, voter := range p.survivors {
		if p.survey.Reports[voter.Key] != nil {
			p.plan.Participants = append(p.plan.Participants, voter.Key)
		}
	}
	if len(p.plan.Participants) == 0 {
		return errors.New("no voter has answered; start one, and if it has lost its data, pass --as-voter")
	}
	return nil
}

// addUnlistedVoters counts the voters that only this client's peer cache or seeds name. The nodes that answer may have
// missed their addition, and then those are the voters that can be a working cluster.
func (p *proposer) addUnlistedVoters() error {
	survey := p.survey
	if survey.hasLeader() {
		return nil
	}
	isCacheNewer := survey.KnownVoters.Version > p.parentMembers.Version()
	for index, keys := range [][]identity.Key{survey.KnownVoters.Keys, survey.SeedVoters} {
		var voters []*membership.Member
		hasUnlisted := false
		for _, key := range keys {
			isNewVoter := slices.ContainsFunc(p.options.NewVoters, func(added membership.Member) bool {
				return added.Key == key && !p.isListedAsVoter(key) && survey.isRunning(key)
			})
			if isNewVoter || survey.isFormerVoter(key) && (index > 0 || !isCacheNewer) {
				continue
			}
			voter := &membership.Member{Name: survey.getName(key), Key: key, Role: membership.RoleVoter}
			voters = append(voters, voter)
			listed := p.parentMembers.FindByKey(key)
			if p.isListedAsVoter(key) || survey.Reports[key] != nil || listed != nil && listed.IsCandidate() {
				continue
			}
			p.absent, p.RemovedVoters, hasUnlisted = append(p.absent, *voter), append(p.RemovedVoters, voter.Name), true
		}
		if hasUnlisted {
			p.voterLists = append(p.voterLists, voters)
		}
	}
	return nil
}

func (s *Survey) isFormerVoter(key identity.Key) bool {
	for _, report := range s.Reports {
		if report.Role.IsFullReplica() && slices.Contains(report.FormerVoters, key) {
			return true
		}
	}
	return s.Chain.HasRetired(key)
}

// selectAddedVoters omits the new voters that an interrupted run of the command has added already.
func (p *proposer) selectAddedVoters() error {
	for _, voter := range p.options.NewVoters {
		if slices.ContainsFunc(p.absent, func(absent membership.Member) bool { return absent.Key == voter.Key }) {
			return fmt.Errorf("the new voter %s is a voter already, and does not answer; start it, "+
				"or remove it from the file to continue without it", voter.Name)
		}
		if !p.isListedAsVoter(voter.Key) {
			p.addedVoters = append(p.addedVoters, voter)
		}
	}
	return nil
}

// findCurrentEntry returns voter with the changes of a chosen list that is newer than the newest log's, or nil if that
// list has revoked its key. A voter that the leader has demoted since may still vote.
func (p *proposer) findCurrentEntry(voter *membership.Member) *membership.Member {
	if last := p.survey.Chain.GetLast(); !p.isChosenListNewer || last != nil && p.parentMembers.Version() < last.Term {
		return voter
	}
	chosen := p.parentMembers.FindByKey(voter.Key)
	if chosen == nil || !chosen.IsCandidate() {
		return chosen
	}
	promoted := *chosen
	promoted.Role, promoted.FeedServer = membership.RoleVoter, false
	return &promoted
}

// isFollower reports whether node has answered, and is a follower of the successor. A demoted voter reports the role
// of a voter until a majority has confirmed its demotion, so the member lists decide.
func (p *proposer) isFollower(node identity.Key) bool {
	report, member := p.survey.Reports[node], p.parentMembers.FindByKey(node)
	if report == nil || member == nil || p.isListedAsVoter(node) {
		return false
	}
	if member.Role == membership.RoleVoter { // see listOtherMembers
		member = p.newestMembers.FindByKey(node)
		return member != nil && member.IsCandidate() && report.Role.IsFullReplica()
	}
	if report.Role == membership.RoleFollower {
		return member.Role == membership.RoleFollower
	}
	// Only a candidate continues as a follower if it has last run as a voter.
	return report.Role == membership.RoleVoter && member.IsCandidate()
}

func (p *proposer) isListedAsVoter(key identity.Key) bool {
	return slices.ContainsFunc(slices.Concat(p.survivors, p.absent), func(voter membership.Member) bool {
		return voter.Key == key
	})
}

// listAbsentCandidates returns the standbys and the demoted voters that do not answer, and so may have been promoted.
func (p *proposer) listAbsentCandidates() (candidates []membership.Member) {
	isSeen := map[identity.Key]bool{}
	for _, list := range []*membership.List{p.newestMembers, p.parentMembers} {
		for _, follower := range list.FilterByRole(membership.RoleFollower) {
			key := follower.Key
			// A node of version 2 is never promoted.
			isAbsent := !p.survey.isRunning(key) && !errors.Is(p.survey.Failures[key], transport.ErrVersion)
			if follower.IsCandidate() && isAbsent && !p.isListedAsVoter(key) && !isSeen[key] {
				candidates, isSeen[key] = append(candidates, *follower), true
			}
		}
	}
	return candidates
}

// countOutsiders returns the most voters of one list that take no part, and the size of that list.
func (p *proposer) countOutsiders() (outsiderCount, voterCount int) {
	for _, voters := range p.voterLists {
		keys := voterchain.ListKeys(voters)
		outsiders := slices.DeleteFunc(slices.Clone(keys), p.plan.Participants.Contains)
		if voterCount == 0 || len(outsiders)*voterCount > outsiderCount*len(keys) {
			outsiderCount, voterCount = len(outsiders), len(keys)
		}
	}
	return outsiderCount, voterCount
}

// checkNoLeader admits a working cluster only for the two changes that it cannot log, and only if no write is lost.
func (p *proposer) checkNoLeader() error {
	var witness string
	for _, key := range p.survey.listByAge() {
		if p.survey.Reports[key].HasLeader {
			witness = cmp.Or(witness, p.survey.getName(key))
		}
	}
	if view := p.survey.View; view != nil {
		witness = cmp.Or(witness, view.Leader)
	}
	outsiderCount, voterCount := p.countOutsiders()
	isGrowing := len(p.addedVoters) > 0 && voterCount <= maxGrownVoterCount
	switch {
	case witness == "":
		return nil
	case p.options.Backup != nil || !isGrowing && len(p.options.Superseded) == 0:
		return fmt.Errorf("%s sees a leader, so the cluster needs no recovery; change its voters with `peerlog member`, "+
			"or run this command again if that leader has only just failed", witness)
	case outsiderCount > 0:
		return fmt.Errorf("%s sees a leader, so every voter must take part, and %d of %d do not answer",
			witness, outsiderCount, voterCount)
	default:
		return nil
	}
}

// checkAbsentVoters counts half of a list as a quorum, because the last voter change may not have committed.
// Such a quorum may also have promoted any candidate, in changes that no reachable node has seen.
func (p *proposer) checkAbsentVoters() error {
	var absentNames, revokedNames []string
	var details strings.Builder
	for _, member := range slices.Concat(p.absent, p.listAbsentCandidates()) {
		absentNames = append(absentNames, member.Name)
		if p.survey.Reports[member.Key] != nil { // its key is revoked, so it takes part in no newer quorum
			revokedNames = append(revokedNames, member.Name)
			continue
		}
		fmt.Fprintf(&details, "\n  %s (%s): %v", member.Name, member.FormatRole(), p.survey.Failures[member.Key])
	}
	for _, name := range p.options.StoppedNames {
		if !slices.Contains(absentNames, name) {
			return fmt.Errorf("--stopped names %q, which is running or is no voter or standby; the absent ones are: %s",
				name, cmp.Or(strings.Join(absentNames, ","), "none"))
		}
	}
	outsiderCount, voterCount := p.countOutsiders()
	absentNames = slices.DeleteFunc(absentNames, func(name string) bool { return slices.Contains(revokedNames, name) })
	unnamed := slices.DeleteFunc(slices.Clone(absentNames), func(name string) bool {
		return slices.Contains(p.options.StoppedNames, name)
	})
	if 2*outsiderCount < voterCount || len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d voters cannot take part, so they may be a working cluster behind a partition. "+
		"Make sure that each node below is stopped, and pass --stopped %s%s",
		outsiderCount, voterCount, strings.Join(absentNames, ","), details.String())
}
