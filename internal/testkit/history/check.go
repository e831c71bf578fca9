package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// The names of the checks, as they appear in Violation.Check.
const (
	CheckAnswered     = "answered"        // every caller gets an answer
	CheckDurable      = "durable"         // a read at an index includes every acknowledged write through it
	CheckNotApplied   = "not-applied"     // a refused write or failed compare is never visible
	CheckAtMostOnce   = "at-most-once"    // a write takes effect at one index only
	CheckReadValue    = "read-value"      // a value was written to that key, no later than the index reported
	CheckIndexOrder   = "index-order"     // log indexes are unique and follow real time
	CheckMonotonic    = "monotonic-reads" // a node's reads never go backwards or below their minimum index
	CheckLinearizable = "linearizable"    // Porcupine finds a linearization of each key in time
	CheckStateHash    = "state-hash"      // replicas hold the same state at the same index
)

// Violation is one broken promise.
type Violation struct {
	Check   string
	Message string
}

func (v Violation) String() string { return v.Check + ": " + v.Message }

type violationList []Violation

func (l *violationList) add(check, format string, arguments ...any) {
	*l = append(*l, Violation{check, fmt.Sprintf(format, arguments...)})
}

// Check runs every check on a complete history. A linearizability search that
// exceeds timeout is a violation.
func Check(operations []Operation, timeout time.Duration) []Violation {
	var violations violationList
	var answered []*Operation
	byKey := groupByKey(operations)
	for index := range operations {
		operation := &operations[index]
		switch operation.Outcome {
		case Pending:
			violations.add(CheckAnswered, "%v", operation)
		case Acknowledged:
			answered = append(answered, operation)
		}
	}
	checkUniqueIndexes(answered, &violations)
	checkRealTimeOrder(answered, &violations)
	checkStaleness(answered, &violations)
	for _, keyOperations := range byKey {
		checkObservations(keyOperations, &violations)
	}
	return append(violations, checkLinearizability(byKey, timeout)...)
}

func groupByKey(operations []Operation) map[string][]*Operation {
	byKey := map[string][]*Operation{}
	for index := range operations {
		byKey[operations[index].Key] = append(byKey[operations[index].Key], &operations[index])
	}
	return byKey
}

func checkUniqueIndexes(answered []*Operation, violations *violationList) {
	writers := map[uint64]*Operation{}
	for _, operation := range answered {
		if !operation.hasWritten() {
			continue
		}
		if other := writers[operation.LogIndex]; other != nil {
			violations.add(CheckIndexOrder, "two writes share a log index: %v; %v", other, operation)
		}
		writers[operation.LogIndex] = operation
	}
}

// checkRealTimeOrder compares each operation with the highest index returned
// before it began: by anyone, or for a local read by the same node. Unlike the
// per-key search, this covers order across keys.
func checkRealTimeOrder(answered []*Operation, violations *violationList) {
	byCall := slices.SortedFunc(slices.Values(answered), func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	byReturn := slices.SortedFunc(slices.Values(answered), func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	highest, highestByNode := &Operation{}, map[string]*Operation{}
	for _, operation := range byCall {
		for ; len(byReturn) > 0 && byReturn[0].Return < operation.Call; byReturn = byReturn[1:] {
			earlier := byReturn[0]
			if earlier.LogIndex > highest.LogIndex {
				highest = earlier
			}
			if previous := highestByNode[earlier.Node]; earlier.Kind == LocalRead && (previous == nil || earlier.LogIndex > previous.LogIndex) {
				highestByNode[earlier.Node] = earlier
			}
		}
		if operation.Kind != LocalRead {
			if operation.LogIndex < highest.LogIndex || operation.hasWritten() && operation.LogIndex == highest.LogIndex {
				violations.add(CheckIndexOrder, "%v; it began after %v", operation, highest)
			}
			continue
		}
		if previous := highestByNode[operation.Node]; previous != nil && operation.LogIndex < previous.LogIndex {
			violations.add(CheckMonotonic, "%v; it began after %v", operation, previous)
		}
		if operation.LogIndex < operation.MinIndex {
			violations.add(CheckMonotonic, "%v; its minimum index was %d", operation, operation.MinIndex)
		}
	}
}

// keyWrites is what a history reveals about the writes to one key.
type keyWrites struct {
	byID map[uint64]*Operation
	// indexes holds the log index of each write known to have taken effect: from
	// its acknowledgement, or else from the first read that saw it.
	indexes map[uint64]uint64
	applied []*Operation // the writes in indexes, in log order
	// unresolvedCount counts the writes of unknown outcome that no read saw.
	unresolvedCount int
	// discardedCount counts the writes that took effect before those in applied.
	discardedCount int
}

func collectWrites(operations []*Operation) keyWrites {
	writes := keyWrites{byID: map[uint64]*Operation{}, indexes: map[uint64]uint64{}}
	for _, operation := range operations {
		if operation.Kind.IsWrite() {
			writes.byID[operation.WriteID] = operation
			writes.discardedCount += operation.discardedWriteCount
		}
		if operation.hasWritten() {
			writes.indexes[operation.WriteID] = operation.LogIndex
			writes.applied = append(writes.applied, operation)
		} else if operation.mayHaveWritten() {
			writes.unresolvedCount++
		}
	}
	for _, operation := range operations {
		write := writes.byID[operation.Observed.WriteID]
		if operation.hasObserved() && write != nil && write.mayHaveWritten() && writes.indexes[write.WriteID] == 0 {
			writes.indexes[write.WriteID] = operation.Observed.ModIndex
			writes.applied = append(writes.applied, write)
			writes.unresolvedCount--
		}
	}
	slices.SortFunc(writes.applied, func(a, b *Operation) int { return cmp.Compare(writes.indexes[a.WriteID], writes.indexes[b.WriteID]) })
	return writes
}

// checkObservations checks that each read of one key returned the version that
// belongs to the log index it reported. The put count reveals a lost or repeated
// write even after that write was overwritten.
func checkObservations(operations []*Operation, violations *violationList) {
	writes := collectWrites(operations)
	for _, read := range operations {
		if !read.hasObserved() {
			continue
		}
		seen, write := read.Observed, writes.byID[read.Observed.WriteID]
		appliedCount := sort.Search(len(writes.applied), func(index int) bool {
			return writes.indexes[writes.applied[index].WriteID] > read.LogIndex
		})
		isMissing, putCount := seen == Version{}, writes.discardedCount+appliedCount
		switch {
		case !isMissing && (write == nil || write.Call > read.Return):
			violations.add(CheckReadValue, "%v; no client had written that value to the key", read)
		case !isMissing && !write.hasWritten() && !write.mayHaveWritten():
			violations.add(CheckNotApplied, "%v; that value is from %v", read, write)
		case !isMissing && seen.ModIndex != writes.indexes[seen.WriteID]:
			violations.add(CheckAtMostOnce, "%v; that value also took effect at log index %d: %v", read, writes.indexes[seen.WriteID], write)
		case seen.ModIndex > read.LogIndex:
			violations.add(CheckReadValue, "%v; the value is newer than the index reported", read)
		case appliedCount > 0 && writes.applied[appliedCount-1] != write:
			violations.add(CheckDurable, "%v; it misses %v", read, writes.applied[appliedCount-1])
		case seen.PutCount < uint64(putCount):
			violations.add(CheckDurable, "%v; %d writes to the key had taken effect", read, putCount)
		case seen.PutCount > uint64(putCount+writes.unresolvedCount):
			violations.add(CheckAtMostOnce, "%v; at most %d writes to the key can have taken effect", read, putCount+writes.unresolvedCount)
		}
	}
}

// StateHash is one replica's summary of the keys within Prefixes at LogIndex.
type StateHash struct {
	Node     string
	Prefixes string
	LogIndex uint64
	KeyCount uint64
	Hash     [16]byte
}

// CheckStateHashes requires hashes of the same prefixes and index to be equal.
// A hash that has nothing to be compared with proves nothing, and is a violation.
func CheckStateHashes(hashes []StateHash) []Violation {
	var violations violationList
	groups := map[StateHash][]StateHash{}
	for _, hash := range hashes {
		scope := StateHash{Prefixes: hash.Prefixes, LogIndex: hash.LogIndex}
		groups[scope] = append(groups[scope], hash)
	}
	for _, group := range groups {
		first := group[0]
		if len(group) == 1 {
			violations.add(CheckStateHash, "only %s reported a hash of prefixes %q at log index %d", first.Node, first.Prefixes, first.LogIndex)
		}
		for _, other := range group[1:] {
			if other.Hash != first.Hash || other.KeyCount != first.KeyCount {
				violations.add(CheckStateHash, "prefixes %q at log index %d: %s has %d keys with hash %x, %s has %d keys with hash %x",
					first.Prefixes, first.LogIndex, first.Node, first.KeyCount, first.Hash, other.Node, other.KeyCount, other.Hash)
			}
		}
	}
	return violations
}
