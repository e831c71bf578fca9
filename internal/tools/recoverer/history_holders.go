package recoverer

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// chooseHistoryHolders names followers that together hold each retained entry which source lacks and any follower has.
// The successor's start waits for each, so the one with the most missing entries is chosen first.
func (p *proposer) chooseHistoryHolders(source *recovery.Report) {
	plan, reports := &p.plan, p.survey.Reports
	var followers []identity.Key
	for _, key := range p.survey.listByAge() {
		if reports[key].Role.IsFullReplica() {
			plan.FloorIndex = max(plan.FloorIndex, reports[key].FloorIndex)
		}
		if reports[key].Role == membership.RoleFollower && p.parentMembers.FindByKey(key) != nil {
			followers = append(followers, key)
		}
	}
	retained := []recovery.IndexRange{{AfterIndex: plan.FloorIndex, ThroughIndex: source.LogEnd.RaftIndex}}
	missing := recovery.SubtractRanges(retained, source.HeldRanges)
	for {
		var holder identity.Key
		fewestMissing := missing
		for _, key := range followers {
			remaining := recovery.SubtractRanges(missing, reports[key].HeldRanges)
			if countEntries(remaining) < countEntries(fewestMissing) {
				holder, fewestMissing = key, remaining
			}
		}
		if holder.IsZero() {
			break
		}
		plan.HistoryHolders, missing = append(plan.HistoryHolders, holder), fewestMissing
	}
	slices.SortFunc(plan.HistoryHolders, identity.Key.Compare)
}

func countEntries(ranges []recovery.IndexRange) (entryCount uint64) {
	for _, counted := range ranges {
		entryCount += counted.ThroughIndex - counted.AfterIndex
	}
	return entryCount
}
