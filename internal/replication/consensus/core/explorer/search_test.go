package explorer

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

var isLarge = flag.Bool("large", false, "also run the searches that take minutes")

// budget counts the transitions of each kind that an execution may still take.
type budget struct{ runs, faults, changes int }

// search tries every order of its transitions, and checks liveness for every quorum in every state.
type search struct {
	name                     string
	founderCount, spareCount int
	// isUnfounded starts from the permits. Otherwise a leader has been elected, and every disk is saved.
	isUnfounded bool
	faults      []action
	budget      budget
	isLarge     bool
}

var diskFaults = []action{
	actionRestart, actionReboot, actionErase, actionPermit, actionRestore, actionRollBack, actionMove, actionMoveWithDisk,
}

var searches = []search{
	{name: "one-fault", founderCount: 3, faults: diskFaults, budget: budget{runs: 1, faults: 1}},
	{name: "one-change", founderCount: 3, spareCount: 1, budget: budget{runs: 1, changes: 1}},

	{name: "two-faults", founderCount: 3, faults: diskFaults, budget: budget{runs: 2, faults: 2}, isLarge: true},
	{
		name: "founding", founderCount: 3, isUnfounded: true,
		faults: diskFaults, budget: budget{runs: 2, faults: 2}, isLarge: true,
	},
	{name: "moves", founderCount: 3, faults: []action{actionMove}, budget: budget{runs: 3, faults: 2}, isLarge: true},
	{
		name: "partial-copies", founderCount: 3,
		faults: []action{actionErase, actionReboot}, budget: budget{runs: 2, faults: 3}, isLarge: true,
	},
	{name: "replacement", founderCount: 3, spareCount: 1, budget: budget{changes: 3}, isLarge: true},
	{
		name: "even-list", founderCount: 4,
		faults: []action{actionErase, actionRollBack}, budget: budget{runs: 1, faults: 1, changes: 1}, isLarge: true,
	},
	{
		name: "two-old-disks", founderCount: 5,
		faults: []action{actionRollBack}, budget: budget{runs: 2, faults: 2}, isLarge: true,
	},
	{
		name: "hung-disks", founderCount: 5,
		faults: []action{actionReboot, actionHang}, budget: budget{faults: 2}, isLarge: true,
	},
}

// state is a node of the search. A machine cannot be copied, so a state is reached by replaying its trace.
type state struct {
	trace  trace
	budget budget
}

func (s state) extend(remaining budget, steps ...step) state {
	return state{trace: trace{setup: s.trace.setup, steps: slices.Concat(s.trace.steps, steps)}, budget: remaining}
}

// listSubsets returns the sets of at least minCount of the voters 1 to voterCount.
func listSubsets(voterCount, minCount int) (sets []voterSet) {
	for set := newVoterSet(1); set <= newVoterRange(voterCount); set += newVoterSet(1) {
		if set.count() >= minCount {
			sets = append(sets, set)
		}
	}
	return sets
}

func (c search) getVoterCount() int { return c.founderCount + c.spareCount }

func (c search) listSuccessors(s state) (successors []state) {
	if s.budget.runs > 0 {
		remaining := s.budget
		remaining.runs--
		for _, set := range listSubsets(c.getVoterCount(), 2) {
			successors = append(successors, s.extend(remaining, c.newRunStep(set)))
		}
	}
	if s.budget.faults > 0 {
		remaining := s.budget
		remaining.faults--
		for _, fault := range c.faults {
			for _, set := range listSubsets(c.getVoterCount(), 1) {
				if set.count() == 1 || fault == actionReboot {
					successors = append(successors, s.extend(remaining, step{action: fault, voters: set}))
				}
			}
		}
	}
	if s.budget.changes > 0 {
		successors = append(successors, c.listChanges(s)...)
	}
	return successors
}

// newRunStep allows for a copy and an election. Under 5 voters, a recovery quorum has nobody to wait for.
func (c search) newRunStep(set voterSet) step {
	tickCount := 6 * core.ElectionTicks
	if c.founderCount >= 5 {
		tickCount += core.RecoveryWaitTicks
	}
	return step{action: actionRun, voters: set, number: tickCount}
}

// listChanges returns each voter change within each set of voters. Either
// only the leader learns of its commit, or the set runs on for a short time.
func (c search) listChanges(s state) (successors []state) {
	remaining := s.budget
	remaining.changes--
	for _, set := range listSubsets(c.getVoterCount(), 2) {
		connect := step{action: actionConnect, voters: set}
		hide := step{action: actionHideCommits, voters: set}
		for id := 1; id <= c.getVoterCount(); id++ {
			changes := []step{{action: actionRemove, voters: newVoterSet(id)}}
			if id > c.founderCount {
				changes = append(changes, step{action: actionAdvance, voters: newVoterSet(id)})
			}
			for _, change := range changes {
				successors = append(successors,
					s.extend(remaining, connect, hide, change), s.extend(remaining, connect, change, c.newRunStep(set)))
			}
		}
	}
	return successors
}

// computeFingerprint covers the disks, the oracles and what Machine.Describe does. It omits the timers.
// It omits the links too, because every transition that uses them sets them first.
func (w *world) computeFingerprint(remaining budget) (fingerprint [sha256.Size]byte) {
	hash := sha256.New()
	fmt.Fprint(hash, remaining, w.describe(), w.tolerance, w.history.visibleKeys)
	for _, v := range w.Voters {
		for _, disk := range []*coretest.Disk{&v.Disk, &w.otherMachines[v.ID]} {
			fmt.Fprint(hash, disk.State, disk.Record, disk.Marker, disk.Initial.Members != nil)
			for _, entry := range disk.Entries {
				hash.Write(fmt.Append(nil, entry.Term, string(entry.Data)))
			}
		}
	}
	hash.Sum(fingerprint[:0])
	return fingerprint
}

// visit is the result of replaying a state.
type visit struct {
	fingerprint [sha256.Size]byte
	isExcluded  bool
	// progressChecks has one continuation for each set of voters that must be able to commit.
	progressChecks []state
	defect         *world
}

func (c search) visitState(s state) (result visit) {
	w := replay(s.trace)
	if w.hasDefect() {
		return visit{defect: w}
	}
	result.fingerprint, result.isExcluded = w.computeFingerprint(s.budget), w.tolerance.isExceeded
	var hung voterSet
	for _, v := range w.Voters {
		if v.IsDiskHung {
			hung |= newVoterSet(v.ID)
		}
	}
	for _, set := range listSubsets(c.getVoterCount(), 1) {
		if set&hung == 0 && w.isProgressPromised(set, true) {
			result.progressChecks = append(result.progressChecks, s.extend(budget{},
				step{action: actionConnect, voters: set | hung}, step{action: actionCheckProgress, voters: set}))
		}
	}
	return result
}

// visitStates fails t with the first defect, which has the fewest transitions.
func (c search) visitStates(t *testing.T, states []state, stateCount int) []visit {
	visits := mapInParallel(len(states), func(index int) visit { return c.visitState(states[index]) })
	for _, result := range visits {
		if result.defect != nil {
			t.Fatalf("after %d states: %s", stateCount, result.defect.describeFailure())
		}
	}
	return visits
}

func (c search) explore(t *testing.T) {
	initial := state{budget: c.budget, trace: trace{setup: setup{
		seed: *firstSeed, founderCount: c.founderCount, spareCount: c.spareCount,
		clusterVersion: version.Current, tailBytes: 1 << 20,
	}}}
	if !c.isUnfounded {
		all := newVoterRange(c.getVoterCount())
		initial = initial.extend(c.budget, c.newRunStep(all), step{action: actionSave, voters: all})
	}
	seen := map[[sha256.Size]byte]bool{}
	depth, transitionCount, progressCheckCount := -1, 0, 0
	for level := []state{initial}; len(level) > 0; depth++ {
		var next, progressChecks []state
		for index, result := range c.visitStates(t, level, len(seen)) {
			if !result.isExcluded && !seen[result.fingerprint] {
				seen[result.fingerprint] = true
				next = append(next, c.listSuccessors(level[index])...)
				progressChecks = append(progressChecks, result.progressChecks...)
			}
		}
		c.visitStates(t, progressChecks, len(seen))
		transitionCount += len(level)
		progressCheckCount += len(progressChecks)
		level = next
	}
	t.Logf("%d states, %d transitions, depth %d, %d progress checks",
		len(seen), transitionCount, depth, progressCheckCount)
	require.Positive(t, progressCheckCount)
}

func TestSearches(t *testing.T) {
	for index, c := range searches {
		if *isLarge || !c.isLarge && (index == 0 || !race.IsEnabled) {
			t.Run(c.name, c.explore)
		}
	}
}
