package projection

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
)

// prefixRelation relates clients to the leaves whose prefixes overlap theirs, with one exception. Every truck may hold
// maps/ and every truck's application may read it, which would relate them all. So a client skips a prefix if the
// leaf that it gets through a rarer one holds that prefix too. It keeps the leaves that have no rarer prefix.
type prefixRelation struct {
	getPrefixes func(*membership.Member) membership.Prefixes
	holders     *membership.HolderIndex
	groups      []prefixGroup // parallel to holders.Groups

	// Scratch space of addClient.
	overlapping []int
	// servedCounts maps a prefix to the holder count of the rarest prefix that has led the client to a leaf with it.
	servedCounts map[string]int
}

// prefixGroup is what belongs to one distinct prefix of the leaves.
type prefixGroup struct {
	// allLeaves hold the prefix, and for rarestLeaves no other of their prefixes has fewer holders.
	allLeaves, rarestLeaves memberSet
	// keepingClients are related to allLeaves, and skippingClients only to rarestLeaves.
	keepingClients, skippingClients memberSet
}

func newPrefixRelation(
	x *index, leaves []*membership.Member, getPrefixes func(*membership.Member) membership.Prefixes,
) *prefixRelation {
	r := &prefixRelation{getPrefixes: getPrefixes, holders: membership.NewHolderIndex(leaves, getPrefixes)}
	r.groups = make([]prefixGroup, len(r.holders.Groups))
	lowestCounts := make([]int, x.list.Len()) // by entry.listIndex
	for index, holders := range r.holders.Groups {
		group := &r.groups[index]
		for _, member := range holders.Leaves {
			leaf := x.entries[member.Key]
			group.allLeaves.add(leaf)
			leaf.related = append(leaf.related, &group.keepingClients)
			if lowest := &lowestCounts[leaf.listIndex]; *lowest == 0 || len(holders.Leaves) < *lowest {
				*lowest = len(holders.Leaves)
			}
		}
	}
	for index := range r.groups {
		group := &r.groups[index]
		for _, leaf := range group.allLeaves.entries {
			if lowestCounts[leaf.listIndex] == len(group.allLeaves.entries) {
				group.rarestLeaves.add(leaf)
				leaf.related = append(leaf.related, &group.skippingClients)
			}
		}
	}
	return r
}

// addClient adds client to the projections of its leaves, and returns those leaves.
func (r *prefixRelation) addClient(client *entry) (leafSets []*memberSet) {
	countHolders := func(index int) int { return len(r.holders.Groups[index].Leaves) }
	r.overlapping = slices.AppendSeq(r.overlapping[:0], r.holders.FindOverlapping(r.getPrefixes(client.member)))
	slices.SortFunc(r.overlapping, func(a, b int) int { return cmp.Or(countHolders(a)-countHolders(b), a-b) })
	r.overlapping = slices.Compact(r.overlapping)
	if r.servedCounts == nil || len(r.servedCounts) > 8 { // clearing a map takes as long as its largest size
		r.servedCounts = map[string]int{}
	}
	clear(r.servedCounts)
	for _, index := range r.overlapping {
		holders, group := &r.holders.Groups[index], &r.groups[index]
		if count, isServed := r.servedCounts[holders.Prefix]; isServed && count < len(holders.Leaves) {
			group.skippingClients.add(client)
			leafSets = append(leafSets, &group.rarestLeaves)
			continue
		}
		group.keepingClients.add(client)
		leafSets = append(leafSets, &group.allLeaves)
		// The first holder stands for all, or a prefix with many holders and clients would take quadratic time.
		for _, prefix := range r.getPrefixes(holders.Leaves[0]) {
			if _, isServed := r.servedCounts[prefix]; !isServed && prefix != holders.Prefix {
				r.servedCounts[prefix] = len(holders.Leaves)
			}
		}
	}
	return leafSets
}
