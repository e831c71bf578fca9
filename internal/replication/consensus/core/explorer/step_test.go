package explorer

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/delvane/peerlog/internal/base/version"
)

const maxVoterID = 9

// voterSet has bit i set for the voter with ID i.
type voterSet uint16

func newVoterSet(id int) voterSet { return 1 << id }

// newVoterRange returns the voters 1 to count.
func newVoterRange(count int) voterSet { return 1<<(count+1) - 2 }

func (s voterSet) has(id int) bool { return s&newVoterSet(id) != 0 }

func (s voterSet) count() int { return bits.OnesCount16(uint16(s)) }

// String returns one digit for each voter, or "-" for none.
func (s voterSet) String() (text string) {
	for id := 1; id <= maxVoterID; id++ {
		if s.has(id) {
			text += fmt.Sprint(id)
		}
	}
	if text == "" {
		return "-"
	}
	return text
}

func parseVoterSet(text string) (set voterSet) {
	for _, digit := range strings.TrimPrefix(text, "-") {
		set |= newVoterSet(int(digit - '0'))
	}
	return set
}

type action string

// These actions apply to each of step.voters. Those that stop a process start a new one, except actionKill.
const (
	actionKill       action = "kill"
	actionRestart    action = "restart"
	actionReboot     action = "reboot"     // lose the marker
	actionErase      action = "erase"      // an empty disk; the marker stays
	actionPermit     action = "permit"     // a founder's permit again, with no marker
	actionSave       action = "save"       // copy the disk
	actionCheckpoint action = "checkpoint" // make the store durable
	actionRestore    action = "restore"    // the saved disk, with the current marker
	// actionRollBack installs the saved disk with no marker.
	actionRollBack action = "rollback"
	// actionMove continues on the voter's other machine, with the disk and the marker that it left there.
	actionMove action = "move"
	// actionMoveWithDisk does the same, but first copies the current disk to that machine.
	actionMoveWithDisk action = "move-with-disk"
	actionCrash        action = "crash" // stop the process before step.number more disk operations
	actionHang         action = "hang"
	actionHangApply    action = "hang-apply"
	actionResume       action = "resume" // ends both hangs, and actionLimitCopy
	// actionLimitCopy stops copies after step.number more steps.
	actionLimitCopy action = "limit-copy"
	actionCampaign  action = "campaign"
	actionRead      action = "read"
	actionWrite     action = "write"
	actionUpgrade   action = "upgrade" // raise the cluster version
	// actionAdvance adds the voter as a learner, or promotes the learner, through every leader.
	actionAdvance action = "advance"
	actionRemove  action = "remove"
	// actionVacate replaces the voter by a vacant seat, which the next promotion takes.
	actionVacate   action = "vacate"
	actionHandOver action = "hand-over"
	// actionAddStandby adds a spare as a follower that actionReplace may promote.
	actionAddStandby action = "add-standby"
)

// These actions apply to the cluster.
const (
	actionIsolate   action = "isolate"    // cut step.voters from all others
	actionCut       action = "cut"        // cut step.voters from the voter step.number
	actionDeafen    action = "deafen"     // step.voters send but do not receive
	actionMute      action = "mute"       // step.voters receive but do not send
	actionBlockData action = "block-data" // the data lanes of step.voters deliver nothing
	actionHeal      action = "heal"       // ends the five above, and the four below
	// actionFakeExits gives step.voters evidence that every other process has exited.
	actionFakeExits action = "fake-exits"
	// actionHideCommits drops the messages that would tell step.voters of a new commit.
	actionHideCommits action = "hide-commits"
	// actionHideAcks drops the acknowledgements to step.voters, so that followers commit before their leader.
	actionHideAcks action = "hide-acks"
	// actionHideAppends drops the appends to step.voters, so that announcements overtake them.
	actionHideAppends action = "hide-appends"
	// actionShowExits gives step.voters, from now on, evidence of each exit that no cut hides.
	actionShowExits action = "show-exits"
	// actionDelay delays or loses step.number percent of the messages.
	actionDelay action = "delay"
	actionWait  action = "wait" // step.number ticks
	// actionConnect heals the links among step.voters, and cuts all others.
	actionConnect action = "connect"
	// actionRun connects step.voters and ticks only them, until they have
	// converged or for step.number ticks. Each of them then reads and writes.
	actionRun action = "run"
	// actionDeclare tells every other running voter that step.voters are lost, whether or not they are.
	actionDeclare action = "declare"
	// actionReplace lets every leader take one step of the replacement of step.voters, which it takes for dead.
	actionReplace action = "replace"
	// actionCheckProgress repairs step.voters and the links among them, and runs the liveness oracle.
	actionCheckProgress action = "check-progress"
	// actionCheckConvergence repairs everything, and requires that every member catches up.
	actionCheckConvergence action = "check-convergence"
)

type step struct {
	action action
	voters voterSet
	number int
}

func (s step) String() string { return fmt.Sprintf("%s %v %d", s.action, s.voters, s.number) }

// setup is what an execution starts from. Every voter has just started, the spares with empty disks.
type setup struct {
	// seed also sets core.Config.ForwardAppends, if it is even. Other seeds make links congested or lossy.
	seed                     uint64
	founderCount, spareCount int
	clusterVersion           version.Protocol
	// tailBytes is core.Config.TailBytes. A low value makes lagging voters copy.
	tailBytes int
	// snapshotPercent is the share of copy steps that install a snapshot, if over 2 entries are missing.
	snapshotPercent int
}

const setupFormat = "seed=%d founders=%d spares=%d version=%d tail_bytes=%d snapshot_percent=%d"

type trace struct {
	setup setup
	steps []step
}

func (t trace) String() string {
	s := t.setup
	var text strings.Builder
	fmt.Fprintf(&text, setupFormat+"\n",
		s.seed, s.founderCount, s.spareCount, s.clusterVersion, s.tailBytes, s.snapshotPercent)
	for _, step := range t.steps {
		fmt.Fprintln(&text, step)
	}
	return text.String()
}

// parseTrace is the inverse of trace.String. It skips empty lines, and those that start with "#".
func parseTrace(text string) (result trace, err error) {
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch {
		case line == "" || line[0] == '#':
		case result.setup.founderCount == 0:
			s := &result.setup
			_, err = fmt.Sscanf(line, setupFormat,
				&s.seed, &s.founderCount, &s.spareCount, &s.clusterVersion, &s.tailBytes, &s.snapshotPercent)
		default:
			var next step
			var voters string
			_, err = fmt.Sscan(line, &next.action, &voters, &next.number)
			next.voters = parseVoterSet(voters)
			result.steps = append(result.steps, next)
		}
		if err != nil {
			return trace{}, fmt.Errorf("parse line %q: %w", line, err)
		}
	}
	return result, nil
}
