package main

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// FingerprintSet is an open-addressing hash set. insertFingerprint is safe for concurrent use.
type FingerprintSet struct{ slots []uint64 }

func (set *FingerprintSet) insertFingerprint(fingerprint uint64) (isNew bool) {
	mask := uint64(len(set.slots) - 1)
	for probe := uint64(0); probe <= mask; probe++ {
		slot := &set.slots[(fingerprint+probe)&mask]
		if atomic.LoadUint64(slot) == 0 && atomic.CompareAndSwapUint64(slot, 0, fingerprint) {
			return true
		}
		if atomic.LoadUint64(slot) == fingerprint {
			return false
		}
	}
	panic("the fingerprint set is full")
}

func (set *FingerprintSet) reserveCapacity(count int64) {
	size := max(len(set.slots), 1<<22)
	for int64(size)*3/4 < count {
		size *= 2
	}
	if size == len(set.slots) {
		return
	}
	previous := set.slots
	set.slots = make([]uint64, size)
	adviseHugePages(set.slots)
	for _, fingerprint := range previous {
		if fingerprint != 0 {
			set.insertFingerprint(fingerprint)
		}
	}
}

// Result is the outcome of a search.
type Result struct {
	Violation  Violation
	StateCount int64
	Depth      int
	IsComplete bool
	// Path holds the ordinal of each step among its state's successors, as varints.
	Path []byte
	// Stalled is the connected set that makes no progress, or 0.
	Stalled NodeSet
}

// Search is a breadth-first search, so a counterexample is a shortest one.
type Search struct {
	*Model
	// checked holds the results of stopCampaigns that the liveness oracle has seen.
	visited, checked         FingerprintSet
	stateCount, checkedCount atomic.Int64
	isStopped                atomic.Bool

	mutex  sync.Mutex // guards the fields below
	result Result
	// nextLevel holds chunks of records: an encoded state, the path's length and the path.
	nextLevel [][]byte
}

const chunkBytes = 64 << 10

func appendRecord(chunk []byte, s *State, path []byte) []byte {
	return append(append(s.appendEncoded(chunk), byte(len(path))), path...)
}

// runSearch explores model until a violation, the last state or timeout.
func runSearch(model *Model, timeout time.Duration) Result {
	search := &Search{Model: model}
	timer := time.AfterFunc(timeout, func() { search.isStopped.Store(true) })
	defer timer.Stop()
	initial := model.buildInitialState()
	search.visited.reserveCapacity(0)
	search.visited.insertFingerprint(initial.computeFingerprint(model.countNodes()))
	search.stateCount.Store(1)
	level := [][]byte{appendRecord(nil, &initial, nil)}
	depth := -1
	for previousCount := int64(0); len(level) > 0 && !search.isStopped.Load(); depth++ {
		count := search.stateCount.Load()
		search.visited.reserveCapacity(count + 3*(count-previousCount))
		search.checked.reserveCapacity(2 * search.checkedCount.Load())
		previousCount = count
		var nextChunk atomic.Int64
		var workers sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() { search.expandLevel(level, &nextChunk) })
		}
		workers.Wait()
		level, search.nextLevel = search.nextLevel, nil
	}
	return search.buildResult(depth)
}

func (search *Search) buildResult(depth int) Result {
	result := search.result
	result.StateCount = search.stateCount.Load()
	result.Depth = depth
	result.IsComplete = !search.isStopped.Load()
	return result
}

func (search *Search) expandLevel(level [][]byte, nextChunk *atomic.Int64) {
	var source State
	var output, sourcePath, path []byte
	var ordinal uint64
	var newCount int64
	var recent [1 << 15]uint64 // fits the CPU cache, unlike search.visited
	flushOutput := func() {
		search.stateCount.Add(newCount)
		search.mutex.Lock()
		defer search.mutex.Unlock()
		if len(output) > 0 {
			search.nextLevel = append(search.nextLevel, output)
		}
		output, newCount = nil, 0
	}
	defer flushOutput()
	expander := &Expander{Model: search.Model}
	expander.visit = func(next *State, _ Step) {
		ordinal++
		fingerprint := next.computeFingerprint(search.countNodes())
		cached := &recent[fingerprint%uint64(len(recent))]
		if *cached == fingerprint {
			return
		}
		*cached = fingerprint
		if !search.visited.insertFingerprint(fingerprint) {
			return
		}
		newCount++
		path = binary.AppendUvarint(append(path[:0], sourcePath...), ordinal)
		if violation, stalled := search.checkState(next); violation != NoViolation {
			search.recordViolation(violation, path, stalled)
			return
		}
		if output == nil {
			output = make([]byte, 0, chunkBytes)
		}
		output = appendRecord(output, next, path)
		if len(output) > chunkBytes-1024 {
			flushOutput()
		}
	}
	for !search.isStopped.Load() {
		index := nextChunk.Add(1) - 1
		if index >= int64(len(level)) {
			return
		}
		chunk := level[index]
		level[index] = nil
		for len(chunk) > 0 {
			chunk = source.decodeFrom(chunk)
			pathEnd := 1 + int(chunk[0])
			sourcePath, chunk, ordinal = chunk[1:pathEnd], chunk[pathEnd:], 0
			expander.expandState(&source)
		}
	}
}

func (search *Search) checkState(s *State) (Violation, NodeSet) {
	if s.Violation != NoViolation || !search.ChecksLiveness {
		return s.Violation, 0
	}
	stopped := search.stopCampaigns(s)
	if !search.checked.insertFingerprint(stopped.computeFingerprint(search.countNodes())) {
		return NoViolation, 0
	}
	search.checkedCount.Add(1)
	return search.findStall(&stopped)
}

func (search *Search) recordViolation(violation Violation, path []byte, stalled NodeSet) {
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if search.result.Violation == NoViolation {
		search.result = Result{Violation: violation, Path: append([]byte(nil), path...), Stalled: stalled}
	}
	search.isStopped.Store(true)
}

func formatNodes(set NodeSet) string {
	var names []byte
	for index := range maxNodes {
		if set.contains(index) {
			names = append(names, byte('A'+index))
		}
	}
	return "{" + string(names) + "}"
}

// formatTrace replays the counterexample of result.
func formatTrace(model *Model, result Result) string {
	var text strings.Builder
	current := model.buildInitialState()
	for path := result.Path; len(path) > 0; {
		remaining, size := binary.Uvarint(path)
		path = path[size:]
		source := current
		expander := &Expander{Model: model, visit: func(next *State, step Step) {
			remaining--
			if remaining == 0 {
				current = *next
				fmt.Fprintf(&text, "    %s\n", formatStep(&source, next, step))
			}
		}}
		expander.expandState(&source)
	}
	if result.Stalled != 0 {
		fmt.Fprintf(&text, "    only %s remain connected\n", formatNodes(result.Stalled))
	}
	fmt.Fprintf(&text, "    => %s\n", violationNames[result.Violation])
	return text.String()
}

func formatStep(source, next *State, step Step) string {
	text := strings.NewReplacer(
		"{node}", string(rune('A'+step.Node)), "{peer}", string(rune('A'+step.Peer)),
		"{nodes}", formatNodes(step.Nodes), "{value}", fmt.Sprint(step.Value),
	).Replace(step.Format)
	for index, node := range next.Nodes {
		if next.Campaigns[node.Campaign].Phase == Leader && source.Campaigns[node.Campaign].Phase != Leader {
			text += fmt.Sprintf("; %c leads and logs e%d", 'A'+index, node.Last)
		}
		if node.Trust == Verified && source.Nodes[index].Trust != Verified {
			text += fmt.Sprintf("; %c is verified", 'A'+index)
		}
	}
	if next.Committed != source.Committed {
		text += fmt.Sprintf("; e%d commits", next.Committed)
	}
	return text
}
