package recoverer

import (
	"fmt"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// chooseHistoryHolders names nodes that together hold each retained entry which the source lacks and any of them has.
func (p *proposer) chooseHistoryHolders() error {
	var candidates []identity.Key
	for _, key := range p.survey.listByAge() {
		report := p.survey.Reports[key]
		if report.Role.IsFullReplica() {
			p.plan.FloorIndex = max(p.plan.FloorIndex, report.FloorIndex)
		}
		if p.canSupplyHistory(key) {
			candidates = append(candidates, key)
		}
	}
	missing := []recovery.IndexRange{{AfterIndex: p.plan.FloorIndex, ThroughIndex: p.base.RaftIndex}}
	if p.options.Backup == nil {
		p.addHistoryHolders(candidates, recovery.SubtractRanges(missing, p.survey.Reports[p.sourceKey].HeldRanges))
		return nil
	}
	return p.checkNoOlderEvents(p.addHistoryHolders(candidates, missing))
}

func (p *proposer) canSupplyHistory(node identity.Key) bool {
	if p.options.Backup == nil {
		return p.isFollower(node) // the backfill copies from the voters
	}
	report := p.survey.Reports[node]
	applied := succession.EntryID{RaftIndex: findEndIndex(report.HeldRanges)}
	keepsReplica := node != p.plan.BackupHolder && succession.IsPrefix(applied, report.LogEnd, p.base)
	// A backup holder of protocol version 3 records the whole log as held, and so copies nothing.
	isCopied := p.survey.Reports[p.plan.BackupHolder].Storage != nil
	isMember := p.isFollower(node) || p.plan.Participants.Contains(node)
	return keepsReplica && isCopied && isMember && p.holdsMissingEvents(node)
}

// addHistoryHolders returns the part of missing that no candidate holds. The successor's start waits for each holder,
// so the one with the most missing entries is chosen first.
func (p *proposer) addHistoryHolders(candidates []identity.Key, missing []recovery.IndexRange) []recovery.IndexRange {
	for {
		var holder identity.Key
		fewestMissing := missing
		for _, key := range candidates {
			remaining := recovery.SubtractRanges(missing, p.survey.Reports[key].HeldRanges)
			if countEntries(remaining) < countEntries(fewestMissing) {
				holder, fewestMissing = key, remaining
			}
		}
		if holder.IsZero() {
			slices.SortFunc(p.plan.HistoryHolders, identity.Key.Compare)
			return missing
		}
		p.plan.HistoryHolders, missing = append(p.plan.HistoryHolders, holder), fewestMissing
	}
}

// checkNoOlderEvents finds the nodes with events that the backup lacks, within the ranges that no holder supplies.
func (p *proposer) checkNoOlderEvents(unsupplied []recovery.IndexRange) error {
	for _, key := range p.survey.listByAge() {
		report := p.survey.Reports[key]
		compared := p.omitRangesWithoutWrites(unsupplied, report)
		remaining := recovery.SubtractRanges(compared, report.HeldRanges)
		if p.holdsMissingEvents(key) && countEntries(remaining) < countEntries(compared) {
			p.OlderEventNodes = append(p.OlderEventNodes, p.survey.getName(key))
		}
	}
	if len(p.OlderEventNodes) == 0 || p.options.IgnoresNewerData {
		return nil
	}
	return fmt.Errorf("the backup lacks retained events that the successor cannot copy from these nodes: %s. "+
		"Omit --from, or pass --ignore-other-survivors to continue without those events",
		FormatNames(p.OlderEventNodes))
}

// omitRangesWithoutWrites removes from ranges the entries before and after a holder's log in which the node of report
// has no log index. For example, a follower begins with a snapshot, and so lacks the entries of the first election.
func (p *proposer) omitRangesWithoutWrites(
	ranges []recovery.IndexRange, report *recovery.Report,
) []recovery.IndexRange {
	for _, key := range p.plan.HistoryHolders {
		holder := p.survey.Reports[key]
		if holder.Storage == nil || report.Storage == nil {
			continue
		}
		if oldestIndex := holder.Storage.OldestLogIndex; oldestIndex > 0 && oldestIndex <= report.Storage.OldestLogIndex {
			ranges = recovery.SubtractRanges(ranges, []recovery.IndexRange{{ThroughIndex: holder.HeldRanges[0].AfterIndex}})
		}
		if holder.AppliedLogIndex >= report.LogIndex {
			after := recovery.IndexRange{AfterIndex: findEndIndex(holder.HeldRanges), ThroughIndex: math.MaxUint64}
			ranges = recovery.SubtractRanges(ranges, []recovery.IndexRange{after})
		}
	}
	return ranges
}

// holdsMissingEvents reports whether node has retained events that the backup lacks.
func (p *proposer) holdsMissingEvents(node identity.Key) bool {
	report := p.survey.Reports[node]
	if report.Storage != nil {
		return report.Storage.HoldsMissingEvents
	}
	// A node of protocol version 3 does not say. A gap in a backup with events is usually below the floor.
	return report.Role.IsFullReplica() && len(report.HeldRanges) > 0 && p.options.Backup.Events == nil
}

// listMissingEvents returns the log indexes before the end of the backup whose events it lacks. summary may be nil.
func listMissingEvents(summary *backup.Summary) (missing []backup.IndexRange) {
	if summary == nil {
		return nil
	}
	var held []backup.IndexRange
	if summary.Events != nil {
		held = summary.Events.Ranges
	}
	nextIndex := uint64(record.InitialLogIndex + 1)
	for _, events := range append(slices.Clip(held), backup.IndexRange{First: summary.LogIndex + 1}) {
		if nextIndex < events.First {
			missing = append(missing, backup.IndexRange{First: nextIndex, Last: events.First - 1})
		}
		nextIndex = events.Last + 1
	}
	return missing
}

// findEndIndex returns the highest index of sorted ranges, or 0.
func findEndIndex(ranges []recovery.IndexRange) uint64 {
	if len(ranges) == 0 {
		return 0
	}
	return ranges[len(ranges)-1].ThroughIndex
}

func countEntries(ranges []recovery.IndexRange) (entryCount uint64) {
	for _, counted := range ranges {
		entryCount += counted.ThroughIndex - counted.AfterIndex
	}
	return entryCount
}
