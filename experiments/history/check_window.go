package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// WindowReset is a documented reason for which a node's history window begins at Index from Time on.
// An Index of 0 stands for the cluster's index at End, which bounds the node's last checkpoint.
type WindowReset struct {
	Node, Reason string
	Time, End    int64
	Index        uint64
}

func (r *Recorder) addWindowReset(reset WindowReset) {
	r.updateHistory(func(h *History) { h.WindowResets = append(h.WindowResets, reset) })
}

var installPattern = regexp.MustCompile(`time=(\S+) level=INFO msg="installed a snapshot".* log_index=(\d+)`)

var roleChangePattern = regexp.MustCompile(`time=(\S+) level=INFO msg="restarting in the role`)

// recordSnapshotInstalls reads the nodes' logs. A node logs an install after its end, so the reset begins 2 s earlier.
func (c *Cluster) recordSnapshotInstalls() {
	for _, path := range mustGet(filepath.Glob(filepath.Join(c.options.Directory, "logs", "*.log"))) {
		for _, match := range roleChangePattern.FindAllStringSubmatch(string(mustGet(os.ReadFile(path))), -1) {
			loggedTime := int64(mustGet(time.Parse(time.RFC3339Nano, match[1])).Sub(startTime))
			c.recorder.addWindowReset(WindowReset{Node: strings.TrimSuffix(filepath.Base(path), ".log"),
				Reason: "a change of role",
				Time:   loggedTime, End: loggedTime + int64(time.Second)})
		}
		for _, match := range installPattern.FindAllStringSubmatch(string(mustGet(os.ReadFile(path))), -1) {
			loggedTime := mustGet(time.Parse(time.RFC3339Nano, match[1])).Sub(startTime)
			c.recorder.addWindowReset(WindowReset{Node: strings.TrimSuffix(filepath.Base(path), ".log"),
				Reason: "a snapshot install",
				Time:   int64(loggedTime - 2*time.Second), Index: mustGet(strconv.ParseUint(match[2], 10, 64))})
		}
	}
}

// buildLogSizes estimates the bytes that the log has through each index, with and without the results that it keeps for
// retries.
func (c *Checker) buildLogSizes() {
	const entryOverheadBytes, keyOverheadBytes = 600, 40
	c.eventBytes, c.logBytes = make([]int, c.model.lastIndex+1), make([]int, c.model.lastIndex+1)
	getSize := func(version KeyValue) int {
		return keyOverheadBytes + len(version.Key) + getValueSize(version.Value)*toCount(version.Value != 0)
	}
	for _, request := range c.Requests {
		if !request.Txn.hasWrite() || !hasOutcome(request, outcomeSuccess) && !hasOutcome(request, outcomeUnknown) {
			continue
		}
		index, isApplied := c.appliedIndexes[request]
		if !isApplied {
			index = min(c.observed.getHighestBefore(request.Calls[0].Complete), c.model.lastIndex)
		}
		result, _ := c.model.evaluateTxn(&request.Txn, index-uint64(toCount(isApplied)))
		visitKeyValues(result, func(version KeyValue) { c.logBytes[index] += getSize(version) })
	}
	for index := uint64(1); index <= c.model.lastIndex; index++ {
		size := entryOverheadBytes
		for _, event := range c.model.entries[index] {
			size += getSize(event.KeyValue)
		}
		c.eventBytes[index] = c.eventBytes[index-1] + size
		c.logBytes[index] += c.logBytes[index-1] + size
	}
}

// explainMissingPrevious returns the documented limit by which index can have left the window of the node that
// served source at deliveryTime, or "" if there is none.
func (c *Checker) explainMissingPrevious(source Source, index uint64, deliveryTime int64) string {
	for _, call := range c.Compactions {
		if source.API == "etcd" && call.Outcome != outcomeNotApplied && call.Invoke < deliveryTime && index < call.Index {
			return "an etcd Compact"
		}
	}
	const minSegmentBytes, segmentsPerRetention = 1 << 20, 32
	windowBytes := c.RetentionBytes/2 - max(c.RetentionBytes/segmentsPerRetention, minSegmentBytes)
	lastIndex := min(c.getHighestPossibleIndex(deliveryTime), c.model.lastIndex)
	if c.eventBytes[lastIndex]-c.eventBytes[index] > windowBytes {
		return "retention"
	}
	for _, reset := range c.WindowResets {
		isCandidate := reset.Node == source.Node || source.Node == "" &&
			(!strings.HasPrefix(reset.Node, "leaf") || strings.HasPrefix(source.Name, "truck"))
		if oldestIndex := reset.Index; isCandidate && reset.Time < deliveryTime {
			if oldestIndex == 0 {
				oldestIndex = c.getHighestPossibleIndex(min(reset.End, deliveryTime))
			}
			if index < oldestIndex {
				return reset.Reason
			}
		}
	}
	if c.logBytes[lastIndex]-c.logBytes[index] > windowBytes {
		return "retention, with the logged results of writes"
	}
	return ""
}

// getAppliedCompaction returns the highest Compact that the node of watch had applied before watch began.
// Compact has no log index, so the evidence is a later index in the node's status.
func (c *Checker) getAppliedCompaction(watch *Watch) (compactedIndex uint64) {
	if c.nodeIndexes == nil {
		c.nodeIndexes = Timelines{}
		for _, sample := range c.StatusSamples {
			c.nodeIndexes.addPoint(sample.Node, sample.Complete, sample.Status.LogIndex)
		}
	}
	node := c.Sources[watch.Source].Node
	for _, call := range c.Compactions {
		isApplied := call.Outcome == outcomeSuccess && call.Complete < watch.Invoke
		for name, indexes := range c.nodeIndexes {
			if name == node || node == "" && (strings.HasPrefix(name, "voter") || strings.HasPrefix(name, "follower")) {
				isApplied = isApplied && indexes.getHighestBefore(watch.Invoke) > c.getHighestPossibleIndex(call.Complete)
			}
		}
		// The snapshot of a leaf lacks the compaction index; see journal/bug-leaf-ignores-compact.md.
		isSkipped := strings.HasPrefix(node, "leaf") && slices.ContainsFunc(c.WindowResets, func(reset WindowReset) bool {
			return reset.Node == node && reset.Index >= call.Index && reset.Time < watch.Complete
		})
		if isApplied && !isSkipped {
			compactedIndex = max(compactedIndex, call.Index)
		}
	}
	return compactedIndex
}
