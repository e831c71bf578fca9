package explorer

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/testkit/race"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random walk")
	seedCount = flag.Int("seed-count", selectSize(20, 3), "the number of random walks of each test")
)

const walkStepCount = 120

// selectSize returns raceSize in a build with the race detector.
func selectSize(size, raceSize int) int {
	if race.IsEnabled {
		return raceSize
	}
	return size
}

// stepWeights gives the relative frequency of each action. Each walk omits a random third of the faults.
var stepWeights = []struct {
	action  action
	weight  int
	isFault bool
}{
	{actionWait, 50, false}, {actionWrite, 16, false}, {actionRead, 12, false}, {actionHeal, 8, false},
	{actionResume, 6, false}, {actionRestart, 8, false}, {actionSave, 5, false}, {actionRun, 8, false},
	{actionCheckProgress, 4, false}, {actionUpgrade, 2, true},
	{actionAdvance, 8, true}, {actionRemove, 4, true}, {actionHandOver, 2, true}, {actionCampaign, 4, true},
	{actionKill, 3, true}, {actionReboot, 6, true}, {actionErase, 2, true}, {actionPermit, 1, true},
	{actionRestore, 2, true}, {actionRollBack, 4, true}, {actionMove, 6, true},
	{actionMoveWithDisk, 2, true}, {actionCrash, 4, true}, {actionDeclare, 1, true},
	{actionHang, 3, true}, {actionHangApply, 3, true}, {actionLimitCopy, 2, true},
	{actionIsolate, 6, true}, {actionCut, 5, true}, {actionDeafen, 1, true}, {actionHideCommits, 3, true},
	{actionDelay, 3, true}, {actionHideAcks, 4, true}, {actionHideAppends, 4, true},
	{actionMute, 1, true}, {actionBlockData, 1, true}, {actionCheckpoint, 6, true},
	{actionShowExits, 4, true}, {actionFakeExits, 4, true},
}

// walker draws the steps of one random walk.
type walker struct {
	*world
	// choices is separate from the world's randomness, which a replay repeats.
	choices            *rand.Rand
	actions            []action
	canExceedTolerance bool
}

func runWalk(seed uint64, canExceedTolerance bool) *world {
	choices := rand.New(rand.NewPCG(seed, 2))
	s := setup{
		seed: seed, founderCount: pick(choices, 1, 2, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7, 7, 8),
		clusterVersion:  pick(choices, version.V1, version.V2, version.V2, version.V2),
		tailBytes:       pick(choices, 1, 1<<10, 1<<20),
		snapshotPercent: pick(choices, 0, 0, 10, 80),
	}
	s.spareCount = min(choices.IntN(4), maxVoterID-s.founderCount)
	k := walker{world: newWorld(s), choices: choices, canExceedTolerance: canExceedTolerance}
	for _, entry := range stepWeights {
		if !entry.isFault || choices.IntN(3) > 0 {
			k.actions = append(k.actions, slices.Repeat([]action{entry.action}, entry.weight)...)
		}
	}
	if choices.IntN(10) > 0 {
		k.perform(step{action: actionRun, voters: k.getEveryVoter(), number: progressTicks})
	}
	splitPercent := pick(choices, 0, 3, 30)
	for len(k.trace.steps) < walkStepCount && k.failure == nil {
		switch draw := k.choices.IntN(100); {
		case draw < splitPercent:
			k.splitQuorums()
		case draw == 97:
			k.recoverWithDeclaration()
		case draw >= 98:
			k.recoverBesideFault()
		default:
			k.performIfAllowed(k.drawStep())
		}
	}
	k.perform(step{action: actionCheckConvergence})
	return k.world
}

func (k walker) performIfAllowed(s step) {
	if k.isAllowed(s) {
		k.perform(s)
	}
}

// splitQuorums runs a bare majority, and then the other voters together with a part of
// that majority which has had faults. Independent steps rarely produce so small an overlap.
func (k walker) splitQuorums() {
	k.performIfAllowed(step{action: pick(k.choices, actionSave, actionRead), voters: k.getEveryVoter()})
	k.drawFaults(k.drawSet(15))
	k.perform(step{action: actionRun, voters: k.getEveryVoter(), number: pick(k.choices, 0, 100, 500)})
	first := k.drawMajority()
	if k.choices.IntN(2) == 0 {
		changed := newVoterSet(k.drawVoter())
		k.perform(step{action: actionConnect, voters: first | changed}, step{action: actionHideCommits, voters: changed})
		k.performIfAllowed(step{action: pick(k.choices, actionAdvance, actionRemove), voters: changed})
		first = first&^changed | k.drawSet(10)
	}
	k.perform(step{action: actionRun, voters: first, number: pick(k.choices, 10, 100)})
	var overlap voterSet
	for range pick(k.choices, 1, 1, 2) {
		overlap |= first & newVoterSet(k.drawVoter())
	}
	for range pick(k.choices, 1, 1, 2) {
		k.drawFaults(overlap)
		k.perform(step{action: actionRun, voters: k.getEveryVoter()&^first | overlap, number: pick(k.choices, 100, 800)})
	}
}

// recoverBesideFault requires progress while one voter keeps a partial fault, mostly after every voter has stopped.
func (k walker) recoverBesideFault() {
	all, faulty := k.getEveryVoter(), k.drawVoter()
	fault := pick(k.choices,
		actionHang, actionHangApply, actionDeafen, actionMute, actionBlockData, actionKill, actionFakeExits)
	k.perform(
		step{action: pick(k.choices, actionReboot, actionReboot, actionRestart, actionWrite), voters: all},
		pick(k.choices,
			step{action: fault, voters: newVoterSet(faulty)}, step{action: actionCut, voters: k.drawSet(50), number: faulty}),
		step{action: actionCheckProgress, voters: all &^ newVoterSet(faulty)},
	)
}

// recoverWithDeclaration requires progress from a majority plus one after a power loss, once the others are declared.
func (k walker) recoverWithDeclaration() {
	connected := k.drawMajority()
	if others := k.listVoters(k.getEveryVoter() &^ connected); len(others) > 0 {
		connected |= newVoterSet(pick(k.choices, others...).ID)
	}
	k.perform(step{action: actionReboot, voters: k.getEveryVoter()}, step{action: actionConnect, voters: connected})
	k.perform(step{action: actionCheckProgress, voters: connected})
}

// drawMajority returns a majority of the committed list that includes the leader, if there is one.
func (k walker) drawMajority() (set voterSet) {
	ids := listVoting(k.getCommittedList())
	if leader := k.FindLeader(); leader != nil {
		set = newVoterSet(leader.ID)
	}
	for 2*set.count() <= len(ids) {
		set |= newVoterSet(pick(k.choices, ids...))
	}
	return set
}

func (k walker) drawFaults(set voterSet) {
	for _, v := range k.listVoters(set) {
		fault := pick(k.choices, pick(k.choices, diskFaults...), actionErase, actionReboot, actionMove)
		k.performIfAllowed(step{action: fault, voters: newVoterSet(v.ID)})
	}
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawVoter returns the leader for one draw in four.
func (k walker) drawVoter() int {
	if leader := k.FindLeader(); leader != nil && k.choices.IntN(4) == 0 {
		return leader.ID
	}
	return 1 + k.choices.IntN(len(k.Voters))
}

// drawSet returns each voter with the probability percent.
func (k walker) drawSet(percent int) (set voterSet) {
	for _, v := range k.Voters {
		if k.choices.IntN(100) < percent {
			set |= newVoterSet(v.ID)
		}
	}
	return set
}

func (k walker) drawStep() step {
	s := step{action: pick(k.choices, k.actions...), voters: newVoterSet(k.drawVoter())}
	switch s.action {
	case actionWait:
		s.voters, s.number = 0, 1+k.choices.IntN(pick(k.choices, 3, 10, 50, 100, core.RecoveryWaitTicks+100))
	case actionWrite, actionCheckpoint, actionUpgrade, actionRead, actionResume, actionHeal:
		s.voters = k.getEveryVoter()
	case actionRun:
		s.voters, s.number = k.drawSet(pick(k.choices, 60, 80, 100)), pick(k.choices, 100, 500)
	case actionCheckProgress:
		s.voters = k.drawSet(pick(k.choices, 70, 90))
	case actionReboot, actionRestart, actionSave, actionIsolate, actionHideCommits, actionShowExits, actionFakeExits:
		s.voters |= k.drawSet(pick(k.choices, 0, 0, 40, 100))
	case actionCut:
		s.voters, s.number = k.drawSet(50), k.drawVoter()
	case actionCrash, actionLimitCopy:
		s.number = k.choices.IntN(8)
	case actionDelay:
		s.voters, s.number = 0, pick(k.choices, 0, 0, 5, 30, 70)
	}
	return s
}

// isAllowed keeps most walks within the tolerance, and avoids the loss of a majority, which ends all progress.
func (k walker) isAllowed(s step) bool {
	if k.canExceedTolerance {
		return true
	}
	voterCount := len(listVoting(k.getCommittedList()))
	canLoseDisk := 2*(k.tolerance.damaged|s.voters).count() < voterCount || k.choices.IntN(8) == 0
	if (s.action == actionMove || s.action == actionMoveWithDisk) && !k.detectsMoves() {
		return false
	}
	switch s.action {
	case actionErase:
		return canLoseDisk && k.canTolerate(0, s.voters)
	case actionDeclare:
		return k.canTolerate(0, s.voters)
	case actionMove:
		target := k.otherMachines[k.listVoters(s.voters)[0].ID]
		return canLoseDisk && (!hasData(target.Image) || k.canTolerate(s.voters, 0))
	case actionPermit, actionRestore, actionRollBack, actionMoveWithDisk:
		return canLoseDisk && k.canTolerate(s.voters, 0)
	case actionRemove:
		return voterCount > 3 || k.tolerance.old == 0 && k.choices.IntN(4) == 0
	default:
		return true
	}
}

// mapInParallel returns the results of compute for 0 to count-1, in that order.
func mapInParallel[T any](count int, compute func(index int) T) []T {
	results := make([]T, count)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			results[index] = compute(index)
			return nil
		})
	}
	_ = group.Wait() // no call fails
	return results
}

// runWalks fails t with the first seed of each kind of defect, and returns counts of what the walks did.
func runWalks(t *testing.T, runSeed func(seed uint64) *world) map[string]int {
	const batchSize = 500
	counts := map[string]int{}
	for start := 0; start < *seedCount && !t.Failed(); start += batchSize {
		worlds := mapInParallel(min(batchSize, *seedCount-start), func(index int) *world {
			return runSeed(*firstSeed + uint64(start+index))
		})
		for _, w := range worlds {
			counts["walks"]++
			counts["ticks"] += w.now
			counts["writes"] += len(w.history.visibleKeys)
			counts["reads"] += w.history.readCount
			counts["member lists"] += int(w.getCommittedList().Version()) - 1
			counts["progress checks"] += w.progressCheckCount
			vacatedCount, filledCount := w.countVacantSeats()
			counts["vacant seats"] += vacatedCount
			counts["filled seats"] += filledCount
			demotionCount, promotionCount := w.countRoleChanges()
			counts["demotions"] += demotionCount
			counts["promotions"] += promotionCount
			counts["declarations"] += w.declarationCount
			counts["several old disks"] += min(w.severalOldDiskCount, 1)
			switch {
			case w.hasDefect():
				counts[w.getFailureKind()]++
				if counts[w.getFailureKind()] == 1 {
					t.Error(shrinkFailure(w).describeFailure())
				}
			case w.failure != nil:
				counts["beyond the tolerance"]++
				counts["beyond the tolerance, "+w.getFailureKind()]++
			}
		}
	}
	t.Log(counts)
	return counts
}

func TestWalksWithinTolerance(t *testing.T) {
	counts := runWalks(t, func(seed uint64) *world { return runWalk(seed, false) })
	for _, name := range []string{"writes", "reads", "progress checks"} {
		require.Positive(t, counts[name], name)
	}
}

// Every oracle applies until a walk exceeds the tolerance. The counts show what can happen afterwards.
func TestWalksBeyondTolerance(t *testing.T) {
	runWalks(t, func(seed uint64) *world { return runWalk(seed, true) })
}
