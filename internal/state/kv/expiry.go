package kv

import (
	"cmp"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/format/record"
)

// These keep a mass expiry from delaying writes.
const (
	maxExpiriesPerCall = 512
	// maxExpiredChanges of leases fill a batch. A replica applies them in about 10 ms, and so before the next step.
	maxExpiredChanges = 4000
)

// Expire adds the expiry of leases, sessions and named requests whose deadline is
// below limit to the current batch. It reports whether more of them are due.
// Once none is, it adds one step of the sweep for the leases of removed members, and of migrateCounts.
func (e *Evaluator) Expire(limit time.Duration) (hasMore bool, err error) {
	var due [][]byte
	endKey := makeSystemKey(tagExpiry, uint64(limit), nil)
	err = e.overlay.Scan([]byte{tagExpiry}, endKey, systemKeysQuery, func(keyValue record.KeyValue) bool {
		due = append(due, keyValue.Key)
		return len(due) < maxExpiriesPerCall
	})
	if err != nil {
		return false, err
	}
	for _, expiryKey := range due {
		if e.IsBatchFull() {
			return true, nil
		}
		start := e.createSavepoint()
		if err := e.expireKey(expiryKey[taggedKeyBytes:], time.Duration(getKeyNumber(expiryKey))); err != nil {
			e.rollBack(start)
			return false, err
		}
	}
	if len(due) == maxExpiriesPerCall || e.IsBatchFull() {
		return len(due) == maxExpiriesPerCall, nil
	}
	start := e.createSavepoint()
	if err := cmp.Or(e.leases.sweepLeases(), e.quotas.migrateCounts(), e.leases.buildLeaseIndex()); err != nil {
		e.rollBack(start)
		e.leases.discardQueues()
		return false, err
	}
	return false, nil
}

func (e *Evaluator) expireKey(key []byte, deadline time.Duration) error {
	switch key[0] {
	case tagLease:
		changesBefore := e.GetChangeCount()
		err := e.leases.revokeLease(int64(getKeyNumber(key)), nil)
		e.expiredChangeCount += e.GetChangeCount() - changesBefore
		return err
	case tagSession:
		return e.sessions.closeSession(getKeyNumber(key), nil)
	case tagOpening:
		return e.sessions.expireOpening(key, deadline)
	case tagFence:
		return e.fences.expireFence(key, deadline)
	case tagNamed:
		return e.names.expireNamed(key, deadline)
	case tagTimedScope:
		return e.names.expireTimed(key, deadline)
	case tagProducer:
		return e.names.expireProducer(key)
	default:
		return fmt.Errorf("expiry queue names the unknown system key %q", key)
	}
}

// HasLeases reports whether any lease exists.
func (e *Evaluator) HasLeases() (bool, error) { return e.leases.hasLeases() }
