package voterchain

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
)

// dropLostLinks returns links without those that a forced recovery has lost, as far as they and c show that.
// The links before a recovery are lost if they lead away from the voters with which the cluster went on.
func (c Chain) dropLostLinks(links []Link) []Link {
	base := Link{Version: c.base.Version, Previous: c.base.Keys, Next: c.base.Keys}
	known := slices.Concat(c.links, links, []Link{base})
	slices.SortStableFunc(known, func(a, b Link) int { return cmp.Compare(a.Version, b.Version) })
	for index := 1; index < len(known); index++ {
		before, after := known[index-1], known[index]
		if !membership.IsRecoveryBetween(before.Version, after.Version) || before.Next.Equal(after.Previous) {
			continue
		}
		for _, first := range slices.Backward(known[:index]) {
			if first.Previous.Equal(after.Previous) && !first.Next.Equal(first.Previous) {
				links = slices.DeleteFunc(slices.Clone(links), func(link Link) bool {
					return link.Version >= first.Version && link.Version <= before.Version
				})
				break
			}
		}
	}
	return links
}
