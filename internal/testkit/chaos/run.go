package chaos

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	// recoveryTimeout bounds every wait for something that must eventually happen.
	recoveryTimeout = time.Minute
	pollInterval    = 10 * time.Millisecond
)

// supervisor runs the goroutines and the cleanup of a scenario, and records its violations and figures.
type supervisor struct {
	Context  context.Context
	Random   *rand.Rand
	Recorder *history.Recorder
	options  Options

	tasks       sync.WaitGroup
	taskContext context.Context
	cancelTasks context.CancelFunc

	// mutex guards the fields below, options.Progress, and the fields of the other parts of a Run that say so.
	mutex      sync.Mutex
	violations []history.Violation
	samples    map[Limit][]history.Interval
	figures    map[string]any
	heals      []func()
	closers    []func()
}

// Run is the state of one execution. Like testing.T, its methods abort the
// scenario when they cannot go on, so use them from the scenario's goroutine or
// from one started by Go or ForEach. Random is not safe for concurrent use.
type Run struct {
	supervisor
	nodeSet
	files fileDamager
	terms termMonitor

	Size Size
	// StartCluster sets Admin, whose requests are not recorded.
	Admin *client.Client

	// externalClient is the admin's config in an ExternalCluster, and otherwise nil.
	externalClient *client.Config
	// insertKeyCount, if positive, makes the load's inserts cycle through that many keys.
	insertKeyCount uint64
	// unsampledNodes has a *Node as the key for each node whose local reads are suspended.
	unsampledNodes sync.Map

	scenarioName       string
	directory          string
	stalls             *stallMonitor
	initialCPUPressure time.Duration
	initialStealTime   time.Duration
	load               *load
	phases             []recordedPhase // guarded by mutex
}

// abort unwinds a scenario's goroutine to attempt.
type abort struct{}

func newRun(ctx context.Context, scenarioName string, options Options) *Run {
	r := &Run{Size: options.Size, scenarioName: scenarioName}
	r.supervisor = supervisor{
		Context: ctx, Random: rand.New(rand.NewPCG(options.Seed, 0)), Recorder: history.NewRecorder(), options: options,
		samples: map[Limit][]history.Interval{}, figures: map[string]any{},
	}
	r.nodeSet = nodeSet{supervisor: &r.supervisor}
	r.files = fileDamager{supervisor: &r.supervisor}
	r.terms = termMonitor{supervisor: &r.supervisor, nodes: &r.nodeSet}
	r.taskContext, r.cancelTasks = context.WithCancel(ctx)
	return r
}

func (r *Run) prepareHost() {
	r.Logf("%s: seed %d, size %s, load average %.1f", r.scenarioName, r.options.Seed, r.Size.Name, readLoadAverage())
	r.initialCPUPressure, r.initialStealTime = readCPUPressure(), readStealTime()
	var err error
	r.directory, err = os.MkdirTemp(r.options.Directory, "peerlog-chaos-"+r.scenarioName+"-")
	r.Must(err)
	r.directory, err = filepath.Abs(r.directory) // config files name paths in it
	r.Must(err)
	r.stalls, err = startStallMonitor(r.directory, r.Recorder.Now)
	r.Must(err)
}

// attempt reports whether step returned without aborting.
func (s *supervisor) attempt(step func()) (isComplete bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != (abort{}) {
			panic(cause)
		}
	}()
	step()
	return true
}

// Logf prints a progress line.
func (s *supervisor) Logf(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Fprintf(s.options.Progress, "%s %7.3fs %s\n", time.Now().Format("15:04:05.000"), s.Recorder.Now().Seconds(),
		fmt.Sprintf(format, arguments...))
}

// Failf records a violation of the named check and continues. No host stall excuses it.
func (s *supervisor) Failf(check, format string, arguments ...any) {
	violation := history.Violation{Check: check, Message: fmt.Sprintf(format, arguments...)}
	s.mutex.Lock()
	s.violations = append(s.violations, violation)
	isFirst := slices.IndexFunc(s.violations, func(other history.Violation) bool {
		return other.Check == check
	}) == len(s.violations)-1
	s.mutex.Unlock()
	if isFirst {
		s.Logf("VIOLATION %v", violation)
	}
}

// Must records a violation and aborts the scenario if err is not nil.
func (s *supervisor) Must(err error) {
	if err != nil {
		s.Failf("aborted", "%v", err)
		panic(abort{})
	}
}

// SetFigure adds a value to the report without judging it.
func (s *supervisor) SetFigure(name string, value any) {
	s.Logf("%s: %v", name, value)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.figures[name] = value
}

// Now returns the time on the history's clock.
func (s *supervisor) Now() time.Duration { return s.Recorder.Now() }

// Sleep waits for duration, and aborts if the run is interrupted.
func (s *supervisor) Sleep(duration time.Duration) {
	sleepUntilDone(s.Context, duration)
	s.Must(s.Context.Err())
}

// sleepUntilDone reports false if ctx ends before duration has passed.
func sleepUntilDone(ctx context.Context, duration time.Duration) bool {
	return syncutil.Sleep(ctx, duration) == nil
}

// DrawDuration returns a seeded duration in [low, high).
func (s *supervisor) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.Random.Int64N(int64(high-low)))
}

// Shuffle returns the items in a seeded order.
func Shuffle[T any](r *Run, items []T) []T {
	items = slices.Clone(items)
	r.Random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// Rounds yields every variant once, in a seeded order, and then keeps cycling
// through them until the time budget is spent.
func Rounds[T any](r *Run, variants ...T) iter.Seq[T] {
	return func(yield func(T) bool) {
		deadline := r.Now() + r.options.Duration
		for isFirstCycle := true; ; isFirstCycle = false {
			for _, variant := range Shuffle(r, variants) {
				if !isFirstCycle && r.Now() >= deadline || !yield(variant) {
					return
				}
			}
		}
	}
}

// WaitUntil polls check until it returns nil, and aborts with its last error after recoveryTimeout.
func (ns *nodeSet) WaitUntil(description string, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ns.Context, recoveryTimeout)
	defer cancel()
	var lastError error
	for {
		err := check(ctx)
		if err == nil {
			return
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if ns.Cluster != nil {
			for _, node := range ns.Cluster.Nodes {
				ns.Must(node.CheckNotCrashed())
			}
		}
		if !sleepUntilDone(ctx, pollInterval) {
			ns.Must(fmt.Errorf("waited %v until %s: %w", recoveryTimeout, description, lastError))
		}
	}
}

// Go runs task in the background. Its context ends when the scenario returns.
func (s *supervisor) Go(task func(context.Context)) {
	s.tasks.Go(func() { s.attempt(func() { task(s.taskContext) }) })
}

// ForEach calls visit on all items concurrently, and aborts if any call did.
func ForEach[T any](r *Run, items []T, visit func(T)) {
	isComplete := make([]bool, len(items))
	var visits sync.WaitGroup
	for index, item := range items {
		visits.Go(func() { isComplete[index] = r.attempt(func() { visit(item) }) })
	}
	visits.Wait()
	if slices.Contains(isComplete, false) {
		panic(abort{})
	}
}

// HealAtEnd returns heal wrapped to run at most once, and runs it before the
// final verification unless the scenario has done so.
func (s *supervisor) HealAtEnd(heal func()) func() {
	once := sync.OnceFunc(heal)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heals = append(s.heals, once)
	return once
}

// CloseAtEnd runs closer after the final verification, before the cluster stops.
func (s *supervisor) CloseAtEnd(closer func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closers = append(s.closers, closer)
}

func (s *supervisor) runClosers() {
	for _, closer := range slices.Backward(s.closers) {
		closer()
	}
}
