package core_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/consensus/core/coretest"
)

// TestScripts runs testdata. Pass -rewrite to update the expected output. Each directive is "run"
// and one command to a line. V is a voter's number, and a command that ends in V... takes several.
//
//	cluster FOUNDERS SPARES [VERSION]  new cluster; nothing runs
//	found V                            starts the founders, and makes V the leader
//	start, start-unconfirmed V...      starts a process, without --confirm-voters for the latter
//	skip-terms V...                    raises a stopped voter's term, as a forced recovery of protocol version 2 did
//	declare V...                       tells every other running voter that these are lost
//	kill, reboot V...                  stops it; a reboot also loses the marker
//	erase, permit V...                 stops it, and replaces the disk by an empty one or a permit
//	save, restore, return NAME V...    copies the disk; stops and restores it; the same with its marker
//	hang, hang-apply, resume V...      the disk, or only the store
//	crash V OPERATION COUNT            stops the process before that many more disk operations of one kind
//	isolate V...; cut V V...; heal     the network; heal also ends drop, hold and limit
//	drop, hold, trace KIND FROM TO     loses, keeps or prints messages; 0 is any voter
//	deliver                            delivers what hold has kept; a second call duplicates it
//	limit INDEX V...                   stops copies at an applied index
//	wait DURATION; campaign V; lead V  time; an election timeout; a handover
//	write KEY [V]; read V              through the leader by default
//	begin, finish V                    the two halves of a read, which prints the keys up to its index
//	upgrade                            logs the current cluster version
//	add, promote, remove V             a voter change, through the leader
//	status [V...]; describe V...       the disk status, state, list and keys; the protocol state
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		if !strings.HasSuffix(path, ".txt") {
			return
		}
		t.Parallel()
		s := &script{}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string { return s.run(t, data.Input) })
	})
}

type script struct {
	*coretest.Cluster
	t      *testing.T
	seed   uint64
	output strings.Builder

	savedDisks map[string]coretest.Disk
	rules      []messageRule
	held       []coretest.Envelope
	copyLimits map[int]uint64
	lastRead   *scriptedRead
}

type scriptedRead struct {
	raftIndex uint64 // math.MaxUint64 until the read has a result
	err       error
}

type messageRule struct {
	action, kind string
	from, to     int
}

func (s *script) run(t *testing.T, input string) string {
	s.t = t
	s.output.Reset()
	for line := range strings.Lines(input) {
		words := strings.Fields(line)
		s.runCommand(words[0], words[1:])
		if s.Violation != nil {
			s.printf("VIOLATION: %v", s.Violation)
			break
		}
	}
	return s.output.String()
}

func (s *script) printf(format string, arguments ...any) {
	fmt.Fprintf(&s.output, format+"\n", arguments...)
}

func (s *script) parseNumber(word string) int {
	number, err := strconv.Atoi(word)
	require.NoError(s.t, err)
	return number
}

func (s *script) parseVoter(word string) *coretest.Voter { return s.Voters[s.parseNumber(word)-1] }

func (s *script) parseVoters(words []string) (voters []*coretest.Voter) {
	for _, word := range words {
		voters = append(voters, s.parseVoter(word))
	}
	return voters
}

func (s *script) runCommand(command string, arguments []string) {
	switch command {
	case "cluster":
		s.createCluster(arguments)
	case "found":
		for _, v := range s.Voters[:len(s.Permit.Initial.Members.Members())] {
			v.Start()
		}
		s.wait(time.Second)
		s.handOver(s.parseVoter(arguments[0]))
	case "save", "restore", "return":
		for _, v := range s.parseVoters(arguments[1:]) {
			s.copyDisk(command, fmt.Sprint(arguments[0], v.ID), v)
		}
	case "crash":
		s.scheduleCrash(s.parseVoter(arguments[0]), arguments[1], s.parseNumber(arguments[2]))
	case "isolate":
		group := s.parseVoters(arguments)
		s.cut(group, slices.DeleteFunc(slices.Clone(s.Voters), func(v *coretest.Voter) bool {
			return slices.Contains(group, v)
		}))
	case "cut":
		s.cut(s.parseVoters(arguments[:1]), s.parseVoters(arguments[1:]))
	case "heal":
		clear(s.Cuts)
		clear(s.copyLimits)
		s.rules = nil
	case "drop", "hold", "trace":
		from, to := s.parseNumber(arguments[1]), s.parseNumber(arguments[2])
		s.rules = append(s.rules, messageRule{action: command, kind: arguments[0], from: from, to: to})
	case "deliver":
		for _, envelope := range s.held {
			s.Deliver(envelope)
		}
		s.Settle()
	case "limit":
		for _, v := range s.parseVoters(arguments[1:]) {
			s.copyLimits[v.ID] = uint64(s.parseNumber(arguments[0]))
		}
	case "wait":
		duration, err := time.ParseDuration(arguments[0])
		require.NoError(s.t, err)
		s.wait(duration)
	case "write":
		s.propose("write "+arguments[0], arguments[0], arguments[1:], nil)
	case "upgrade":
		s.propose(command, coretest.UpgradeKey, nil, nil)
	case "add", "promote", "remove":
		s.propose(command+" "+arguments[0], "", nil, func(members []membership.Member) []membership.Member {
			return editMembers(members, command, s.parseVoter(arguments[0]).DescribeMember())
		})
	case "declare":
		s.declareLost(s.parseVoters(arguments))
	case "status":
		s.printStatus(s.parseVoters(arguments))
	default:
		for _, v := range s.parseVoters(arguments) {
			s.runVoterCommand(command, v)
		}
	}
}

func (s *script) runVoterCommand(command string, v *coretest.Voter) {
	switch command {
	case "start", "start-unconfirmed":
		v.IsUnconfirmed = command != "start"
		v.Start()
	case "skip-terms":
		v.State.Term += 2 * record.MinForcedTermSkip
	case "kill":
		v.Kill()
	case "reboot":
		v.Kill()
		v.Marker = nil
	case "erase":
		v.Kill()
		v.Image = coretest.NewEmptyImage()
	case "permit":
		v.Kill()
		v.Image = s.Permit
	case "hang", "resume":
		v.IsDiskHung, v.IsApplyHung = command == "hang", false
	case "hang-apply":
		v.IsApplyHung = true
	case "campaign":
		v.Machine.Campaign()
		v.Machine.Flush()
		s.Settle()
	case "lead":
		s.handOver(v)
	case "read":
		s.beginRead(v)
		s.finishRead(v)
	case "begin":
		s.beginRead(v)
	case "finish":
		s.finishRead(v)
	case "describe":
		s.printf("%d: %s", v.ID, v.Machine.Describe())
	default:
		s.t.Fatalf("unknown command %q", command)
	}
}

// declareLost prints each distinct refusal once.
func (s *script) declareLost(lost []*coretest.Voter) {
	var names, refusals []string
	for _, v := range lost {
		names = append(names, v.DescribeMember().Name)
	}
	for _, v := range s.Voters {
		if v.Process == nil || slices.Contains(lost, v) {
			continue
		}
		err := v.Machine.DeclareLost(names)
		if err != nil && !slices.Contains(refusals, err.Error()) {
			refusals = append(refusals, err.Error())
			s.printf("declare: %v", err)
		}
	}
}

func (s *script) createCluster(arguments []string) {
	clusterVersion := version.Current
	if len(arguments) > 2 {
		clusterVersion = version.Protocol(s.parseNumber(arguments[2]))
	}
	s.Cluster = coretest.NewCluster(s.seed, s.parseNumber(arguments[0]), s.parseNumber(arguments[1]), clusterVersion)
	s.savedDisks, s.copyLimits, s.rules, s.held = map[string]coretest.Disk{}, map[int]uint64{}, nil, nil
	s.Filter = s.filterMessage
	s.CanCopy = func(v *coretest.Voter) bool {
		limit, isLimited := s.copyLimits[v.ID]
		return !isLimited || v.GetApplied().Index < limit
	}
}

func (s *script) filterMessage(envelope coretest.Envelope) bool {
	for _, rule := range s.rules {
		isSender := rule.from == 0 || rule.from == envelope.From.ID
		isRecipient := rule.to == 0 || rule.to == envelope.To.ID
		switch {
		case rule.kind != envelope.Message.Kind.String() || !isSender || !isRecipient:
		case rule.action == "trace":
			s.printf("  %v", envelope.Message)
		case rule.action == "hold":
			s.held = append(s.held, envelope)
			return false
		default:
			return false
		}
	}
	return true
}

func (s *script) copyDisk(command, name string, v *coretest.Voter) {
	if command == "save" {
		s.savedDisks[name] = v.Disk
		return
	}
	require.Contains(s.t, s.savedDisks, name)
	v.Kill()
	v.Image = s.savedDisks[name].Image
	if command == "return" {
		v.Marker = s.savedDisks[name].Marker
	}
}

func (s *script) scheduleCrash(v *coretest.Voter, kind string, count int) {
	v.BeforeWrite = func(operation string) error {
		if strings.HasSuffix(operation, kind) {
			count--
		}
		if count > 0 {
			return nil
		}
		v.BeforeWrite = nil
		return errors.New("crashed before " + operation)
	}
}

func (s *script) cut(first, second []*coretest.Voter) {
	for _, a := range first {
		for _, b := range second {
			s.Cuts[[2]int{min(a.ID, b.ID), max(a.ID, b.ID)}] = true
		}
	}
}

func (s *script) wait(duration time.Duration) {
	for range duration / coretest.TickInterval {
		s.Tick()
	}
}

func (s *script) handOver(v *coretest.Voter) {
	leader := s.FindLeader()
	require.NotNil(s.t, leader)
	leader.Machine.StartHandover(v.Key, func(err error) { require.NoError(s.t, err) })
	s.wait(time.Second)
	require.True(s.t, v.IsAccepting())
}

func editMembers(members []membership.Member, command string, member membership.Member) []membership.Member {
	index := slices.IndexFunc(members, func(other membership.Member) bool { return other.Key == member.Key })
	switch command {
	case "add":
		member.Learner = true
		return append(members, member)
	case "promote":
		members[index].Learner = false
		return members
	default:
		return slices.Delete(members, index, index+1)
	}
}

func (s *script) propose(label, key string, via []string, edit func([]membership.Member) []membership.Member) {
	leader := s.FindLeader()
	if len(via) > 0 {
		leader = s.parseVoter(via[0])
	}
	if leader == nil || !leader.IsAccepting() {
		s.printf("%s: no leader", label)
		return
	}
	var members *membership.List
	if edit != nil {
		current := leader.GetApplied().Members
		var err error
		members, err = current.Replace(edit(slices.Clone(current.Members())))
		require.NoError(s.t, err)
	}
	outcome := "pending"
	leader.Propose(key, members, func(err error) {
		outcome = "committed"
		if err != nil {
			outcome = err.Error()
		}
	})
	s.Settle()
	s.printf("%s: %s", label, outcome)
}

func (s *script) beginRead(v *coretest.Voter) {
	read := &scriptedRead{raftIndex: math.MaxUint64}
	s.lastRead = read
	v.Machine.StartRead(func(raftIndex uint64, err error) { read.raftIndex, read.err = raftIndex, err })
	v.Machine.Flush()
	s.Settle()
}

// finishRead prints the oldest state that the index of the last read allows.
func (s *script) finishRead(v *coretest.Voter) {
	read := s.lastRead
	for v.GetApplied().Index < read.raftIndex {
		s.Tick()
	}
	if read.err != nil {
		s.printf("read %d: %v", v.ID, read.err)
	} else {
		s.printf("read %d: %v", v.ID, coretest.ListKeys(v.Entries[:read.raftIndex]))
	}
}

// printStatus prints voters, or every running voter if there are none. It prints each problem once.
func (s *script) printStatus(voters []*coretest.Voter) {
	if len(voters) == 0 {
		voters = slices.DeleteFunc(slices.Clone(s.Voters), func(v *coretest.Voter) bool { return v.Process == nil })
	}
	var problems []string
	for _, v := range voters {
		if v.Process == nil {
			s.printf("%d: down: %v", v.ID, v.Err)
			continue
		}
		state := v.Status.State
		if state == core.StateUnverified {
			state = "waiting"
		}
		s.printf("%d: %v %s voters=%s keys=%v", v.ID, v.Status.DiskStatus, state, listVoters(v), v.ListKeys())
		if v.Status.Problem != "" && !slices.Contains(problems, v.Status.Problem) {
			problems = append(problems, v.Status.Problem)
		}
	}
	for _, problem := range problems {
		s.printf("problem: %s", problem)
	}
}

func listVoters(v *coretest.Voter) (text string) {
	for _, member := range v.GetApplied().Members.FilterByRole(membership.RoleVoter) {
		if !member.Learner {
			text += strconv.Itoa(int(member.Key[0]))
		}
	}
	return text
}

func TestSeedReplaysExactly(t *testing.T) {
	const input = `cluster 5 0
		trace PreVote 0 0
		trace Vote 0 0
		trace Append 0 0
		found 1
		write a
		reboot 1 2 3 4 5
		start 2 3 4 5
		declare 1
		wait 5s
		write b
		describe 2 3 4 5`
	run := func(seed uint64) string { return (&script{seed: seed}).run(t, input) }
	require.Contains(t, run(1), "write b: committed")
	require.Equal(t, run(1), run(1))
	require.NotEqual(t, run(1), run(2))
}
