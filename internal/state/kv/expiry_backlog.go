package kv

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// maxBacklogKeysPerCall takes about 5 ms, because a key of a deferred owner needs no value.
	maxBacklogKeysPerCall = 16_384
	// An owner is deferred once maxExpiriesPerOwner of its leases have expired ahead of one backlog.
	maxExpiriesPerOwner = 128
	maxDeferredOwners   = 8
)

// expiryBacklog lets the leases of other owners pass a mass expiry. A second cursor runs ahead in the queue of
// deadlines, and skips the owners that have many due leases. Those of one owner still end in order.
type expiryBacklog struct {
	nextKey        []byte
	expiredCounts  map[identity.Key]int
	deferredOwners []identity.Key
}

func newExpiryBacklog() *expiryBacklog {
	return &expiryBacklog{nextKey: []byte{tagExpiry}, expiredCounts: map[identity.Key]int{}}
}

// expireAhead advances the cursor of the backlog toward endKey. It leaves half of the batch to the oldest deadlines.
func (e *Evaluator) expireAhead(endKey []byte) error {
	backlog := e.leases.backlog
	due, nextKey, err := e.listLeasesAhead(endKey)
	if err != nil {
		return err
	}
	for _, expiryKey := range due {
		if e.IsBatchFull() || e.expiredChangeCount >= maxExpiredChanges/2 {
			backlog.nextKey = expiryKey
			return nil
		}
		expired, err := loadLease(e.overlay, int64(getKeyNumber(expiryKey[taggedKeyBytes:])), nil)
		if err != nil {
			return err
		}
		if slices.Contains(backlog.deferredOwners, expired.owner) {
			continue
		}
		if _, err := e.expireQueuedKey(expiryKey); err != nil {
			return err
		}
		backlog.expiredCounts[expired.owner]++
		if backlog.expiredCounts[expired.owner] >= maxExpiriesPerOwner && len(backlog.deferredOwners) < maxDeferredOwners {
			backlog.deferredOwners = append(backlog.deferredOwners, expired.owner)
		}
	}
	backlog.nextKey = nextKey
	return nil
}

// listLeasesAhead returns the next expiry keys of leases that the index does not show as those of a deferred owner,
// and the key after the last one that it has examined.
func (e *Evaluator) listLeasesAhead(endKey []byte) (due [][]byte, nextKey []byte, err error) {
	var lastKey, ownerKey []byte
	var lookupErr error
	isDeferred := func(leaseKey []byte) bool {
		return slices.ContainsFunc(e.leases.backlog.deferredOwners, func(owner identity.Key) bool {
			ownerKey = append(append(append(ownerKey[:0], tagLeaseOwner), owner[:]...), leaseKey[1:]...)
			_, isFound, err := e.overlay.Get(ownerKey, systemKeysQuery)
			lookupErr = cmp.Or(lookupErr, err)
			return isFound
		})
	}
	keyCount := 0
	err = e.overlay.Scan(e.leases.backlog.nextKey, endKey, systemKeysQuery, func(keyValue record.KeyValue) bool {
		lastKey = keyValue.Key
		if key := lastKey[taggedKeyBytes:]; key[0] == tagLease && !isDeferred(key) {
			due = append(due, lastKey)
		}
		keyCount++
		return keyCount < maxBacklogKeysPerCall && len(due) < maxExpiriesPerCall && lookupErr == nil
	})
	if lastKey == nil {
		return nil, e.leases.backlog.nextKey, err
	}
	return due, engine.GetNextKey(lastKey), cmp.Or(err, lookupErr)
}
