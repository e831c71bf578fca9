package history

import (
	"fmt"
	"slices"
	"sync"
)

// The names of the checks in this file.
const (
	CheckClientOrder = "client-order" // no local read is older than what its client had observed
	CheckWriteOrder  = "write-order"  // the writes of one order apply in the order of their submission
)

// Observer checks the order of everything that one client observes: the results of its reads
// and writes, its watch events, its leases and its member lists. It is safe for concurrent use.
type Observer struct {
	name   string
	report func(Violation)

	mutex sync.Mutex
	// observationCount orders the observations and the starts of the reads.
	observationCount uint64
	logIndex         observation
	membersVersion   observation
	liveLeases       map[int64]uint64 // the observation that first showed each lease
	endedLeases      map[int64]uint64 // the observation that first showed its end
}

type observation struct {
	value  uint64
	source string
}

// NewObserver returns the observer of the client name, which passes each violation to report.
func NewObserver(name string, report func(Violation)) *Observer {
	return &Observer{name: name, report: report, liveLeases: map[int64]uint64{}, endedLeases: map[int64]uint64{}}
}

// ObserveLogIndex records that source, such as a write or an event, revealed the state at logIndex.
func (o *Observer) ObserveLogIndex(source string, logIndex uint64) {
	o.raise(&o.logIndex, observation{value: logIndex, source: source})
}

// ObserveMembers records that source revealed a version of the member list.
func (o *Observer) ObserveMembers(source string, version uint64) {
	o.raise(&o.membersVersion, observation{value: version, source: source})
}

func (o *Observer) raise(highest *observation, observed observation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if observed.value > highest.value {
		*highest = observed
	}
}

// ObserveLease records that a write showed the lease id alive, or ended it.
func (o *Observer) ObserveLease(id int64, isAlive bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.observeLeaseLocked(id, isAlive)
}

func (o *Observer) observeLeaseLocked(id int64, isAlive bool) {
	o.observationCount++
	leases := o.endedLeases
	if isAlive {
		leases = o.liveLeases
	}
	if leases[id] == 0 {
		leases[id] = o.observationCount
	}
}

// PendingRead is a read in progress. It must reflect the observations before its start.
type PendingRead struct {
	observer         *Observer
	description      string
	observationCount uint64
	logIndex         observation
	membersVersion   observation
}

// BeginRead must precede the call of the read. If the read succeeds, one Finish method follows.
func (o *Observer) BeginRead(description string) PendingRead {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return PendingRead{
		observer:         o,
		description:      description,
		observationCount: o.observationCount,
		logIndex:         o.logIndex,
		membersVersion:   o.membersVersion,
	}
}

func (r PendingRead) reportf(format string, arguments ...any) {
	message := fmt.Sprintf("a %s of %s ", r.description, r.observer.name) + fmt.Sprintf(format, arguments...)
	r.observer.report(Violation{Check: CheckClientOrder, Message: message})
}

// FinishKeys checks a read that reflects logIndex.
func (r PendingRead) FinishKeys(logIndex uint64) {
	if earlier := r.logIndex; logIndex < earlier.value {
		r.reportf("reflects log index %d, after a %s with %d", logIndex, earlier.source, earlier.value)
	}
	r.observer.ObserveLogIndex(r.description, logIndex)
}

// FinishMembers checks a read that returned a version of the member list.
func (r PendingRead) FinishMembers(version uint64) {
	if earlier := r.membersVersion; version < earlier.value {
		r.reportf("returned member list %d, after a %s with %d", version, earlier.source, earlier.value)
	}
	r.observer.ObserveMembers(r.description, version)
}

// FinishLeases checks a read that listed every live lease. No lease returns after its end. A read
// from before a grant looks like that lease's end, and the next read that lists the lease reveals it.
func (r PendingRead) FinishLeases(listed []int64) {
	o := r.observer
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, id := range listed {
		if endedAt := o.endedLeases[id]; endedAt != 0 && endedAt <= r.observationCount {
			r.reportf("lists lease %x, which the client had seen alive and then ended", id)
		}
		o.observeLeaseLocked(id, true)
	}
	for id, seenAt := range o.liveLeases {
		if seenAt <= r.observationCount && !slices.Contains(listed, id) {
			o.observeLeaseLocked(id, false)
		}
	}
}

// CheckOrderedWrites checks the writes of one order. outcomes has what the caller was told of
// each submission, and applied has the numbers of the submissions in the log, in log order.
func CheckOrderedWrites(outcomes []Outcome, applied []int) []Violation {
	var violations violationList
	isApplied := make([]bool, len(outcomes))
	for index, number := range applied {
		if index > 0 && number <= applied[index-1] {
			violations.add(CheckWriteOrder, "write %d applied after write %d", number, applied[index-1])
		}
		isApplied[number] = true
	}
	for number, outcome := range outcomes {
		if outcome == Acknowledged && !isApplied[number] {
			violations.add(CheckDurable, "write %d of the order was acknowledged, and is not in the log", number)
		} else if outcome == NotApplied && isApplied[number] {
			violations.add(CheckNotApplied, "write %d of the order was not applied, and is in the log", number)
		}
	}
	return violations
}
