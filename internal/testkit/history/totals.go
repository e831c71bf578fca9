package history

import (
	"slices"
	"time"
)

// latencySampleInterval keeps the latencies of an hour at 30,000 writes/s within 10 MB.
const latencySampleInterval = 100

// Totals summarizes a history, including what CheckAndCompact has discarded.
type Totals struct {
	AcknowledgedWriteCount, FailedWriteCount, ReadCount int
	// LongestAckGap is the longest time between two acknowledged writes.
	LongestAckGap Interval
	// WriteLatencies holds one acknowledged write in latencySampleInterval.
	WriteLatencies []time.Duration
	lastAckTime    time.Duration
}

func (t *Totals) add(operations []Operation) {
	var ackTimes []time.Duration
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.isCounted || operation.Outcome == Pending:
		case operation.Kind.IsWrite() && operation.Outcome == Acknowledged:
			if t.AcknowledgedWriteCount%latencySampleInterval == 0 {
				t.WriteLatencies = append(t.WriteLatencies, operation.Return-operation.Call)
			}
			t.AcknowledgedWriteCount++
			ackTimes = append(ackTimes, operation.Return)
		case operation.Kind.IsWrite():
			t.FailedWriteCount++
		case operation.Outcome == Acknowledged:
			t.ReadCount++
		}
	}
	slices.Sort(ackTimes)
	for _, ackTime := range ackTimes {
		if gap := (Interval{t.lastAckTime, ackTime}); t.lastAckTime > 0 && gap.Length() > t.LongestAckGap.Length() {
			t.LongestAckGap = gap
		}
		t.lastAckTime = max(t.lastAckTime, ackTime)
	}
}

// GetTotals summarizes every answered operation. It must not overlap CheckAndCompact.
func (r *Recorder) GetTotals() Totals {
	totals := r.totals
	totals.WriteLatencies = slices.Clone(totals.WriteLatencies)
	totals.add(r.GetOperations())
	return totals
}
