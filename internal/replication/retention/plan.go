package retention

import (
	"cmp"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/storage/store"
)

// minDerivedBytes bounds the size that nearly full disks imply.
const minDerivedBytes = 1 << 20

// Survey holds the recent reports of the voters, without learners.
type Survey struct {
	Reports    []Report
	VoterCount int
	// Own is the leader's report, which Reports also holds, or nil.
	Own *Report
	// FoundingIndex is that of the store. The entries through it are those of a parent cluster or a backup.
	FoundingIndex uint64
}

func (s *Survey) hasAllReports() bool { return len(s.Reports) == s.VoterCount }

func (s *Survey) countReports(matches func(Report) bool) (count int) {
	for _, report := range s.Reports {
		if matches(report) {
			count++
		}
	}
	return count
}

// PlanPolicy returns the policy that should follow current, which is zero if the cluster has none.
// It returns current if nothing is to be logged.
func PlanPolicy(current store.RetentionPolicy, survey *Survey) store.RetentionPolicy {
	next := planSize(current, survey)
	if next.Bytes != current.Bytes || next.Bytes == 0 {
		return next // the reports describe another size
	}
	raiseFloor := func(floor store.Floor) {
		if floor.RaftIndex > next.Floor.RaftIndex {
			next.Floor = floor
		}
	}
	// The leader's own log decides if it is complete, so that the floor moves in step with its segments.
	implying := survey.Reports
	if survey.Own != nil && survey.Own.IsComplete {
		implying = []Report{*survey.Own}
	}
	for _, report := range implying {
		if report.PolicyBytes == next.Bytes {
			raiseFloor(report.ImpliedFloor)
		}
	}
	// An archive holds the floor only while every voter has room.
	for _, report := range survey.Reports {
		if report.PolicyBytes == next.Bytes {
			raiseFloor(report.RoomFloor)
		}
	}
	if next.IsSettled {
		return next
	}
	// A voter that has applied a policy deletes no more, so no entry is lost between its report and the new floor.
	hasPolicy := func(report Report) bool { return report.PolicyBytes != 0 }
	hasRanges := func(report Report) bool { return hasPolicy(report) && len(report.Ranges) > 0 }
	if survey.countReports(hasRanges) == survey.VoterCount {
		raiseFloor(findCommonStart(survey.Reports, survey.FoundingIndex))
	}
	isComplete := func(report Report) bool { return hasPolicy(report) && report.IsComplete }
	next.IsSettled = survey.countReports(isComplete) > survey.VoterCount/2
	return next
}

// findCommonStart returns the lowest floor above which the voters together hold every entry. A voter that was
// absent can hold older entries, before a range that retention has deleted everywhere. Nobody could fill that gap.
//
// A range below foundingIndex was lost with the parent cluster instead, and the entries before it have not expired.
// The floor stays below those, and the backfill records that range as a permanent gap.
func findCommonStart(reports []Report, foundingIndex uint64) store.Floor {
	var ranges []store.HeldRange
	for _, report := range reports {
		ranges = append(ranges, report.Ranges...)
	}
	slices.SortFunc(ranges, func(a, b store.HeldRange) int { return cmp.Compare(b.ThroughIndex, a.ThroughIndex) })
	start := ranges[0].Floor
	for _, held := range ranges[1:] {
		isContinued := held.ThroughIndex >= start.RaftIndex || start.RaftIndex <= foundingIndex
		if isContinued && held.Floor.RaftIndex < start.RaftIndex {
			start = held.Floor
		}
	}
	return start
}

// planSize derives the size from the voters' retention_bytes and disks, unless an admin has set it.
func planSize(current store.RetentionPolicy, survey *Survey) store.RetentionPolicy {
	if len(survey.Reports) <= survey.VoterCount/2 {
		return current
	}
	var configuredBytes, largestLogBytes int64
	for _, report := range survey.Reports {
		configuredBytes = max(configuredBytes, report.ConfiguredBytes)
		largestLogBytes = max(largestLogBytes, report.Space.LogBytes)
	}
	next := current
	if current.RequestedBytes != 0 {
		// A lower retention_bytes changes nothing, or the removal of the voter with the highest would expire events.
		if configuredBytes > current.RequestedBytes {
			next.RequestedBytes = configuredBytes
			next.Bytes = max(current.Bytes, min(configuredBytes, findCapacity(survey.Reports).maxBytes))
		}
		return next
	}
	derivedBytes, requestedBytes := deriveSize(survey.Reports, largestLogBytes)
	expiresEarly := derivedBytes < min(requestedBytes, largestLogBytes)
	// A silent voter may have a higher retention_bytes and older entries, unless another voter has the whole log.
	hasWholeLog := survey.countReports(func(report Report) bool { return report.OldestIndex == 0 }) > 0
	switch {
	case current.Bytes == 0 && expiresEarly: // an admin must choose, and the voters keep their own limits meanwhile
	case survey.hasAllReports():
		next.RequestedBytes = requestedBytes
		if !expiresEarly {
			next.Bytes = derivedBytes
		}
	case current.Bytes == 0 && hasWholeLog:
		next.Bytes = derivedBytes
	}
	return next
}

// deriveSize returns the largest size that a voter requests, and the part of it that the smallest disk allows.
// The default request takes only half of that disk, or what a log has already.
func deriveSize(reports []Report, largestLogBytes int64) (derivedBytes, requestedBytes int64) {
	smallest := findCapacity(reports)
	defaultLimit := min(max(smallest.halfBytes, largestLogBytes), smallest.maxBytes)
	for _, report := range reports {
		if report.ConfiguredBytes == 0 {
			requestedBytes = max(requestedBytes, store.DefaultRetentionBytes)
			derivedBytes = max(derivedBytes, min(store.DefaultRetentionBytes, defaultLimit))
		} else {
			requestedBytes = max(requestedBytes, report.ConfiguredBytes)
			derivedBytes = max(derivedBytes, min(report.ConfiguredBytes, smallest.maxBytes))
		}
	}
	return derivedBytes, requestedBytes
}

// capacity is the room of a voter's log.
type capacity struct {
	// halfBytes is half of the log and the free space together.
	halfBytes int64
	// maxBytes leaves only the free reserve and the growth of the state.
	maxBytes int64
}

// findCapacity returns the smallest capacity of a voter. Voters on one file system share its free space.
// A disk that is full now does not count unless all are, because the result outlasts whatever has filled it.
func findCapacity(reports []Report) capacity {
	const fullToReserveRatio = 3 // the reserve is at least this many times the working space
	isFull := func(report Report) bool { return report.Space.FreeBytes < report.Space.ReserveBytes/fullToReserveRatio }
	measured := slices.DeleteFunc(slices.Clone(reports), isFull)
	if len(measured) == 0 {
		measured = reports
	}
	sharerCounts := map[string]int64{}
	for _, report := range reports {
		sharerCounts[report.Space.Device]++
	}
	sharerCounts[""] = 1
	smallest := capacity{halfBytes: math.MaxInt64, maxBytes: math.MaxInt64}
	for _, report := range measured {
		space, sharerCount := report.Space, sharerCounts[report.Space.Device]
		usableBytes := space.LogBytes + space.FreeBytes/sharerCount
		maxBytes := max(space.GetMaxLogBytes(sharerCount), minDerivedBytes)
		smallest.halfBytes = min(smallest.halfBytes, max(usableBytes/2, minDerivedBytes))
		smallest.maxBytes = min(smallest.maxBytes, maxBytes)
	}
	return smallest
}
