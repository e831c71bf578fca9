// Package projection selects the members that a leaf or a narrow client may learn of.
//
// Promises:
//   - A projection has its receiver, and each member for which IsInEveryList is true.
//   - A leaf's projection has the clients that have a reason to use it, and no other leaf without the admin grant.
//   - A client's projection has the leaves that it has a reason to read from, and no other narrow client.
//   - A receiver admits only the members of its projection, and Tracker reports every change of those.
//
// Absence from a projection is never a removal. See journal/member-lists-at-scale.md.
package projection

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// memberSet has members that are listed together, and the sum of their hashes.
type memberSet struct {
	entries []*entry
	hash    uint64
}

func (s *memberSet) add(added *entry) {
	s.entries = append(s.entries, added)
	s.hash += added.hash
}

// entry is one member in an index.
type entry struct {
	member *membership.Member
	// listIndex keeps the order of the list in a projection.
	listIndex int
	hash      uint64
	// related are the sets that the member's projection has, besides the common one. Many entries share a set,
	// so a prefix that every truck holds takes no space for each pair of a truck and a client.
	related []*memberSet
	// changeVersion is the newest version in which the projection may have changed. Tracker sets it.
	changeVersion uint64
}

// index has the projections of one list. It is immutable once Tracker has published it.
type index struct {
	list    *membership.List
	entries map[identity.Key]*entry
	common  memberSet
}

func newIndex(list *membership.List) *index {
	x := &index{list: list, entries: make(map[identity.Key]*entry, list.Len())}
	entries := make([]entry, 0, list.Len())
	var wideClients memberSet
	var narrowClients []*entry
	var encoded []byte
	for member := range list.All() {
		encoded = member.Append(encoded[:0])
		entries = append(entries, entry{member: member, listIndex: len(entries), hash: xxh3.Hash(encoded)})
		added := &entries[len(entries)-1]
		x.entries[member.Key] = added
		switch {
		case member.IsInEveryList():
			x.common.add(added)
		case member.GetsWholeList():
			wideClients.add(added)
		case member.Role == membership.RoleClient:
			narrowClients = append(narrowClients, added)
		default:
			added.related = append(make([]*memberSet, 0, 4), &wideClients)
		}
	}
	leaves := slices.DeleteFunc(list.FilterByRole(membership.RoleLeaf), (*membership.Member).IsInEveryList)
	reads := newPrefixRelation(x, leaves, (*membership.Member).GetReadPrefixes)
	var writes *prefixRelation
	for _, client := range narrowClients {
		if !list.IsServedByOwnLeaf(client.member) && !x.relateAmongFewLeaves(client, reads.holders) {
			client.related = reads.addClient(client, list.IsApplicationWithoutLeaf(client.member))
		}
		x.relateByName(client)
		// A leaf's etcd listener forwards writes. A client that reads from some leaf would use that one.
		if len(client.related) == 0 && len(client.member.Write) > 0 {
			if writes == nil {
				writes = newPrefixRelation(x, leaves, (*membership.Member).GetWritePrefixes)
			}
			writes.addClient(client, false)
		}
	}
	return x
}

// relateByName lists truck-7 and truck-7-app for each other, whatever their grants.
func (x *index) relateByName(client *entry) {
	for name := range membership.ListNameStems(client.member.Name) {
		if member := x.list.FindByName(name); member != nil && member.Role == membership.RoleLeaf {
			relatePair(client, x.entries[member.Key])
		}
	}
}

func relatePair(client, leaf *entry) {
	client.related = append(client.related, &memberSet{entries: []*entry{leaf}, hash: leaf.hash})
	leaf.related = append(leaf.related, &memberSet{entries: []*entry{client}, hash: client.hash})
}

// relateAmongFewLeaves applies the rule of MayLocate itself to a client with several prefixes, if only a few leaves
// overlap them and one of those holds them all. Among so few, a common prefix may be as rare as the client's own.
func (x *index) relateAmongFewLeaves(client *entry, holders *membership.HolderIndex) (isApplied bool) {
	if len(client.member.Read) < 2 {
		return false
	}
	var leaves []*membership.Member
	for index := range holders.FindOverlapping(client.member.Read) {
		group := holders.Groups[index].Leaves
		if len(leaves)+len(group) > maxExaminedHolders {
			return false
		}
		leaves = append(leaves, group...)
	}
	if !slices.ContainsFunc(leaves, func(leaf *membership.Member) bool { return leaf.HoldsAllOf(client.member) }) {
		return false
	}
	for index, leaf := range leaves {
		// A depot that holds truck/ has no prefix that is foreign to the client, and so is no other truck.
		isRelated := x.list.IsUsefulLeaf(client.member, leaf, leaves) || leaf.OverlapsWithEachPrefix(client.member)
		if isRelated && !slices.Contains(leaves[:index], leaf) {
			relatePair(client, x.entries[leaf.Key])
		}
	}
	return true
}

// computeFingerprint returns a value that changes whenever the projection of receiver does.
func (x *index) computeFingerprint(receiver *entry) uint64 {
	if receiver.member.GetsWholeList() {
		return x.list.GetIdentity().Checksum
	}
	fingerprint := x.common.hash + receiver.hash
	for _, set := range receiver.related {
		fingerprint += set.hash
	}
	return fingerprint
}

// project returns only the common members for a key that is not in the list.
func (x *index) project(key identity.Key) *membership.List {
	selected := slices.Clone(x.common.entries)
	if receiver := x.entries[key]; receiver != nil {
		selected = append(selected, receiver)
		for _, set := range receiver.related {
			selected = append(selected, set.entries...)
		}
	}
	slices.SortFunc(selected, func(a, b *entry) int { return cmp.Compare(a.listIndex, b.listIndex) })
	selected = slices.Compact(selected)
	if len(selected) == x.list.Len() {
		return x.list
	}
	members := make([]*membership.Member, len(selected))
	for position, included := range selected {
		members[position] = included.member
	}
	return x.list.Select(members)
}

// Project returns the part of list that key may learn of, and list itself if that is already a leaf's projection.
// It indexes the whole list, which a Tracker does only once.
func Project(list *membership.List, key identity.Key) *membership.List {
	if getsWholeList(list, key) {
		return list
	}
	return newIndex(list).project(key)
}

// getsWholeList is true for a nil list, which has nothing to omit.
func getsWholeList(list *membership.List, key identity.Key) bool {
	member := list.FindByKey(key)
	return list == nil || member != nil && member.GetsWholeList()
}
