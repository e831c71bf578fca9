// Package suspend measures durations that include the time for which the machine was suspended.
// Go's monotonic clock stops during a suspend, and a step of the wall clock can hide one.
package suspend

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minDuration exceeds the jitter of readSuspendedTotal.
	minDuration = 100 * time.Millisecond
	maxRecords  = 64
)

// record is a suspend that had ended by detectionTime.
type record struct {
	detectionTime time.Time
	duration      time.Duration
}

// summary has a tracker's total, and the sum of all of its records.
type summary struct{ total, sum time.Duration }

// tracker turns readings of the total suspended time into records.
type tracker struct {
	readTotal func() time.Duration

	mutex   sync.Mutex
	total   time.Duration
	records []record

	// summary is the last result of sumAll, or nil. An outdated one only causes another call of sumWithTotal.
	summary atomic.Pointer[summary]
}

var machine = &tracker{readTotal: readSuspendedTotal, total: max(readSuspendedTotal(), readSuspendedTotal())}

// Now returns the current time. Unlike with time.Now, Since does not count an earlier suspend against it.
func Now() time.Time {
	machine.sumAfter(time.Time{})
	return time.Now()
}

// Since returns an upper bound of the time since start. It also consults the wall clock,
// which alone shows the pause of a virtual machine, so a forward step counts as elapsed time.
func Since(start time.Time) time.Duration { return machine.getElapsed(start) }

// GetTotal returns how long the kernel has reported the machine suspended since the process started.
func GetTotal() time.Duration { return machine.sumAll() }

// sumAll takes no lock unless there is a new suspend, because thousands of goroutines of a feed server call it.
func (t *tracker) sumAll() time.Duration {
	if known := t.summary.Load(); known != nil && t.readTotal()-known.total < minDuration {
		return known.sum
	}
	sum, total := t.sumWithTotal(time.Time{})
	t.summary.Store(&summary{total: total, sum: sum})
	return sum
}

func (t *tracker) getElapsed(start time.Time) time.Duration {
	suspended := t.sumAfter(start)
	return max(time.Since(start)+suspended, time.Since(start.Round(0)))
}

// sumAfter returns the duration of the suspends that may have begun after start.
func (t *tracker) sumAfter(start time.Time) time.Duration {
	sum, _ := t.sumWithTotal(start)
	return sum
}

// sumWithTotal also returns the reading that the records cover.
func (t *tracker) sumWithTotal(start time.Time) (sum, recordedTotal time.Duration) {
	total := t.readTotal()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if total-t.total >= minDuration {
		t.records = append(t.records, record{detectionTime: time.Now(), duration: total - t.total})
		t.total = total
	}
	if len(t.records) > maxRecords {
		t.records[1].duration += t.records[0].duration
		t.records = t.records[1:]
	}
	for _, suspended := range t.records {
		if suspended.detectionTime.After(start) {
			sum += suspended.duration
		}
	}
	return sum, t.total
}
