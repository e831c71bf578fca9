package kv

import (
	"encoding/binary"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// From cluster version 4 on, the 'I' keys lead from an owner to its leases. The index is in one of three states:
//
//   - Not started: there are leases, but no 'I' key and no cursor.
//   - Building: the cursor exists. The leases below it have their keys, as do those that were granted since.
//   - Complete: anything else. A new cluster therefore builds nothing.
//
// Until the index is complete, a list, sweep or transfer visits every lease.
// See journal/bug-lease-lists-stop-voters.md.

var leaseIndexCursorKey = []byte{tagMigration, tagLeaseOwner}

// maxLeasesPerOwnerTurn is what a step visits of one owner before it turns to the next.
const maxLeasesPerOwnerTurn = 64

func makeOwnerPrefix(owner identity.Key) []byte {
	return append(append(make([]byte, 0, taggedKeyBytes+len(owner)), tagLeaseOwner), owner[:]...)
}

func makeOwnerKey(owner identity.Key, id uint64) []byte {
	return binary.BigEndian.AppendUint64(makeOwnerPrefix(owner), id)
}

func parseOwnerKey(key []byte) (owner identity.Key, id int64) {
	return identity.Key(key[1:]), int64(binary.BigEndian.Uint64(key[1+len(owner):]))
}

// hasCompleteLeaseIndex reports whether source has leases, and all of them are indexed. The result stays true for
// every later state, because the first 'I' key is read before the cursor.
func hasCompleteLeaseIndex(source keyScanner) (bool, error) {
	hasKey, err := hasSystemPrefix(source, tagLeaseOwner)
	if !hasKey || err != nil {
		return false, err
	}
	isBuilding, err := hasSystemPrefix(source, leaseIndexCursorKey...)
	return !isBuilding && err == nil, err
}

// isLeaseIndexStarted must precede the change of the count of leases.
func (q *quotaLedger) isLeaseIndexStarted() (bool, error) {
	if q.isMigrated[tagLeaseOwner] {
		return true, nil
	}
	for _, prefix := range [][]byte{{tagLeaseOwner}, leaseIndexCursorKey} {
		if isFound, err := hasSystemPrefix(q.overlay, prefix...); isFound || err != nil {
			return isFound, err
		}
	}
	total, err := readCount(q.overlay, tagCount, tagLease)
	return total == 0 && q.ClusterVersion() >= version.V4, err
}

// updateLeaseIndex adds the lease id to those of owner if delta is positive, and otherwise removes it.
func (q *quotaLedger) updateLeaseIndex(id uint64, owner identity.Key, delta int64) error {
	isStarted, err := q.isLeaseIndexStarted()
	switch {
	case !isStarted || err != nil:
	case delta > 0:
		q.putSystem(makeOwnerKey(owner, id), nil)
	default:
		q.deleteSystem(makeOwnerKey(owner, id))
	}
	return err
}

// buildLeaseIndex adds one step of the index's construction to the current batch. After an error, roll back.
func (lt *leaseTable) buildLeaseIndex() error {
	if lt.quotas.isMigrated[tagLeaseOwner] || lt.ClusterVersion() < version.V4 {
		return nil
	}
	cursor, isBuilding, err := lt.overlay.Get(leaseIndexCursorKey, systemQuery)
	if err != nil {
		return err
	}
	var nextID uint64
	if isBuilding {
		nextID = getKeyNumber(cursor.Value)
	} else if isStarted, err := lt.quotas.isLeaseIndexStarted(); isStarted || err != nil {
		lt.quotas.isMigrated[tagLeaseOwner] = err == nil
		return err
	}
	isComplete, err := lt.visitLeases(&nextID, func(visited *lease) error {
		lt.putSystem(makeOwnerKey(visited.owner, uint64(visited.id)), nil)
		return nil
	})
	if isComplete {
		lt.deleteSystem(leaseIndexCursorKey)
	} else {
		lt.putSystem(leaseIndexCursorKey, makeLeaseKey(int64(nextID)))
	}
	return err
}

// ownerCursor is the first lease ID of owner that a pass has yet to visit.
type ownerCursor struct {
	owner  identity.Key
	nextID uint64
}

// ownerQueue is the rest of a pass over the leases of some owners. It is not logged: the next leader starts again, and
// finds only the leases that the pass leaves with their owner.
type ownerQueue []ownerCursor

func (q ownerQueue) listOwners() (owners []identity.Key) {
	for _, cursor := range q {
		owners = append(owners, cursor.owner)
	}
	return owners
}

// addOwners returns q with a new pass for each of owners.
func (q ownerQueue) addOwners(owners []identity.Key) ownerQueue {
	isAdded := make(map[identity.Key]bool, len(owners))
	for _, owner := range owners {
		isAdded[owner] = true
	}
	q = slices.DeleteFunc(q, func(cursor ownerCursor) bool { return isAdded[cursor.owner] })
	for _, owner := range owners {
		q = append(q, ownerCursor{owner: owner})
	}
	return q
}

// visitOwnedLeases passes the leases of one step to visit, and advances queue. It needs the complete index.
// It skips an owner that is a member again, which may have granted leases since.
func (lt *leaseTable) visitOwnedLeases(queue *ownerQueue, visit func(id int64) error) error {
	const maxOwnersPerStep = 2048
	remainingCount := maxLeasesPerSweepStep
	for range maxOwnersPerStep {
		if len(*queue) == 0 || remainingCount == 0 || lt.size >= BatchBytes {
			return nil
		}
		cursor := (*queue)[0]
		if *queue = (*queue)[1:]; lt.members.FindByKey(cursor.owner) != nil {
			continue
		}
		turnCount := min(remainingCount, maxLeasesPerOwnerTurn)
		end := membership.GetPrefixEnd(makeOwnerPrefix(cursor.owner))
		keys, err := lt.listSystemKeys(makeOwnerKey(cursor.owner, cursor.nextID), end, turnCount+1)
		if err != nil {
			return err
		}
		for index, key := range keys {
			_, id := parseOwnerKey(key)
			if index == turnCount || lt.size >= BatchBytes {
				*queue = append(*queue, ownerCursor{owner: cursor.owner, nextID: uint64(id)})
				break
			}
			remainingCount--
			if err := visit(id); err != nil {
				return err
			}
		}
	}
	return nil
}

// keyScanner is the part of a view that scans.
type keyScanner interface {
	Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error
}

func hasSystemPrefix(source keyScanner, prefix ...byte) (isFound bool, err error) {
	err = source.Scan(prefix, membership.GetPrefixEnd(prefix), systemKeysQuery, func(record.KeyValue) bool {
		isFound = true
		return false
	})
	return isFound, err
}
