package membership

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// Holders are the leaves that have exactly Prefix among their prefixes.
type Holders struct {
	Prefix string
	Leaves []*Member
}

// HolderIndex finds the leaves whose prefixes overlap others, without a scan of the leaves.
type HolderIndex struct {
	// Groups has one element for each distinct prefix, in ascending order.
	Groups []Holders
	// parents has, for each group, the index of the longest other prefix that its own starts with, or -1.
	parents []int
}

// NewHolderIndex indexes the result of getPrefixes for each of leaves.
func NewHolderIndex(leaves []*Member, getPrefixes func(*Member) Prefixes) *HolderIndex {
	x, groupIndexes := &HolderIndex{}, make(map[string]int, len(leaves))
	for _, leaf := range leaves {
		for _, prefix := range getPrefixes(leaf) {
			index, isKnown := groupIndexes[prefix]
			if !isKnown {
				index, groupIndexes[prefix] = len(x.Groups), len(x.Groups)
				x.Groups = append(x.Groups, Holders{Prefix: prefix})
			}
			if group := &x.Groups[index]; !isKnown || group.Leaves[len(group.Leaves)-1] != leaf {
				group.Leaves = append(group.Leaves, leaf)
			}
		}
	}
	slices.SortFunc(x.Groups, func(a, b Holders) int { return strings.Compare(a.Prefix, b.Prefix) })
	x.parents = make([]int, len(x.Groups))
	for index, group := range x.Groups {
		x.parents[index] = x.findAncestor(index-1, group.Prefix)
	}
	return x
}

// findAncestor returns the longest group that prefix starts with, or -1. previous is the last group below prefix,
// which starts with every such group.
func (x *HolderIndex) findAncestor(previous int, prefix string) int {
	for previous >= 0 && !strings.HasPrefix(prefix, x.Groups[previous].Prefix) {
		previous = x.parents[previous]
	}
	return previous
}

// CountOverlappingHolders returns, for each group, the sum of the holders of all groups that overlap it.
func (x *HolderIndex) CountOverlappingHolders() []int {
	counts := make([]int, len(x.Groups))
	for index, group := range x.Groups {
		counts[index] += len(group.Leaves)
		for parent := x.parents[index]; parent >= 0; parent = x.parents[parent] {
			counts[index] += len(x.Groups[parent].Leaves)
			counts[parent] += len(group.Leaves)
		}
	}
	return counts
}

// FindOverlapping iterates over the indexes of the groups that match a key which prefixes match. They may repeat.
func (x *HolderIndex) FindOverlapping(prefixes Prefixes) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, prefix := range prefixes {
			first := sort.Search(len(x.Groups), func(index int) bool { return x.Groups[index].Prefix >= prefix })
			for index := x.findAncestor(first-1, prefix); index >= 0; index = x.parents[index] {
				if !yield(index) {
					return
				}
			}
			for index := first; index < len(x.Groups) && strings.HasPrefix(x.Groups[index].Prefix, prefix); index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}

// ListNameStems iterates over the names that name extends, longest first: truck-7 and truck for truck-7-app.
func ListNameStems(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		const separators = "-_."
		for end := strings.LastIndexAny(name, separators); end > 0; end = strings.LastIndexAny(name[:end], separators) {
			if !yield(name[:end]) {
				return
			}
		}
	}
}
