package kv

import (
	"cmp"
	"crypto/sha256"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// The return of a job logs its value again, so it waits while the disks have no space for it. The lease ends all the
// same: it loses its other keys, and no caller finds it. Its record stays due, with endedOwner and the keys of its
// jobs, so each job remains either claimed or queued. See journal/bug-full-disks-keep-abandoned-lease.md.

// endedOwner has no private key. A leader of an earlier release treats its leases as any others that are due.
var endedOwner = identity.Key(sha256.Sum256([]byte("peerlog: ended lease")))

func (l *lease) hasEnded() bool { return l.owner == endedOwner }

// lacksSpaceForJobs reports whether the jobs of holder, whose attached keys are keys, cannot return yet.
func (lt *leaseTable) lacksSpaceForJobs(holder *lease, keys [][]byte) bool {
	returnBytes := holder.attachedBytes
	for _, key := range keys {
		returnBytes -= getRevocationBytes(key)
	}
	return getReturnPriority(returnBytes) < lt.quotas.space.minPriority
}

// getReturnPriority returns the priority of the return of jobs with returnBytes.
func getReturnPriority(returnBytes uint64) SpacePriority {
	switch {
	case returnBytes == 0:
		return PriorityControl
	case returnBytes <= maxStoredResultBytes:
		return PriorityNeutral
	default:
		return PriorityGrowth
	}
}

// endWithoutJobs ends holder, and deletes those of its attached keys that hold no job at one log index.
func (lt *leaseTable) endWithoutJobs(holder *lease, keys [][]byte) error {
	logIndex := lt.logIndex + 1
	for _, key := range keys {
		isJob, err := hasClaim(lt.overlay, holder.id, key)
		if err != nil {
			return err
		}
		if !isJob {
			lt.logIndex = logIndex
			if err := lt.deleteAttachedKey(holder.id, key); err != nil {
				return err
			}
			holder.attachedBytes -= getRevocationBytes(key)
		}
	}
	lt.claims.moveDeadlineToNow(holder)
	return lt.setLeaseOwner(holder, endedOwner)
}

func (lt *leaseTable) deleteAttachedKey(id int64, key []byte) error {
	lt.addChange(record.KindDelete, record.KeyValue{Key: key, ModIndex: lt.logIndex})
	lt.deleteSystem(makeAttachmentKey(id, key))
	_, err := lt.claims.forgetAttemptsOfKey(key)
	return err
}

// isWaitingForSpace reports whether all that is left of the due lease id is a return of jobs that lacks space.
// A delay has nothing else from the start, so a mass of due jobs logs nothing.
func (lt *leaseTable) isWaitingForSpace(id int64) (bool, error) {
	if lt.quotas.space.minPriority == PriorityGrowth {
		return false, nil
	}
	holder, err := loadLease(lt.overlay, id, nil)
	if err != nil {
		return false, err
	}
	keys, err := listAttachedKeys(lt.overlay, id)
	if err != nil || !lt.lacksSpaceForJobs(holder, keys) {
		return false, err
	}
	if holder.hasEnded() {
		return true, nil
	}
	return lt.claims.isDelayLease(id)
}

// newLeaseIDInUseError returns the error for a grant with the ID of existing.
func (lt *leaseTable) newLeaseIDInUseError(existing *lease) error {
	if !existing.hasEnded() {
		return protocol.Errorf(protocol.CodeLeaseExists, "lease %x already exists", existing.id)
	}
	return cmp.Or[error](lt.quotas.space.refusal,
		protocol.Errorf(protocol.CodeOverloaded, "the jobs of the former lease %x are about to return", existing.id))
}
