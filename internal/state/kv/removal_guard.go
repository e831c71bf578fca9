package kv

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// ListGuardedVoters returns the voters that remain after change, if it removes a voter and is not forced.
// A majority of them must have completed its backfill. Learners count on neither side.
func ListGuardedVoters(current *membership.List, change *protocol.MemberChange) (remaining []membership.Member) {
	hasRemoval := false
	for _, voter := range current.FilterByRole(membership.RoleVoter) {
		switch {
		case voter.Learner:
		case slices.Contains(change.Remove, voter.Name):
			hasRemoval = true
		default:
			remaining = append(remaining, *voter)
		}
	}
	if !hasRemoval || change.Force {
		return nil
	}
	return remaining
}

// ListRemovedVoters returns the voters that change removes, except learners.
func ListRemovedVoters(current *membership.List, change *protocol.MemberChange) []*membership.Member {
	return slices.DeleteFunc(current.FilterByRole(membership.RoleVoter), func(voter *membership.Member) bool {
		return voter.Learner || !slices.Contains(change.Remove, voter.Name)
	})
}

// checkBackfill keeps the retained log on a majority of the voters, as Raft does with its newest entries.
func (e *Evaluator) checkBackfill(change *protocol.MemberChange) error {
	remaining := ListGuardedVoters(e.members, change)
	if len(remaining) == 0 {
		return nil
	}
	var incompleteNames []string
	for _, voter := range remaining {
		if !e.health.IsBackfillComplete(voter.Key) {
			incompleteNames = append(incompleteNames, voter.Name)
		}
	}
	completeCount := len(remaining) - len(incompleteNames)
	if completeCount > len(remaining)/2 {
		return e.checkLongestLog(change)
	}
	return fmt.Errorf("the removal could lose appended events: only %d of the remaining %d voters have confirmed "+
		"that they hold the whole log; run `peerlog wait %s` first, or accept the loss with --force",
		completeCount, len(remaining), strings.Join(incompleteNames, " "))
}

// checkLongestLog covers the entries that a complete voter lacks because its retention is shorter.
func (e *Evaluator) checkLongestLog(change *protocol.MemberChange) error {
	for _, voter := range ListRemovedVoters(e.members, change) {
		if e.health.HasLongestLog(voter.Key) {
			return fmt.Errorf("the removal could lose appended events: no remaining voter has confirmed that it retains "+
				"as much log as %s; while it runs, give one as much retention_bytes and disk space "+
				"and run `peerlog wait` first, or accept the loss with --force", voter.Name)
		}
	}
	return nil
}

// checkLastHolders refuses to take away the last admin or the last relay. The nodes that depend on a relay could not
// learn of a new one, and without an admin only the key of a voter can add one.
func checkLastHolders(current, next *membership.List) error {
	losesLast := func(matches func(membership.Member) bool) bool {
		return slices.ContainsFunc(current.Members(), matches) && !slices.ContainsFunc(next.Members(), matches)
	}
	switch {
	case losesLast(func(member membership.Member) bool { return member.Admin }):
		return errors.New("the change would leave no admin; add another one first, or pass --force")
	case losesLast(func(member membership.Member) bool { return member.Role == membership.RoleRelay }):
		return errors.New("the change would leave no relay, which cuts off the nodes that depend on one; " +
			"add another one first, or pass --force")
	default:
		return nil
	}
}
