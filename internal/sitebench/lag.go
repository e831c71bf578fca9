package sitebench

import (
	"slices"
	"sort"
	"time"

	"github.com/delvane/peerlog/internal/bench"
)

const (
	// resumeAllowance is the time that the feed may take to resume after a silent
	// address change. Until it has passed, a path does not count as connected again.
	resumeAllowance = 3 * time.Second
	// A link that is busy for more of a phase than saturatedUtilization has no room
	// to make up for a tenth of the time offline: it cannot carry the node's keys.
	saturatedUtilization = 0.75
)

// lagCalculator derives each node's lag from the samples of all hosts.
type lagCalculator struct {
	acks       []*indexSeries
	nodesByKey map[string]*nodeRecord
}

// getLag returns how long before offset any generator may have had an answer that reflected a later write than logIndex.
func (c *lagCalculator) getLag(offset time.Duration, logIndex uint64) (lag time.Duration) {
	for _, acks := range c.acks {
		if position, _ := slices.BinarySearch(acks.Indexes, logIndex+1); position < len(acks.Indexes) {
			lag = max(lag, offset-acks.getOffset(max(position-1, 0)))
		}
	}
	return lag
}

func isOverlapping(a, b bench.Interval) bool { return a.Start <= b.End && b.Start <= a.End }

// isPathInterrupted reports whether n, or a node above it in the tree, had an outage within period.
func (c *lagCalculator) isPathInterrupted(n *nodeRecord, period bench.Interval) bool {
	const maxDepth = 32 // samples from different moments can form a cycle
	for depth := 0; n != nil && depth < maxDepth; depth++ {
		if slices.ContainsFunc(n.Outages, func(outage bench.Interval) bool { return isOverlapping(outage, period) }) {
			return true
		}
		position := sort.Search(len(n.Upstreams), func(position int) bool { return n.Upstreams[position].At > period.Start })
		if position == 0 || !isFleetRole(n.Role) {
			return false
		}
		n = c.nodesByKey[n.Upstreams[position-1].Key]
	}
	return false
}

// computeLags returns the lag in all of the node's samples, and in those with a connected path.
func (c *lagCalculator) computeLags(n *nodeRecord) (all, connected bench.Histogram) {
	all, connected = bench.NewHistogram(), bench.NewHistogram()
	var connectedFrom time.Duration
	for position, logIndex := range n.Applied.Indexes {
		offset := n.Applied.getOffset(position)
		if c.isPathInterrupted(n, bench.Interval{Start: n.Applied.getOffset(max(position-1, 0)), End: offset}) {
			connectedFrom = offset + resumeAllowance
		}
		lag := c.getLag(offset, logIndex)
		if all.RecordDuration(lag); offset >= connectedFrom {
			connected.RecordDuration(lag)
		}
	}
	return all, connected
}
