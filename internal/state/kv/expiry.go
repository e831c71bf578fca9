package kv

import (
	"cmp"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// These keep a mass expiry from delaying writes.
const (
	maxExpiriesPerCall = 512
	// maxExpiredChanges of leases fill a batch. A replica applies them in about 10 ms, and so before the next step.
	maxExpiredChanges = 4000
)

// Expire adds the expiry of leases, sessions and named requests whose deadline is below limit to the current batch.
// It reports whether more of them are due. It also adds one step of the sweep for the leases of removed members, and
// of the migrations.
func (e *Evaluator) Expire(limit time.Duration) (hasMore bool, err error) {
	endKey := makeSystemKey(tagExpiry, uint64(limit), nil)
	hadBacklog := e.leases.backlog != nil
	if hadBacklog {
		if err := cmp.Or(e.addSweepStep(), e.expireAhead(endKey)); err != nil {
			e.leases.backlog = nil
			return false, err
		}
	}
	hasMore, err = e.expireOldest(endKey)
	switch {
	case !hasMore:
		e.leases.backlog = nil
	case !hadBacklog:
		e.leases.backlog = newExpiryBacklog()
	}
	if hasMore || hadBacklog || err != nil {
		return hasMore, err
	}
	return false, e.addSweepStep()
}

func (e *Evaluator) expireOldest(endKey []byte) (hasMore bool, err error) {
	minPriority := e.quotas.space.minPriority
	if e.leases.postponed.nextKey == nil || minPriority < e.leases.postponed.minPriority {
		e.leases.postponed = postponedExpiries{nextKey: []byte{tagExpiry}}
	}
	due, err := e.listSystemKeys(e.leases.postponed.nextKey, endKey, maxExpiriesPerCall)
	if err != nil {
		return false, err
	}
	for _, expiryKey := range due {
		if e.IsBatchFull() {
			return true, nil
		}
		isPostponed, err := e.expireQueuedKey(expiryKey)
		if err != nil {
			return false, err
		}
		if isPostponed {
			e.leases.postponed = postponedExpiries{nextKey: engine.GetNextKey(expiryKey), minPriority: minPriority}
		}
	}
	return len(due) == maxExpiriesPerCall, nil
}

// postponedExpiries lets Expire skip the leases before nextKey, for whose jobs the disks have no space at minPriority.
type postponedExpiries struct {
	nextKey     []byte
	minPriority SpacePriority
}

// expireQueuedKey ends the system key that expiryKey names, unless that needs more space than the disks have.
// After an error the batch is unchanged.
func (e *Evaluator) expireQueuedKey(expiryKey []byte) (isPostponed bool, err error) {
	key := expiryKey[taggedKeyBytes:]
	if key[0] == tagLease {
		if isPostponed, err = e.leases.isWaitingForSpace(int64(getKeyNumber(key))); isPostponed || err != nil {
			return isPostponed, err
		}
	}
	start := e.createSavepoint()
	if err = e.expireKey(key, time.Duration(getKeyNumber(expiryKey))); err != nil {
		e.rollBack(start)
	}
	return false, err
}

func (e *Evaluator) addSweepStep() error {
	if e.IsBatchFull() {
		return nil
	}
	start := e.createSavepoint()
	err := cmp.Or(e.leases.sweepLeases(), e.quotas.migrateCounts(), e.leases.buildLeaseIndex())
	if err != nil {
		e.rollBack(start)
		e.leases.discardQueues()
	}
	return err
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
