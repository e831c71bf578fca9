package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// listExpectedEvents returns the events of watch in the indexes (after, through].
func (c *Checker) listExpectedEvents(watch *Watch, after, through uint64) (events []Event) {
	for index := after + 1; index <= min(through, c.model.lastIndex); index++ {
		for _, event := range c.model.entries[index] {
			if watch.containsKey(event.Key) && (event.Kind == kindPut && !watch.OmitsPuts || event.Kind == kindDelete &&
				!watch.OmitsDeletes || event.Kind == kindAppend && watch.HasAppended || event.Kind == kindMember &&
				watch.HasMemberChanges) {
				events = append(events, event)
			}
		}
	}
	return events
}

var gapPattern = regexp.MustCompile(
	`log index (\d+) is compacted; the oldest available index is (\d+)|log indexes (\d+) to (\d+) are not retained`)

// nodeGapPattern names only the end of a range that the chosen node lacks and a voter has.
var nodeGapPattern = regexp.MustCompile(`the node's log continues only at index (\d+)`)

// removeNamedGaps allows a `log read` with no start to continue after a missing range, if it names that range and fails
// (P10).
func removeNamedGaps(watch *Watch, events []Event) []Event {
	if !watch.IsLogRead || watch.FromIndex != 0 || watch.Outcome == outcomeSuccess {
		return events
	}
	for _, match := range gapPattern.FindAllStringSubmatch(watch.ErrorOutput+watch.Error, -1) {
		first := mustGet(strconv.ParseUint(match[1]+match[3], 10, 64))
		last := mustGet(strconv.ParseUint(match[2]+match[4], 10, 64)) - uint64(toCount(match[2] != ""))
		events = slices.DeleteFunc(events, func(event Event) bool {
			return event.ModIndex >= first && event.ModIndex <= last
		})
	}
	for _, match := range nodeGapPattern.FindAllStringSubmatch(watch.ErrorOutput, -1) {
		availableIndex, printedIndex := mustGet(strconv.ParseUint(match[1], 10, 64)), uint64(0)
		for _, batch := range watch.Batches {
			for _, event := range batch.Events {
				if event.ModIndex < availableIndex {
					printedIndex = max(printedIndex, event.ModIndex)
				}
			}
		}
		events = slices.DeleteFunc(events, func(event Event) bool {
			return event.ModIndex > printedIndex && event.ModIndex < availableIndex
		})
	}
	return events
}

func (c *Checker) describeWatch(watch *Watch) string {
	return fmt.Sprintf("watch %s of %q from %d through %d", c.describeCall(watch.Call), watch.Range, watch.FromIndex,
		watch.ThroughIndex)
}

func (c *Checker) checkWatches() {
	for _, watch := range c.Watches {
		source := c.Sources[watch.Source]
		role, _, _ := strings.Cut(source.Node, "-")
		if len(watch.Batches) > 0 {
			c.counts[fmt.Sprintf("watches %s %s log_read=%v", source.API, role, watch.IsLogRead)]++
			c.checkWatch(watch, source)
		}
		if watch.Cause == causeCompacted || watch.Cause == causeNodeLacks {
			c.counts["watches ended as "+watch.Cause]++
			nextIndex := watch.FromIndex
			for _, batch := range watch.Batches {
				nextIndex = max(nextIndex, batch.ThroughIndex+1)
			}
			// A change of its grants ends a leaf's watches. One whose start the leaf has not reached resumes at that start.
			resumesAtStart := source.API == "etcd" && source.Node == regrantedLeaf && watch.Index == nextIndex &&
				nextIndex == watch.FromIndex
			if watch.Index <= nextIndex && !resumesAtStart || watch.Index > c.getHighestPossibleIndex(watch.Complete)+1 {
				c.reportViolation("wrong-oldest-index", "%s needed index %d", c.describeWatch(watch), nextIndex)
			}
		}
		if watch.IsLogRead && watch.FromIndex == 0 && slices.ContainsFunc(c.Compactions, func(call Call) bool {
			return strings.Contains(watch.Error, fmt.Sprintf("log index %d is compacted", call.Index))
		}) {
			c.reportViolation("log-read-fails-after-compact", "%s", c.describeWatch(watch))
		}
		if source.API == "go" && watch.Cause == causeDenied && source.ReadMember == "" && source.Node == "" {
			c.reportDenial(watch.Call)
		}
		if source.API == "go" && (watch.Cause == "" || watch.Cause == causeNodeLacks && source.Node == "") &&
			len(watch.Batches) > 0 && watch.Outcome != outcomeSuccess && !strings.Contains(watch.Error, "context") &&
			!strings.Contains(watch.Error, "closed") {
			c.reportViolation("started-watch-failed", "%s", c.describeWatch(watch))
		}
	}
}

func (c *Checker) checkWatch(watch *Watch, source Source) {
	first := watch.Batches[0]
	if source.API == "go" && len(first.Events) > 0 {
		c.reportViolation("first-batch-not-empty", "%s", c.describeWatch(watch))
	}
	cursor := watch.FromIndex - 1 // every event through cursor was delivered
	if watch.FromIndex == 0 && !watch.IsLogRead {
		cursor = first.ThroughIndex
		if floor := c.acknowledged.getHighestBefore(watch.Invoke); cursor < floor {
			c.counts["watches from now that started in the past"]++
		}
	} else if watch.FromIndex == 0 {
		if cursor = c.getHighestPossibleIndex(watch.Complete); len(first.Events) > 0 {
			cursor = first.Events[0].ModIndex - 1
		}
		c.checkLogReadStart(watch, cursor)
	}
	startIndex := cursor
	for position, batch := range watch.Batches {
		c.counts["watch events"] += len(batch.Events)
		if batch.ThroughIndex > c.model.lastIndex {
			return
		}
		if ceiling := c.getHighestPossibleIndex(batch.Time); batch.ThroughIndex > ceiling {
			kind := "progress-in-future"
			if batch.ThroughIndex == watch.FromIndex-1 && source.API == "go" {
				kind = "progress-of-future-watch"
			}
			c.reportViolation(kind, "%s reported index %d at t=%.3f, when at most %d existed", c.describeWatch(watch),
				batch.ThroughIndex, toSeconds(batch.Time), ceiling)
		}
		events := batch.Events
		if source.API == "etcd" && watch.FromIndex == 0 && cursor == startIndex {
			// clientv3 resumes a watch that has delivered nothing at the revision of its creation, inclusive.
			events = slices.DeleteFunc(slices.Clone(events), func(event Event) bool { return event.ModIndex == startIndex })
		}
		if expected := removeNamedGaps(watch, c.listExpectedEvents(watch, cursor, batch.ThroughIndex)); !areEventsEqual(
			events, expected) {
			common := 0
			for common < min(len(events), len(expected)) && areEventsEqual(events[common:common+1], expected[common:common+1]) {
				common++
			}
			kind := "watch-wrong-event"
			switch {
			case common < len(events) &&
				(events[common].ModIndex <= cursor || common > 0 && events[common].ModIndex < events[common-1].ModIndex):
				kind = "watch-duplicate"
			case common < len(expected) && (common == len(events) || events[common].ModIndex > expected[common].ModIndex):
				if kind = "watch-gap"; common > 0 && expected[common].ModIndex == events[common-1].ModIndex {
					kind = "partial-transaction"
				} else if watch.IsLogRead || source.API == "cli" {
					kind = "log-gap"
				}
			}
			c.reportViolation(kind, "%s, batch %d at t=%.3f for (%d, %d]: event %d is %v, expected %v", c.describeWatch(watch),
				position, toSeconds(batch.Time), cursor, batch.ThroughIndex,
				common, events[common:min(common+1, len(events))], expected[common:min(common+1, len(expected))])
		}
		if source.API == "go" && batch.ThroughIndex < cursor || watch.ThroughIndex != 0 &&
			batch.ThroughIndex > max(watch.ThroughIndex, startIndex) {
			c.reportViolation("batch-index", "%s reported index %d after %d", c.describeWatch(watch), batch.ThroughIndex, cursor)
		}
		cursor = max(cursor, batch.ThroughIndex)
		for _, event := range batch.Events {
			c.checkPrevious(watch, source, event, batch.Time)
		}
	}
	endIndex := watch.ThroughIndex
	if watch.IsLogRead {
		endIndex = c.acknowledged.getHighestBefore(watch.Invoke)
	}
	if missing := c.listExpectedEvents(watch, cursor, endIndex); watch.Outcome == outcomeSuccess && len(missing) > 0 {
		c.reportViolation("ended-early", "%s ended with no error before %v", c.describeWatch(watch), missing[0])
	}
}

func (c *Checker) checkPrevious(watch *Watch, source Source, event Event, deliveryTime int64) {
	if !watch.HasPrevious && event.Previous == nil {
		return
	}
	expected, exists := c.model.getVersion(event.Key, event.ModIndex-1)
	exists = exists && watch.HasPrevious && event.Kind != kindAppend
	switch {
	case event.IsPreviousUnavailable && (!exists || event.Previous != nil):
		c.reportViolation("previous-falsely-marked", "%s marks the previous value of %v as unavailable",
			c.describeWatch(watch), event)
	case event.Previous == nil && exists && source.API != "etcd" && !event.IsPreviousUnavailable:
		c.reportViolation("previous-omitted-silently", "%s has no previous value and no mark in %v", c.describeWatch(watch),
			event)
	case event.Previous == nil && exists:
		if reason := c.explainMissingPrevious(source, event.ModIndex-1, deliveryTime); reason != "" {
			c.counts["previous values unavailable after "+reason]++
			return
		}
		kind := "previous-omitted"
		if deliveryTime-c.observed.getFirstTime(event.ModIndex) < int64(100*time.Millisecond) {
			kind = "previous-omitted-live"
		}
		c.reportViolation(kind, "%s has no previous value in %v at t=%.3f", c.describeWatch(watch), event,
			toSeconds(deliveryTime))
	case event.Previous == nil:
	case !exists || *event.Previous != expected:
		c.reportViolation("previous-wrong", "%s has the previous value %v in %v, expected %v", c.describeWatch(watch),
			*event.Previous, event, expected)
	case source.API == "etcd" && event.ModIndex-1 < c.getAppliedCompaction(watch):
		c.reportViolation("previous-compacted", "%s has a previous value at the compacted index %d", c.describeWatch(watch),
			event.ModIndex-1)
	default:
		c.counts["previous values compared"]++
	}
}

// checkLogReadStart reports a successful `log read` that omits an appended event which retention cannot have removed.
func (c *Checker) checkLogReadStart(watch *Watch, omittedThrough uint64) {
	const entryOverheadBytes = 600
	index := min(c.getHighestPossibleIndex(watch.Complete), c.model.lastIndex)
	omittedThrough = min(omittedThrough, c.acknowledged.getHighestBefore(watch.Invoke))
	// A follower or leaf starts at its first snapshot. P10 allows that if the command names the start.
	var namedStart, snapshotIndex uint64
	if _, note, isFound := strings.Cut(watch.ErrorOutput, "the log starts at index "); isFound {
		_, _ = fmt.Sscan(strings.Replace(note, ";", " ", 1), &namedStart) // stays 0 for another format
	}
	for _, reset := range c.WindowResets {
		if node := c.Sources[watch.Source].Node; reset.Node == node && !strings.HasPrefix(node, "voter") &&
			reset.Time < watch.Complete {
			snapshotIndex = max(snapshotIndex, reset.Index)
		}
	}
	for remainingBytes := c.RetentionBytes / 4; watch.Outcome == outcomeSuccess && index > 1 && remainingBytes > 0 &&
		(index >= namedStart || index > snapshotIndex); index-- {
		remainingBytes -= entryOverheadBytes
		for _, event := range c.model.entries[index] {
			if remainingBytes -= getValueSize(event.Value); event.Kind == kindAppend && index <= omittedThrough &&
				watch.containsKey(event.Key) {
				kind := "log-read-omits-after-snapshot"
				if slices.ContainsFunc(c.Compactions, func(call Call) bool {
					return call.Invoke < watch.Complete && call.Index > index
				}) {
					kind = "log-read-omits-after-compact"
				}
				c.reportViolation(kind, "%s exited with 0 and omitted %v", c.describeWatch(watch), event)
				return
			}
		}
	}
}
