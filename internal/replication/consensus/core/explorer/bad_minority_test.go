package explorer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

const badMinorityRoundCount = 4

// runBadMinorityWalk takes writes from as many of their holders as the promise allows, in each of several rounds.
// A loss needs an image, a bare majority, two old disks and a partition in that order, which runWalk rarely draws.
func runBadMinorityWalk(seed uint64) *world {
	choices := rand.New(rand.NewPCG(seed, 3))
	s := setup{
		seed: seed, founderCount: pick(choices, 5, 5, 6, 7, 7, 7, 8, 9), clusterVersion: version.Current,
		tailBytes: pick(choices, 1, 1<<10, 1<<20), snapshotPercent: pick(choices, 0, 0, 10, 80),
	}
	k := walker{world: newWorld(s), choices: choices}
	k.actions = []action{
		actionWait, actionWrite, actionRead, actionCampaign, actionReboot, actionRestart, actionCrash,
		actionCheckpoint, actionDelay, actionHideAcks, actionHideAppends, actionDeclare,
	}
	for range badMinorityRoundCount {
		k.perform(step{action: actionCheckConvergence}, step{action: actionSave, voters: k.getEveryVoter()})
		k.takeWritesFromMinority()
	}
	k.perform(step{action: actionCheckConvergence})
	return k.world
}

// takeWritesFromMinority writes on a bare majority, and gives a minority of those holders bad disks.
// That minority then runs with the voters that lack the writes, and in some walks with part of the other holders.
func (k walker) takeWritesFromMinority() {
	holders := k.drawMajority()
	k.perform(step{action: actionRun, voters: holders, number: 100})
	var bad voterSet
	minority := (len(k.Voters) - 1) / 2
	for badCount := pick(k.choices, 2, minority, minority); bad.count() < badCount; {
		bad |= holders & newVoterSet(k.drawVoter())
	}
	for _, v := range k.listVoters(bad) {
		fault := pick(k.choices,
			actionRollBack, actionRollBack, actionRollBack, actionRollBack, actionErase, actionPermit, actionMove)
		k.performIfAllowed(step{action: fault, voters: newVoterSet(v.ID)})
	}
	connected := k.getEveryVoter()&^holders | bad | k.drawSet(pick(k.choices, 0, 0, 40))
	k.perform(step{action: actionConnect, voters: connected})
	for range k.choices.IntN(4) {
		k.performIfAllowed(k.drawStep())
	}
	k.perform(step{action: actionWait, number: 2*core.RecoveryWaitTicks + 100})
	if k.choices.IntN(2) == 0 {
		// Every voter votes, and the other holders are cut off again before they acknowledge much.
		k.perform(step{action: actionHeal}, step{action: actionWait, number: 1 + k.choices.IntN(2*core.ElectionTicks)})
	}
	k.perform(step{action: actionRun, voters: connected, number: 100})
	k.perform(step{action: actionCheckProgress, voters: connected})
}

func TestWalksWithBadMinority(t *testing.T) {
	counts := runWalks(t, runBadMinorityWalk)
	require.Positive(t, counts["several old disks"])
	require.Positive(t, counts["progress checks"])
}
