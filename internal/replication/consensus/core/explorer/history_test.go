package explorer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// history is what clients have been told. Each write puts a new key. Any path that reports
// a write's outcome calls recordOutcome, and any path that reads uses beginRead.
type history struct {
	writeCount, readCount int
	// visibleKeys were acknowledged, applied or read, so every later read must return them.
	visibleKeys []string
	refusedKeys []string
	// appliedCount is the number of committed entries whose keys are in visibleKeys.
	appliedCount int
	// earlyOutcomes wait for a voter to report their commit.
	earlyOutcomes []earlyOutcome
	// reads have their raft index, and wait for their voter to apply it.
	reads   []read
	leaders map[uint64]*coretest.Process // by term
}

type earlyOutcome struct {
	key   string
	entry core.EntryID
}

type read struct {
	voter        *coretest.Voter
	process      *coretest.Process
	raftIndex    uint64
	expectedKeys []string
}

func (w *world) startWrite(v *coretest.Voter) {
	if !v.IsAccepting() {
		return
	}
	w.history.writeCount++
	key := fmt.Sprint("key-", w.history.writeCount)
	process, previous := v.Process, v.LastAppended
	v.Propose(key, nil, func(err error) { w.recordOutcome(key, err) })
	if process.LastAppended != previous {
		w.history.earlyOutcomes = append(w.history.earlyOutcomes, earlyOutcome{key: key, entry: process.LastAppended})
	}
}

// confirmOutcome acknowledges outcome if any voter reports its commit, whether or not a voter has applied it (R13).
func (w *world) confirmOutcome(outcome earlyOutcome) (isConfirmed bool) {
	for _, v := range w.Voters {
		if v.Process != nil && protocol.EntryID(v.Machine.GetCommitted()).Confirms(protocol.EntryID(outcome.entry)) {
			w.history.recordVisible(outcome.key)
			return true
		}
	}
	return false
}

func (w *world) recordOutcome(key string, err error) {
	switch {
	case err == nil:
		w.history.recordVisible(key)
	case errors.Is(err, core.ErrNotApplied):
		w.history.refusedKeys = append(w.history.refusedKeys, key)
	}
}

func (h *history) recordVisible(key string) {
	if !slices.Contains(h.visibleKeys, key) {
		h.visibleKeys = append(h.visibleKeys, key)
	}
}

func (w *world) startRead(v *coretest.Voter) {
	if p := v.Process; p != nil {
		p.Machine.StartRead(w.beginRead(v))
		p.Machine.Flush()
	}
}

// beginRead returns the callback of a linearizable read that starts now.
func (w *world) beginRead(v *coretest.Voter) func(raftIndex uint64, err error) {
	pending := read{voter: v, process: v.Process, expectedKeys: w.history.visibleKeys}
	return func(raftIndex uint64, err error) {
		if err == nil {
			pending.raftIndex = raftIndex
			w.history.reads = append(w.history.reads, pending)
		}
	}
}

// finishRead reports whether r has ended. It answers from the oldest state that r.raftIndex allows.
func (w *world) finishRead(r read) bool {
	if r.voter.Process != r.process {
		return true
	}
	if r.voter.GetApplied().Index < r.raftIndex {
		return false
	}
	w.history.readCount++
	keys := coretest.ListKeys(r.voter.Entries[:r.raftIndex])
	for _, key := range r.expectedKeys {
		if !slices.Contains(keys, key) {
			w.fail("stale read: voter %d read at raft index %d, which lacks %s", r.voter.ID, r.raftIndex, key)
		}
	}
	for _, key := range keys {
		w.history.recordVisible(key)
	}
	return true
}

// checkSafety runs after each step and each tick.
func (w *world) checkSafety() {
	if w.Violation != nil {
		w.fail("second history: %w", w.Violation)
	}
	h := &w.history
	// Any voter that has applied an entry can confirm its early outcome, before the leader knows of the commit.
	applied := w.GetCommitted()
	for _, key := range coretest.ListKeys(applied[h.appliedCount:]) {
		h.recordVisible(key)
	}
	h.appliedCount = len(applied)
	h.earlyOutcomes = slices.DeleteFunc(h.earlyOutcomes, w.confirmOutcome)
	h.reads = slices.DeleteFunc(h.reads, w.finishRead)
	for _, v := range w.Voters {
		switch {
		case v.Err != nil && !errors.Is(v.Err, errCrashed):
			w.fail("wrong exit: voter %d stopped: %w", v.ID, v.Err)
		case v.Process == nil, !v.Status.IsLeader:
		case h.leaders[v.Status.Term] == nil:
			h.leaders[v.Status.Term] = v.Process
		case h.leaders[v.Status.Term] != v.Process:
			w.fail("two leaders: voter %d is the second process to lead term %d", v.ID, v.Status.Term)
		}
	}
}

// checkOutcomes compares the history with the log of a leader that has applied every committed entry.
func (w *world) checkOutcomes(leader *coretest.Voter) {
	keys := leader.ListKeys()
	for _, key := range w.history.visibleKeys {
		if !slices.Contains(keys, key) {
			w.fail("lost write: voter %d lacks %s", leader.ID, key)
		}
	}
	for _, key := range w.history.refusedKeys {
		if slices.Contains(keys, key) {
			w.fail("wrong outcome: %s was refused, and is committed", key)
		}
	}
}
