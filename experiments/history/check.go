package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// Checker compares a History with the Model that it builds from that history's watches.
type Checker struct {
	*History
	model           Model
	counts          map[string]int
	violations      map[string][]string
	violationCounts map[string]int

	// acknowledged has the indexes of acknowledged writes, and observed every index that any client saw.
	acknowledged, observed Timeline
	// writers has the request that wrote each index, or nil.
	writers []*Request
	// earliestTimes[i] is a time before which index i cannot have been committed.
	earliestTimes  []int64
	appliedIndexes map[*Request]uint64
	valueOwners    map[ValueID]*Request
	leaseKeySets   map[int64][]KeySet
	// leaseEndIndexes has the index at which each lease's end deleted its keys, if no request explains that entry.
	leaseEndIndexes map[int64]uint64
	compacted       Timeline

	memberChangeCounts   map[string]int
	eventBytes, logBytes []int
	nodeIndexes          Timelines
}

// KeySet is the sorted keys of one lease from Index on.
type KeySet struct {
	Index uint64
	Keys  []string
}

func (c *Checker) reportViolation(kind, format string, arguments ...any) {
	if c.violationCounts[kind]++; len(c.violations[kind]) < 20 {
		c.violations[kind] = append(c.violations[kind], fmt.Sprintf(format, arguments...))
	}
}

func (c *Checker) describeCall(call Call) string {
	return fmt.Sprintf("[%s t=%.3f..%.3f %v index=%d %s]", c.Sources[call.Source].Name, toSeconds(call.Invoke),
		toSeconds(call.Complete), call.Outcome, call.Index, call.Error)
}

func formatJSON(value any) string { return string(mustGet(json.Marshal(value))) }

func checkHistory(history *History) *Checker {
	c := &Checker{History: history, counts: map[string]int{}, violations: map[string][]string{},
		violationCounts: map[string]int{}, memberChangeCounts: map[string]int{}}
	for _, violation := range history.Violations {
		c.reportViolation(violation.Kind, "%s", violation.Detail)
	}
	if history.Ledger != nil {
		c.buildTimelines()
		delete(c.counts, "log indexes not checked")
		c.checkReadOrder()
		c.checkLedger()
		return c
	}
	for _, check := range []func(){
		c.buildLog, c.buildTimelines, c.buildLeaseKeySets, c.attributeEntries, c.buildLogSizes, c.checkRequests,
		c.checkRequestIDs, c.checkWriteFence, c.checkReadOrder, c.checkWatches,
		c.checkLeases, c.checkLocks, c.checkGrants, c.checkPartitions, c.checkAvailability, c.checkMembers, c.checkStatus,
		c.checkBackups,
		c.checkWriters, c.checkOutboxes, c.checkConsumers, c.checkJobs, c.checkVoterChanges,
	} {
		check()
	}
	return c
}

// splitEvents groups consecutive events by log index.
func splitEvents(events []Event) func(func([]Event) bool) {
	return func(yield func([]Event) bool) {
		for start, end := 0, 0; start < len(events); start = end {
			for end < len(events) && events[end].ModIndex == events[start].ModIndex {
				end++
			}
			if !yield(events[start:end]) {
				return
			}
		}
	}
}

// buildLog merges the watches of every key. The model ends before the first index that none of them delivered.
func (c *Checker) buildLog() {
	entries := make([][]Event, 2)
	for _, watch := range c.Watches {
		if !watch.HasMemberChanges {
			continue
		}
		nextIndex := max(watch.FromIndex, 2)
		for _, batch := range watch.Batches {
			for events := range splitEvents(batch.Events) {
				index := events[0].ModIndex
				if index != nextIndex {
					c.reportViolation("index-skipped", "%s got index %d, expected %d", c.describeWatch(watch), index, nextIndex)
				}
				nextIndex = index + 1
				for uint64(len(entries)) <= index {
					entries = append(entries, nil)
				}
				if entries[index] == nil {
					entries[index] = events
				} else if !areEventsEqual(entries[index], events) {
					c.reportViolation("log-fork", "index %d is %v for %s and %v for another watch", index, events,
						c.Sources[watch.Source].Name, entries[index])
				}
			}
		}
	}
	c.model = Model{entries: entries, lastIndex: 1}
	for c.model.lastIndex+1 < uint64(len(entries)) && entries[c.model.lastIndex+1] != nil {
		c.model.lastIndex++
	}
	c.model.buildVersions()
	c.counts["log indexes"] = int(c.model.lastIndex)
	if missingCount := len(entries) - 1 - int(c.model.lastIndex); missingCount > 0 {
		c.counts["log indexes not checked"] = missingCount
	}
	for key, versions := range c.model.versions {
		var previous KeyValue
		for _, version := range versions {
			isCreation := previous.Version == 0 && version.Version == 1 && version.CreateIndex == version.ModIndex
			isUpdate := previous.Version > 0 && (version.Version == 0 || version.Version == previous.Version+1 &&
				version.CreateIndex == previous.CreateIndex)
			if version.ModIndex == previous.ModIndex || !isCreation && !isUpdate {
				c.reportViolation("version-sequence", "%s has the version %v after %v", key, version, previous)
			}
			previous = version
		}
	}
}

func (c *Checker) buildTimelines() {
	for _, request := range c.Requests {
		isWrite := request.Txn.hasWrite()
		for _, call := range request.Calls {
			if call.Outcome == outcomeSuccess {
				if c.observed.addPoint(call.Complete, call.Index); isWrite {
					c.acknowledged.addPoint(call.Complete, call.Index)
				}
			}
		}
	}
	for _, watch := range c.Watches {
		for _, batch := range watch.Batches {
			if count := len(batch.Events); count > 0 {
				c.observed.addPoint(batch.Time, batch.Events[count-1].ModIndex)
			}
		}
	}
	for _, call := range c.Compactions {
		if call.Outcome == outcomeSuccess {
			c.compacted.addPoint(call.Complete, call.Index)
		}
	}
	if highest := c.observed.getHighestBefore(maxTime); highest >= uint64(len(c.model.entries)) {
		c.counts["log indexes not checked"] += int(highest) + 1 - len(c.model.entries)
	}
}

func (c *Checker) buildLeaseKeySets() {
	c.leaseKeySets = map[int64][]KeySet{}
	leasesByKey := map[string]int64{}
	updateSet := func(lease int64, index uint64, update func([]string) []string) {
		sets := c.leaseKeySets[lease]
		if len(sets) == 0 {
			sets = []KeySet{{}}
		}
		if last := sets[len(sets)-1]; last.Index != index {
			sets = append(sets, KeySet{index, slices.Clone(last.Keys)})
		}
		last := &sets[len(sets)-1]
		last.Keys = update(last.Keys)
		slices.Sort(last.Keys)
		c.leaseKeySets[lease] = sets
	}
	for _, events := range c.model.entries[:c.model.lastIndex+1] {
		for _, event := range events {
			if previous := leasesByKey[event.Key]; event.Kind.changesKey() && previous != event.Lease {
				if leasesByKey[event.Key] = event.Lease; previous != 0 {
					updateSet(previous, event.ModIndex, func(keys []string) []string {
						return slices.DeleteFunc(keys, func(key string) bool { return key == event.Key })
					})
				}
				if event.Lease != 0 {
					updateSet(event.Lease, event.ModIndex, func(keys []string) []string { return append(keys, event.Key) })
				}
			}
		}
	}
}

func (c *Checker) getLeaseKeys(lease int64, index uint64) (keys []string) {
	for _, set := range c.leaseKeySets[lease] {
		if set.Index <= index {
			keys = set.Keys
		}
	}
	return keys
}

func (c *Checker) isWrittenBy(request *Request, index uint64) bool {
	_, evaluation := c.model.evaluateTxn(&request.Txn, index-1)
	return !evaluation.isRefused && areEventsEqual(evaluation.events, c.model.entries[index])
}

func hasOutcome(request *Request, outcome Outcome) bool {
	return slices.ContainsFunc(request.Calls, func(call Call) bool { return call.Outcome == outcome })
}

// attributeEntries finds the request, the lease's end or the lock operation that explains each log entry.
func (c *Checker) attributeEntries() {
	c.valueOwners, c.appliedIndexes, c.leaseEndIndexes = map[ValueID]*Request{}, map[*Request]uint64{}, map[int64]uint64{}
	c.writers, c.earliestTimes = make([]*Request, c.model.lastIndex+1), make([]int64, c.model.lastIndex+1)
	acknowledgedAt, unresolvedDeletes := map[uint64][]*Request{}, map[string][]*Request{}
	for _, request := range c.Requests {
		isResolved := hasOutcome(request, outcomeSuccess)
		request.Txn.visitOps(func(op *Op) {
			if op.Value != 0 {
				c.valueOwners[op.Value] = request
			} else if op.Kind == kindDelete && !isResolved {
				unresolvedDeletes[op.Start[:6]] = append(unresolvedDeletes[op.Start[:6]], request)
			}
		})
		for _, call := range request.Calls {
			if call.Outcome == outcomeSuccess && request.Txn.hasWrite() {
				acknowledgedAt[call.Index] = append(acknowledgedAt[call.Index], request)
			}
		}
	}
	for index := uint64(2); index <= c.model.lastIndex; index++ {
		events := c.model.entries[index]
		c.earliestTimes[index] = c.earliestTimes[index-1]
		// A request whose compare failed at index has the same index as the one that wrote it, so its result must match too.
		candidates := slices.DeleteFunc(slices.Clone(acknowledgedAt[index]), func(request *Request) bool {
			expected, _ := c.model.evaluateTxn(&request.Txn, index-1)
			return !slices.ContainsFunc(request.Calls, func(call Call) bool {
				return call.Index == index && areResultsEqual(call.Result, expected)
			})
		})
		for _, event := range events {
			if owner := c.valueOwners[event.Value]; owner != nil {
				candidates = append(candidates, owner)
			}
		}
		position := slices.IndexFunc(candidates, func(request *Request) bool { return c.isWrittenBy(request, index) })
		if position < 0 {
			c.explainEntry(index, unresolvedDeletes[events[0].Key[:min(6, len(events[0].Key))]])
			continue
		}
		request := candidates[position]
		if first, isApplied := c.appliedIndexes[request]; isApplied {
			c.reportViolation("applied-twice", "request %q %s applied at the indexes %d and %d", request.RequestID,
				c.describeCall(request.Calls[0]), first, index)
		}
		c.writers[index], c.appliedIndexes[request] = request, index
		c.earliestTimes[index] = max(c.earliestTimes[index], request.Calls[0].Invoke)
	}
}

// explainEntry handles an entry that neither an acknowledgement nor a unique value identifies.
func (c *Checker) explainEntry(index uint64, unresolvedDeletes []*Request) {
	events := c.model.entries[index]
	if events[0].Kind == kindMember {
		c.explainMemberEntry(index)
		return
	}
	if len(events) == 1 && strings.HasPrefix(events[0].Key, lockPrefix) {
		c.counts["log entries of locks"]++
		return
	}
	if !slices.ContainsFunc(events, func(event Event) bool { return !isWorkerKey(event.Key) }) {
		c.counts["log entries of workers"]++ // see checkConsumers and checkJobs
		return
	}
	var notApplied *Request
	for _, request := range unresolvedDeletes {
		if request.Calls[0].Invoke < c.observed.getFirstTime(index) && c.isWrittenBy(request, index) {
			if notApplied = request; hasOutcome(request, outcomeUnknown) {
				c.counts["log entries of unknown deletes"]++
				return
			}
		}
	}
	previous, _ := c.model.getVersion(events[0].Key, index-1)
	keys := c.getLeaseKeys(previous.Lease, index-1)
	isDeletion := func(event Event, key string) bool { return event.Kind == kindDelete && event.Key == key }
	switch {
	case slices.EqualFunc(events, keys, isDeletion):
		c.leaseEndIndexes[previous.Lease] = index
		c.counts["log entries of lease ends"]++
	case notApplied != nil:
		c.reportViolation("not-applied-applied", "only %s explains index %d: %v", c.describeCall(notApplied.Calls[0]), index,
			events)
	default:
		c.reportViolation("unexplained-entry", "no request and no lease explains index %d: %v", index, events)
	}
}

// explainMemberEntry requires a call for each change of a probe member, and at most one addition and one removal of it.
func (c *Checker) explainMemberEntry(index uint64) {
	c.counts["log entries of member changes"]++
	for _, event := range c.model.entries[index] {
		c.memberChangeCounts[event.Key]++
		callCount := 0
		for _, list := range c.MemberLists {
			callCount += toCount((list.Added == event.Key || list.Removed == event.Key) && list.Outcome != outcomeNotApplied)
		}
		if event.Kind != kindMember || strings.HasPrefix(event.Key, "probe-") && c.memberChangeCounts[event.Key] > callCount {
			c.reportViolation("unexplained-entry", "no member change explains index %d: %v", index, c.model.entries[index])
		}
	}
}

// getHighestPossibleIndex returns the highest index that can have been committed at time.
func (c *Checker) getHighestPossibleIndex(time int64) uint64 {
	position := sort.Search(len(c.earliestTimes), func(i int) bool { return c.earliestTimes[i] > time })
	if position == len(c.earliestTimes) {
		return 1 << 62
	}
	return uint64(position - 1)
}

func getPastIndexes(txn *Txn) (lowest, highest uint64) {
	txn.visitOps(func(op *Op) {
		if op.Options != nil && op.Options.AtIndex != 0 {
			lowest, highest = min(cmp.Or(lowest, op.Options.AtIndex), op.Options.AtIndex), max(highest, op.Options.AtIndex)
		}
	})
	return lowest, highest
}

func (c *Checker) checkRequests() {
	for _, request := range c.Requests {
		isWrite := request.Txn.hasWrite()
		appliedIndex, isApplied := c.appliedIndexes[request]
		if isApplied && !hasOutcome(request, outcomeSuccess) {
			if c.counts["unknown writes that applied"]++; !hasOutcome(request, outcomeUnknown) {
				c.reportViolation("not-applied-applied", "%s applied at index %d", c.describeCall(request.Calls[0]), appliedIndex)
			}
		}
		if floor := c.observed.getHighestBefore(request.Calls[0].Invoke); isApplied && appliedIndex <= floor {
			c.reportViolation("write-order", "%s applied at index %d, but index %d was seen before it began",
				c.describeCall(request.Calls[0]), appliedIndex, floor)
		}
		for _, call := range request.Calls {
			label := map[bool]string{true: "write", false: "read " + request.Consistency.String()}[isWrite]
			c.counts["calls"]++
			c.counts[fmt.Sprintf("calls %s %s %v", c.Sources[call.Source].API, label, call.Outcome)]++
			if call.Outcome != outcomeSuccess {
				c.checkError(request, call)
			} else if call.Index <= c.model.lastIndex {
				c.checkResult(request, call, isWrite)
				c.checkRecency(request, call, isWrite)
			}
		}
	}
}

func (c *Checker) checkResult(request *Request, call Call, isWrite bool) {
	_, pastIndex := getPastIndexes(&request.Txn)
	baseIndex := cmp.Or(call.Index, pastIndex)
	if baseIndex == 0 {
		c.reportViolation("no-index", "%s reports no index", c.describeCall(call))
	}
	if baseIndex == 0 || baseIndex > c.model.lastIndex {
		return
	}
	isWriter := c.writers[baseIndex] == request
	baseIndex -= uint64(toCount(isWriter))
	expected, evaluation := c.model.evaluateTxn(&request.Txn, baseIndex)
	switch appliedIndex, isApplied := c.appliedIndexes[request]; {
	case isApplied && appliedIndex != call.Index:
		c.reportViolation("wrong-index", "%s applied at index %d", c.describeCall(call), appliedIndex)
	case !isWriter && len(evaluation.events) > 0 && (areResultsEqual(call.Result, expected) || len(request.Txn.If) == 0):
		c.reportViolation("acknowledged-write-lost", "%s is not in the log, which has %v; request %s", c.describeCall(call),
			c.model.entries[call.Index], formatJSON(request.Txn))
	case evaluation.isRefused || !areResultsEqual(call.Result, expected):
		kind := "read-result"
		if isWrite {
			kind = "write-result"
		} else if pastIndex != 0 {
			kind = "past-read-result"
		}
		c.reportViolation(kind, "%s %s %s: %s", c.describeCall(call), request.Method,
			describeDifference(call.Result, expected), formatJSON(request.Txn))
	}
}

func describeDifference(actual, expected *TxnResult) string {
	if actual.Succeeded != expected.Succeeded || len(actual.Results) != len(expected.Results) {
		return fmt.Sprintf("succeeded is %v with %d results, expected %v with %d", actual.Succeeded, len(actual.Results),
			expected.Succeeded, len(expected.Results))
	}
	for index, a := range actual.Results {
		b := expected.Results[index]
		if areResultsEqual(newSingleResult(a), newSingleResult(b)) {
			continue
		} else if a.Txn != nil && b.Txn != nil {
			return describeDifference(a.Txn, b.Txn)
		}
		common := 0
		for common < min(len(a.KeyValues), len(b.KeyValues)) && a.KeyValues[common] == b.KeyValues[common] {
			common++
		}
		return fmt.Sprintf("result %d has count %d, more %v, %d keys, %v; expected %d, %v, %d, %v", index, a.Count, a.HasMore,
			len(a.KeyValues),
			a.KeyValues[common:min(common+1, len(a.KeyValues))], b.Count, b.HasMore, len(b.KeyValues),
			b.KeyValues[common:min(common+1, len(b.KeyValues))])
	}
	return "the request must be refused"
}

func (c *Checker) checkRecency(request *Request, call Call, isWrite bool) {
	source, invoke := c.Sources[call.Source], request.Calls[0].Invoke
	if pastIndex, _ := getPastIndexes(&request.Txn); source.API == "etcd" && pastIndex != 0 && request.Method != "txn" &&
		request.Consistency == consistencyLinearizable && pastIndex < c.compacted.getHighestBefore(invoke) {
		kind := "compacted-index-served"
		if strings.HasPrefix(source.Node, "leaf") || strings.HasPrefix(source.Name, "truck") {
			kind += "-by-leaf"
		}
		c.reportViolation(kind, "%s read index %d after Compact(%d)", c.describeCall(call), pastIndex,
			c.compacted.getHighestBefore(invoke))
	}
	if call.Index == 0 {
		return
	}
	if floor := c.observed.getHighestBefore(invoke); request.Consistency == consistencyLinearizable && call.Index < floor {
		kind := map[bool]string{false: "stale-read", true: "write-order"}[isWrite]
		c.reportViolation(kind, "%s began after index %d was seen and %d acknowledged", c.describeCall(call), floor,
			c.acknowledged.getHighestBefore(invoke))
	}
	floor := c.acknowledged.getHighestBefore(invoke - int64(request.MaxStaleness))
	if request.Consistency == consistencyMaxStaleness && call.Index < floor {
		c.reportViolation("max-staleness", "%s with the limit %v lacks index %d", c.describeCall(call), request.MaxStaleness,
			floor)
	}
	if call.Index < request.MinIndex {
		c.reportViolation("min-index", "%s requested at least index %d", c.describeCall(call), request.MinIndex)
	}
	if ceiling := c.getHighestPossibleIndex(call.Complete); call.Index > ceiling {
		c.reportViolation("future-index", "%s ended before the write of index %d began", c.describeCall(call), ceiling+1)
	}
}

// checkError rejects the errors that the record contradicts. The workload requests only indexes that were acknowledged.
func (c *Checker) checkError(request *Request, call Call) {
	source := c.Sources[call.Source]
	lowestPast, highestPast := getPastIndexes(&request.Txn)
	isFull := !strings.HasPrefix(source.ReadMember, "leaf") && source.ReadMember != regrantedClient
	switch {
	case call.Cause == causeFutureIndex && (request.Consistency == consistencyLinearizable || highestPast == 0) &&
		call.Invoke > c.acknowledged.getFirstTime(highestPast):
		c.reportViolation("false-future-index", "%s for the past index %d and the minimum index %d", c.describeCall(call),
			highestPast, request.MinIndex)
	case call.Cause == causeCompacted && lowestPast == 0 && request.Method != "list" && request.Method != "stream":
		c.reportViolation("current-read-compacted", "%s requested no past index", c.describeCall(call))
	case call.Cause == causeCompacted && lowestPast != 0 && source.API == "go" &&
		call.Outcome != outcomeUnknown == request.Txn.hasWrite() && call.Index <= lowestPast:
		c.reportViolation("wrong-oldest-index", "%s requested index %d", c.describeCall(call), lowestPast)
	case call.Cause == causeNotHeld && isFull && strings.HasPrefix(source.Name, "truck"):
		c.reportViolation("no-takeover-from-leaf", "%s requested keys within the leaf's prefix", c.describeCall(call))
	case call.Cause == causeNotHeld && isFull:
		c.reportViolation("not-held-by-full-replica", "%s", c.describeCall(call))
	case call.Cause == causeDenied && isFull && source.Node == "" && source.API == "go":
		c.reportDenial(call)
	case strings.Contains(call.Error, "gave up") && strings.Contains(call.Error, "fence epoch"):
		c.reportViolation("fenced-write-gave-up", "%s", c.describeCall(call)) // a context's error quotes any earlier refusal
	case strings.Contains(call.Error, "has the name"): // the pinned node was removed
	case call.Cause == causeInvalid || call.Cause == causeExpired || strings.HasPrefix(call.Error, "exit 2:"):
		c.reportViolation("valid-request-refused", "%s: %s", c.describeCall(call), formatJSON(request.Txn))
	}
}

// reportDenial reports ErrPermissionDenied for a client that has every grant.
func (c *Checker) reportDenial(call Call) {
	kind := "admin-denied"
	if strings.Contains(call.Error, "gave up after") {
		kind = "false-permission-denied"
	}
	c.reportViolation(kind, "%s", c.describeCall(call))
}

func (c *Checker) checkRequestIDs() {
	groups := map[string][]*Request{}
	for _, request := range c.Requests {
		if source := c.Sources[request.Calls[0].Source]; request.RequestID != "" {
			scope := source.API + fmt.Sprint(source.WriteMember == regrantedClient)
			groups[scope+request.RequestID] = append(groups[scope+request.RequestID], request)
		}
	}
	for _, group := range groups {
		executedCount := 0
		for _, request := range group {
			_, isApplied := c.appliedIndexes[request]
			executedCount += toCount(isApplied || hasOutcome(request, outcomeSuccess))
			var first *Call
			for index, call := range request.Calls {
				switch {
				case call.Cause == causeConflict && len(group) == 1:
					c.reportViolation("false-conflict", "%s is the only use of %q in its scope", c.describeCall(call),
						request.RequestID)
				case call.Cause == causeConflict:
					c.counts["request ID conflicts"]++
				case call.Outcome != outcomeSuccess && (call.Cause == "" || call.Cause == causeDenied ||
					call.Outcome == outcomeUnknown):
				case first == nil:
					first = &request.Calls[index]
				case call.Outcome != first.Outcome || call.Index != first.Index || call.Cause != first.Cause ||
					!areResultsEqual(call.Result, first.Result):
					c.reportViolation("result-changed", "%q returned %s and then %s", request.RequestID, c.describeCall(*first),
						c.describeCall(call))
				default:
					c.counts["repeated answers compared"]++
				}
			}
		}
		if executedCount > 1 && formatJSON(group[0].Txn) != formatJSON(group[1].Txn) {
			c.reportViolation("conflict-missed", "%q was executed with two payloads", group[0].RequestID)
		}
	}
}

// checkWriteFence requires that a write with an unknown outcome applies before the later writes of its client, or
// never.
// It omits a request with several calls, any of which may have applied, and a client with several etcd endpoints.
func (c *Checker) checkWriteFence() {
	abandoned := Timelines{}
	isCovered := func(request *Request) bool {
		source := c.Sources[request.Calls[0].Source]
		return len(request.Calls) == 1 && (source.API == "go" || source.API == "etcd" && source.Node != "")
	}
	for request, index := range c.appliedIndexes {
		if call := request.Calls[0]; isCovered(request) && call.Outcome == outcomeUnknown {
			abandoned.addPoint(c.Sources[call.Source].Name, call.Complete, index)
			c.counts["unknown writes checked against the fence"]++
		}
	}
	for request, index := range c.appliedIndexes {
		call := request.Calls[0]
		source := c.Sources[call.Source]
		if floor := abandoned[source.Name].getHighestBefore(call.Invoke); isCovered(request) && index < floor {
			c.reportViolation(""+source.API+"-late-write",
				"%s applied at index %d, and a write that ended at t=%.3f with an unknown outcome at index %d",
				c.describeCall(call), index, toSeconds(abandoned[source.Name].getFirstTime(floor)), floor)
		}
	}
}

// checkReadOrder compares each local read with all that its client, and its node, showed before it began.
func (c *Checker) checkReadOrder() {
	clientReads, clientWrites, clientEvents, clientLeaseReads := Timelines{}, Timelines{}, Timelines{}, Timelines{}
	nodeReads, nodeEvents, nodeWrites, nodeLateWrites, nodeLocks, nodeWaits := Timelines{}, Timelines{}, Timelines{},
		Timelines{}, Timelines{}, Timelines{}
	for _, request := range c.Requests {
		isWrite := request.Txn.hasWrite()
		_, pastIndex := getPastIndexes(&request.Txn)
		for _, call := range request.Calls {
			switch source := c.Sources[call.Source]; {
			case call.Outcome != outcomeSuccess:
			case !isWrite:
				clientReads.addPoint(source.Name, call.Complete, max(call.Index, pastIndex*uint64(toCount(call.Index == 0))))
				nodeReads.addPoint(source.Node, call.Complete, max(call.Index, pastIndex*uint64(toCount(call.Index == 0))))
			case source.API == "etcd" && isFoundingVoter(source.Node) && call.Complete-call.Invoke < int64(time.Second):
				map[bool]Timelines{false: nodeWrites, true: nodeLateWrites}[call.IsPastDeadline].addPoint(source.Node,
					call.Complete, call.Index)
			case slices.ContainsFunc(call.Result.Results, func(result OpResult) bool { return len(result.KeyValues) > 0 }):
				clientWrites.addPoint(source.Name, call.Complete, call.Index-1)
			}
		}
	}
	for _, watch := range c.Watches {
		for _, batch := range watch.Batches {
			if count, source := len(batch.Events), c.Sources[watch.Source]; count > 0 {
				clientEvents.addPoint(source.Name, batch.Time, batch.Events[count-1].ModIndex)
				nodeEvents.addPoint(source.Node, batch.Time, batch.Events[count-1].ModIndex)
			}
		}
	}
	for _, lease := range c.Leases {
		for _, read := range lease.Reads {
			position := slices.IndexFunc(c.leaseKeySets[lease.ID], func(set KeySet) bool {
				return slices.Equal(set.Keys, read.Keys)
			})
			if read.Outcome == outcomeSuccess && position > 0 {
				clientLeaseReads.addPoint(c.Sources[read.Source].Name, read.Complete, c.leaseKeySets[lease.ID][position].Index)
			}
		}
	}
	for _, attempt := range c.LockAttempts {
		if source := c.Sources[attempt.Source]; attempt.Outcome == outcomeSuccess && isFoundingVoter(source.Node) &&
			attempt.Complete-attempt.Invoke < int64(time.Second) {
			nodeLocks.addPoint(source.Node, attempt.Complete, attempt.Index)
		}
	}
	for _, wait := range c.NodeWaits {
		nodeWaits.addPoint(wait.Node, wait.Complete, c.acknowledged.getHighestBefore(wait.Invoke))
		c.counts["wait commands"]++
	}
	for _, request := range c.Requests {
		call := request.Calls[0]
		if request.Consistency == consistencyLinearizable || call.Outcome != outcomeSuccess || call.Index == 0 {
			continue
		}
		source := c.Sources[call.Source]
		type floorSource struct {
			kind     string
			timeline *Timeline
		}
		floors := []floorSource{
			{"node-read-backwards", nodeReads[source.Node]}, {"node-read-behind-watch", nodeEvents[source.Node]},
			{"voter-read-behind-write", nodeWrites[source.Node]}, {"voter-read-behind-write-at-deadline",
				nodeLateWrites[source.Node]}, {"voter-read-behind-lock", nodeLocks[source.Node]},
			{"read-behind-wait", nodeWaits[source.Node]},
		}
		if source.API == "go" {
			floors = append(floors, floorSource{"client-read-backwards", clientReads[source.Name]},
				floorSource{"client-read-behind-lease-read", clientLeaseReads[source.Name]}, floorSource{"client-read-behind-txn",
					clientWrites[source.Name]}, floorSource{"client-read-behind-watch", clientEvents[source.Name]})
		}
		c.counts["local reads checked for order"]++
		for _, entry := range floors {
			if floor := entry.timeline.getHighestBefore(call.Invoke); call.Index < floor {
				c.reportViolation(entry.kind, "%s began after index %d was shown at t=%.3f", c.describeCall(call), floor,
					toSeconds(entry.timeline.getFirstTime(floor)))
				break
			}
		}
	}
}

// isFoundingVoter excludes the voters that may be learners.
func isFoundingVoter(name string) bool {
	return strings.HasPrefix(name, "voter-") && len(name) == 7 && name[6] <= '7'
}
