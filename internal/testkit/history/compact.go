package history

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

// CheckAndCompact checks the history so far, while recording continues, and then
// discards what no later answer can depend on: everything below the returned log
// index except each key's last write and the writes of unknown outcome.
//
// That index is at most maxIndex and at most the latest local read of each node, so
// every node that will be read locally must have been asked before the first call.
// The caller copies watches before the call, and applies Watch.DropBefore with the
// returned index before any later check. Calls must not overlap.
func (r *Recorder) CheckAndCompact(watches []*Watch, maxIndex uint64, timeout time.Duration) (firstIndex uint64, violations []Violation) {
	operations := r.GetOperations()
	var watchViolations []Violation
	var checks sync.WaitGroup
	checks.Go(func() { watchViolations = CheckWatches(operations, watches) })
	checks.Go(func() {
		violations = slices.DeleteFunc(Check(operations, timeout), func(violation Violation) bool { return violation.Check == CheckAnswered })
	})
	r.firstIndex = max(r.firstIndex, min(maxIndex, findSettledIndex(operations)))
	retained := compactOperations(operations, r.firstIndex, r.Now())
	r.totals.add(operations)
	checks.Wait()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range operations {
		if operations[index].Outcome == Pending {
			retained = append(retained, r.operations[index])
		}
	}
	retained = append(retained, r.operations[len(operations):]...)
	r.operations = retained
	return r.firstIndex, append(violations, watchViolations...)
}

// findSettledIndex returns a log index that every correct answer still to come reaches.
func findSettledIndex(operations []Operation) uint64 {
	firstPendingCall := time.Duration(math.MaxInt64)
	for index := range operations {
		if operations[index].Outcome == Pending {
			firstPendingCall = min(firstPendingCall, operations[index].Call)
		}
	}
	settledIndex, highestByNode := uint64(0), map[string]uint64{}
	for index := range operations {
		operation, logIndex := &operations[index], uint64(0)
		if operation.Outcome == Acknowledged && operation.Return < firstPendingCall {
			logIndex = operation.LogIndex
		}
		if settledIndex = max(settledIndex, logIndex); operation.Kind == LocalRead {
			highestByNode[operation.Node] = max(highestByNode[operation.Node], logIndex)
		}
	}
	for _, logIndex := range highestByNode {
		settledIndex = min(settledIndex, logIndex)
	}
	return settledIndex
}

// compactOperations returns copies of the answered operations that remain.
func compactOperations(operations []Operation, firstIndex uint64, now time.Duration) (retained []*Operation) {
	retain := func(operation Operation) {
		operation.isCounted = true
		retained = append(retained, &operation)
	}
	for _, keyOperations := range groupByKey(operations) {
		writes := collectWrites(keyOperations)
		oldCount := sort.Search(len(writes.applied), func(index int) bool { return writes.indexes[writes.applied[index].WriteID] >= firstIndex })
		if oldCount > 0 {
			// The last write becomes an acknowledged put that stands for its predecessors too.
			last := *writes.applied[oldCount-1]
			if last.Outcome != Acknowledged {
				last.Result, last.Return = Result{Outcome: Acknowledged, LogIndex: writes.indexes[last.WriteID]}, now
			}
			last.Kind, last.discardedWriteCount = Put, writes.discardedCount+oldCount-1
			retain(last)
		}
		for _, operation := range keyOperations {
			logIndex := operation.LogIndex
			if operation.mayHaveWritten() {
				logIndex = writes.indexes[operation.WriteID]
			}
			isUnresolved := operation.mayHaveWritten() && logIndex == 0
			if operation.Outcome != Pending && (isUnresolved || logIndex >= max(firstIndex, 1)) {
				retain(*operation)
			}
		}
	}
	return retained
}

// DropBefore discards the events below firstIndex.
func (w *Watch) DropBefore(firstIndex uint64) {
	if firstIndex > w.StartIndex+1 {
		w.StartIndex = min(firstIndex-1, w.LastIndex)
		w.Events = slices.Clone(slices.DeleteFunc(w.Events, func(event Event) bool { return event.ModIndex < firstIndex }))
	}
}
