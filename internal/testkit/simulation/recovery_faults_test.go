package simulation

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// recoveryFaultKinds take data from voters, change the voters, or outlast the other faults.
var recoveryFaultKinds = []faultKind{
	{name: "empty disks of voters", run: func(f *fault) { f.loseVoterDisks(emptyDisk) }},
	{name: "old disks of voters", run: func(f *fault) { f.loseVoterDisks(oldDisk) }},
	{name: "moves of voters between machines", run: func(f *fault) { f.loseVoterDisks(earlierMachine) }},
	{name: "redelivered permits", run: func(f *fault) { f.loseVoterDisks(permitDisk) }},
	{name: "damaged disk", run: (*fault).damageDisk},
	{name: "reboots during a repair", run: (*fault).rebootDuringRepair},
	{name: "lost disks in a bare quorum", run: (*fault).loseDisksInBareQuorum},
	{name: "addition of a voter", run: func(f *fault) { f.changeVoters(true, false) }},
	{name: "removal of a voter", run: func(f *fault) { f.changeVoters(false, true) }},
	{name: "replacement of a voter", run: func(f *fault) { f.changeVoters(true, true) }},
	{name: "voter change that a minority misses", run: (*fault).hideVoterChange},
	{name: "lasting outage of a minority", run: func(f *fault) { f.startOutage(f.drawMinority()) }},
	{name: "lasting outage after a power loss", run: (*fault).startOutageAfterPowerLoss},
}

// lossKind is the state in which a node returns.
type lossKind string

const (
	emptyDisk      lossKind = "an empty disk"
	permitDisk     lossKind = "an empty disk and its permit"
	oldDisk        lossKind = "an old disk"
	earlierMachine lossKind = "the disk and the marker of its earlier machine"
)

// loseDisk must be called between a kill and its restart. A nil markerFS keeps the marker.
func (m *machine) loseDisk(content, markerFS vfs.FS) {
	m.recordLoss(m.copyDisk())
	m.replaceDisk(content, true)
	if markerFS == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markerFS = markerFS
	m.loss.marker, _ = m.cluster.readMarker(markerFS)
	m.loss.pinsMarker = false
}

// loseDiskDetectably installs an old disk with a marker that exposes it, or an empty disk if there is no marker.
func (m *machine) loseDiskDetectably(image vfs.FS) {
	if !m.getState().hasMarker {
		image = vfs.NewMem()
	}
	m.loseDisk(image, nil)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.loss.pinsMarker = true
}

// redeliverPermit is a repeated deployment of a founder's directory.
func (m *machine) redeliverPermit() {
	config, _ := m.editConfig(func(*node.Config) {})
	require.NoError(m.cluster.t, os.WriteFile(config.PermitFile, m.permit, 0o600))
}

// moveToNewMachine gives m another disk and no marker. The machine that it leaves keeps both, and moveBack returns
// to them. Each must be called between a kill and its restart.
func (m *machine) moveToNewMachine(copiesDisk bool) (moveBack func()) {
	leftDisk := m.copyDisk()
	m.mutex.Lock()
	leftMarkerFS := m.markerFS
	m.mutex.Unlock()
	if copiesDisk && !m.getState().isLost {
		m.replaceDisk(m.copyDisk(), false)
	} else {
		m.loseDisk(vfs.NewMem(), vfs.NewMem())
	}
	return func() { m.loseDisk(leftDisk, leftMarkerFS) }
}

// editWhileStopped kills m, calls edit and restarts m.
func (f *fault) editWhileStopped(m *machine, edit func()) {
	m.kill()
	f.sleepUpTo(electionTimeout)
	edit()
	m.restart()
}

// prepareDiskLoss returns a function that takes from m at least what it writes in between.
// If the episode's undetected old disk belongs to another voter, the loss is one that m detects.
func (f *fault) prepareDiskLoss(m *machine, kind lossKind) (loseDisk func()) {
	var markerFS vfs.FS
	if f.drawBool() {
		markerFS = vfs.NewMem()
	}
	var image vfs.FS
	var moveBack func()
	switch kind {
	case oldDisk:
		f.logf("copy of the disk of %v", m)
		image = m.copyDisk()
	case earlierMachine:
		copiesDisk := f.drawBool()
		f.logf("%v moves to a new machine (copiesDisk %t)", m, copiesDisk)
		f.editWhileStopped(m, func() { moveBack = m.moveToNewMachine(copiesDisk) })
	}
	return func() {
		f.editWhileStopped(m, func() {
			switch {
			case kind == oldDisk && f.claimOldDisk(m):
				f.logf("%v returns with %s (keepsMarker %t)", m, kind, markerFS == nil)
				m.loseDisk(image, markerFS)
			case kind == oldDisk:
				f.logf("%v returns with %s that it detects", m, kind)
				m.loseDiskDetectably(image)
			case kind == earlierMachine && f.claimOldDisk(m):
				f.logf("%v returns with %s", m, kind)
				moveBack()
			case kind == permitDisk && m.permit != nil && f.claimOldDisk(m):
				f.logf("%v returns with %s", m, kind)
				m.loseDisk(vfs.NewMem(), markerFS)
				m.redeliverPermit()
			default:
				f.logf("%v returns with %s (keepsMarker %t)", m, emptyDisk, markerFS == nil)
				m.loseDisk(vfs.NewMem(), markerFS)
			}
		})
		f.counters.add("lost disks", 1)
	}
}

func (f *fault) drawLossKind() lossKind {
	return drawItem(f.random, emptyDisk, permitDisk, oldDisk, oldDisk, earlierMachine, earlierMachine)
}

// prepareDiskLosses is prepareDiskLoss for each of machines.
func (f *fault) prepareDiskLosses(machines []*machine, drawKind func() lossKind) (loseDisks func()) {
	var losses []func()
	for _, m := range machines {
		losses = append(losses, f.prepareDiskLoss(m, drawKind()))
	}
	return func() {
		for _, loseDisk := range losses {
			loseDisk()
		}
	}
}

// loseVoterDisks affects up to all voters, which is far more than the cluster survives by itself.
func (f *fault) loseVoterDisks(kind lossKind) {
	voters := f.listVoters()
	affected := f.drawMachines(voters, drawItem(f.random, 1, 2, 3, len(voters)))
	loseDisks := f.prepareDiskLosses(affected, func() lossKind { return kind })
	f.holdFault()
	loseDisks()
}

// loseReadOnlyDisk keeps the node offline at first, so that only its own checks stop it from answering.
func (f *fault) loseReadOnlyDisk() {
	m := drawItem(f.random, exclude(f.listMachines(), f.listVoters()...)...)
	loseDisk := f.prepareDiskLoss(m, drawItem(f.random, emptyDisk, oldDisk, oldDisk))
	f.sleepUpTo(2 * time.Second)
	defer f.network.isolate(m.host)()
	loseDisk()
	f.holdFault()
}

// rebootDuringRepair leaves partial copies on the disks of lost voters.
func (f *fault) rebootDuringRepair() {
	lost := f.drawMinority()
	defer f.network.impose(f.network.listHosts(), getHosts(lost...), conditions{throttleCount: 1})()
	f.prepareDiskLosses(lost, func() lossKind { return drawItem(f.random, emptyDisk, oldDisk) })()
	for range 1 + f.random.IntN(4) {
		f.crashOnEvent(lost, eventFileOperation, 40)
	}
	f.cutPower(f.drawMachines(f.listVoters(), 7))
}

// loseDisksInBareQuorum commits writes on a bare quorum, of which some voters then lose them.
// Those and the voters that never had the writes are a majority, and must elect nobody.
func (f *fault) loseDisksInBareQuorum() {
	_, others := f.drawRoles()
	lagging := others[:f.getMinorityCount()]
	quorum := f.shuffle(exclude(f.listVoters(), lagging...))
	lostCount := 1 + f.random.IntN(min(2, len(quorum)-1))
	lost, witness, rest := quorum[:lostCount], quorum[lostCount], quorum[lostCount+1:]
	loseDisks := f.prepareDiskLosses(lost, f.drawLossKind)
	f.sleepUpTo(2 * time.Second)
	healLagging := f.isolateFromNodes(lagging...)
	f.sleepUpTo(2 * time.Second)
	healWitness, healRest := f.isolateFromNodes(witness), f.isolateFromNodes(rest...)
	defer healRest()
	defer healWitness()
	loseDisks()
	f.dropInFlight(lagging...)
	healLagging()
	time.Sleep(4 * electionTimeout)
	if f.drawBool() { // they have copied what the lagging voters have
		cutPowerOf(lost...)
		f.sleepUpTo(electionTimeout)
		restartMachines(lost...)
	}
	f.holdThroughRecoveryWait()
	if f.drawBool() {
		f.logf("%v returns with the writes", witness)
		healWitness()
		f.holdFault()
	}
}

// holdThroughRecoveryWait usually outlasts the 3 s for which a recovery quorum waits for absent voters.
func (f *fault) holdThroughRecoveryWait() {
	time.Sleep(drawItem(f.random, time.Second, 4*time.Second, 4*time.Second, 7*time.Second))
}

// hideVoterChange lets voters that missed a change take the place of others, which fail or lose their disks.
func (f *fault) hideVoterChange() {
	const maxHiddenDuration = 5 * time.Second // the change may need the lagging voters
	lagging := f.drawMinority()
	f.logf("%v miss a voter change", lagging)
	killMachines(lagging...)
	restartLagging := sync.OnceFunc(func() { restartMachines(lagging...) })
	defer time.AfterFunc(maxHiddenDuration, restartLagging).Stop()
	defer restartLagging()
	victim := f.shuffle(exclude(f.listVoters(), lagging...))[0]
	loseDisk := f.prepareDiskLoss(victim, drawItem(f.random, emptyDisk, oldDisk))
	f.changeVoters(f.drawBool(), true, append(lagging, victim)...)
	f.sleepUpTo(time.Second)
	informed := f.shuffle(exclude(f.listVoters(), lagging...))
	if f.drawBool() {
		f.startOutage(informed[:min(f.getMinorityCount(), len(informed))])
		return
	}
	defer f.isolateFromNodes(exclude(informed, victim)...)()
	loseDisk()
	restartLagging()
	f.holdThroughRecoveryWait()
}

// startOutageAfterPowerLoss makes unverified voters recover while one, possibly with the longest log, cannot take part.
func (f *fault) startOutageAfterPowerLoss() {
	voters := f.shuffle(f.listVoters())
	f.logf("power loss of %v", voters)
	for _, m := range voters {
		m.cutPower()
	}
	f.sleepUpTo(electionTimeout)
	voters[0].restart()
	f.sleepUpTo(time.Second)
	f.startOutage(voters[:1])
	f.restartAll(voters[1:])
}

// damageDisk changes one byte of a file of the replica. Damage at the end of a log resembles an old disk.
func (f *fault) damageDisk() {
	const scrubDelay = 2 * time.Second // covers the first scrub after a start
	m := f.shuffle(f.listReplicas())[0]
	f.editWhileStopped(m, func() {
		content := m.getDisk().Unwrap()
		directory := content.PathJoin(diskRoot, "data", "replica", drawItem(f.random, "log", "state"))
		names, _ := content.List(directory) // another fault may have emptied the disk
		if len(names) > 0 && f.claimOldDisk(m) {
			slices.Sort(names)
			m.saveUndamagedDisk()
			m.isDamaged.Store(true)
			f.flipByte(m, content, content.PathJoin(directory, drawItem(f.random, names...)))
		}
	})
	f.readRepeatedly([]*machine{m}, scrubDelay)
}

func (f *fault) flipByte(m *machine, content vfs.FS, path string) {
	data, err := disk.ReadFile(content, path)
	require.NoError(f.t, err)
	if data = bytes.TrimRight(data, "\x00"); len(data) == 0 { // a segment ends with unused zeros
		return
	}
	offset := f.random.IntN(len(data))
	f.logf("offset %d of %d in %s on %v", offset, len(data), path, m)
	file, err := content.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
	require.NoError(f.t, err)
}
