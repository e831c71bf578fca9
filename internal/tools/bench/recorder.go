package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/delvane/peerlog/client"
)

// epoch counts the unanswered operations that were sent within one replay interval.
type epoch struct {
	// floor is the highest log index acknowledged before any of them was sent.
	floor        uint64
	pendingCount int
}

// ticket follows one operation from its scheduled time to its answer.
type ticket struct {
	observation
	scheduled time.Time
	floor     uint64
	epoch     *epoch
	times     *timedWrite // nil unless its stages are sampled
}

// recorder collects the answers and latencies of one phase.
type recorder struct {
	mutex sync.Mutex
	// These outlive a phase.
	highestIndex uint64
	lastModIndex []uint64 // by key number: the newest acknowledged write
	epochs       []*epoch
	observations []observation
	uncertain    []uint32
	faults       []string

	writeLatency, readLatency Histogram
	writeCount, failedSwaps   int64
	errorCount, refusedCount  int64
	firstError                error
	lastAck                   time.Time
	longestGap                time.Duration
	trace                     *Trace // may be nil
}

func (r *recorder) startPhase(start time.Time, trace *Trace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newHistogram := func() Histogram { return Histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 3)} }
	r.writeLatency, r.readLatency, r.trace = newHistogram(), newHistogram(), trace
	r.writeCount, r.failedSwaps, r.errorCount, r.firstError, r.lastAck, r.longestGap = 0, 0, 0, nil, start, 0
	r.refusedCount = 0
	r.epochs = []*epoch{{floor: r.highestIndex}}
}

// begin registers an operation that is about to be sent.
func (r *recorder) begin(kind operationKind, keyNumber uint32, sequence uint64, scheduled time.Time) ticket {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.epochs[len(r.epochs)-1]
	current.pendingCount++
	return ticket{
		observation: observation{kind: kind, keyNumber: keyNumber, sequence: sequence, modIndex: r.lastModIndex[keyNumber]},
		scheduled:   scheduled, floor: r.highestIndex, epoch: current,
	}
}

// finish records the answer that the caller has put into the ticket's observation.
func (r *recorder) finish(answered *ticket, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answered.epoch.pendingCount--
	r.recordLatencyLocked(answered.kind != kindRead, answered.scheduled, err)
	if err != nil {
		if answered.kind != kindRead && !errors.Is(err, client.ErrNotApplied) {
			r.uncertain = append(r.uncertain, answered.keyNumber)
		}
		return
	}
	if answered.times != nil {
		r.trace.recordStages(answered.scheduled, answered.times, time.Now())
	}
	isChange := answered.kind == kindPut || answered.kind == kindSwap
	if answered.logIndex < answered.floor || (isChange && answered.logIndex == answered.floor) {
		r.addFaultLocked("an operation was answered at log index %d after index %d had been acknowledged", answered.logIndex, answered.floor)
	}
	r.highestIndex = max(r.highestIndex, answered.logIndex)
	if isChange {
		r.lastModIndex[answered.keyNumber] = max(r.lastModIndex[answered.keyNumber], answered.logIndex)
	} else if answered.kind == kindFailedSwap {
		r.failedSwaps++
	}
	r.observations = append(r.observations, answered.observation)
}

// recordLatencyLocked counts a failure at its own latency, so that it cannot hide a stall. A refusal
// for overload is immediate, and would hide the latency of the other operations.
func (r *recorder) recordLatencyLocked(isWrite bool, scheduled time.Time, err error) {
	if errors.Is(err, client.ErrOverloaded) && (!isWrite || errors.Is(err, client.ErrNotApplied)) {
		r.errorCount++
		r.refusedCount++
		r.firstError = cmp.Or(r.firstError, err)
		return
	}
	now, histogram := time.Now(), r.readLatency
	if isWrite {
		histogram = r.writeLatency
	}
	histogram.RecordDuration(now.Sub(scheduled))
	if isWrite && r.trace != nil {
		r.trace.recordWrite(scheduled, now)
	}
	if err != nil {
		if r.errorCount == r.refusedCount { // it says more than a refusal
			r.firstError = err
		}
		r.errorCount++
	} else if isWrite {
		r.writeCount++
		r.recordGapLocked(now)
		r.lastAck = now
	}
}

func (r *recorder) recordGapLocked(end time.Time) {
	r.longestGap = max(r.longestGap, end.Sub(r.lastAck))
	if r.trace != nil {
		r.trace.recordGap(r.lastAck, end)
	}
}

func (r *recorder) addFaultLocked(format string, arguments ...any) {
	r.faults = append(r.faults, fmt.Sprintf(format, arguments...))
}

func (r *recorder) addFault(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addFaultLocked(format, arguments...)
}

// drainInto replays what has been answered, as far as no pending operation can precede it.
func (r *recorder) drainInto(target *checker) {
	r.mutex.Lock()
	r.epochs = append(r.epochs, &epoch{floor: r.highestIndex})
	for len(r.epochs) > 1 && r.epochs[0].pendingCount == 0 {
		r.epochs = r.epochs[1:]
	}
	horizon, observations, uncertain, faults := r.epochs[0].floor, r.observations, r.uncertain, r.faults
	r.observations, r.uncertain, r.faults = make([]observation, 0, len(observations)), nil, nil
	r.mutex.Unlock()
	for _, keyNumber := range uncertain {
		target.uncertain[keyNumber] = true
	}
	for _, fault := range faults {
		target.reportf("%s", fault)
	}
	target.replay(observations, horizon)
}

func roundMillis(duration time.Duration) float64 { return math.Round(duration.Seconds()*1e6) / 1000 }
