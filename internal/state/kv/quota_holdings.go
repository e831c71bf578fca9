package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// Reading the counts of a quota's owners decodes a block of the log for each,
// which takes seconds of CPU for 30,000 trucks. So a list of owners is reused for longer the more it has.
// See journal/quotas-of-many-members.md.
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
	listed, err := listOwners(source, tag, members, keys)
	if err != nil {
		return nil, err
	}
	return listed, listed.readCounts(source, tag, true)
}

// listOwners is readHoldings without the counts. It reads no value of an owner.
func listOwners(source view, tag byte, members *membership.List, keys *firstKeys) (*holdings, error) {
	var transfer leaseTransfer
	if tag == tagLease {
		if _, err := readSystemValue(source, []byte{tagLeaseTransfer}, transfer.decode); err != nil {
			return nil, err
		}
	}
	listed := &holdings{}
	err := scanSystemPrefix(source, []byte{tagHeld, tag}, systemKeysQuery, func(keyValue record.KeyValue) bool {
		var held holding
		copy(held.owner[:], keyValue.Key[2:])
		memberKey := transfer.rotations.getCurrentKey(keys.getMemberKey(held.owner), members)
		held.isRemoved = !held.owner.IsZero() && members.FindByKey(memberKey) == nil
		listed.owners = append(listed.owners, held)
		return true
	})
	return listed, err
}

// readCounts sets the counts of the removed owners, and those of the members if includesMembers is set.
func (h *holdings) readCounts(source view, tag byte, includesMembers bool) (err error) {
	for index := range h.owners {
		held := &h.owners[index]
		if !held.isRemoved && !includesMembers {
			continue
		}
		if held.count, err = readCount(source, makeHeldKey(tag, held.owner)...); err != nil {
			return err
		}
		h.total += held.count
		if held.isRemoved {
			h.removedCount += held.count
		}
	}
	return nil
}

// getHoldings has the counts of the members only for tagTimed, whose eviction needs them. A share does not.
func (q *quotaLedger) getHoldings(tag byte, getLifetime func(*holdings) time.Duration) (*holdings, error) {
	cached := q.holdings[tag]
	if cached != nil && cached.membersVersion == q.members.Version() && q.now < cached.readAt+getLifetime(cached) {
		return cached, nil
	}
	keys, err := q.loadFirstKeys()
	if err != nil {
		return nil, err
	}
	listed, err := listOwners(q.overlay, tag, q.members, keys)
	if err == nil {
		err = listed.readCounts(q.overlay, tag, tag == tagTimed)
	}
	if err == nil {
		listed.total, err = readCount(q.overlay, tagCount, tag)
	}
	if err != nil {
		return nil, err
	}
	listed.readAt, listed.membersVersion = q.now, q.members.Version()
	q.holdings[tag] = listed
	return listed, nil
}
