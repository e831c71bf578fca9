package kv

import (
	"cmp"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// Reading the owners of a quota decodes a block of the log for each, which takes seconds of CPU for 30,000 trucks.
// So a list of owners is reused for longer the more it has. See journal/quotas-of-many-members.md.
const (
	minHoldingsLifetime      = time.Second
	holdingsLifetimePerOwner = 10 * time.Millisecond
	// outdatedHoldingsLifetimePerOwner bounds the reads that one member can cause by changing the total.
	outdatedHoldingsLifetimePerOwner = time.Millisecond
	// capacityPerHoldingsChange is the capacity divided by the change of the total that outdates a list.
	capacityPerHoldingsChange = 20
)

// getHoldingsLifetime returns the time for which a list of ownerCount owners is reused, if the total has changed by
// totalChange since it was read. A member that nears its share changes the total.
func (q quota) getHoldingsLifetime(ownerCount int, totalChange int64) time.Duration {
	lifetimePerOwner := holdingsLifetimePerOwner
	if max(totalChange, -totalChange) >= q.Capacity/capacityPerHoldingsChange {
		lifetimePerOwner = outdatedHoldingsLifetimePerOwner
	}
	return max(minHoldingsLifetime, time.Duration(ownerCount)*lifetimePerOwner)
}

type holding struct {
	owner identity.Key
	count int64
	// isRemoved means that owner is neither a key of a member nor the zero key of the loopback etcd callers.
	isRemoved bool
}

// holdings is a recent list of the owners of one tag.
type holdings struct {
	owners         []holding
	total          int64 // what all the owners hold
	removedCount   int64 // what the owners that are not members hold
	readAt         time.Duration
	membersVersion uint64
}

// readHoldings lists the owners of the keys with tag.
func readHoldings(source view, tag byte, members *membership.List, keys *firstKeys) (*holdings, error) {
	var transfer leaseTransfer
	if tag == tagLease {
		if _, err := readSystemValue(source, []byte{tagLeaseTransfer}, transfer.decode); err != nil {
			return nil, err
		}
	}
	listed := &holdings{}
	var decodeErr error
	err := scanSystemPrefix(source, []byte{tagHeld, tag}, systemQuery, func(keyValue record.KeyValue) bool {
		var held holding
		copy(held.owner[:], keyValue.Key[2:])
		decodeErr = decodeSystemValue(keyValue, func(decoder *wire.Decoder) { held.count = int64(decoder.ReadUint()) })
		memberKey := transfer.rotations.getCurrentKey(keys.getMemberKey(held.owner), members)
		held.isRemoved = !held.owner.IsZero() && members.FindByKey(memberKey) == nil
		listed.owners = append(listed.owners, held)
		listed.total += held.count
		if held.isRemoved {
			listed.removedCount += held.count
		}
		return decodeErr == nil
	})
	return listed, cmp.Or(err, decodeErr)
}

func (q *quotaLedger) getHoldings(tag byte, getLifetime func(*holdings) time.Duration) (*holdings, error) {
	cached := q.holdings[tag]
	if cached != nil && cached.membersVersion == q.members.Version() && q.now < cached.readAt+getLifetime(cached) {
		return cached, nil
	}
	keys, err := q.loadFirstKeys()
	if err != nil {
		return nil, err
	}
	listed, err := readHoldings(q.overlay, tag, q.members, keys)
	if err != nil {
		return nil, err
	}
	listed.readAt, listed.membersVersion = q.now, q.members.Version()
	q.holdings[tag] = listed
	return listed, nil
}
