package enrolapi

import (
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/delvane/peerlog/internal/format/consumergroup"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// namespace has the names and the prefixes that a device cannot get by its choice of name. Its refusals name no other
// member and no other prefix, because the holder of a token may not read the member list.
type namespace struct {
	roles        map[string]membership.Role // of the members
	removedNames map[string]bool
	// clientStems has each name that the name of a client extends.
	clientStems map[string]bool
	// prefixes are those that any member has held, peerlog's own, and the parts of the tokens' before the name.
	prefixes btree.Set[string]
}

func loadNamespace(state kv.State, members *membership.List, now time.Time) (*namespace, error) {
	n := &namespace{
		roles:        make(map[string]membership.Role, members.Len()),
		removedNames: map[string]bool{},
		clientStems:  map[string]bool{},
	}
	n.addPrefixes(membership.Prefixes{protocol.DelayedJobPrefix, protocol.ImportProgressPrefix, consumergroup.RootPrefix})
	for member := range members.All() {
		n.addMember(member)
	}
	removed, err := kv.ListRemovedMembers(state)
	if err != nil {
		return nil, err
	}
	for _, member := range removed {
		n.removedNames[member.Name] = true
		n.addPrefixes(member.Read)
	}
	tokens, err := kv.ListTokens(state, now)
	// No member may have these yet. A device must not get truck/maps/ as "maps", or truck/ from {name}/ as "truck".
	for _, token := range tokens {
		for _, template := range slices.Concat(token.Policy.Read, token.Policy.Write) {
			fixedPart, _, _ := strings.Cut(template, enrolment.NamePlaceholder)
			n.prefixes.Insert(fixedPart)
		}
	}
	return n, err
}

func (n *namespace) addMember(member *membership.Member) {
	n.roles[member.Name] = member.Role
	if member.Role == membership.RoleClient {
		for stem := range membership.ListNameStems(member.Name) {
			n.clientStems[stem] = true
		}
	}
	n.addPrefixes(member.Read)
	n.addPrefixes(member.Write)
}

func (n *namespace) addPrefixes(prefixes membership.Prefixes) {
	for _, prefix := range prefixes {
		n.prefixes.Insert(prefix)
	}
}

// reserveMembers adds the members of one join, or refuses all of them.
func (n *namespace) reserveMembers(members []membership.Member, exclusive []enrolment.ExclusivePrefix) error {
	for index := range members {
		if err := n.checkName(&members[index]); err != nil {
			return err
		}
	}
	for _, prefix := range exclusive {
		if n.hasConflict(prefix) {
			return enrolment.Refusef("the prefix %q overlaps a shared or reserved one, or one that a member has held; "+
				"choose another name, or make a token that declares it shared", prefix.Prefix)
		}
	}
	for index := range members {
		n.addMember(&members[index])
	}
	return nil
}

// checkName also refuses a name that would put a leaf and a client of two devices into each other's member lists.
func (n *namespace) checkName(member *membership.Member) error {
	switch {
	case n.roles[member.Name] != 0:
		return enrolment.Refusef("the name %q belongs to another member", member.Name)
	case n.removedNames[member.Name]:
		return enrolment.Refusef("the name %q was removed, and only an admin can add it again", member.Name)
	case member.Role == membership.RoleLeaf && n.clientStems[member.Name]:
		return enrolment.Refusef("an existing client would count as an application of the leaf %q; choose another name",
			member.Name)
	case member.Role != membership.RoleClient:
		return nil
	}
	for stem := range membership.ListNameStems(member.Name) {
		if n.roles[stem] == membership.RoleLeaf {
			return enrolment.Refusef("%q would count as an application of the leaf %q; choose another name", member.Name, stem)
		}
	}
	return nil
}

func (n *namespace) hasConflict(exclusive enrolment.ExclusivePrefix) (hasConflict bool) {
	for end := range len(exclusive.Prefix) {
		if ancestor := exclusive.Prefix[:end]; exclusive.ConflictsWith(ancestor) && n.prefixes.Contains(ancestor) {
			return true
		}
	}
	// If any prefix starts with exclusive.Prefix, the first one that is not below it does.
	n.prefixes.Ascend(exclusive.Prefix, func(next string) bool {
		hasConflict = exclusive.ConflictsWith(next)
		return false
	})
	return hasConflict
}
