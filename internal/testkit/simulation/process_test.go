package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

var (
	errKilled       = errors.New("the process was killed")
	electionPattern = regexp.MustCompile(`msg="leader elected" term=(\d+) .*is_leader=true`)
	// countedMessages maps log messages to the names of their counters.
	countedMessages = map[string]string{
		"installed a snapshot": "snapshot installs", "elected by a recovery quorum": "recovery elections",
		"caught up": "voter catch-ups", "trimming the unsynced tail": "torn log tails", "storage failed": "storage failures",
		"data is damaged": "repairs", "changing the voters automatically": "automatic voter changes",
	}
)

// process is one call of node.Run. Goroutines cannot be killed, so kill cuts them
// off from the network and the disks, and they then shut down with no effect.
type process struct {
	machine        *machine
	sockets        *simnet.Process
	markerFS       vfs.FS
	networkChanges chan []string
	terminate      context.CancelFunc // SIGTERM
	isKilled       atomic.Bool
	killed         chan struct{} // closed when isKilled is set
	exited         chan struct{}
	err            error // valid after exited
}

func startProcess(m *machine, config node.Config, dataFS, markerFS vfs.FS) *process {
	c := m.cluster
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{machine: m, sockets: m.simulated.StartProcess(), markerFS: markerFS, networkChanges: make(chan []string), terminate: cancel, exited: make(chan struct{})}
	p.killed = make(chan struct{})
	options := node.Options{
		FS:       unlockedFS{errorfs.Wrap(dataFS, errorfs.InjectorFunc(p.injectDiskFaults))},
		MarkerFS: errorfs.Wrap(markerFS, errorfs.InjectorFunc(func(errorfs.Op) error { return p.checkAlive() })),
		Network:  p.sockets, NetworkChanges: p.networkChanges, Logger: slog.New(slog.NewTextHandler(p, nil)),
		SegmentBytes: c.settings.RetentionBytes / 4, TailBytes: c.settings.TailBytes,
	}
	if *singleSeed != 0 { // a seed lasts less than the delay of the first default pass
		options.ComparisonPassDuration = 2 * time.Second
	}
	c.counters.add("process starts", 1)
	c.processes.Go(func() {
		defer close(p.exited)
		defer p.kill()
		if p.err = node.Run(ctx, config, options); ctx.Err() == nil && !p.isKilled.Load() && !m.isLeaving.Load() {
			c.failf("crash", "%v exited: %v", m, p.err)
		}
	})
	return p
}

func (p *process) kill() {
	p.sockets.Kill() // first, so that no peer learns of the disk errors
	if !p.isKilled.Swap(true) {
		close(p.killed)
	}
	p.terminate()
}

func (p *process) checkAlive() error {
	if p.isKilled.Load() {
		return errKilled
	}
	return nil
}

// unlockedFS grants every file lock, because a killed process keeps its own until its goroutines end.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// injectDiskFaults waits here and not in faultfs, where the call of a killed process would still complete.
func (p *process) injectDiskFaults(operation errorfs.Op) error {
	m := p.machine
	for operation.Kind == errorfs.OpFileReadAt && m.readStallCount.Load() > 0 && !p.isKilled.Load() {
		time.Sleep(faultfs.PollInterval)
	}
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || p.isKilled.Load() {
		return p.checkAlive()
	}
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		delay := m.cluster.settings.SyncDelay + time.Duration(m.extraSyncDelay.Load())
		select {
		case <-time.After(delay/2 + rand.N(delay) + time.Duration(m.fixedSyncDelay.Load())):
		case <-p.killed: // a long sync would otherwise outlive the test
		}
		for m.stallCount.Load() > 0 && !p.isKilled.Load() {
			time.Sleep(faultfs.PollInterval)
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if m.fullCount.Load() > 0 {
			return syscall.ENOSPC
		}
	}
	if !strings.HasSuffix(operation.Path, ".segment") { // appends would outnumber every other operation
		p.reportEvent(eventFileOperation)
	}
	return p.checkAlive()
}

// Write receives one line of the node's log.
func (p *process) Write(data []byte) (int, error) {
	if p.isKilled.Load() {
		return len(data), nil
	}
	m, c := p.machine, p.machine.cluster
	_, line, _ := strings.Cut(string(data), " ") // drops the time
	fmt.Fprintf(c.output, "%s%7.3f %v %s", nodeLogPrefix, c.recorder.Now().Seconds(), m, line)
	for message, name := range countedMessages {
		if strings.Contains(line, `msg="`+message) {
			c.counters.add(name, 1)
			p.reportEvent(eventRecoveryStep)
		}
	}
	if strings.Contains(line, `msg="the replicas differ`) || strings.Contains(line, "differ from those of a majority") {
		c.failf("comparison", "no fault writes wrong data with valid checksums, but %v logged %s", m, line)
	}
	// A repair from peers would otherwise hide a defect in crash recovery.
	if strings.Contains(line, `msg="data is damaged`) {
		if !m.isDamaged.Load() {
			c.failf("damage", "no fault damaged synced data, but %v logged %s", m, line)
		}
		m.recordLoss(nil)
	}
	// Without a leader, a damaged voter starts no repair, and counts toward no quorum.
	if m.isDamaged.Load() && strings.Contains(line, `msg="the data is damaged or incomplete`) {
		m.recordLoss(nil)
	}
	for _, role := range []membership.Role{membership.RoleVoter, membership.RoleFollower} {
		if strings.Contains(line, `gives this node" role=`+role.String()) && m.roleTriggers[role].Load() != nil {
			m.trigger.Store(m.roleTriggers[role].Swap(nil))
		}
	}
	if match := electionPattern.FindStringSubmatch(line); match != nil {
		term, _ := strconv.ParseUint(match[1], 10, 64) // the pattern admits only digits
		c.recordElection(m, term)
		p.checkTermIsSynced(term)
		p.checkLogIsComplete(term)
		p.reportEvent(eventElection)
	}
	return len(data), nil
}

// checkTermIsSynced relies on a verified voter writing its marker after each sync.
// A winner that could forget its term could win it again with another log.
func (p *process) checkTermIsSynced(term uint64) {
	c := p.machine.cluster
	marker, isPresent := c.readMarker(p.markerFS)
	if isPresent && marker.Term < term {
		c.failf("unsynced-vote", "%v won term %d, but has synced only term %d", p.machine, term, marker.Term)
	}
}

// checkLogIsComplete compares the markers of verified voters: the winner of term must hold every entry that
// committed in an earlier term. The history shows a wrong winner only if it goes on to acknowledge a write.
func (p *process) checkLogIsComplete(term uint64) {
	c := p.machine.cluster
	own, isVerified := c.readMarker(p.markerFS)
	if !isVerified {
		return
	}
	lastIndex := max(own.LastIndex, own.Commit)
	for _, m := range exclude(c.listVoters(), p.machine) {
		other, _ := c.readMarker(m.getProcess().markerFS)
		if other.Term < term && other.Commit > lastIndex {
			c.failf("election", "%v won term %d with a log that ends at raft index %d, but %v has committed %d",
				p.machine, term, lastIndex, m, other.Commit)
		}
	}
}

// event is a kind of moment that random timing rarely hits.
type event string

const (
	eventFileOperation event = "file operation"
	eventRecoveryStep  event = "recovery step"
	eventElection      event = "election"
)

// trigger kills the process in which its last event occurs. Several machines may share one.
type trigger struct {
	event          event
	remainingCount atomic.Int64
	fired          chan *machine // receives a machine that needs a restart
}

func (p *process) reportEvent(occurred event) {
	if armed := p.machine.trigger.Load(); armed != nil && armed.event == occurred && armed.remainingCount.Add(-1) == 0 {
		p.machine.kill()
		armed.fired <- p.machine
	}
}
