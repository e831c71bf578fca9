package membership

import (
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
)

// MayLocate reports whether the key requester may learn the addresses and the state of target. Only leaves
// are hidden: they get stolen, and the keys on one must not track the others. It may scan the whole list.
func (l *List) MayLocate(requester, target identity.Key) bool {
	member, leaf := l.FindByKey(requester), l.FindByKey(target)
	switch {
	case leaf == nil || leaf.Role != RoleLeaf || requester == target:
		return true
	case member == nil:
		return false
	case member.IsAdmin() || member.Role == RoleFollower || member.Role == RoleRelay:
		return true
	default:
		return member.Role == RoleClient && l.isUsefulLeaf(leaf, member.Read)
	}
}

// isUsefulLeaf reports whether a client that may read granted has a reason to read from leaf.
func (l *List) isUsefulLeaf(leaf *Member, granted Prefixes) bool {
	served := granted.intersect(leaf.Read)
	switch {
	case granted.covers(AllPrefixes):
		return true
	case len(served) == 0:
		return false
	case served.covers(granted) || served.covers(leaf.Read):
		return true
	}
	// All trucks may hold one common prefix. The client of one gets that and more from its own leaf.
	return !slices.ContainsFunc(l.FilterByRole(RoleLeaf), func(other *Member) bool {
		return other.Read.covers(served) && !served.covers(granted.intersect(other.Read))
	})
}

// FindOwnLeaf returns the leaf among members on whose machine the client m probably runs, or nil. Of the leaves
// that hold keys which m may read, that is the one after which m is named, as in truck-7-app, or else the only one.
// An admin, or a client that reads everything, must have such a name.
func (m *Member) FindOwnLeaf(members []Member) *Member {
	var named, last *Member
	leafCount := 0
	for index := range members {
		leaf := &members[index]
		if leaf.Role != RoleLeaf || len(m.Read.intersect(leaf.Read)) == 0 {
			continue
		}
		last = leaf
		leafCount++
		suffix, hasPrefix := strings.CutPrefix(m.Name, leaf.Name)
		if hasPrefix && strings.IndexAny(suffix, "-_.") == 0 && (named == nil || len(leaf.Name) > len(named.Name)) {
			named = leaf
		}
	}
	if named == nil && leafCount == 1 && !m.IsAdmin() && !m.Read.covers(AllPrefixes) {
		return last
	}
	return named
}

// covers reports whether p matches every key that other matches.
func (p Prefixes) covers(other Prefixes) bool {
	return !slices.ContainsFunc(other, func(prefix string) bool { return !p.ContainsKey([]byte(prefix)) })
}

// intersect returns prefixes that match the keys which both p and other match.
func (p Prefixes) intersect(other Prefixes) Prefixes {
	return slices.DeleteFunc(slices.Concat(p, other), func(prefix string) bool {
		return !p.ContainsKey([]byte(prefix)) || !other.ContainsKey([]byte(prefix))
	})
}
