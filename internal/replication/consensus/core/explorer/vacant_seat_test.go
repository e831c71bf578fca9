package explorer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// runReplacementWalk replaces voters of a list of three through a vacant seat, with faults after each step.
func runReplacementWalk(seed uint64) *world {
	choices := rand.New(rand.NewPCG(seed, 4))
	s := setup{seed: seed, founderCount: 3, spareCount: 3, clusterVersion: version.Current, tailBytes: 1 << 20}
	k := walker{world: newWorld(s), choices: choices}
	k.perform(step{action: actionCheckConvergence})
	for _, spare := range k.Voters[s.founderCount:] {
		voterIDs := listVoting(k.getCommittedList())
		leaving := newVoterSet(pick(choices, voterIDs...))
		joining := newVoterSet(spare.ID)
		changes := []step{
			{action: actionVacate, voters: leaving},
			{action: actionAdvance, voters: joining},
			{action: actionAdvance, voters: joining},
		}
		for _, change := range changes {
			k.changeVotersAmongFaults(change)
		}
	}
	k.perform(step{action: actionCheckConvergence})
	return k.world
}

// changeVotersAmongFaults performs change within a random set, and then runs another set after a disk fault.
func (k walker) changeVotersAmongFaults(change step) {
	k.perform(step{action: pick(k.choices, actionSave, actionRead), voters: k.getEveryVoter()})
	first := k.drawMajority() | k.drawSet(pick(k.choices, 0, 50, 100))
	k.perform(step{action: actionConnect, voters: first}, step{action: actionHideCommits, voters: k.drawSet(30)})
	k.perform(change, step{action: actionWrite, voters: first}, step{action: actionWait, number: k.choices.IntN(20)})
	faulty := newVoterSet(k.drawVoter())
	k.performIfAllowed(step{action: pick(k.choices, actionRollBack, actionMoveWithDisk, actionRestart), voters: faulty})
	second := k.getEveryVoter()&^first | faulty | k.drawSet(pick(k.choices, 0, 30))
	k.perform(step{action: actionRun, voters: second, number: 800}, step{action: actionCheckProgress, voters: second})
	k.perform(step{action: actionCheckConvergence})
}

func TestWalksWithVacantSeats(t *testing.T) {
	counts := runWalks(t, runReplacementWalk)
	require.Positive(t, counts["vacant seats"])
	require.Positive(t, counts["filled seats"])
}

// countVacantSeats returns how many seats the committed lists have left vacant, and how many of those they have filled.
func (w *world) countVacantSeats() (vacatedCount, filledCount int) {
	hasVacantSeat := func(list *membership.List) bool { return slices.ContainsFunc(list.Members(), isVacantSeat) }
	lists := w.listCommittedLists()
	for index, list := range lists[1:] {
		switch wasVacant := hasVacantSeat(lists[index]); {
		case !wasVacant && hasVacantSeat(list):
			vacatedCount++
		case wasVacant && !hasVacantSeat(list):
			filledCount++
		}
	}
	return vacatedCount, filledCount
}
