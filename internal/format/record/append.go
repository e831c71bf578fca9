package record

import (
	"runtime"
	"slices"
)

// AppendKeyValue is append that the scheduler can interrupt. The runtime copies a growing slice in one
// step, which for a million keys stops a collection, and with it the heartbeats, for most of a second.
func AppendKeyValue(keyValues []KeyValue, added KeyValue) []KeyValue {
	const stepCount = 1 << 12
	if len(keyValues) == cap(keyValues) && len(keyValues) >= 4*stepCount {
		grown := make([]KeyValue, 0, len(keyValues)*3/2)
		for step := range slices.Chunk(keyValues, stepCount) {
			grown = append(grown, step...)
			runtime.Gosched() // the copy has no preemption point, and a signal almost never arrives between two steps
		}
		keyValues = grown
	}
	return append(keyValues, added)
}
