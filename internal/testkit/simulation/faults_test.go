package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

var faultKinds = []faultKind{
	{name: "kill of a few nodes", run: func(f *fault) { f.kill(f.drawMachines(f.listReplicas(), 3)) }},
	{name: "kill of many nodes", run: func(f *fault) { f.kill(f.shuffle(f.listMachines())[f.random.IntN(4):]) }},
	{name: "relay loss", run: func(f *fault) { f.kill(f.listMachines(membership.RoleRelay)) }},
	{name: "graceful stop", run: (*fault).stopGracefully},
	{name: "pause of all I/O", run: (*fault).pauseIO},
	{name: "power loss of one node", run: func(f *fault) { f.cutPower(f.drawMachines(f.listMachines(), 1)) }},
	{name: "power loss of a minority", run: func(f *fault) { f.cutPower(f.drawMinority()) }},
	{name: "power loss of a site", run: func(f *fault) { f.cutPower(f.drawSite()) }},
	{name: "power loss of a majority", run: func(f *fault) { f.cutPower(exclude(f.listVoters(), f.drawMinority()...)) }},
	{name: "power loss of all nodes", run: func(f *fault) { f.cutPower(f.listMachines()) }},

	{name: "minority partition", run: (*fault).isolateMinority},
	{name: "site partition", run: (*fault).isolateSite},
	{name: "random partition", run: (*fault).partitionRandomly},
	{name: "one-way partition", run: func(f *fault) { f.imposeOneWay(conditions{blockCount: 1}) }},
	{name: "partial partition", run: (*fault).partitionPartially},
	{name: "flapping partition", run: (*fault).flapPartition},
	{name: "slow links", run: (*fault).slowLinks},
	{name: "skewed replication", run: (*fault).skewReplication},
	{name: "broken connections", run: (*fault).breakConnections},
	{name: "roaming", run: (*fault).roam},

	{name: "slow disks", run: func(f *fault) { f.holdDiskFault(f.drawMachines(f.listReplicas(), 7), f.slowDisks) }},
	{name: "hung disks", run: func(f *fault) { f.holdDiskFault(f.drawMachines(f.listReplicas(), 3), stallDisks) }},
	{name: "full disks", run: func(f *fault) { f.holdDiskFault(f.drawMachines(f.listMachines(), 5), fillDisks) }},
	{name: "failed fsync", run: (*fault).failSyncs},
	{name: "lost disk of a read-only node", run: (*fault).loseReadOnlyDisk},

	{name: "churn of voters", run: (*fault).churnVoters},
	{name: "handovers", run: (*fault).moveLeaderRepeatedly},
	{name: "aborted handover", run: (*fault).abortHandover},
	{name: "return of a deposed leader", run: (*fault).reelectDeposedLeader},
	{name: "leader with slow timers", run: (*fault).isolateSlowLeader},
	{name: "crash after an acknowledgement", run: (*fault).crashAfterAcknowledgement},
	{name: "crashes of new leaders", run: (*fault).crashNewLeaders},
	{name: "crashes during recovery", run: (*fault).crashDuringRecovery},
	{name: "crashes during compaction", run: (*fault).crashDuringCompaction},
	{name: "crashes during a snapshot", run: (*fault).crashDuringSnapshot},
	{name: "leader from a snapshot", run: (*fault).electSnapshotReceiver},

	{name: "change of the leaf's prefixes", run: (*fault).changeLeafPrefixes},
	{name: "withdrawal of a grant", run: (*fault).withdrawGrant},
}

// restartAll restarts machines at once or, so that a recovery begins without some, one by one.
func (f *fault) restartAll(machines []*machine) {
	maxGap := drawItem(f.random, time.Millisecond, time.Millisecond, electionTimeout, 4*electionTimeout)
	for _, m := range f.shuffle(machines) {
		f.sleepUpTo(maxGap)
		f.logf("restart of %v", m)
		m.restart()
	}
}

func (f *fault) kill(machines []*machine) {
	f.logf("%v", machines)
	for _, m := range machines {
		m.kill()
	}
	f.holdFault()
	f.restartAll(machines)
}

// cutPower first holds the syncs briefly, so that there are unsynced writes to drop.
func (f *fault) cutPower(machines []*machine) {
	release := stallDisks(machines...)
	f.sleepUpTo(electionTimeout / 2)
	f.logf("power loss of %v", machines)
	for _, m := range machines {
		m.cutPower()
	}
	release()
	f.holdFault()
	f.restartAll(machines)
}

func (f *fault) stopGracefully() {
	const shutdownLimit = 10 * time.Second
	machines := f.drawMachines(f.listMachines(), drawItem(f.random, 1, 3, 11))
	f.logf("%v", machines)
	var stops sync.WaitGroup
	for _, m := range machines {
		stops.Go(func() {
			p := m.reserveRestart()
			defer p.kill()
			p.terminate()
			select {
			case <-p.exited:
				if p.err != nil && f.isAlone && !m.hadFailedSync.Load() {
					f.failf("shutdown", "%v stopped with the error: %v", m, p.err)
				}
			case <-time.After(shutdownLimit):
				f.failf("shutdown", "%v did not stop within %v", m, shutdownLimit)
			}
		})
	}
	stops.Wait()
	f.holdFault()
	f.restartAll(machines)
}

// pauseIO is what the peers of a stopped process see. Its own timers keep running.
func (f *fault) pauseIO() {
	machines := f.drawMachines(f.listReplicas(), 3)
	for _, m := range machines {
		defer f.network.isolate(m.host)()
	}
	f.holdDiskFault(machines, stallDisks)
}

func (f *fault) holdIsolation(group []*host) {
	f.logf("%v", group)
	defer f.network.isolate(group...)()
	f.holdFault()
}

func (f *fault) isolateSite() {
	site := f.drawSite()[0].site
	f.holdIsolation(slices.DeleteFunc(f.network.listHosts(), func(h *host) bool { return h.site != site }))
}

func (f *fault) partitionRandomly() {
	f.holdIsolation(slices.DeleteFunc(f.network.listHosts(), func(*host) bool { return f.drawBool() }))
}

// imposeOneWay changes either what a few replicas send or what they receive.
func (f *fault) imposeOneWay(change conditions) {
	group, isOutbound := f.drawMachines(f.listReplicas(), 3), f.drawBool()
	f.logf("%v (isOutbound %t, delay %v)", group, isOutbound, change.delay)
	senders, receivers := exclude(f.network.listHosts(), getHosts(group...)...), getHosts(group...)
	if isOutbound {
		senders, receivers = receivers, senders
	}
	defer f.network.impose(senders, receivers, change)()
	f.readRepeatedly(group, f.drawFaultDuration())
}

func (f *fault) slowLinks() {
	f.imposeOneWay(conditions{throttleCount: 1, delay: drawDuration(f.random, 2*electionTimeout)})
}

func (f *fault) partitionPartially() {
	left := f.drawMachines(f.listVoters(), 2)
	right := f.drawMachines(exclude(f.listMachines(), left...), 8)
	f.logf("%v from %v", left, right)
	defer f.network.partition(getHosts(left...), getHosts(right...))()
	f.holdFault()
}

func (f *fault) flapPartition() {
	group := getHosts(f.drawMinority()...)
	f.logf("%v", group)
	for range 2 + f.random.IntN(5) {
		heal := f.network.isolate(group...)
		f.sleepUpTo(2 * electionTimeout)
		heal()
		f.sleepUpTo(electionTimeout)
	}
}

func (f *fault) breakConnections() {
	for range 1 + f.random.IntN(6) {
		h := drawItem(f.random, f.getLeader().host, drawItem(f.random, f.network.listHosts()...))
		f.logf("%v", h)
		f.network.applyToHost(h, drawItem(f.random, (*simnet.Network).Reset, (*simnet.Network).BlackHole))
		f.sleepUpTo(electionTimeout)
	}
}

// roam moves nodes and a client silently, and tells the nodes later.
func (f *fault) roam() {
	machines, moved := f.drawMachines(f.listReplicas(), 3), drawItem(f.random, f.clients...)
	f.logf("%v and %v", machines, moved)
	for _, h := range append(getHosts(machines...), moved.host) {
		f.network.roam(h)
	}
	f.holdFault()
	for _, m := range machines {
		m.announceAddress()
	}
}

func addDiskFault(machines []*machine, amount int64, getSum func(*machine) *atomic.Int64) (heal func()) {
	add := func(amount int64) {
		for _, m := range machines {
			getSum(m).Add(amount)
		}
	}
	add(amount)
	return func() { add(-amount) }
}

func stallDisks(machines ...*machine) (heal func()) {
	return addDiskFault(machines, 1, func(m *machine) *atomic.Int64 { return &m.stallCount })
}

func fillDisks(machines ...*machine) (heal func()) {
	return addDiskFault(machines, 1, func(m *machine) *atomic.Int64 { return &m.fullCount })
}

func (f *fault) slowDisks(machines ...*machine) (heal func()) {
	delay := drawDuration(f.random, drawItem(f.random, electionTimeout/3, electionTimeout))
	f.logf("syncs of %v take %v longer", machines, delay)
	return addDiskFault(machines, int64(delay), getExtraSyncDelay)
}

func getExtraSyncDelay(m *machine) *atomic.Int64 { return &m.extraSyncDelay }

func getFixedSyncDelay(m *machine) *atomic.Int64 { return &m.fixedSyncDelay }

func (f *fault) holdDiskFault(machines []*machine, inject func(...*machine) (heal func())) {
	f.logf("%v", machines)
	defer inject(machines...)()
	f.holdFault()
}

// failSyncs may cut the power afterwards, which drops the pages that the failure left in the cache.
func (f *fault) failSyncs() {
	machines := f.drawMachines(f.listReplicas(), 7)
	f.logf("%v", machines)
	for _, m := range machines {
		m.hadFailedSync.Store(true)
		require.NoError(f.t, m.getDisk().FailNextSync())
	}
	if f.holdFault(); f.drawBool() {
		f.cutPower(machines)
	}
}
