package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

// A restored lease may lack keys that its holder put after the backup, and may have locks that were passed on since.
// A holder learns of a loss only from its lease, so no restored lease is ever renewed:
//
//   - A lease with the key of a lock or an election ends in the restore, so the old tokens guard nothing.
//   - Any other lease keeps its keys until its deadline or its first renewal, which ends it.
//
// Below minGeneratedLeaseID, a key of the form NAME/LEASE may be data. Its lease then counts as any other, and only
// the key's token is invalidated.

// ListRestoreChanges returns the changes that start a restored history with members at logIndex.
func ListRestoreChanges(state State, members *membership.List, logIndex uint64) ([]record.Change, error) {
	e := &Evaluator{state: state, overlay: newOverlay(state)}
	if err := e.invalidateLocks(logIndex); err != nil {
		return nil, err
	}
	if err := e.scheduleLeaseSweep(state.Members(), members); err != nil {
		return nil, err
	}
	if err := e.deleteVoterLinks(); err != nil {
		return nil, err
	}
	e.putSystemNumber(computeRestoreTime(state.Position()), tagRestoreTime)
	return e.listChanges(), nil
}

var npmElectionPattern = regexp.MustCompile(`(^|[^a-zA-Z])election/.*/`)

// isNpmCandidateKey reports whether key is election/NAME/LEASE, after an optional namespace, with id in decimal.
// The npm package etcd3 campaigns with that key. The suffix alone would also match the keys of service registries.
func isNpmCandidateKey(key []byte, id int64) bool {
	return id >= minGeneratedLeaseID && bytes.HasSuffix(key, fmt.Appendf(nil, "/%d", id)) && npmElectionPattern.Match(key)
}

// invalidateLocks deletes each key of a lock or an election at logIndex, or gives it a new create index.
func (e *Evaluator) invalidateLocks(logIndex uint64) error {
	var attachments []record.KeyValue
	err := scanSystemPrefix(e.state, []byte{tagAttachment}, systemQuery, func(attachment record.KeyValue) bool {
		key, id := attachment.Key[taggedKeyBytes:], int64(getKeyNumber(attachment.Key))
		if isContenderKey(key, id) && !isPlainKey(attachment) || isNpmCandidateKey(key, id) {
			attachments = append(attachments, attachment)
		}
		return true
	})
	if err != nil {
		return err
	}
	var retained []record.KeyValue
	for _, attachment := range attachments {
		contender, exists, err := e.overlay.Get(attachment.Key[taggedKeyBytes:], store.Query{})
		if err != nil {
			return err
		}
		isClaimed, err := hasClaim(e.overlay, contender.Lease, contender.Key)
		switch {
		case err != nil || !exists: // another contender has ended the lease
		case contender.Lease >= minGeneratedLeaseID:
			e.logIndex = logIndex - 1 // every key is deleted at logIndex
			err = e.revokeLease(contender.Lease, nil)
		case isClaimed || !isJoinedKey(attachment):
			// It may be data. If it is a lock or a candidate, its successor only waits until the lease ends.
			retained = append(retained, contender)
		default:
			e.addChange(record.KindDelete, record.KeyValue{Key: contender.Key, ModIndex: logIndex})
			err = e.moveAttachment(contender.Key, contender.Lease, 0, nil)
		}
		if err != nil {
			return err
		}
	}
	return e.replaceTokens(retained, logIndex)
}

// replaceTokens puts contenders again at logIndex, with create indexes just below it. They are distinct and keep their
// order, because two candidates with one create index would both lead.
func (e *Evaluator) replaceTokens(contenders []record.KeyValue, logIndex uint64) error {
	keyCount := uint64(len(contenders))
	if minIndex := e.state.Position().LogIndex + keyCount + 1; keyCount > 0 && logIndex < minIndex {
		return fmt.Errorf("the new log index %d must be at least %d, because %d keys need new create indexes",
			logIndex, minIndex, keyCount)
	}
	slices.SortStableFunc(contenders, func(a, b record.KeyValue) int { return cmp.Compare(a.CreateIndex, b.CreateIndex) })
	for index, contender := range contenders {
		contender.CreateIndex, contender.ModIndex = logIndex-keyCount+uint64(index), logIndex
		contender.Version++
		e.addChange(record.KindPut, contender)
	}
	return nil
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
