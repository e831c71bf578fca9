package projection

import (
	"cmp"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
)

// maxExaminedHolders of a prefix stand for all, or one with many holders and clients would take quadratic time.
const maxExaminedHolders = 16

// prefixRelation relates clients to the leaves whose prefixes overlap theirs, with one exception. Every truck may hold
// maps/ and every truck's application may read it, which would relate them all. So a client skips a prefix if a
// leaf that it gets through a rarer one holds its part of that prefix too. It keeps the leaves that have no rarer
// prefix. Of two with equally many holders, the rarer one overlaps fewer leaves, as truck/7/ does beside maps/north/.
type prefixRelation struct {
	getPrefixes func(*membership.Member) membership.Prefixes
	holders     *membership.HolderIndex
	groups      []prefixGroup // parallel to holders.Groups
	ranks       []int64       // also parallel; the rarest prefix has the lowest

	// Scratch space of addClient.
	overlapping []int
	// servedCounts maps a prefix to the rank of the rarest prefix that has led the client to a leaf with it.
	servedCounts map[string]int64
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
	for index, overlapCount := range r.holders.CountOverlappingHolders() {
		r.ranks = append(r.ranks, int64(len(r.holders.Groups[index].Leaves))<<32+int64(overlapCount))
	}
	lowestCounts := make([]int64, x.list.Len()) // by entry.listIndex
	for index, holders := range r.holders.Groups {
		group := &r.groups[index]
		for _, member := range holders.Leaves {
			leaf := x.entries[member.Key]
			group.allLeaves.add(leaf)
			leaf.related = append(leaf.related, &group.keepingClients)
			if lowest := &lowestCounts[leaf.listIndex]; *lowest == 0 || r.ranks[index] < *lowest {
				*lowest = r.ranks[index]
			}
		}
	}
	for index := range r.groups {
		group := &r.groups[index]
		for _, leaf := range group.allLeaves.entries {
			if lowestCounts[leaf.listIndex] == r.ranks[index] {
				group.rarestLeaves.add(leaf)
				leaf.related = append(leaf.related, &group.skippingClients)
			}
		}
	}
	return r
}

// addClient adds client to the projections of its leaves, and returns those leaves.
// With hasNoLeaf, the client skips a prefix as if its removed leaf still served it, unless a holder has all it reads.
func (r *prefixRelation) addClient(client *entry, hasNoLeaf bool) (leafSets []*memberSet) {
	r.overlapping = slices.AppendSeq(r.overlapping[:0], r.holders.FindOverlapping(r.getPrefixes(client.member)))
	slices.SortFunc(r.overlapping, func(a, b int) int { return cmp.Or(cmp.Compare(r.ranks[a], r.ranks[b]), a-b) })
	r.overlapping = slices.Compact(r.overlapping)
	if r.servedCounts == nil || len(r.servedCounts) > 8 { // clearing a map takes as long as its largest size
		r.servedCounts = map[string]int64{}
	}
	clear(r.servedCounts)
	for _, index := range r.overlapping {
		holders, group := &r.holders.Groups[index], &r.groups[index]
		isCommon := hasNoLeaf && len(holders.Leaves) > 1 && !holders.Leaves[0].HoldsAllOf(client.member)
		if isCommon || r.isServed(r.getPrefixes(client.member), index) {
			group.skippingClients.add(client)
			leafSets = append(leafSets, &group.rarestLeaves)
			continue
		}
		group.keepingClients.add(client)
		leafSets = append(leafSets, &group.allLeaves)
		for _, leaf := range holders.Leaves[:min(len(holders.Leaves), maxExaminedHolders)] {
			for _, prefix := range r.getPrefixes(leaf) {
				if _, isServed := r.servedCounts[prefix]; !isServed && prefix != holders.Prefix {
					r.servedCounts[prefix] = r.ranks[index]
				}
			}
		}
	}
	return leafSets
}

// isServed reports whether the leaves of rarer prefixes hold every key of granted that the group at index matches.
func (r *prefixRelation) isServed(granted membership.Prefixes, index int) bool {
	isPartServed := func(part string) bool {
		for length := range len(part) + 1 {
			if count, isFound := r.servedCounts[part[:length]]; isFound && count < r.ranks[index] {
				return true
			}
		}
		return false
	}
	groupPrefix := r.holders.Groups[index].Prefix
	if granted.ContainsKey([]byte(groupPrefix)) {
		return isPartServed(groupPrefix)
	}
	return !slices.ContainsFunc(granted, func(prefix string) bool {
		return strings.HasPrefix(prefix, groupPrefix) && !isPartServed(prefix)
	})
}
