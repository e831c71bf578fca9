package explorer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
	"github.com/delvane/peerlog/internal/replication/replacement"
)

// stepRoles runs the followers and the changes of role, once in each election timeout.
func (w *world) stepRoles(voters []*coretest.Voter) {
	if !w.hasReplacements || w.now%core.ElectionTicks != 0 {
		return
	}
	for _, v := range voters {
		if v.StepRole() {
			w.start(v)
		}
	}
}

// planReplacement proposes the next step of the real planner through leader, which takes dead for dead whatever their
// state is. It omits the evaluator's checks, so it also tries the steps that those would refuse.
func (w *world) planReplacement(leader *coretest.Voter, dead voterSet) {
	w.hasReplacements = true
	if !canChangeMembers(leader) {
		return
	}
	survey := &replacement.Survey{
		Members: leader.GetApplied().Members, Leader: leader.Key, MayShrink: true,
		Health: map[identity.Key]replacement.Health{},
	}
	for _, peer := range leader.Status.Peers {
		if peer.IsActive {
			survey.Health[peer.Key] = replacement.HealthUp
		}
	}
	for _, v := range w.Voters {
		// A demoted voter can look current before it has become a follower.
		member := survey.Members.FindByKey(v.Key)
		switch isFollower := member != nil && member.Role == membership.RoleFollower; {
		case v == leader, isFollower && !dead.has(v.ID):
			survey.Health[v.Key] = replacement.HealthUp
		case dead.has(v.ID):
			survey.Health[v.Key] = replacement.HealthDead
		}
	}
	if step := replacement.Plan(survey); step != nil {
		next, err := survey.Members.ApplyRoleChange(step.RoleChange)
		if err != nil {
			panic(err)
		}
		if step.LeavesVacantSeat {
			if next = w.registerVacantSeat(next); next == nil {
				return
			}
		}
		leader.Propose("", next, func(error) {})
	}
}

// registerVacantSeat returns list with a vacant seat that the world knows, or nil if the world has no ID left.
func (w *world) registerVacantSeat(list *membership.List) *membership.List {
	if len(w.Voters) == maxVoterID {
		return nil
	}
	members := slices.Clone(list.Members())
	members[slices.IndexFunc(members, isVacantSeat)].Key = w.AddVacantSeat().Key
	registered, err := list.Replace(members)
	if err != nil {
		panic(err)
	}
	return registered.WithVersion(list.Version())
}

const siteLossRoundCount = 2

// runSiteLossWalk loses a site and lets it return, several times. Faults follow some of the steps of each replacement.
func runSiteLossWalk(seed uint64) *world {
	choices := rand.New(rand.NewPCG(seed, 5))
	s := setup{
		seed: seed, founderCount: pick(choices, 3, 5, 5, 7, 7, 7), clusterVersion: version.Current,
		tailBytes: pick(choices, 1, 1<<10, 1<<20), snapshotPercent: pick(choices, 0, 0, 10, 80),
	}
	s.spareCount = min(pick(choices, 0, 1, 2, 3, 3), maxVoterID-s.founderCount)
	k := walker{world: newWorld(s), choices: choices}
	all := k.getEveryVoter()
	k.perform(step{action: actionCheckConvergence}, step{action: actionSave, voters: all})
	for _, spare := range k.Voters[s.founderCount:] {
		k.perform(step{action: actionAddStandby, voters: newVoterSet(spare.ID)}, step{action: actionCheckConvergence})
	}
	for range siteLossRoundCount {
		var site voterSet
		for id := 1 + choices.IntN(3); id <= len(k.Voters); id += 3 {
			site |= newVoterSet(id)
		}
		// The planner may also be wrong about the site, and one of its voters may lead.
		k.replaceAmongFaults(site, pick(choices, all&^site, all&^site, all))
		k.replaceAmongFaults(0, all)
	}
	k.perform(step{action: actionCheckConvergence})
	return k.world
}

// replaceAmongFaults runs connected for a random number of the planner's steps, so it may stop halfway.
func (k walker) replaceAmongFaults(dead, connected voterSet) {
	for range k.choices.IntN(12) {
		k.perform(step{action: actionRun, voters: connected, number: 200})
		k.perform(step{action: actionWait, number: 2 * core.ElectionTicks})
		if k.choices.IntN(4) > 0 {
			k.perform(step{action: actionReplace, voters: dead})
			continue
		}
		k.perform(step{action: actionSave, voters: k.drawSet(30)})
		first := k.drawMajority()&connected | k.drawSet(pick(k.choices, 0, 50))
		k.perform(step{action: actionConnect, voters: first}, step{action: actionHideCommits, voters: k.drawSet(30)})
		k.perform(step{action: actionReplace, voters: dead}, step{action: actionWrite, voters: first})
		k.splitWithBadDisks(first)
	}
}

// splitWithBadDisks gives some of holders bad disks, and runs those with the voters that lack their last entries.
func (k walker) splitWithBadDisks(holders voterSet) {
	var bad voterSet
	for range 1 + k.choices.IntN(3) {
		faulty := holders & newVoterSet(k.drawVoter())
		if faulty != 0 {
			fault := pick(k.choices, actionRollBack, actionRollBack, actionRestore, actionErase, actionMove, actionReboot)
			k.performIfAllowed(step{action: fault, voters: faulty})
		}
		bad |= faulty
	}
	second := k.getEveryVoter()&^holders | bad | k.drawSet(pick(k.choices, 0, 30))
	k.perform(step{action: actionRun, voters: second, number: 2*core.RecoveryWaitTicks + 100})
	k.perform(step{action: actionCheckProgress, voters: second})
}

func TestWalksWithLostSites(t *testing.T) {
	counts := runWalks(t, runSiteLossWalk)
	for _, name := range []string{"demotions", "promotions", "progress checks"} {
		require.Positive(t, counts[name], name)
	}
}

// countRoleChanges returns how many committed lists have taken the vote of a member, and how many have given one.
func (w *world) countRoleChanges() (demotionCount, promotionCount int) {
	lists := w.listCommittedLists()
	for index, list := range lists[1:] {
		for _, diff := range membership.ListDiffs(lists[index], list) {
			switch {
			case diff.Before == nil || diff.After == nil:
			case diff.Before.IsVoting() && diff.After.IsCandidate():
				demotionCount++
			case diff.Before.IsCandidate() && diff.After.IsVoting():
				promotionCount++
			}
		}
	}
	return demotionCount, promotionCount
}
