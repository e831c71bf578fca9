package history

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// Interval is a span of the recorder's clock.
type Interval struct{ Start, End time.Duration }

// Length returns the duration of the interval.
func (i Interval) Length() time.Duration { return i.End - i.Start }

// Contains reports whether instant is within the interval.
func (i Interval) Contains(instant time.Duration) bool { return instant >= i.Start && instant <= i.End }

// FindLongestAckGap returns the longest part of window in which no write was acknowledged.
func FindLongestAckGap(operations []Operation, window Interval) Interval {
	instants := []time.Duration{window.Start, window.End}
	for index := range operations {
		if operation := &operations[index]; operation.Kind.IsWrite() && operation.Outcome == Acknowledged && window.Contains(operation.Return) {
			instants = append(instants, operation.Return)
		}
	}
	slices.Sort(instants)
	longest := Interval{window.Start, window.Start}
	for index, end := range instants[1:] {
		if gap := (Interval{instants[index], end}); gap.Length() > longest.Length() {
			longest = gap
		}
	}
	return longest
}

// GetWriteLatencies returns the latency of each acknowledged write that began
// within window, at site or, if that is empty, anywhere.
func GetWriteLatencies(operations []Operation, window Interval, site string) []time.Duration {
	var latencies []time.Duration
	for index := range operations {
		operation := &operations[index]
		if operation.Kind.IsWrite() && operation.Outcome == Acknowledged && window.Contains(operation.Call) && (site == "" || operation.Site == site) {
			latencies = append(latencies, operation.Return-operation.Call)
		}
	}
	return latencies
}

// GetReadLags returns one interval for each local read of node within window: from
// the acknowledgement of the first write under prefix that it did not reflect until
// its call. The interval is empty if that write was acknowledged after the call.
func GetReadLags(operations []Operation, window Interval, node, prefix string) []Interval {
	var writes, reads []*Operation
	for index := range operations {
		if operation := &operations[index]; operation.hasWritten() && operation.Return <= window.End && strings.HasPrefix(operation.Key, prefix) {
			writes = append(writes, operation)
		} else if operation.Kind == LocalRead && operation.Outcome == Acknowledged && operation.Node == node && window.Contains(operation.Call) {
			reads = append(reads, operation)
		}
	}
	if len(reads) == 0 {
		return nil
	}
	slices.SortFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.LogIndex, b.LogIndex) })
	lags := make([]Interval, len(reads))
	for index, read := range reads {
		lags[index] = Interval{read.Call, read.Call}
		position, _ := slices.BinarySearchFunc(writes, read.LogIndex+1, func(write *Operation, index uint64) int { return cmp.Compare(write.LogIndex, index) })
		if position < len(writes) {
			lags[index].Start = min(read.Call, writes[position].Return)
		}
	}
	return lags
}

// GetQuantile returns the nearest-rank quantile of samples, or 0 if there are none.
func GetQuantile(samples []time.Duration, quantile float64) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	rank := int(math.Ceil(quantile * float64(len(samples))))
	return slices.Sorted(slices.Values(samples))[max(rank, 1)-1]
}
