// Package history records what clients send and get back, and checks the record
// against peerlog's promises. It shares no code with the product.
//
// The checks assume that every write stores a value with a unique WriteID, that
// each write changes one key, and that nothing else writes or deletes those keys.
package history

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Kind is the type of an operation.
type Kind uint8

// The kinds of operation.
const (
	Put            Kind = iota + 1
	CompareAndSwap      // writes if the key holds ExpectedWriteID, and otherwise reads the key
	Read                // linearizable
	LocalRead           // served from the state of Node, which may lag
)

// IsWrite reports whether the kind can change a key.
func (k Kind) IsWrite() bool { return k == Put || k == CompareAndSwap }

func (k Kind) String() string {
	return [...]string{"invalid", "put", "compare-and-swap", "read", "local read"}[k]
}

// Outcome is what the caller was told.
type Outcome uint8

// The outcomes. A failed read is NotApplied.
const (
	Pending Outcome = iota // no answer
	Acknowledged
	NotApplied
	Unknown
)

func (o Outcome) String() string {
	return [...]string{"pending", "acknowledged", "not applied", "unknown"}[o]
}

// Request is what a client sent.
type Request struct {
	Kind Kind
	Key  string
	// WriteID identifies the value of a write. It is never 0.
	WriteID uint64
	// ExpectedWriteID is the value that a compare-and-swap replaces; 0 is a missing key.
	ExpectedWriteID uint64
	// Node is the node that the request was sent to; empty if the client chose.
	Node string
	// Site is where the client is, for reports of latency.
	Site string
	// MinIndex is the lowest log index that a local read may reflect.
	MinIndex uint64
	// MaxStaleness, if positive, is the age beyond which a local read must reflect an acknowledged write.
	MaxStaleness time.Duration
}

// Version is one version of a key as a read saw it. The zero value is a missing key.
type Version struct {
	WriteID  uint64
	ModIndex uint64
	PutCount uint64 // the number of puts since the key was created
}

// Result is what a client got back.
type Result struct {
	Outcome Outcome
	// LogIndex is the index of a write, or the index that a read or failed compare reflects.
	LogIndex      uint64
	CompareFailed bool
	// Observed is set by reads and failed compares.
	Observed Version
	Err      error
}

// Operation is one request and its result. Times count from the recorder's start.
type Operation struct {
	Request
	Result
	Call, Return time.Duration

	// Compaction sets the next two. discardedWriteCount counts the key's earlier writes that took effect.
	discardedWriteCount int
	isCounted           bool // in the recorder's totals
}

// hasWritten reports whether the caller was told that the write took effect.
func (o *Operation) hasWritten() bool {
	return o.Kind.IsWrite() && o.Outcome == Acknowledged && !o.CompareFailed
}

// mayHaveWritten reports whether the write is free to take effect or not.
func (o *Operation) mayHaveWritten() bool {
	return o.Kind.IsWrite() && (o.Outcome == Unknown || o.Outcome == Pending)
}

func (o *Operation) hasObserved() bool {
	return o.Outcome == Acknowledged && (!o.Kind.IsWrite() || o.CompareFailed)
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s of %q", o.Kind, o.Key)
	if o.Kind.IsWrite() {
		text += fmt.Sprintf(" (write %d)", o.WriteID)
	}
	if o.Node != "" {
		text += " at " + o.Node
	}
	text += fmt.Sprintf(" during [%v, %v]: %s", o.Call.Round(time.Microsecond), o.Return.Round(time.Microsecond), o.Outcome)
	if o.Outcome == Acknowledged {
		text += fmt.Sprintf(" at log index %d", o.LogIndex)
	}
	if o.hasObserved() {
		text += fmt.Sprintf(", saw %+v", o.Observed)
	}
	if o.Err != nil {
		text += fmt.Sprintf(" (%v)", o.Err)
	}
	return text
}

// Recorder collects operations. It is safe for concurrent use.
type Recorder struct {
	start        time.Time
	mutex        sync.Mutex
	operations   []*Operation
	pendingCount int

	// Only CheckAndCompact changes these.
	firstIndex uint64
	totals     Totals
}

// NewRecorder returns a recorder whose clock starts now.
func NewRecorder() *Recorder { return &Recorder{start: time.Now()} }

// Now returns the time on the recorder's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// Begin records a request. Call it before sending, and call finish once after the answer.
func (r *Recorder) Begin(request Request) (finish func(Result)) {
	operation := &Operation{Request: request, Call: r.Now()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	r.pendingCount++
	return func(result Result) {
		now := r.Now()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		operation.Result, operation.Return = result, now
		r.pendingCount--
	}
}

// RecordScan records a linearizable scan of all keys that began at call. It
// counts as one read of each key that it found or that was ever written, so the
// checks on reads also prove durability.
func (r *Recorder) RecordScan(call time.Duration, logIndex uint64, found map[string]Version) {
	now := r.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := make(map[string]struct{}, len(found))
	for key := range found {
		keys[key] = struct{}{}
	}
	for _, operation := range r.operations {
		keys[operation.Key] = struct{}{}
	}
	for key := range keys {
		r.operations = append(r.operations, &Operation{
			Request: Request{Kind: Read, Key: key},
			Result:  Result{Outcome: Acknowledged, LogIndex: logIndex, Observed: found[key]},
			Call:    call, Return: now,
		})
	}
}

// PendingCount returns the number of operations that have no answer yet.
func (r *Recorder) PendingCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingCount
}

// OperationCount returns the number of operations that the recorder holds.
func (r *Recorder) OperationCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.operations)
}

// GetOperations returns a copy of the history. It copies in chunks so that recording
// continues, and an operation that is answered meanwhile may appear as pending.
func (r *Recorder) GetOperations() []Operation {
	const chunkLength = 4096
	operations := make([]Operation, 0, r.OperationCount()*9/8+chunkLength)
	for isComplete := false; !isComplete; {
		operations = slices.Grow(operations, chunkLength)
		r.mutex.Lock()
		for _, operation := range r.operations[len(operations):min(len(operations)+chunkLength, len(r.operations))] {
			operations = append(operations, *operation)
		}
		isComplete = len(operations) == len(r.operations)
		r.mutex.Unlock()
	}
	return operations
}
