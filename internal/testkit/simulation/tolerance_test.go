package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// This file is the oracle for the conditions of docs/consensus.md. It uses only the injected faults and the markers.
//
// Safety needs at most one undetected old disk in a quorum, so an episode gives such disks to one voter. It
// limits no other fault. Liveness needs a quorum of intact voters. While none exists, an operator intervenes.

// operatorDelay leaves time for an election by voters that must not hold one.
const operatorDelay = 10 * time.Second

// tolerance is the part of the safety condition that an episode has used.
type tolerance struct {
	// oldVoter is the one voter that may have an undetected old disk.
	oldVoter *machine
}

// dataLoss lasts from the loss of a voter's data until that voter writes a marker.
type dataLoss struct {
	marker wal.Marker // the one that it had when the loss began, or the zero value
	// intactDisk is the disk before the loss. It is nil for damage and for a new voter.
	intactDisk vfs.FS
	isJoining  bool
	// pinsMarker keeps the marker through a power loss, so that an old disk is always detected.
	pinsMarker bool
}

type voterState struct{ isLost, isJoining, hasMarker bool }

func (c *cluster) readMarker(markerFS vfs.FS) (marker wal.Marker, isPresent bool) {
	file, err := wal.OpenMarker(markerFS, markerPath)
	if !assert.NoError(c.t, err) {
		return marker, false
	}
	defer file.Close()
	return file.Read()
}

// updateLossLocked must precede each replacement of m.markerFS.
func (m *machine) updateLossLocked() {
	if m.loss == nil {
		return
	}
	marker, isPresent := m.cluster.readMarker(m.markerFS)
	if isPresent && marker != m.loss.marker {
		m.loss = nil
	}
}

// recordLoss keeps the intact disk of an earlier loss that still lasts.
func (m *machine) recordLoss(intactDisk vfs.FS) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordLossLocked(intactDisk)
}

func (m *machine) recordLossLocked(intactDisk vfs.FS) {
	m.updateLossLocked()
	if m.loss == nil {
		m.loss = &dataLoss{intactDisk: intactDisk}
	}
	m.loss.marker, _ = m.cluster.readMarker(m.markerFS)
}

func (m *machine) markAsJoining() {
	m.isChanging.Store(true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.loss = &dataLoss{isJoining: true}
}

func (m *machine) getState() voterState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateLossLocked()
	if m.loss != nil {
		return voterState{isLost: true, isJoining: m.loss.isJoining}
	}
	_, isPresent := m.cluster.readMarker(m.markerFS)
	return voterState{hasMarker: isPresent && !m.isPowerLost}
}

// saveUndamagedDisk precedes damage to the disk of m. It keeps the copy from before an earlier damage.
func (m *machine) saveUndamagedDisk() {
	content := m.copyDisk()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.undamagedDisk == nil {
		m.undamagedDisk = content
	}
}

// claimOldDisk reports whether m may have undetected old disks for the rest of the episode. While another voter
// is damaged it may not: that one can become lost at any time, and no remedy would then be safe.
func (c *cluster) claimOldDisk(m *machine) bool {
	if m.member.Role != membership.RoleVoter {
		return true
	}
	isOtherDamaged := slices.ContainsFunc(exclude(c.listVoters(), m), func(other *machine) bool {
		return other.isDamaged.Load()
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tolerance.oldVoter == nil && !isOtherDamaged {
		c.tolerance.oldVoter = m
	}
	return c.tolerance.oldVoter == m
}

func (c *cluster) getOldVoter() *machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tolerance.oldVoter
}

// resetTolerance is called once every voter is verified and current.
func (c *cluster) resetTolerance() {
	for _, m := range c.listVoters() {
		m.isChanging.Store(false)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tolerance = tolerance{}
}

// listVoterLists returns every voter list that may be in effect on some node.
func (c *cluster) listVoterLists() [][]*machine {
	voters := slices.DeleteFunc(c.listVoters(), func(m *machine) bool { return m.getState().isJoining })
	lists := [][]*machine{voters}
	for _, m := range voters {
		if m.isChanging.Load() {
			for _, list := range lists {
				lists = append(lists, exclude(list, m))
			}
		}
	}
	return lists
}

// checkProgressIsPromised returns nil if the voters outside absent must commit a write once they are connected, and
// absent is declared lost. In each list they need a verified majority, or one more than a majority that are not lost.
func (c *cluster) checkProgressIsPromised(absent ...*machine) error {
	oldVoter := c.getOldVoter()
	for _, list := range c.listVoterLists() {
		var intact, verified []*machine
		for _, m := range exclude(list, absent...) {
			state := m.getState()
			if !state.isLost {
				intact = append(intact, m)
			}
			if state.hasMarker && m != oldVoter { // its marker may be outdated
				verified = append(verified, m)
			}
		}
		majority := len(list)/2 + 1
		if len(verified) < majority && len(intact) < min(majority+1, len(list)) {
			return fmt.Errorf("of %v, only %v are intact and %v are verified", list, intact, verified)
		}
	}
	return nil
}

// needsDeclaration reports whether some list has no verified majority outside absent. Otherwise writes must resume
// with no declaration.
func (c *cluster) needsDeclaration(absent ...*machine) bool {
	oldVoter := c.getOldVoter()
	return slices.ContainsFunc(c.listVoterLists(), func(list []*machine) bool {
		verified := slices.DeleteFunc(exclude(list, absent...), func(m *machine) bool {
			return !m.getState().hasMarker || m == oldVoter
		})
		return len(verified) < len(list)/2+1
	})
}

func (c *cluster) waitForPromisedQuorum() bool {
	return c.waitUntil("quorum after the operator's remedies", progressTimeout, func(context.Context) error {
		return c.checkProgressIsPromised()
	})
}

// startOperator applies a remedy whenever no progress has been promised for operatorDelay.
func (c *cluster) startOperator() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	random := c.newRandom()
	var operator sync.WaitGroup
	operator.Go(func() {
		deadline := time.Now().Add(operatorDelay)
		for syncutil.Sleep(ctx, drawDuration(random, electionTimeout)) == nil {
			err := c.checkProgressIsPromised()
			if err != nil && time.Now().Before(deadline) {
				continue
			}
			if err != nil {
				c.logf("  operator: %v", err)
				c.applyRemedy()
			}
			deadline = time.Now().Add(operatorDelay)
		}
	})
	return func() {
		cancel()
		operator.Wait()
	}
}

// applyRemedy gives the lost voters their intact disks back. That lets the run check that no write
// was lost or forked while the faults exceeded what the cluster survives by itself.
func (c *cluster) applyRemedy() {
	for _, m := range c.listVoters() {
		if m.getState().isLost {
			m.kill()
			time.Sleep(time.Millisecond)
			m.restoreIntactDisk()
			m.restart()
		}
	}
}

// restoreIntactDisk is no rollback, because a lost voter has neither voted nor acknowledged.
// A damaged voter may have done both before it found the damage, so it gets an old disk, and loses its marker.
func (m *machine) restoreIntactDisk() {
	m.mutex.Lock()
	m.updateLossLocked()
	loss := m.loss
	if loss != nil && loss.intactDisk == nil && !loss.isJoining {
		loss.intactDisk = m.undamagedDisk
	}
	canRestore := loss != nil && loss.intactDisk != nil
	if canRestore {
		m.loss = nil
	}
	m.mutex.Unlock()
	if canRestore {
		m.cluster.logf("  operator: %v gets its intact disk back", m)
		m.cluster.counters.add("restored disks", 1)
		m.replaceDisk(cloneDisk(m.cluster.t, loss.intactDisk), false)
	}
}

// outage is a fault that outlasts the others of its episode, so that the remaining voters must recover without absent.
type outage struct {
	absent []*machine
	heal   func()
	// timer heals the outage if another fault is waiting for an absent voter.
	timer *time.Timer
}

// startOutage kills absent, hangs their disks or cuts some of their links. An episode has at most one outage.
func (f *fault) startOutage(absent []*machine) {
	const maxDuration = 15 * time.Second
	started := &outage{absent: absent}
	f.mutex.Lock()
	isFirst := f.outage == nil
	if isFirst {
		f.outage = started
	}
	f.mutex.Unlock()
	if !isFirst {
		return
	}
	cause := drawItem(f.random, "kill", "hung disk", "partial partition")
	f.logf("lasting %s of %v", cause, absent)
	switch cause {
	case "kill":
		killMachines(absent...)
		started.heal = func() { restartMachines(absent...) }
	case "hung disk":
		started.heal = stallDisks(absent...)
	default:
		others := exclude(f.listVoters(), absent...)
		started.heal = f.network.partition(getHosts(absent...), getHosts(f.drawMachines(others, len(others))...))
	}
	started.timer = time.AfterFunc(maxDuration, started.heal)
}

// verifyProgressDuringOutage is called when every other fault has healed. It ends the outage.
func (c *cluster) verifyProgressDuringOutage() {
	c.mutex.Lock()
	current := c.outage
	c.outage = nil
	c.mutex.Unlock()
	if current == nil || !current.timer.Stop() {
		return
	}
	defer current.heal()
	c.waitUntil(fmt.Sprint("write without ", current.absent), recoveryLimit, func(context.Context) error {
		if c.checkProgressIsPromised(current.absent...) != nil {
			return nil
		}
		err := c.execute(c.admin, c.newInsert(), time.Second).Err
		if err == nil {
			c.counters.add("recoveries during an outage", 1)
		} else if c.needsDeclaration(current.absent...) && c.declareLost(current.absent...) > 0 {
			c.counters.add("declarations", 1)
		}
		return err
	})
}

// declareLost sends the declaration to each other voter, and returns how many have accepted it.
// Each gets only the names of the voters that its list has, because a voter change may be in progress.
func (c *cluster) declareLost(lost ...*machine) (acceptedCount int) {
	var accepted atomic.Int64
	var senders sync.WaitGroup
	for _, m := range exclude(c.listVoters(), lost...) {
		senders.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			var names []string
			for _, other := range lost {
				withOther := append(slices.Clone(names), other.member.Name)
				if c.admin.DeclareVotersLost(ctx, m.member.Key, withOther) == nil {
					names = withOther
				}
			}
			accepted.Add(int64(min(len(names), 1)))
		})
	}
	senders.Wait()
	return int(accepted.Load())
}
