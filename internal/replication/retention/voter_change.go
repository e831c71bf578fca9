package retention

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// listVoters returns the voters of members that are not learners.
func listVoters(members *membership.List) []*membership.Member {
	if members == nil {
		return nil
	}
	isLearner := func(voter *membership.Member) bool { return voter.Learner }
	return slices.DeleteFunc(slices.Clone(members.FilterByRole(membership.RoleVoter)), isLearner)
}

func hasSameVoters(first, second []*membership.Member) bool {
	return slices.EqualFunc(first, second, func(a, b *membership.Member) bool {
		return a.Key == b.Key && a.RaftID == b.RaftID
	})
}

// checkVoterChange fails if the step from the voters current to next could lose entries above the floor.
// reports has only those of voters that have applied the previous voter change.
//
// Raft puts each later entry on a majority of current, and a complete majority has the earlier ones too. One change
// leaves more holders than the new list tolerates lost disks, but a second one need not: with voters A, B and C
// and an entry on A and B, the additions of D and E leave it on two of five.
func checkVoterChange(current, next []*membership.Member, reports map[identity.Key]Report, isSettled bool) error {
	listIncomplete := func(voters []*membership.Member) (names []string) {
		for _, voter := range voters {
			if !reports[voter.Key].IsComplete {
				names = append(names, voter.Name)
			}
		}
		return names
	}
	incompleteNames := listIncomplete(next)
	if 2*len(listIncomplete(current)) >= len(current) && 2*len(incompleteNames) >= len(next) {
		return fmt.Errorf("the change could lose appended events: only %d of the resulting %d voters have confirmed "+
			"that they hold the whole log; run `peerlog wait %s` first, or accept the loss with --force",
			len(next)-len(incompleteNames), len(next), strings.Join(incompleteNames, " "))
	}
	if isSettled {
		return nil
	}
	for _, voter := range current {
		isKept := slices.ContainsFunc(next, func(other *membership.Member) bool { return other.Key == voter.Key })
		if !isKept && !isLogCovered(reports[voter.Key], next, reports) {
			return fmt.Errorf("the removal could lose appended events: the cluster has no retention floor yet, and "+
				"%s may hold the only copy of the oldest ones; start it, and run `peerlog retention show` to see what "+
				"the floor waits for, or accept the loss with --force", voter.Name)
		}
	}
	return nil
}

// isLogCovered reports whether a complete one of voters reaches as far back as removed.
// The zero report of a silent voter stands for a log that starts with the first entry.
func isLogCovered(removed Report, voters []*membership.Member, reports map[identity.Key]Report) bool {
	return slices.ContainsFunc(voters, func(voter *membership.Member) bool {
		report := reports[voter.Key]
		return report.IsComplete && report.OldestIndex <= removed.OldestIndex
	})
}
