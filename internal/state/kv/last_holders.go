package kv

import (
	"errors"

	"github.com/delvane/peerlog/internal/format/membership"
)

// checkLastHolders refuses to take away the last admin or the last relay. The nodes that depend on a relay could not
// learn of a new one, and without an admin only the key of a voter can add one.
func checkLastHolders(current, next *membership.List) error {
	losesLast := func(matches func(*membership.Member) bool) bool {
		return hasMember(current, matches) && !hasMember(next, matches)
	}
	switch {
	case losesLast(func(member *membership.Member) bool { return member.Admin }):
		return errors.New("the change would leave no admin; add another one first, or pass --force")
	case losesLast(func(member *membership.Member) bool { return member.Role == membership.RoleRelay }):
		return errors.New("the change would leave no relay, which cuts off the nodes that depend on one; " +
			"add another one first, or pass --force")
	default:
		return nil
	}
}

func hasMember(members *membership.List, matches func(*membership.Member) bool) bool {
	for member := range members.All() {
		if matches(member) {
			return true
		}
	}
	return false
}
