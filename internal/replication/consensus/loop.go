package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// loop drives the machine, and is its core.Host. A step runs on the goroutine that has an event, because waking
// another takes longer than the step. The loop's own goroutine takes the ticks, and the events that met a running step.
type loop struct {
	*Node
	mutex *syncutil.CombiningMutex // guards the rest; its holder never waits for a disk or a socket

	machine    *core.Machine
	workers    *workers // nil until the first job, and during a copy
	cancelCopy context.CancelFunc
	spacing    readSpacing
	scratch    []byte
	output     stepOutput
}

// stepOutput is the work that a step leaves until it has released the mutex.
type stepOutput struct {
	outbox    transport.Outbox
	followUps []func()
}

var stepOutputPool = sync.Pool{New: func() any { return new(stepOutput) }}

// startMachine sets n.loop. The caller then runs it.
func (n *Node) startMachine(config *core.Config, loaded *core.Loaded) {
	l := &loop{Node: n, mutex: syncutil.NewCombiningMutex(), spacing: newReadSpacing(), scratch: make([]byte, 0, 256)}
	n.loop = l
	l.mutex.Lock()
	l.machine = core.New(config, l, loaded)
	l.unlock()
}

func (l *loop) run() {
	defer l.stop()
	ticker := time.NewTicker(l.config.getTickInterval())
	defer ticker.Stop()
	for l.ctx.Err() == nil {
		var handleEvent func()
		select {
		case <-l.mutex.Pending():
		case <-l.spacing.timer.C:
			handleEvent = func() { l.spacing.isTimerSet = false }
		case <-ticker.C:
			handleEvent = l.handleTick
		case request := <-l.handovers:
			handleEvent = func() { l.startHandover(request) }
		case request := <-l.declarations:
			handleEvent = func() { request.result <- l.machine.DeclareLost(request.names) }
		case loaded := <-l.copied:
			handleEvent = func() { l.machine.FinishCopy(loaded) }
		case <-l.ctx.Done():
			return
		}
		l.mutex.Lock()
		l.handleQueuedEvents() // first: a tick may start a handover, which would refuse the proposals
		if handleEvent != nil {
			handleEvent()
		}
		l.finishStep()
	}
}

// step handles the event that the caller has queued, or leaves it to the loop's goroutine. It never waits.
func (l *loop) step() {
	if !l.mutex.TryLock() {
		return
	}
	if l.ctx.Err() != nil {
		l.unlock() // the machine may have stopped
		return
	}
	l.handleQueuedEvents()
	l.finishStep()
}

func (l *loop) handleQueuedEvents() {
	for range len(l.inbox) {
		l.handleEnvelope(<-l.inbox)
	}
	l.acceptProposals()
	// Each call of the machine can start a copy, which discards the workers and their results.
	if l.workers != nil && len(l.workers.written) > 0 {
		l.machine.FinishWrites(<-l.workers.written)
	}
	if l.workers != nil && len(l.workers.applied) > 0 {
		result := <-l.workers.applied
		l.machine.FinishApplies(result.jobs, result.applied)
	}
}

// finishStep releases the mutex.
func (l *loop) finishStep() {
	l.machine.Flush()
	if l.startReadRound() {
		l.machine.Flush()
	}
	l.commits.publishEntry(l.machine.GetCommitted())
	l.unlock()
}

// unlock releases the mutex, and then performs the output of the step.
func (l *loop) unlock() {
	output := stepOutputPool.Get().(*stepOutput)
	*output, l.output = l.output, *output
	l.mutex.Unlock()

	output.outbox.Flush()
	for _, followUp := range output.followUps {
		followUp()
	}
	clear(output.followUps)
	output.followUps = output.followUps[:0]
	stepOutputPool.Put(output)
}

func (l *loop) handleTick() {
	select {
	case <-l.config.Store.Failed():
		l.fail(l.config.Store.Err())
	case <-l.config.Log.Failed():
		l.fail(l.config.Log.Err())
	default:
	}
	l.machine.SetReadBlocked(l.readProgress.checkBlocked())
	l.machine.Tick()
}

func (l *loop) handleEnvelope(received envelope) {
	if received.heldBytes > 0 {
		l.inboxBytes.Release(received.heldBytes)
	}
	l.machine.Receive(received.sender, received.senderBootID, received.message)
	if len(received.message.Entries) > 0 {
		l.unwrittenBytes.Add(-received.heldBytes) // QueueWrite has counted the entries that Raft accepted
	}
}

func (l *loop) acceptProposals() {
	if proposals, _ := l.proposals.takeAll(); len(proposals) > 0 {
		l.machine.Propose(proposals)
	}
}

// stop answers every waiter and tells the other goroutines to finish.
func (l *loop) stop() {
	l.mutex.Lock()
	defer l.unlock()
	l.spacing.timer.Stop()
	last := l.GetStatus()
	l.status.Store(&Status{
		State: StateStopped, Term: last.Term, CommitIndex: last.CommitIndex,
		CompletedMembersVersion: last.CompletedMembersVersion,
	})
	l.proposals.close()
	l.machine.Stop(ErrStopped)
	l.acceptProposals() // refuses them
	if l.workers != nil {
		l.workers.stop()
	}
}

func (l *loop) getWorkers() *workers {
	if l.workers == nil {
		l.workers = startWorkers(l.Node)
	}
	return l.workers
}

// The methods below, and those of copy.go and leadership.go, implement core.Host.

func (l *loop) QueueWrite(job core.WriteJob) {
	if l.getWorkers().writes.push(job) {
		l.unwrittenBytes.Add(job.CountEntryBytes())
	}
}

func (l *loop) QueueApply(job core.ApplyJob) { l.getWorkers().applies.push(job) }
func (l *loop) PublishStatus(status *Status) { l.status.Store(status) }
func (l *loop) CountEvent(event core.Event)  { l.metrics.countEvent(event) }
func (l *loop) Fail(err error)               { l.fail(err) }

func (l *loop) OpenLink(key identity.Key) core.Link {
	ctx, cancel := context.WithCancel(l.ctx)
	k := &link{config: &l.config, key: key, scratch: l.scratch, outbox: &l.output.outbox, ready: newSignal(), stop: cancel}
	l.goroutines.Go(func() { k.run(ctx) })
	return k
}
