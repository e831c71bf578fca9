package kv

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// maxLeasesPerSweepStep keeps a sweep from delaying writes: reading one lease can decompress a block.
const maxLeasesPerSweepStep = 256

// leaseSweep ends the leases of removed members. No index leads from an owner to its leases, so the sweep visits
// every lease, in steps. It is a system key, so the next leader continues it.
type leaseSweep struct {
	nextID uint64
	owners []identity.Key
}

func (s *leaseSweep) decode(decoder *wire.Decoder) {
	s.nextID = decoder.ReadUint()
	s.owners = make([]identity.Key, decoder.ReadCount(len(identity.Key{})))
	for index := range s.owners {
		decoder.ReadFixed(s.owners[index][:])
	}
}

func (e *Evaluator) putLeaseSweep(sweep *leaseSweep) {
	value := wire.AppendUint(wire.AppendUint(nil, sweep.nextID), uint64(len(sweep.owners)))
	for _, owner := range sweep.owners {
		value = append(value, owner[:]...)
	}
	e.putSystem([]byte{tagLeaseSweep}, value)
}

// scheduleLeaseSweep starts to end the leases of the members of previous that next lacks. The leases of a voter or
// follower stay: they are those of its etcd callers, who continue through other nodes.
func (e *Evaluator) scheduleLeaseSweep(previous, next *membership.List) error {
	var removed []identity.Key
	for _, member := range previous.Members() {
		if next.FindByKey(member.Key) == nil && !member.Role.IsFullReplica() {
			removed = append(removed, member.Key)
		}
	}
	hasLeases, err := e.HasLeases()
	if len(removed) == 0 || !hasLeases {
		return err
	}
	var unfinished leaseSweep
	if _, err := readSystemValue(e.overlay, []byte{tagLeaseSweep}, unfinished.decode); err != nil {
		return err
	}
	e.putLeaseSweep(&leaseSweep{owners: append(unfinished.owners, removed...)})
	return nil
}

// changeMembersAndEndLeases puts the first step of the sweep into the batch of the change, so with few leases they
// end together with their owner's membership.
func (e *Evaluator) changeMembersAndEndLeases(change *protocol.MemberChange) (*membership.List, error) {
	previous := e.members
	next, err := e.changeMembers(change)
	if err != nil {
		return nil, err
	}
	if err = e.scheduleLeaseSweep(previous, next); err == nil {
		err = e.sweepLeases()
	}
	if err != nil {
		e.members, e.newMembers = previous, nil
		return nil, err
	}
	return next, nil
}

// sweepLeases adds one step of the sweep, if there is one, to the current batch. After an error, roll back.
func (e *Evaluator) sweepLeases() error {
	var sweep leaseSweep
	isScheduled, err := readSystemValue(e.overlay, []byte{tagLeaseSweep}, sweep.decode)
	if !isScheduled || err != nil {
		return err
	}
	leases, err := e.loadLeases(sweep.nextID, maxLeasesPerSweepStep+1)
	if err != nil {
		return err
	}
	for index, visited := range leases {
		if index == maxLeasesPerSweepStep || e.size >= BatchBytes {
			sweep.nextID = uint64(visited.id)
			e.putLeaseSweep(&sweep)
			return nil
		}
		// An owner that was added again may have new leases.
		if e.members.FindByKey(visited.owner) == nil && slices.Contains(sweep.owners, visited.owner) {
			if err := e.revokeLease(visited.id, nil); err != nil {
				return err
			}
		}
	}
	e.deleteSystem([]byte{tagLeaseSweep})
	return nil
}

// loadLeases returns up to limit leases, from firstID on in the order of their keys.
func (e *Evaluator) loadLeases(firstID uint64, limit int) (leases []lease, err error) {
	var decodeErr error
	start, end := makeLeaseKey(int64(firstID)), []byte{tagLease + 1}
	err = e.overlay.Scan(start, end, systemQuery, func(keyValue record.KeyValue) bool {
		loaded := lease{id: int64(getKeyNumber(keyValue.Key))}
		decodeErr = decodeSystemValue(keyValue, loaded.decode)
		leases = append(leases, loaded)
		return decodeErr == nil && len(leases) < limit
	})
	return leases, cmp.Or(err, decodeErr)
}
