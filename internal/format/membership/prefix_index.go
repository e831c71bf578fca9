package membership

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
)

// maxListedPrefixes bounds the prefixes in one message.
const maxListedPrefixes = 8

// PrefixIndex matches the same keys as the Prefixes that it was built from, in logarithmic time.
// It is sorted, and no element starts with another.
type PrefixIndex []string

// BuildIndex does not change p.
func (p Prefixes) BuildIndex() PrefixIndex {
	index := PrefixIndex{}
	for _, prefix := range slices.Sorted(slices.Values(p)) {
		if len(index) == 0 || !strings.HasPrefix(prefix, index[len(index)-1]) {
			index = append(index, prefix)
		}
	}
	return index
}

// ContainsKey reports whether key starts with one of the prefixes.
func (x PrefixIndex) ContainsKey(key []byte) bool {
	_, isFound := x.FindPrefix(key)
	return isFound
}

// ContainsRange reports whether one prefix covers every key in [start, end). A nil end is unbounded.
func (x PrefixIndex) ContainsRange(start, end []byte) bool {
	prefix, isFound := x.FindPrefix(start)
	if !isFound {
		return false
	}
	limit := GetPrefixEnd([]byte(prefix))
	return limit == nil || (end != nil && bytes.Compare(end, limit) <= 0)
}

// FindPrefix returns the element that key starts with.
func (x PrefixIndex) FindPrefix(key []byte) (prefix string, isFound bool) {
	if len(x) == 1 {
		return x[0], hasPrefix(key, x[0])
	}
	// Any element between a prefix of key and key itself would start with that prefix.
	position := sort.Search(len(x), func(position int) bool { return x[position] > string(key) })
	if position == 0 {
		return "", false
	}
	return x[position-1], hasPrefix(key, x[position-1])
}

// indexCache maps a *Member of one List to a PrefixIndex. A node needs only those of its callers.
type indexCache struct{ indexes sync.Map }

func (c *indexCache) getIndex(member *Member, prefixes Prefixes) PrefixIndex {
	if len(prefixes) <= 1 {
		return PrefixIndex(prefixes)
	}
	index, isCached := c.indexes.Load(member)
	if !isCached {
		index, _ = c.indexes.LoadOrStore(member, prefixes.BuildIndex())
	}
	return index.(PrefixIndex)
}

// IndexReadPrefixes returns the index of the GetReadPrefixes of member, which is in l.
func (l *List) IndexReadPrefixes(member *Member) PrefixIndex {
	return l.readIndexes.getIndex(member, member.GetReadPrefixes())
}

// IndexWritePrefixes returns the index of the GetWritePrefixes of member, which is in l.
func (l *List) IndexWritePrefixes(member *Member) PrefixIndex {
	return l.writeIndexes.getIndex(member, member.GetWritePrefixes())
}

// FormatBriefly quotes the first few prefixes, and counts the rest.
func (p Prefixes) FormatBriefly() string {
	if len(p) <= maxListedPrefixes {
		return fmt.Sprintf("%q", p)
	}
	return fmt.Sprintf("%q and %d more", p[:maxListedPrefixes], len(p)-maxListedPrefixes)
}
