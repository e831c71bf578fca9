package kv

import (
	"bytes"
	"maps"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// keyRotations maps the former key of each member whose key has changed to its current one.
type keyRotations map[identity.Key]identity.Key

// listRotations returns the members of updated that previous has with the same name and another key.
func listRotations(previous *membership.List, updated []membership.Member) keyRotations {
	rotations := keyRotations{}
	for _, member := range updated {
		if before := previous.FindByName(member.Name); before != nil && before.Key != member.Key {
			rotations[before.Key] = member.Key
		}
	}
	return rotations
}

// getCurrentKey returns the key that succeeds owner. A key in members has no successor: it may have granted leases
// since it was added again.
func (r keyRotations) getCurrentKey(owner identity.Key, members *membership.List) identity.Key {
	if current, isRotated := r[owner]; isRotated && members.FindByKey(owner) == nil {
		return current
	}
	return owner
}

// listFormerKeys sorts the keys, so that equal rotations give equal log entries.
func (r keyRotations) listFormerKeys() []identity.Key {
	return slices.SortedFunc(maps.Keys(r), func(a, b identity.Key) int { return bytes.Compare(a[:], b[:]) })
}

// leaseTransfer moves the leases of rotated keys, and their counts, to the current keys. It runs in steps.
// Meanwhile its rotations let a current key use the leases that it has not reached.
type leaseTransfer struct {
	nextID    uint64 // of a transfer that visits every lease, because the index is incomplete
	rotations keyRotations
}

// pendingTransfer is the leader's copy of the leaseTransfer. Its maps are empty if none is running.
type pendingTransfer struct {
	leaseTransfer
	isScheduled bool
	// formerKeys is the reverse of rotations.
	formerKeys map[identity.Key][]identity.Key
	// queue has the former keys that may still have leases, once a step has used the index.
	queue ownerQueue
}

func (q *quotaLedger) loadTransfer() (*pendingTransfer, error) {
	if q.transfer != nil {
		return q.transfer, nil
	}
	loaded := &pendingTransfer{formerKeys: map[identity.Key][]identity.Key{}}
	var err error
	if loaded.isScheduled, err = readSystemValue(q.overlay, []byte{tagLeaseTransfer}, loaded.decode); err != nil {
		return nil, err
	}
	for former, current := range loaded.rotations {
		loaded.formerKeys[current] = append(loaded.formerKeys[current], former)
	}
	q.transfer = loaded
	return loaded, nil
}

func (t *leaseTransfer) decode(decoder *wire.Decoder) {
	t.nextID = decoder.ReadUint()
	t.rotations = keyRotations{}
	for range decoder.ReadCount(2 * len(identity.Key{})) {
		var former, current identity.Key
		decoder.ReadFixed(former[:])
		decoder.ReadFixed(current[:])
		t.rotations[former] = current
	}
}

func (lt *leaseTable) putLeaseTransfer(transfer *leaseTransfer) {
	value := wire.AppendUint(nil, transfer.nextID)
	value = wire.AppendUint(value, uint64(len(transfer.rotations)))
	for _, former := range transfer.rotations.listFormerKeys() {
		current := transfer.rotations[former]
		value = append(append(value, former[:]...), current[:]...)
	}
	lt.putSystem([]byte{tagLeaseTransfer}, value)
}

// scheduleLeaseTransfer merges added into the unfinished transfer, and starts it again. It returns the former keys of
// the members in removed, whose leases must end with those of their current keys.
func (lt *leaseTable) scheduleLeaseTransfer(added keyRotations, removed []identity.Key) ([]identity.Key, error) {
	pending, err := lt.quotas.loadTransfer()
	if err != nil || len(added) == 0 && len(removed) == 0 {
		return nil, err
	}
	unfinished := leaseTransfer{nextID: pending.nextID, rotations: keyRotations{}}
	if len(pending.queue) == 0 {
		maps.Copy(unfinished.rotations, pending.rotations)
	}
	for _, cursor := range pending.queue {
		unfinished.rotations[cursor.owner] = pending.rotations[cursor.owner]
	}
	var formerKeys []identity.Key
	for _, former := range unfinished.rotations.listFormerKeys() {
		current := unfinished.rotations[former]
		if successor, isRotatedAgain := added[current]; isRotatedAgain {
			unfinished.rotations[former] = successor
		} else if slices.Contains(removed, current) {
			formerKeys = append(formerKeys, former)
			delete(unfinished.rotations, former)
		}
	}
	if len(added) > 0 {
		maps.Copy(unfinished.rotations, added)
		unfinished.nextID = 0
	}
	if len(added) > 0 || len(formerKeys) > 0 {
		lt.putLeaseTransfer(&unfinished)
		lt.quotas.transfer = nil
	}
	return formerKeys, nil
}

// transferLeases adds one step of the transfer, if there is one, to the current batch.
// After an error, roll back and call discardQueues.
func (lt *leaseTable) transferLeases() error {
	transfer, err := lt.quotas.loadTransfer()
	if err != nil || !transfer.isScheduled {
		return err
	}
	hasIndex, err := hasCompleteLeaseIndex(lt.overlay)
	if err != nil {
		return err
	}
	transferLease := func(visited *lease) error {
		return lt.setLeaseOwner(visited, transfer.rotations.getCurrentKey(visited.owner, lt.members))
	}
	var isComplete bool
	if hasIndex {
		isComplete, err = lt.transferOwnedLeases(transfer, transferLease)
	} else if isComplete, err = lt.visitLeases(&transfer.nextID, transferLease); !isComplete {
		lt.putLeaseTransfer(&transfer.leaseTransfer)
	}
	if isComplete {
		lt.deleteSystem([]byte{tagLeaseTransfer})
		lt.quotas.transfer = nil
	}
	return err
}

func (lt *leaseTable) transferOwnedLeases(
	transfer *pendingTransfer, transferLease func(*lease) error,
) (isComplete bool, err error) {
	if len(transfer.queue) == 0 {
		transfer.queue = transfer.queue.addOwners(transfer.rotations.listFormerKeys())
	}
	err = lt.visitOwnedLeases(&transfer.queue, func(id int64) error {
		visited, err := loadLease(lt.overlay, id, nil)
		if err != nil {
			return err
		}
		return transferLease(visited)
	})
	return len(transfer.queue) == 0, err
}

func (lt *leaseTable) setLeaseOwner(l *lease, owner identity.Key) error {
	if l.owner == owner {
		return nil
	}
	if err := lt.quotas.countKey(makeLeaseKey(l.id), owner, 1); err != nil {
		return err
	}
	if err := lt.quotas.release(makeLeaseKey(l.id), l.owner); err != nil {
		return err
	}
	l.owner = owner
	lt.putLease(l)
	return nil
}
