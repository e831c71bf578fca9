package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// Model holds every version of every key, from the log as the watches delivered it.
type Model struct {
	// entries holds the events of each log index. Index 0 and 1 have none.
	entries   [][]Event
	lastIndex uint64
	// versions holds each key's versions in order. A delete has Version 0.
	versions           map[string][]KeyValue
	keys               []string     // sorted
	versionsByPosition [][]KeyValue // parallel to keys
}

func (m *Model) buildVersions() {
	m.versions = map[string][]KeyValue{}
	for _, events := range m.entries[:m.lastIndex+1] {
		for _, event := range events {
			if event.Kind.changesKey() {
				m.versions[event.Key] = append(m.versions[event.Key], event.KeyValue)
			}
		}
	}
	m.keys = slices.Sorted(maps.Keys(m.versions))
	for _, key := range m.keys {
		m.versionsByPosition = append(m.versionsByPosition, m.versions[key])
	}
}

func (m *Model) getVersion(key string, index uint64) (KeyValue, bool) {
	return findVersion(m.versions[key], index)
}

func findVersion(versions []KeyValue, index uint64) (KeyValue, bool) {
	position := sort.Search(len(versions), func(i int) bool { return versions[i].ModIndex > index })
	if position == 0 || versions[position-1].Version == 0 {
		return KeyValue{}, false
	}
	return versions[position-1], true
}

func (m *Model) listRange(keys Range, index uint64) (found []KeyValue) {
	for position := sort.SearchStrings(m.keys, keys.Start); position < len(m.keys) &&
		keys.containsKey(m.keys[position]); position++ {
		if version, exists := findVersion(m.versionsByPosition[position], index); exists {
			found = append(found, version)
		}
	}
	return found
}

func getFieldNumber(version KeyValue, field Field) int64 {
	return [...]int64{0, int64(version.Version), int64(version.CreateIndex), int64(version.ModIndex), int64(version.Value),
		version.Lease}[field]
}

// Evaluation runs one transaction on the state at baseIndex.
type Evaluation struct {
	model     *Model
	baseIndex uint64
	events    []Event
	// isRefused is set if the transaction must fail.
	isRefused bool
}

// evaluateTxn returns the expected result and the expected events.
func (m *Model) evaluateTxn(txn *Txn, baseIndex uint64) (*TxnResult, *Evaluation) {
	evaluation := &Evaluation{model: m, baseIndex: baseIndex}
	return evaluation.runTxn(txn), evaluation
}

// listCurrent includes the transaction's own writes.
func (e *Evaluation) listCurrent(keys Range) []KeyValue {
	found := e.model.listRange(keys, e.baseIndex)
	for _, event := range e.events {
		if event.Kind == kindAppend || !keys.containsKey(event.Key) {
			continue
		}
		position, exists := slices.BinarySearchFunc(found, event.Key, func(version KeyValue, key string) int {
			return cmp.Compare(version.Key, key)
		})
		if exists {
			found = slices.Delete(found, position, position+1)
		}
		if event.Kind == kindPut {
			found = slices.Insert(found, position, event.KeyValue)
		}
	}
	return found
}

// evaluateCompare ignores the transaction's own writes, in a nested transaction too.
func (e *Evaluation) evaluateCompare(compare Compare) bool {
	versions := e.model.listRange(compare.Range, e.baseIndex)
	if len(versions) == 0 && compare.Field == fieldValue {
		return false
	} else if len(versions) == 0 {
		versions = []KeyValue{{}}
	}
	return !slices.ContainsFunc(versions, func(version KeyValue) bool {
		order := cmp.Compare(getFieldNumber(version, compare.Field), compare.Operand)
		return !map[string]bool{"=": order == 0, "!=": order != 0, "<": order < 0, ">": order > 0}[compare.Relation]
	})
}

func (e *Evaluation) runTxn(txn *Txn) *TxnResult {
	result, branch := &TxnResult{Succeeded: true}, txn.Then
	if slices.ContainsFunc(txn.If, func(compare Compare) bool { return !e.evaluateCompare(compare) }) {
		result.Succeeded, branch = false, txn.Else
	}
	for _, op := range branch {
		result.Results = append(result.Results, e.runOp(op))
	}
	return result
}

func (e *Evaluation) runOp(op Op) (result OpResult) {
	index := e.baseIndex + 1
	switch op.Kind {
	case kindTxn:
		result.Txn = e.runTxn(op.Txn)
	case kindRange:
		return e.runRange(op)
	case kindAppend:
		e.events = append(e.events,
			Event{Kind: kindAppend, KeyValue: KeyValue{Key: op.Start, Value: op.Value, ModIndex: index}})
	case kindDelete:
		result.KeyValues = e.listCurrent(op.Range)
		result.Count = uint64(len(result.KeyValues))
		for _, version := range result.KeyValues {
			e.events = append(e.events, Event{Kind: kindDelete, KeyValue: KeyValue{Key: version.Key, ModIndex: index}})
		}
	case kindPut:
		next, previous := KeyValue{op.Start, op.Value, index, index, 1, op.Lease}, KeyValue{}
		if result.KeyValues = e.listCurrent(op.Range); len(result.KeyValues) > 0 {
			previous = result.KeyValues[0]
			next.CreateIndex, next.Version = previous.CreateIndex, previous.Version+1
		} else if op.KeepsValue || op.KeepsLease {
			e.isRefused = true
		}
		if op.KeepsValue {
			next.Value = previous.Value
		}
		if op.KeepsLease {
			next.Lease = previous.Lease
		}
		e.events = append(e.events, Event{Kind: kindPut, KeyValue: next})
	}
	if !op.HasPrevious {
		result.KeyValues = nil
	}
	return result
}

func (e *Evaluation) runRange(op Op) (result OpResult) {
	options := cmp.Or(op.Options, &RangeOptions{})
	var found []KeyValue
	if options.AtIndex != 0 {
		found, e.isRefused = e.model.listRange(op.Range, options.AtIndex), e.isRefused || options.AtIndex > e.baseIndex
	} else {
		found = e.listCurrent(op.Range)
	}
	if result.Count = uint64(len(found)); options.IsCountOnly {
		return result
	}
	found = slices.DeleteFunc(found, func(version KeyValue) bool {
		return version.ModIndex < options.MinModIndex || options.MaxCreateIndex != 0 &&
			version.CreateIndex > options.MaxCreateIndex
	})
	if options.SortField != fieldKey {
		slices.SortStableFunc(found, func(a, b KeyValue) int {
			if options.IsDescending {
				a, b = b, a
			}
			return cmp.Compare(getFieldNumber(a, options.SortField), getFieldNumber(b, options.SortField))
		})
	} else if options.IsDescending {
		slices.Reverse(found)
	}
	if result.HasMore = options.Limit > 0 && uint64(len(found)) > options.Limit; result.HasMore {
		found = found[:options.Limit]
	}
	for index := range found {
		if options.IsKeysOnly {
			found[index].Value = 0
		}
	}
	result.KeyValues = found
	return result
}

func areResultsEqual(actual, expected *TxnResult) bool {
	if actual == nil || expected == nil {
		return actual == expected
	}
	return actual.Succeeded == expected.Succeeded &&
		slices.EqualFunc(actual.Results, expected.Results, func(a, b OpResult) bool {
			return slices.Equal(a.KeyValues, b.KeyValues) && (a.OmitsCount || a.Count == b.Count && a.HasMore == b.HasMore) &&
				areResultsEqual(a.Txn, b.Txn)
		})
}

// areEventsEqual ignores previous values.
func areEventsEqual(a, b []Event) bool {
	return slices.EqualFunc(a, b, func(a, b Event) bool { return a.Kind == b.Kind && a.KeyValue == b.KeyValue })
}

// Timeline answers which is the highest number that was reported before a time.
type Timeline struct {
	points   []TimelinePoint
	isSorted bool
}

// TimelinePoint is a number and the time at which it was reported.
type TimelinePoint struct {
	Time   int64
	Number uint64
}

func (t *Timeline) addPoint(time int64, number uint64) {
	t.points, t.isSorted = append(t.points, TimelinePoint{time, number}), false
}

func (t *Timeline) sortPoints() {
	if !t.isSorted {
		slices.SortFunc(t.points, func(a, b TimelinePoint) int { return cmp.Compare(a.Time, b.Time) })
		var highest uint64
		t.points, t.isSorted = slices.DeleteFunc(t.points, func(point TimelinePoint) bool {
			isLower := point.Number <= highest
			highest = max(highest, point.Number)
			return isLower
		}), true
	}
}

func (t *Timeline) getHighestBefore(time int64) uint64 {
	if t == nil {
		return 0
	}
	t.sortPoints()
	if position := sort.Search(len(t.points), func(i int) bool { return t.points[i].Time >= time }); position > 0 {
		return t.points[position-1].Number
	}
	return 0
}

// getFirstTime returns when number or a higher one was first reported, or maxTime.
func (t *Timeline) getFirstTime(number uint64) int64 {
	t.sortPoints()
	if position := sort.Search(len(t.points), func(i int) bool {
		return t.points[i].Number >= number
	}); position < len(t.points) {
		return t.points[position].Time
	}
	return maxTime
}

// Timelines holds one Timeline for each name.
type Timelines map[string]*Timeline

func (t Timelines) addPoint(name string, time int64, number uint64) {
	if name == "" {
		return
	} else if t[name] == nil {
		t[name] = new(Timeline)
	}
	t[name].addPoint(time, number)
}
