package kv

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
)

// This file keeps every voter change among lists of at least membership.MinChangeableVoterCount voters.

// keepVoterCount returns next, or an error if the change from current adds a voter to a list of one or two or leaves
// such a list. With isForced, a removal from a list of three leaves a vacant seat instead.
// The change must have passed checkVoterChange.
func keepVoterCount(current, next *membership.List, isForced bool) (*membership.List, error) {
	currentCount := current.CountVoters()
	isAddition := next.CountByRole(membership.RoleVoter) > current.CountByRole(membership.RoleVoter)
	isRemoval := next.CountVoters() < currentCount
	switch {
	case currentCount < membership.MinChangeableVoterCount && (isAddition || isRemoval):
		return nil, fmt.Errorf("a cluster of fewer than %d voters cannot change them, because one old disk could then "+
			"lose acknowledged writes; grow it with `peerlog recover --add-voters`", membership.MinChangeableVoterCount)
	case !isRemoval || next.CountVoters() >= membership.MinChangeableVoterCount:
		return next, nil
	}
	removed := findRemovedVoter(current, next)
	switch {
	case removed.IsVacantSeat():
		return nil, fmt.Errorf("%q is a vacant seat, which the next voter that you add takes", removed.Name)
	case !isForced:
		return nil, fmt.Errorf("the change would leave fewer than %d voters, of which one old disk could lose "+
			"acknowledged writes; add the replacement of %q first, or pass --force to leave its seat vacant",
			membership.MinChangeableVoterCount, removed.Name)
	default:
		seated, err := next.Edit(nil, nil, []membership.Member{membership.NewVacantSeat(removed)})
		if err != nil {
			return nil, err
		}
		return seated.WithVersion(next.Version()), nil
	}
}

// findRemovedVoter returns a voter of current, other than a learner, that next lacks. There must be one.
func findRemovedVoter(current, next *membership.List) *membership.Member {
	voters := current.FilterByRole(membership.RoleVoter)
	return voters[slices.IndexFunc(voters, func(voter *membership.Member) bool {
		successor := next.FindByKey(voter.Key)
		return !voter.Learner && (successor == nil || successor.Role != membership.RoleVoter)
	})]
}

// countVacantSeatChanges returns how many vacant seats only one of the lists has.
func countVacantSeatChanges(current, next *membership.List) (count int) {
	for _, lists := range [][2]*membership.List{{current, next}, {next, current}} {
		for _, voter := range lists[0].FilterByRole(membership.RoleVoter) {
			if voter.IsVacantSeat() && lists[1].FindByKey(voter.Key) == nil {
				count++
			}
		}
	}
	return count
}
