package kv

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A restored lease may lack keys that its holder put after the backup, and any of its keys may be a lock or a claim
// that was passed on since. Nothing in the state tells such a key from data, so two rules cover every lease:
//
//   - Each of its keys gets new create and mod indexes, so no token of the old history guards a write.
//   - It is never renewed, because a holder learns of a loss only from its lease. Its first renewal ends it, except
//     after a succession: that holder may still act, so the keys stay for the whole TTL.

// ListRestoreChanges returns the changes that start a restored history with members at logIndex. The old clients
// cannot connect to that history, so a lease with a generated ID and a key NAME/LEASE ends at once.
func ListRestoreChanges(state State, members *membership.List, logIndex uint64) ([]record.Change, error) {
	e := newBareEvaluator(state)
	if err := e.leases.endLockLeases(logIndex); err != nil {
		return nil, err
	}
	_, isSuccessor, err := loadEmbargo(e.overlay)
	if err != nil {
		return nil, err
	}
	if isSuccessor {
		e.deleteSystem([]byte{tagSuccession})
	}
	return e.finishRestore(members, logIndex)
}

// ListSuccessionChanges is ListRestoreChanges for a history that the old clients adopt while they run. No lease ends,
// and each but a delay gets its whole TTL, because its holder may rely on a renewal that state lacks. minEmbargo is 0
// only if state has every acknowledged write. Otherwise no lock is granted for at least that long.
func ListSuccessionChanges(
	state State, members *membership.List, logIndex uint64, minEmbargo time.Duration,
) ([]record.Change, error) {
	e := newBareEvaluator(state)
	leases, err := e.leases.loadLeases(0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	position := state.Position()
	for _, restored := range leases {
		isDelay, err := e.claims.isDelayLease(restored.id)
		if err != nil {
			return nil, err
		}
		if isDelay || restored.hasEnded() { // nobody renews it
			continue
		}
		e.cancelExpiry(makeLeaseKey(restored.id), restored.deadline)
		e.leases.extendLease(&restored, position.ClusterTime+LeaseSlack)
		invariants.Assert(restored.isRestored(time.Duration(computeRestoreTime(position))), "a restored lease is renewable")
	}
	if err := e.leases.recordSuccession(logIndex, minEmbargo); err != nil {
		return nil, err
	}
	return e.finishRestore(members, logIndex)
}

func (e *Evaluator) finishRestore(members *membership.List, logIndex uint64) ([]record.Change, error) {
	if err := e.replaceTokens(logIndex); err != nil {
		return nil, err
	}
	previous := e.state.Members()
	rotations := listRotations(previous, members.Members())
	if err := e.quotas.recordFirstKeys(previous, members, rotations); err != nil {
		return nil, err
	}
	for _, former := range rotations.listFormerKeys() { // the state lacks the record of a rotation that members has
		e.putSystemNumber(1, makeReplacedKeyKey(former)...)
	}
	if err := e.leases.scheduleLeaseSweep(previous, members, rotations); err != nil {
		return nil, err
	}
	if err := e.deleteLeafRemovals(previous, members); err != nil {
		return nil, err
	}
	// The restored state may lack a revocation or a use of any token.
	if _, err := (tokenTable{evaluator: e}).deleteTokens(func(*enrolment.Record) bool { return true }); err != nil {
		return nil, err
	}
	if err := e.recordRemovedMembers(previous, members); err != nil {
		return nil, err
	}
	if err := e.deleteVoterLinks(); err != nil {
		return nil, err
	}
	e.putSystemNumber(computeRestoreTime(e.state.Position()), tagRestoreTime)
	return e.listChanges(), nil
}

// endLockLeases revokes, at logIndex, each lease that has a key for which isGeneratedContenderKey holds.
func (lt *leaseTable) endLockLeases(logIndex uint64) error {
	var ids []int64
	err := scanSystemPrefix(lt.state, []byte{tagAttachment}, systemKeysQuery, func(attachment record.KeyValue) bool {
		id := int64(getKeyNumber(attachment.Key))
		if isGeneratedContenderKey(attachment.Key[taggedKeyBytes:], id) {
			ids = append(ids, id)
		}
		return true
	})
	if err != nil {
		return err
	}
	lt.endingIDs = slices.Compact(ids)
	for _, id := range lt.endingIDs {
		lt.logIndex = logIndex - 1 // every key is deleted at logIndex
		if err := lt.revokeLease(id, nil); err != nil {
			return err
		}
	}
	return nil
}

// loadLeasedKeys returns every key that has a lease, with its value.
func (lt *leaseTable) loadLeasedKeys() ([]record.KeyValue, error) {
	attachmentKeys, err := lt.listSystemKeys([]byte{tagAttachment}, []byte{tagAttachment + 1}, math.MaxInt)
	if err != nil {
		return nil, err
	}
	leased := make([]record.KeyValue, 0, len(attachmentKeys))
	for _, attachmentKey := range attachmentKeys {
		keyValue, exists, err := lt.overlay.Get(attachmentKey[taggedKeyBytes:], store.Query{})
		if err != nil {
			return nil, err
		}
		if exists {
			leased = append(leased, keyValue)
		}
	}
	return leased, nil
}

// replaceTokens puts every leased key again at logIndex, with create indexes just below it. They are distinct and keep
// their order, because two candidates with one create index would both lead.
func (e *Evaluator) replaceTokens(logIndex uint64) error {
	leased, err := e.leases.loadLeasedKeys()
	if err != nil {
		return err
	}
	// A job that has just returned has new indexes already.
	leased = slices.DeleteFunc(leased, func(keyValue record.KeyValue) bool { return keyValue.ModIndex == logIndex })
	keyCount := uint64(len(leased))
	if minIndex := e.state.Position().LogIndex + keyCount + 1; keyCount > 0 && logIndex < minIndex {
		return fmt.Errorf("the new log index %d must be at least %d, because %d keys need new create indexes",
			logIndex, minIndex, keyCount)
	}
	slices.SortStableFunc(leased, func(a, b record.KeyValue) int { return cmp.Compare(a.CreateIndex, b.CreateIndex) })
	for index, keyValue := range leased {
		keyValue.CreateIndex = logIndex - keyCount + uint64(index)
		keyValue.ModIndex = logIndex
		keyValue.Version++
		e.addChange(record.KindPut, keyValue)
	}
	return nil
}

// ListLeasesWithKeys returns the leases of a stopped replica that have a key, with their remaining times.
func ListLeasesWithKeys(state State) ([]protocol.Lease, error) {
	e := newBareEvaluator(state)
	leases, err := e.leases.loadLeases(0, math.MaxInt)
	var listed []protocol.Lease
	for _, loaded := range leases {
		if loaded.attachedBytes > 0 {
			remaining := max(loaded.deadline-LeaseSlack-state.Position().ClusterTime, 0)
			listed = append(listed, protocol.Lease{ID: loaded.id, TTL: loaded.ttl, Remaining: remaining})
		}
	}
	return listed, err
}

// getRestoreTime returns a cluster time after the start of every TTL of the history that was restored, or 0.
// It cannot change during a leadership.
func (lt *leaseTable) getRestoreTime() (time.Duration, error) {
	if lt.restoreTime == nil {
		number, err := readSystemNumber(lt.overlay, tagRestoreTime)
		if err != nil {
			return 0, err
		}
		lt.restoreTime = new(time.Duration(number))
	}
	return *lt.restoreTime, nil
}

func (l *lease) isRestored(restoreTime time.Duration) bool { return l.deadline-l.ttl < restoreTime }

// endRestoredLease precedes a renewal, which fails with CodeLeaseNotFound if its lease is from before a restore.
// Unless that was a succession, the lease ends, and the rollback of the renewal does not include this.
func (lt *leaseTable) endRestoredLease(id int64, access *Access) error {
	restoreTime, err := lt.getRestoreTime()
	if restoreTime == 0 {
		return err
	}
	renewed, err := loadLease(lt.overlay, id, access)
	if err != nil || !renewed.isRestored(restoreTime) {
		return err
	}
	if _, isSuccessor, err := loadEmbargo(lt.overlay); isSuccessor || err != nil {
		return cmp.Or(err, newRestoredLeaseError(id))
	}
	start := lt.createSavepoint()
	if err := lt.revokeLease(id, access); err != nil {
		lt.rollBack(start)
		return err
	}
	return newRestoredLeaseError(id)
}

func newRestoredLeaseError(id int64) error {
	return protocol.Errorf(protocol.CodeLeaseNotFound, "lease %x has ended, because the cluster was restored", id)
}
