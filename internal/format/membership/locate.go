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
	case member.IsAdmin() || member.Role.IsFullReplica() || member.Role == RoleRelay:
		return true
	case member.Role != RoleClient:
		return false
	case l.IsServedByOwnLeaf(member) && !slices.Contains(slices.Collect(ListNameStems(member.Name)), leaf.Name):
		return false
	default:
		return l.IsUsefulLeaf(member, leaf, l.byRole[RoleLeaf])
	}
}

// IsServedByOwnLeaf reports whether client is named after a leaf that holds every key that client may read, as
// truck-7-app is after truck-7. Such a client learns of no other leaf, whatever the prefixes of that leaf are.
func (l *List) IsServedByOwnLeaf(client *Member) bool {
	if client.GetsWholeList() {
		return false
	}
	for name := range ListNameStems(client.Name) {
		if leaf := l.FindByName(name); leaf != nil && leaf.Role == RoleLeaf && leaf.HoldsAllOf(client) {
			return true
		}
	}
	return false
}

// ApplicationSuffix follows the name of a leaf in that of its application.
const ApplicationSuffix = "-app"

// IsApplicationWithoutLeaf reports whether client has the name of a leaf's application, and l lacks that leaf.
func (l *List) IsApplicationWithoutLeaf(client *Member) bool {
	leafName, isApplication := strings.CutSuffix(client.Name, ApplicationSuffix)
	return isApplication && l.FindByName(leafName) == nil
}

// IsUsefulLeaf reports whether client has a reason to read from leaf.
// leaves must include each one that holds a key which client may read.
func (l *List) IsUsefulLeaf(client, leaf *Member, leaves []*Member) bool {
	granted := client.Read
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
	// If that leaf was removed, the prefix is known as common by another holder with other keys.
	hasNoLeaf := l.IsApplicationWithoutLeaf(client)
	return !slices.ContainsFunc(leaves, func(other *Member) bool {
		return other.Read.covers(served) &&
			(hasNoLeaf && !other.Read.covers(leaf.Read) || !served.covers(granted.intersect(other.Read)))
	})
}

// HoldsAllOf reports whether the leaf m holds every key that client may read.
func (m *Member) HoldsAllOf(client *Member) bool { return m.Read.covers(client.Read) }

// OverlapsWithEachPrefix reports whether each prefix of the leaf m has a key that client may read.
func (m *Member) OverlapsWithEachPrefix(client *Member) bool {
	isForeign := func(prefix string) bool { return len(client.Read.intersect(Prefixes{prefix})) == 0 }
	return !slices.ContainsFunc(m.Read, isForeign)
}

// LeafFinder finds the leaf on whose machine a client probably runs.
type LeafFinder struct {
	byName  map[string]*Member
	holders *HolderIndex
}

// NewLeafFinder indexes the leaves among members.
func NewLeafFinder(members []Member) *LeafFinder {
	var leaves []*Member
	byName := map[string]*Member{}
	for index := range members {
		if leaf := &members[index]; leaf.Role == RoleLeaf {
			leaves, byName[leaf.Name] = append(leaves, leaf), leaf
		}
	}
	return &LeafFinder{byName: byName, holders: NewHolderIndex(leaves, (*Member).GetReadPrefixes)}
}

// FindOwnLeaf returns the leaf of client, or nil. Of the leaves that hold keys which client may read, that is the
// one after which it is named, as in truck-7-app, or else the only one.
// An admin, or a client that reads everything, must have such a name.
func (f *LeafFinder) FindOwnLeaf(client *Member) *Member {
	for name := range ListNameStems(client.Name) {
		if leaf := f.byName[name]; leaf != nil && len(client.Read.intersect(leaf.Read)) > 0 {
			return leaf
		}
	}
	if client.IsAdmin() || client.Read.covers(AllPrefixes) {
		return nil
	}
	var only *Member
	for index := range f.holders.FindOverlapping(client.Read) {
		leaves := f.holders.Groups[index].Leaves
		if len(leaves) > 1 || only != nil && only != leaves[0] {
			return nil
		}
		only = leaves[0]
	}
	return only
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
