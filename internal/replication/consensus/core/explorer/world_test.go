package explorer

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

const (
	maxDelayTicks = 4 * core.ElectionTicks
	unlimited     = -1
	// maxSettleMessages bounds an exchange that no timer drives.
	maxSettleMessages = 20_000
)

var errCrashed = errors.New("injected crash")

// world is one execution.
type world struct {
	*coretest.Cluster
	trace     trace
	random    *rand.Rand
	now       int
	history   history
	tolerance tolerance
	// failure is the first violation of any oracle.
	failure error
	// progressCheckCount counts the liveness checks whose precondition held.
	progressCheckCount int
	// declarationCount counts the declarations that a voter has accepted.
	declarationCount int
	// severalOldDiskCount counts the old disks that were installed beside another, within the tolerance.
	severalOldDiskCount int
	// hasReplacements is set once a member list may have a follower.
	hasReplacements bool
	// messageLog, if set, receives every delivered message.
	messageLog io.Writer

	// committedLists holds the founders' list, and those of the first decodedCount committed entries.
	committedLists []*membership.List
	decodedCount   int

	// The arrays are indexed by voter ID.
	savedImages   [maxVoterID + 1]coretest.Image
	otherMachines [maxVoterID + 1]coretest.Disk
	shownIndexes  [maxVoterID + 1]uint64 // the last raft index at which the voter was readable
	copyLimits    [maxVoterID + 1]int

	// mayExit holds the voters that have had evidence of a current removal since their process started.
	mayExit voterSet

	deaf, mute, withoutData, withoutCommits voterSet
	withoutAcks, withoutAppends             voterSet
	withExits, withFakeExits                voterSet
	delayPercent                            int
	delayed                                 []delayedEnvelope
	settleMessageCount                      int
}

func newWorld(s setup) *world {
	w := &world{
		Cluster: coretest.NewCluster(s.seed, s.founderCount, s.spareCount, s.clusterVersion),
		trace:   trace{setup: s}, random: rand.New(rand.NewPCG(s.seed, 1)),
	}
	w.history.leaders = map[uint64]*coretest.Process{}
	w.committedLists = []*membership.List{w.Permit.Initial.Members}
	w.Filter, w.HasExited = w.filterMessage, w.hasExitEvidence
	w.Configure = func(config *core.Config) {
		config.TailBytes, config.ForwardAppends = s.tailBytes, s.seed%2 == 0
	}
	w.GetLinkConditions = func(_, to *coretest.Voter) (isCongested, hasStalls bool) {
		return s.seed%4 == 1 && to.ID > 3, s.seed%4 == 3
	}
	w.NeedsSnapshot = func(v *coretest.Voter) bool {
		if w.copyLimits[v.ID] > 0 {
			w.copyLimits[v.ID]--
		}
		isFarBehind := len(w.GetCommitted()) > int(v.GetApplied().Index)+2
		return isFarBehind && w.random.IntN(100) < s.snapshotPercent
	}
	w.CanCopy = func(v *coretest.Voter) bool { return w.copyLimits[v.ID] != 0 }
	for _, v := range w.Voters {
		w.copyLimits[v.ID] = unlimited
		w.savedImages[v.ID] = coretest.NewEmptyImage()
		w.otherMachines[v.ID].Image = coretest.NewEmptyImage()
		v.Start()
	}
	return w
}

// replay performs the steps of t up to the first failure.
func replay(t trace) *world {
	w := newWorld(t.setup)
	w.perform(t.steps...)
	return w
}

func (w *world) fail(format string, arguments ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf(format, arguments...)
	}
}

// perform runs steps, and the safety oracles after each. It does nothing after a failure.
func (w *world) perform(steps ...step) {
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	for _, s := range steps {
		if w.failure != nil {
			return
		}
		w.trace.steps = append(w.trace.steps, s)
		w.performClusterStep(s)
		w.settle()
	}
}

func (w *world) getEveryVoter() voterSet { return newVoterRange(len(w.Voters)) }

func (w *world) listVoters(set voterSet) (voters []*coretest.Voter) {
	for _, v := range w.Voters {
		if set.has(v.ID) {
			voters = append(voters, v)
		}
	}
	return voters
}

func (w *world) performClusterStep(s step) {
	switch s.action {
	case actionIsolate:
		w.setCuts(s.voters, ^s.voters, true)
	case actionCut:
		w.setCuts(s.voters, newVoterSet(s.number), true)
	case actionDeafen:
		w.deaf |= s.voters
	case actionMute:
		w.mute |= s.voters
	case actionBlockData:
		w.withoutData |= s.voters
	case actionHideCommits:
		w.withoutCommits |= s.voters
	case actionHideAcks:
		w.withoutAcks |= s.voters
	case actionHideAppends:
		w.withoutAppends |= s.voters
	case actionShowExits:
		w.withExits |= s.voters
	case actionFakeExits:
		w.withFakeExits |= s.voters
	case actionHeal:
		w.connect(w.getEveryVoter())
	case actionConnect:
		w.connect(s.voters)
	case actionDelay:
		w.delayPercent = s.number
	case actionWait:
		w.tickUntil(w.getEveryVoter(), s.number, func() bool { return false })
	case actionRun:
		w.run(s.voters, s.number)
	case actionDeclare:
		w.declareLost(s.voters, w.getEveryVoter())
	case actionReplace:
		for _, leader := range w.Voters {
			w.planReplacement(leader, s.voters)
		}
	case actionCheckProgress:
		w.checkProgress(s.voters)
	case actionCheckConvergence:
		w.checkConvergence()
	default:
		for _, v := range w.listVoters(s.voters) {
			w.performVoterStep(s, v)
		}
	}
}

func (w *world) performVoterStep(s step, v *coretest.Voter) {
	if v.IsVacant {
		return
	}
	switch s.action {
	case actionKill:
		v.Kill()
	case actionRestart:
		w.start(v)
	case actionReboot:
		v.Marker = nil
		w.start(v)
	case actionErase:
		w.installOldDisk(v, coretest.NewEmptyImage(), v.Marker)
	case actionPermit:
		if v.ID <= w.trace.setup.founderCount {
			w.installOldDisk(v, w.Permit, nil)
		}
	case actionSave:
		w.savedImages[v.ID] = v.Image
	case actionCheckpoint:
		v.CheckpointIndex = v.GetApplied().Index
	case actionRestore:
		w.installOldDisk(v, w.savedImages[v.ID], v.Marker)
	case actionRollBack:
		w.installOldDisk(v, w.savedImages[v.ID], nil)
	case actionMove, actionMoveWithDisk:
		w.tolerance.isExceeded = w.tolerance.isExceeded || !w.detectsMoves()
		target := w.otherMachines[v.ID]
		w.otherMachines[v.ID] = v.Disk
		if s.action == actionMoveWithDisk {
			target.Image = v.Image
		}
		w.installOldDisk(v, target.Image, target.Marker)
	case actionCrash:
		scheduleCrash(v, s.number)
	case actionHang:
		v.IsDiskHung = true
	case actionHangApply:
		v.IsApplyHung = true
	case actionLimitCopy:
		w.copyLimits[v.ID] = s.number
	case actionResume:
		w.resumeDisk(v)
	case actionCampaign:
		if v.Process != nil {
			v.Machine.Campaign()
			v.Machine.Flush()
		}
	case actionRead:
		w.startRead(v)
	case actionWrite:
		w.startWrite(v)
	case actionUpgrade:
		if v.IsAccepting() {
			v.Propose(coretest.UpgradeKey, nil, func(error) {})
		}
	case actionAdvance, actionRemove, actionVacate, actionHandOver, actionAddStandby:
		for _, leader := range w.Voters {
			w.askLeader(leader, s.action, v)
		}
	default:
		panic(fmt.Sprintf("unknown action %q", s.action))
	}
}

func (w *world) resumeDisk(v *coretest.Voter) {
	v.IsDiskHung, v.IsApplyHung, w.copyLimits[v.ID] = false, false, unlimited
}

func scheduleCrash(v *coretest.Voter, operationCount int) {
	v.BeforeWrite = func(string) error {
		operationCount--
		if operationCount >= 0 {
			return nil
		}
		v.BeforeWrite = nil
		return errCrashed
	}
}

// askLeader performs request, which concerns target, if leader accepts proposals and the request is valid.
func (w *world) askLeader(leader *coretest.Voter, request action, target *coretest.Voter) {
	if !leader.IsAccepting() {
		return
	}
	if request == actionHandOver {
		leader.Machine.StartHandover(target.Key, func(error) {})
		leader.Machine.Flush()
		return
	}
	if !canChangeMembers(leader) {
		return
	}
	current := leader.GetApplied().Members
	members := slices.Clone(current.Members())
	index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Key == target.Key })
	switch {
	case request == actionRemove && index >= 0:
		members = slices.Delete(members, index, index+1)
	case request == actionAdvance && index >= 0 && members[index].Learner:
		members[index].Learner = false
		members = slices.DeleteFunc(members, isVacantSeat)
	case request == actionVacate && index >= 0 && !members[index].Learner && w.canVacate(leader, members):
		members[index] = w.AddVacantSeat().DescribeMember()
	case request == actionAddStandby && index < 0:
		standby := target.DescribeMember()
		standby.Role, standby.FeedServer, standby.StandbyVoter = membership.RoleFollower, true, true
		members, w.hasReplacements = append(members, standby), true
	case request == actionAdvance && index < 0:
		learner := target.DescribeMember()
		learner.Learner = true
		members = append(members, learner)
	default:
		return
	}
	next, err := current.Replace(members)
	if err == nil && len(listVoting(next)) > 0 {
		leader.Propose("", next, func(error) {})
	}
}

// canChangeMembers is the evaluator's rule of one change at a time.
func canChangeMembers(leader *coretest.Voter) bool {
	isUnapplied := func(list *membership.List) bool { return list.Version() > leader.GetApplied().Members.Version() }
	return leader.IsAccepting() && !slices.ContainsFunc(coretest.ListMemberLists(leader.Entries), isUnapplied)
}

func isVacantSeat(member membership.Member) bool { return member.IsVacantSeat() }

// canVacate allows one vacant seat at a time, in a list of three.
func (w *world) canVacate(leader *coretest.Voter, members []membership.Member) bool {
	hasThreeVoters := leader.GetApplied().Members.CountVoters() == membership.MinChangeableVoterCount
	return hasThreeVoters && !slices.ContainsFunc(members, isVacantSeat) && len(w.Voters) < maxVoterID
}

// tickUntil ticks the voters of set until isDone, for at most tickCount ticks.
func (w *world) tickUntil(set voterSet, tickCount int, isDone func() bool) bool {
	voters := w.listVoters(set)
	for range tickCount {
		if w.failure != nil || isDone() {
			return true
		}
		w.now++
		for _, v := range voters {
			if p := v.Process; p != nil {
				p.Machine.Tick()
				p.Machine.Flush()
			}
		}
		w.stepRoles(voters)
		w.delayed = slices.DeleteFunc(w.delayed, func(delayed delayedEnvelope) bool {
			hasArrived := delayed.arrivalTick <= w.now
			if hasArrived {
				w.logMessage(delayed.Envelope)
				w.Redeliver(delayed.Envelope)
			}
			return hasArrived
		})
		w.settle()
	}
	return isDone()
}

func (w *world) settle() {
	w.settleMessageCount = 0
	w.Settle()
	w.updateTolerance()
	w.recordRemovals()
	w.checkSafety()
	w.checkLocalReads()
}

// recordRemovals clears the error of each process that was right to stop as removed.
func (w *world) recordRemovals() {
	members := w.getCommittedList()
	for _, v := range w.Voters {
		isRefused := slices.ContainsFunc(w.Voters, func(other *coretest.Voter) bool {
			return other != v && other.Refuses(v)
		})
		if members.FindByKey(v.Key) == nil || isRefused && v.GetApplied().Members.FindByKey(v.Key) == nil {
			w.mayExit |= newVoterSet(v.ID)
		}
		if w.mayExit.has(v.ID) && errors.Is(v.Err, core.ErrRemoved) {
			v.Err = nil
		}
	}
}

func (w *world) run(set voterSet, tickCount int) {
	w.connect(set)
	w.readAndWrite(set) // reaches a deposed leader before it finds out
	w.tickUntil(set, tickCount, func() bool { return w.hasConverged(set) })
	w.readAndWrite(set)
}

func (w *world) readAndWrite(set voterSet) {
	for _, operation := range []func(*coretest.Voter){w.startRead, w.startWrite} {
		for _, v := range w.listVoters(set) {
			operation(v)
		}
		w.settle()
	}
}

// describe returns the protocol state of every voter.
func (w *world) describe() string {
	var text strings.Builder
	for _, v := range w.Voters {
		state := fmt.Sprint("down: ", v.Err)
		if v.Process != nil {
			state = v.Machine.Describe()
		}
		fmt.Fprintf(&text, "  %d: voters=%v old=%t hung=%t %s\n", v.ID, listVoting(v.GetApplied().Members),
			w.tolerance.old.has(v.ID), v.IsDiskHung || v.IsApplyHung, state)
	}
	return text.String()
}

// listVoting returns the voter IDs of list, without its learners.
func listVoting(list *membership.List) (ids []int) {
	if list == nil {
		return nil
	}
	for _, member := range list.Members() {
		if member.IsVoting() {
			ids = append(ids, int(member.Key[0]))
		}
	}
	return ids
}
