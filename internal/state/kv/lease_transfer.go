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

// leaseTransfer moves the leases of rotated keys, and their counts, to the current keys. Like leaseSweep it visits
// every lease, in steps. Meanwhile its rotations let a current key use the leases that it has not reached.
type leaseTransfer struct {
	nextID    uint64
	rotations keyRotations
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
	unfinished := leaseTransfer{rotations: keyRotations{}}
	isRunning, err := readSystemValue(lt.overlay, []byte{tagLeaseTransfer}, unfinished.decode)
	if err != nil {
		return nil, err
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
	if isRunning || len(added) > 0 {
		lt.putLeaseTransfer(&unfinished)
	}
	return formerKeys, nil
}

// transferLeases adds one step of the transfer, if there is one, to the current batch. After an error, roll back.
func (lt *leaseTable) transferLeases() error {
	var transfer leaseTransfer
	isScheduled, err := readSystemValue(lt.overlay, []byte{tagLeaseTransfer}, transfer.decode)
	if !isScheduled || err != nil {
		return err
	}
	isComplete, err := lt.visitLeases(&transfer.nextID, func(visited *lease) error {
		return lt.setLeaseOwner(visited, transfer.rotations.getCurrentKey(visited.owner, lt.members))
	})
	switch {
	case err != nil:
	case isComplete:
		lt.deleteSystem([]byte{tagLeaseTransfer})
	default:
		lt.putLeaseTransfer(&transfer)
	}
	return err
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
