package kv

import (
	"bytes"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	maxScannedPrefixes = 8
	// Each extension makes the overlay examine all its entries again. After maxExtensionCount of them the prefixes
	// cover every key, so no pattern of scans costs much more than an overlay that orders everything.
	maxExtensionCount = 128
	// scansPerPeriod is the number of scans after which the prefixes start again from one range.
	scansPerPeriod = 1 << 16
)

// scannedPrefixes covers the ranges of the recent scans with a few prefixes. Locks and queues have prefixes of
// their own, so most keys of a mixed load are outside. The zero value covers nothing.
type scannedPrefixes struct {
	membership.PrefixIndex
	scanCount, extensionCount int
}

// cover makes p contain [start, end), and reports whether it may now contain keys that it did not.
func (p *scannedPrefixes) cover(start, end []byte) (isExtended bool) {
	if p.scanCount++; p.scanCount > scansPerPeriod {
		*p = scannedPrefixes{}
	}
	if p.ContainsRange(start, end) {
		return false
	}
	added := ""
	if p.extensionCount++; p.extensionCount < maxExtensionCount {
		added = findCoveringPrefix(start, end)
	}
	p.add(added)
	// Merging similar prefixes at once saves the extensions that a series of numbered locks would need.
	if shared, isSimilar := p.findLongestSharedPrefix(); isSimilar || len(p.PrefixIndex) > maxScannedPrefixes {
		p.add(shared)
	}
	return true
}

func (p *scannedPrefixes) add(prefix string) {
	p.PrefixIndex = append(membership.Prefixes(p.PrefixIndex), prefix).BuildIndex()
}

// findLongestSharedPrefix returns the longest prefix that two elements share, which in sorted order are adjacent.
// They are similar if it is more than half of the shorter one.
func (p *scannedPrefixes) findLongestSharedPrefix() (longest string, isSimilar bool) {
	for index, prefix := range p.PrefixIndex[1:] {
		previous := p.PrefixIndex[index]
		if length := countSharedBytes(prefix, previous); length > len(longest) {
			longest, isSimilar = prefix[:length], 2*length > min(len(prefix), len(previous))
		}
	}
	return longest, isSimilar
}

// findCoveringPrefix returns a prefix of every key in [start, end). A nil end is unbounded.
func findCoveringPrefix(start, end []byte) string {
	length := countSharedBytes(string(start), string(end))
	if end != nil && length < len(start) && bytes.Equal(end, membership.GetPrefixEnd(start[:length+1])) {
		length++
	}
	return string(start[:length])
}

func countSharedBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
