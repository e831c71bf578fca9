package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// The faults in this file are sequences that independent random faults rarely form.
// Other faults may overlap them, so no step relies on the success of the one before.

// isolateFromNodes leaves the clients connected to both sides.
func (f *fault) isolateFromNodes(group ...*machine) (heal func()) {
	f.logf("isolation of %v from the other nodes", group)
	return f.network.partition(getHosts(group...), getHosts(exclude(f.listMachines(), group...)...))
}

// moveLeader tries for timeout to make target the leader.
func (f *fault) moveLeader(target *machine, timeout time.Duration) {
	err := retryUntil(timeout, func(ctx context.Context) error { return f.admin.MoveLeader(ctx, target.name) })
	f.logf("handover to %v returned %v", target, err)
}

// waitForSuccessor returns once another voter has won an election, or after a timeout.
func (f *fault) waitForSuccessor(leader *machine) {
	for deadline := time.Now().Add(4 * electionTimeout); f.getLeader() == leader && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
}

// startBurst sends writes at short intervals, so that every stage of the leader's pipeline holds some.
func (f *fault) startBurst(leader *machine, writeCount int, duration time.Duration) {
	for range writeCount {
		f.startOnNode(leader, f.newInsert(), drawDuration(f.random, duration))
	}
}

// readRepeatedly reads from machines for duration, far more often than the workload does.
func (f *fault) readRepeatedly(machines []*machine, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); f.sleepUpTo(pollInterval) {
		f.startOnNode(drawItem(f.random, machines...), drawRead(f.random), 0)
	}
}

// crashAfterAcknowledgement ends the leader before most voters know that its last write is committed.
func (f *fault) crashAfterAcknowledgement() {
	leader, others := f.drawRoles()
	defer f.network.impose(getHosts(leader), getHosts(others...), conditions{delay: 2 * localRoundTrip})()
	f.executeOnNode(leader, f.newPut(registerKeys[0]), time.Second)
	f.logf("power loss of %v", leader)
	leader.cutPower()
	defer leader.restart()
	for _, m := range others {
		f.startOnNode(m, newRead(history.Read, registerKeys[0]), 0)
	}
	f.readRepeatedly(others, 2*electionTimeout)
}

// isolateMinority checks P4, and that the majority continues.
func (f *fault) isolateMinority() {
	const refusalLimit, failoverLimit = time.Second, 2 * time.Second
	inside := drawItem(f.random, f.clients...)
	minority := f.drawMinority()
	group, hostCount := append(getHosts(minority...), inside.host), len(f.network.listHosts())
	f.logf("%v", group)
	defer f.network.isolate(group...)()
	for attempt := range 2 {
		start := time.Now()
		result := f.execute(inside, f.newInsert(), 2*refusalLimit)
		// A voter that was added meanwhile is on both sides, and removals can make the group a majority.
		remaining := slices.DeleteFunc(f.listVoters(), func(m *machine) bool { return m.isLeaving.Load() })
		isStillMinority := len(f.network.listHosts()) == hostCount && len(minority) <= len(remaining)/2
		if result.Err == nil && isStillMinority {
			f.failf("minority", "%v acknowledged a write at log index %d", group, result.LogIndex)
		} else if f.isAlone && time.Since(start) > refusalLimit {
			f.failf("minority", "write %d to %v failed after %v, expected at most %v: %v", attempt+1, group, time.Since(start), refusalLimit, result.Err)
		}
	}
	if result := f.execute(f.admin, f.newInsert(), failoverLimit); f.isAlone && result.Err != nil {
		f.failf("progress", "the majority acknowledged no write within %v: %v", failoverLimit, result.Err)
	}
}

// churnVoters overlaps many short outages, so that elections and catch-ups are interrupted in turn.
func (f *fault) churnVoters() {
	var outages sync.WaitGroup
	defer outages.Wait()
	for range 8 + f.random.IntN(12) {
		m, duration := f.shuffle(f.listVoters())[0], drawDuration(f.random, 3*electionTimeout)
		cause, heal := drawItem(f.random, "kill", "power loss", "isolation", "isolation"), m.restart
		f.logf("%s of %v for %v", cause, m, duration)
		switch cause {
		case "kill":
			m.kill()
		case "power loss":
			m.cutPower()
		default:
			heal = f.network.isolate(m.host)
			f.startBurst(m, f.random.IntN(12), electionTimeout/3)
		}
		outages.Go(func() {
			time.Sleep(duration)
			heal()
		})
		f.sleepUpTo(2 * electionTimeout)
	}
}

func (f *fault) moveLeaderRepeatedly() {
	for range 1 + f.random.IntN(4) {
		_, others := f.drawRoles()
		heal := f.slowDisks(others[:f.random.IntN(2)]...)
		f.moveLeader(others[0], time.Second)
		heal()
		f.sleepUpTo(electionTimeout)
	}
}

// abortHandover makes the leader drop proposals and then continue in the same term.
func (f *fault) abortHandover() {
	const burstDuration = 8 * time.Millisecond
	leader, others := f.drawRoles()
	f.startBurst(leader, 30, burstDuration)
	time.Sleep(burstDuration / 2)
	defer f.network.block(f.network.listHosts(), getHosts(others[0]))()
	f.moveLeader(others[0], 4*electionTimeout)
}

// reelectDeposedLeader lets a leader lose uncommitted entries and lead again without a
// restart. The network holds one voter's acknowledgements of those entries until then.
func (f *fault) reelectDeposedLeader() {
	const burstDuration = 60 * time.Millisecond
	leader, others := f.drawRoles()
	delayed, rest := getHosts(others[0]), getHosts(exclude(f.listMachines(), leader, others[0])...)
	f.logf("%v replicates only to %v, whose replies are held", leader, delayed)
	healLeader, releaseReplies := f.network.partition(getHosts(leader), rest), f.network.block(delayed, getHosts(leader))
	if len(others) > 2 { // otherwise the election needs that voter
		defer f.network.partition(delayed, rest)()
	}
	f.startBurst(leader, 1+f.random.IntN(10), burstDuration)
	time.Sleep(burstDuration)
	healAppends := f.network.block(getHosts(leader), delayed)
	f.waitForSuccessor(leader)
	f.sleepUpTo(electionTimeout / 2)
	healLeader()
	f.moveLeader(leader, 2*time.Second)
	f.startBurst(leader, f.random.IntN(20), burstDuration) // new entries take the indexes of the lost ones
	f.sleepUpTo(electionTimeout / 2)
	releaseReplies()
	f.sleepUpTo(electionTimeout / 2)
	healAppends()
}

// isolateSlowLeader has the effect of a paused leader: it still believes that it
// leads while its successor acknowledges writes.
func (f *fault) isolateSlowLeader() {
	const slowdown = 5 // its heartbeats still arrive within the others' election timeout
	_, others := f.drawRoles()
	slow := others[0]
	restartWithTimeout := func(timeout time.Duration) {
		f.logf("restart of %v with an election timeout of %v", slow, timeout)
		slow.kill()
		slow.editConfig(func(config *node.Config) { config.ElectionTimeout.Duration = timeout })
		f.sleepUpTo(time.Millisecond)
		slow.restart()
	}
	restartWithTimeout(slowdown * electionTimeout)
	defer restartWithTimeout(electionTimeout)
	f.moveLeader(slow, 3*time.Second)
	f.sleepUpTo(electionTimeout)
	heal := f.isolateFromNodes(slow)
	f.waitForSuccessor(slow)
	f.readRepeatedly([]*machine{slow}, drawDuration(f.random, slowdown*electionTimeout))
	heal()
	f.sleepUpTo(electionTimeout)
}

// crashOnEvent kills the one of machines in which a random one of the next maxCount
// events occurs, possibly cuts its power, and restarts it.
func (f *fault) crashOnEvent(machines []*machine, awaited event, maxCount int64) {
	armed, number := &trigger{event: awaited, fired: make(chan *machine, 1)}, 1+f.random.Int64N(maxCount)
	armed.remainingCount.Store(number)
	for _, m := range machines {
		m.trigger.Store(armed)
	}
	timer := time.AfterFunc(5*electionTimeout, func() {
		if armed.remainingCount.Swap(0) > 0 {
			close(armed.fired)
		}
	})
	defer timer.Stop()
	losesPower, downtime := f.drawBool(), drawDuration(f.random, drawItem(f.random, 10*time.Millisecond, electionTimeout))
	m, hasFired := <-armed.fired
	if !hasFired {
		return
	}
	defer m.restart()
	f.logf("%v crashed at %s %d (losesPower %t)", m, awaited, number, losesPower)
	f.counters.add(fmt.Sprint("crashes at a chosen ", awaited), 1)
	if losesPower {
		m.cutPower()
		defer m.restart()
	}
	time.Sleep(downtime)
}

func (f *fault) crashNewLeaders() {
	defer f.slowDisks(f.drawMinority()...)()
	heal := f.isolateFromNodes(f.getLeader())
	for range 1 + f.random.IntN(4) {
		f.crashOnEvent(f.listVoters(), eventElection, 1)
		heal()
	}
}

func (f *fault) crashDuringRecovery() {
	f.cutPower(exclude(f.listReplicas(), f.drawMinority()[1:]...))
	for range 1 + f.random.IntN(4) {
		f.crashOnEvent(f.listVoters(), drawItem(f.random, eventRecoveryStep, eventElection, eventFileOperation), 2)
	}
}

// overwriteLog writes enough that a node that is down meanwhile needs a snapshot.
func (f *fault) overwriteLog(random *rand.Rand) {
	const compactionDelay = 600 * time.Millisecond
	f.writeFiller(random, "filler/%d", int(f.settings.RetentionBytes)*3/2)
	time.Sleep(compactionDelay)
}

func (f *fault) crashDuringCompaction() {
	var writer sync.WaitGroup
	defer writer.Wait()
	random := forkRandom(f.random)
	writer.Go(func() { f.overwriteLog(random) })
	for range 3 {
		f.crashOnEvent(f.drawMachines(f.listReplicas(), 3), eventFileOperation, 30)
	}
}

func (f *fault) crashDuringSnapshot() {
	m := drawItem(f.random, f.listReplicas()...)
	f.logf("%v misses a compaction", m)
	m.cutPower()
	f.overwriteLog(f.random)
	if f.random.IntN(3) == 0 { // a second chunk lets the transfer resume, and gives it a log tail
		f.writeFiller(f.random, staticKeyFormat, twoChunkBytes)
	}
	defer f.network.impose(f.network.listHosts(), getHosts(m), conditions{throttleCount: 1})()
	m.restart()
	for range f.random.IntN(4) {
		f.crashOnEvent([]*machine{m}, eventFileOperation, 60)
	}
	f.sleepUpTo(2 * time.Second)
}

// electSnapshotReceiver makes a client retry a write at a leader that knows its outcome only from a snapshot.
func (f *fault) electSnapshotReceiver() {
	_, others := f.drawRoles()
	receiver, config := others[0], f.clientConfig
	config.RetryTimeout = client.Duration{Duration: progressTimeout}
	writer := f.openClient(fmt.Sprint("writer-", f.random.Uint32()), receiver.site, config)
	defer writer.Close()
	f.logf("%v misses a compaction", receiver)
	receiver.cutPower()
	f.execute(writer, f.newInsert(), time.Second) // opens the session
	healReplies := f.network.block(f.network.listHosts(), []*host{writer.host})
	var write sync.WaitGroup
	write.Go(func() { f.execute(writer, f.newInsert(), progressTimeout) })
	f.overwriteLog(f.random)
	receiver.restart()
	f.moveLeader(receiver, 3*time.Second)
	f.network.applyToHost(writer.host, (*simnet.Network).Reset)
	healReplies()
	write.Wait()
	f.sleepUpTo(time.Second)
}
