package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The names of the checks in this file.
const (
	CheckWatch     = "watch"     // a watch delivers every event once and in order
	CheckStaleness = "staleness" // a read is no staler than its MaxStaleness
)

// Event is one change of a key, or one appended event, as a watch delivered it.
type Event struct {
	Key string
	// Version has only ModIndex if the key was deleted.
	Version
	IsAppended bool
}

// Watch is what one watcher received until an explicit error, across reconnections.
type Watch struct {
	Name   string
	Prefix string
	// IncludesAppended means that the watch asked for appended events too.
	IncludesAppended bool
	// The watcher was told that it has every event in the log indexes (StartIndex, LastIndex].
	StartIndex, LastIndex uint64
	Events                []Event
}

// AddBatch records one response, after which the watcher has every event through
// lastIndex. It returns an error if the response repeats or reorders events.
func (w *Watch) AddBatch(events []Event, lastIndex uint64) (err error) {
	lowest := w.LastIndex + 1
	for _, event := range events {
		if event.ModIndex < lowest || event.ModIndex > lastIndex || !strings.HasPrefix(event.Key, w.Prefix) {
			err = fmt.Errorf("%s of prefix %q delivered %+v, expected a log index in [%d, %d]", w.Name, w.Prefix, event, lowest, lastIndex)
		}
		lowest = max(lowest, event.ModIndex)
	}
	w.Events, w.LastIndex = append(w.Events, events...), max(w.LastIndex, lastIndex)
	return err
}

func compareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.ModIndex, b.ModIndex), strings.Compare(a.Key, b.Key))
}

// CheckWatches compares each watch with every event known to have happened: the
// acknowledged writes, and whatever any watch delivered. A watch of all keys must
// also have an event at every log index.
func CheckWatches(operations []Operation, watches []*Watch) []Violation {
	var violations violationList
	known := collectEvents(operations, watches, &violations)
	for _, watch := range watches {
		delivered, previousIndex := slices.SortedFunc(slices.Values(watch.Events), compareEvents), watch.StartIndex
		first, _ := slices.BinarySearchFunc(known, Event{Version: Version{ModIndex: watch.StartIndex + 1}}, compareEvents)
		var problem string
		for _, event := range known[first:] {
			if event.ModIndex > watch.LastIndex || problem != "" {
				break
			}
			switch {
			case !strings.HasPrefix(event.Key, watch.Prefix), event.IsAppended && !watch.IncludesAppended:
			case len(delivered) == 0 || compareEvents(delivered[0], event) > 0:
				problem = fmt.Sprintf("omitted %+v", event)
			case compareEvents(delivered[0], event) < 0:
				problem = fmt.Sprintf("repeated %+v", delivered[0])
			case watch.Prefix == "" && event.ModIndex > previousIndex+1:
				problem = fmt.Sprintf("has no event at log index %d", previousIndex+1)
			default:
				delivered, previousIndex = delivered[1:], event.ModIndex
			}
		}
		if problem == "" && len(delivered) > 0 {
			problem = fmt.Sprintf("repeated %+v", delivered[0])
		}
		if problem != "" {
			violations.add(CheckWatch, "%s of prefix %q covers the log indexes (%d, %d] and %s", watch.Name, watch.Prefix, watch.StartIndex, watch.LastIndex, problem)
		}
	}
	return violations
}

// collectEvents returns the known events in log order, and reports those that contradict each other or the operations.
func collectEvents(operations []Operation, watches []*Watch, violations *violationList) []Event {
	type position struct {
		logIndex uint64
		key      string
	}
	known, writes, writeIndexes, isRecorded := map[position]Event{}, map[uint64]*Operation{}, map[uint64]uint64{}, map[string]bool{}
	for index := range operations {
		if operation := &operations[index]; operation.Kind.IsWrite() {
			writes[operation.WriteID], isRecorded[operation.Key] = operation, true
			if operation.hasWritten() {
				writeIndexes[operation.WriteID] = operation.LogIndex
				version := Version{WriteID: operation.WriteID, ModIndex: operation.LogIndex}
				known[position{operation.LogIndex, operation.Key}] = Event{Key: operation.Key, Version: version}
			}
		}
	}
	for _, watch := range watches {
		for _, event := range watch.Events {
			other, isKnown := known[position{event.ModIndex, event.Key}]
			if isKnown && (other.WriteID != event.WriteID || other.PutCount != 0 && other.PutCount != event.PutCount) {
				violations.add(CheckWatch, "%s delivered %+v, which contradicts %+v", watch.Name, event, other)
				continue
			}
			known[position{event.ModIndex, event.Key}] = event
			if isKnown || !isRecorded[event.Key] {
				continue
			}
			switch write := writes[event.WriteID]; {
			case write == nil || write.Key != event.Key:
				violations.add(CheckWatch, "%s delivered %+v, which no client wrote", watch.Name, event)
			case writeIndexes[event.WriteID] != 0:
				violations.add(CheckAtMostOnce, "%s delivered %+v, which also took effect at log index %d: %v", watch.Name, event, writeIndexes[event.WriteID], write)
			case !write.mayHaveWritten():
				violations.add(CheckNotApplied, "%s delivered %+v, which is from %v", watch.Name, event, write)
			}
			writeIndexes[event.WriteID] = event.ModIndex
		}
	}
	return slices.SortedFunc(maps.Values(known), compareEvents)
}

// checkStaleness requires a read with MaxStaleness to reflect each write acknowledged that long before its call.
func checkStaleness(answered []*Operation, violations *violationList) {
	getBound := func(read *Operation) time.Duration { return read.Call - read.MaxStaleness }
	reads := slices.DeleteFunc(slices.Clone(answered), func(operation *Operation) bool { return operation.MaxStaleness == 0 })
	if len(reads) == 0 {
		return
	}
	writes := slices.DeleteFunc(slices.Clone(answered), func(operation *Operation) bool { return !operation.hasWritten() })
	slices.SortFunc(reads, func(a, b *Operation) int { return cmp.Compare(getBound(a), getBound(b)) })
	slices.SortFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.Return, b.Return) })
	highest := &Operation{}
	for _, read := range reads {
		for ; len(writes) > 0 && writes[0].Return < getBound(read); writes = writes[1:] {
			if writes[0].LogIndex > highest.LogIndex {
				highest = writes[0]
			}
		}
		if read.LogIndex < highest.LogIndex {
			violations.add(CheckStaleness, "%v; its staleness limit of %v requires %v", read, read.MaxStaleness, highest)
		}
	}
}
