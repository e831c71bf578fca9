package kv

import (
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A restored lease may lack keys that its holder put after the backup, and may have locks that were passed on since.
// A holder learns of a loss only from its lease, so no restored lease is ever renewed:
//
//   - A lease with the key of a lock or an election ends in the restore, so the old tokens guard nothing.
//   - Any other lease keeps its keys until its deadline or its first renewal, which ends it.

// ListRestoreChanges returns the changes that start a restored history with members at logIndex.
func ListRestoreChanges(state State, members *membership.List, logIndex uint64) ([]record.Change, error) {
	var lockLeases []int64
	err := scanSystemPrefix(state, []byte{tagAttachment}, systemQuery, func(attachment record.KeyValue) bool {
		id := int64(getKeyNumber(attachment.Key))
		if isContenderKey(attachment.Key[taggedKeyBytes:], id) && !isPlainKey(attachment) {
			lockLeases = append(lockLeases, id)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	e := &Evaluator{state: state, overlay: newOverlay(state)}
	for _, id := range slices.Compact(lockLeases) {
		e.logIndex = logIndex - 1 // every key is deleted at logIndex
		if err := e.revokeLease(id, nil); err != nil {
			return nil, err
		}
	}
	if err := e.scheduleLeaseSweep(state.Members(), members); err != nil {
		return nil, err
	}
	if err := e.deleteVoterLinks(); err != nil {
		return nil, err
	}
	e.putSystemNumber(uint64(state.Position().ClusterTime+LeaseSlack+1), tagRestoreTime)
	return e.listChanges(), nil
}

// getRestoreTime returns a cluster time after the start of every TTL of the history that was restored, or 0.
// It cannot change during a leadership.
func (e *Evaluator) getRestoreTime() (time.Duration, error) {
	if e.restoreTime == nil {
		number, err := readSystemNumber(e.overlay, tagRestoreTime)
		if err != nil {
			return 0, err
		}
		e.restoreTime = new(time.Duration(number))
	}
	return *e.restoreTime, nil
}

func (l *lease) isRestored(restoreTime time.Duration) bool { return l.deadline-l.ttl < restoreTime }

// endRestoredLease precedes a renewal, and ends its lease if that is from before a restore. The renewal then fails
// with CodeLeaseNotFound, and its rollback does not include this.
func (e *Evaluator) endRestoredLease(id int64, access *Access) error {
	restoreTime, err := e.getRestoreTime()
	if restoreTime == 0 {
		return err
	}
	renewed, err := loadLease(e.overlay, id, access)
	if err != nil || !renewed.isRestored(restoreTime) {
		return err
	}
	start := e.createSavepoint()
	if err := e.revokeLease(id, access); err != nil {
		e.rollBack(start)
		return err
	}
	return protocol.Errorf(protocol.CodeLeaseNotFound, "lease %x has ended, because the cluster was restored", id)
}
