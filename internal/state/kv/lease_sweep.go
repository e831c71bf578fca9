package kv

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// maxLeasesPerSweepStep keeps a sweep from delaying writes: reading one lease can decompress a block.
const maxLeasesPerSweepStep = 256

// leaseSweep ends the leases of removed members. It is a system key, so the next leader continues it.
type leaseSweep struct {
	nextID uint64 // of a sweep that visits every lease, because the index is incomplete
	owners []identity.Key
}

func (s *leaseSweep) decode(decoder *wire.Decoder) {
	s.nextID = decoder.ReadUint()
	s.owners = make([]identity.Key, decoder.ReadCount(len(identity.Key{})))
	for index := range s.owners {
		decoder.ReadFixed(s.owners[index][:])
	}
}

func (lt *leaseTable) putLeaseSweep(sweep *leaseSweep) {
	value := wire.AppendUint(wire.AppendUint(nil, sweep.nextID), uint64(len(sweep.owners)))
	for _, owner := range sweep.owners {
		value = append(value, owner[:]...)
	}
	lt.putSystem([]byte{tagLeaseSweep}, value)
}

// scheduleLeaseSweep starts to transfer the leases of rotations, and to end those of the other keys of previous that
// next lacks. The leases of a voter or follower never end: they are those of its etcd callers, who continue through
// other nodes.
func (lt *leaseTable) scheduleLeaseSweep(previous, next *membership.List, rotations keyRotations) error {
	if hasLeases, err := lt.hasLeases(); !hasLeases {
		return err
	}
	var removed []identity.Key
	for _, diff := range membership.ListDiffs(previous, next) {
		member := diff.Before
		if member == nil {
			continue
		}
		_, isRotated := rotations[member.Key]
		if next.FindByKey(member.Key) == nil && !isRotated && !member.Role.IsFullReplica() {
			removed = append(removed, member.Key)
		}
	}
	formerKeys, err := lt.scheduleLeaseTransfer(rotations, removed)
	if len(removed) == 0 || err != nil {
		return err
	}
	var unfinished leaseSweep
	if _, err := readSystemValue(lt.overlay, []byte{tagLeaseSweep}, unfinished.decode); err != nil {
		return err
	}
	added := slices.Concat(removed, formerKeys)
	if len(lt.sweepQueue) > 0 {
		unfinished.owners = lt.sweepQueue.listOwners()
		lt.sweepQueue = lt.sweepQueue.addOwners(added)
	}
	lt.putLeaseSweep(&leaseSweep{owners: slices.Concat(unfinished.owners, added)})
	return nil
}

// changeMembersAndLeases executes a KindChangeMembers. It puts the first step of the sweep into the batch of the
// change, so with few leases they end together with their owner's membership.
func (e *Evaluator) changeMembersAndLeases(request *protocol.Request) (*membership.List, error) {
	previous := e.members
	next, err := e.changeMembers(request.MemberChange)
	if err != nil {
		return nil, err
	}
	if err := e.updateOwners(previous, request); err != nil {
		e.members, e.newMembers = previous, nil
		e.quotas.discardFirstKeysAfter(previous)
		e.leases.discardQueues()
		return nil, err
	}
	return next, nil
}

// updateOwners follows the change of request, which has replaced the member list previous.
func (e *Evaluator) updateOwners(previous *membership.List, request *protocol.Request) error {
	rotations := listRotations(previous, request.MemberChange.Update)
	if err := e.quotas.recordRotations(previous, rotations); err != nil {
		return err
	}
	if err := e.deleteLeafRemovals(previous, e.members); err != nil {
		return err
	}
	e.logLeafRemovals(previous, request.MemberChange.Remove)
	if change := request.MemberChange; change.Enrolment == nil && e.ClusterVersion() >= version.V3 {
		if err := e.recordRemovedMembers(previous, e.members); err != nil {
			return err
		}
		if _, err := (tokenTable{evaluator: e}).deleteInvalidTokens(previous); err != nil {
			return err
		}
	}
	if request.EndsLeases() {
		rotations = nil
	}
	if err := e.leases.scheduleLeaseSweep(previous, e.members, rotations); err != nil {
		return err
	}
	return e.leases.sweepLeases()
}

// discardQueues follows the rollback of a step or of a member change. The passes then start again from their records.
func (lt *leaseTable) discardQueues() { lt.sweepQueue, lt.quotas.transfer = nil, nil }

// sweepLeases adds one step of the transfer and of the sweep, if there are any, to the current batch.
// After an error, roll back and call discardQueues.
func (lt *leaseTable) sweepLeases() error {
	if err := lt.transferLeases(); err != nil {
		return err
	}
	if len(lt.sweepQueue) == 0 {
		var sweep leaseSweep
		isScheduled, err := readSystemValue(lt.overlay, []byte{tagLeaseSweep}, sweep.decode)
		if !isScheduled || err != nil {
			return err
		}
		hasIndex, err := hasCompleteLeaseIndex(lt.overlay)
		if err != nil {
			return err
		}
		if !hasIndex {
			return lt.sweepWithoutIndex(&sweep)
		}
		lt.sweepQueue = lt.sweepQueue.addOwners(sweep.owners)
	}
	err := lt.visitOwnedLeases(&lt.sweepQueue, lt.endRemovedLease)
	if len(lt.sweepQueue) == 0 {
		lt.deleteSystem([]byte{tagLeaseSweep})
	}
	return err
}

// endRemovedLease revokes the lease id of a removed member, unless that would release a delayed job early.
func (lt *leaseTable) endRemovedLease(id int64) error {
	if isDelay, err := lt.claims.isDelayLease(id); isDelay || err != nil {
		return err
	}
	return lt.revokeLease(id, nil)
}

func (lt *leaseTable) sweepWithoutIndex(sweep *leaseSweep) error {
	isComplete, err := lt.visitLeases(&sweep.nextID, func(visited *lease) error {
		// An owner that was added again may have new leases.
		if lt.members.FindByKey(visited.owner) != nil || !slices.Contains(sweep.owners, visited.owner) {
			return nil
		}
		return lt.endRemovedLease(visited.id)
	})
	switch {
	case err != nil:
	case isComplete:
		lt.deleteSystem([]byte{tagLeaseSweep})
	default:
		lt.putLeaseSweep(sweep)
	}
	return err
}

// visitLeases passes the leases of one step to visit, from *nextID on, and advances *nextID.
func (lt *leaseTable) visitLeases(nextID *uint64, visit func(*lease) error) (isComplete bool, err error) {
	leases, err := lt.loadLeases(*nextID, maxLeasesPerSweepStep+1)
	if err != nil {
		return false, err
	}
	for index := range leases {
		if index == maxLeasesPerSweepStep || lt.size >= BatchBytes {
			*nextID = uint64(leases[index].id)
			return false, nil
		}
		if err := visit(&leases[index]); err != nil {
			return false, err
		}
	}
	return true, nil
}

// loadLeases returns up to limit leases, from firstID on in the order of their keys.
func (lt *leaseTable) loadLeases(firstID uint64, limit int) (leases []lease, err error) {
	var decodeErr error
	start, end := makeLeaseKey(int64(firstID)), []byte{tagLease + 1}
	err = lt.overlay.Scan(start, end, systemQuery, func(keyValue record.KeyValue) bool {
		loaded := lease{id: int64(getKeyNumber(keyValue.Key))}
		decodeErr = decodeSystemValue(keyValue, loaded.decode)
		leases = append(leases, loaded)
		return decodeErr == nil && len(leases) < limit
	})
	return leases, cmp.Or(err, decodeErr)
}
