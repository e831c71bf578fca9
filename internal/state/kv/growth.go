package kv

import (
	"errors"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// SpacePriority ranks a write by its need for the last free space of the voters' disks.
// See journal/bug-refused-writes-fill-disks.md.
type SpacePriority int

const (
	// PriorityGrowth is that of a put, an append, and a write whose stored outcome has a large result.
	PriorityGrowth SpacePriority = iota
	// PriorityNeutral is that of a write that frees nothing, such as a failed compare or the grant of a lease.
	PriorityNeutral
	// PriorityCleanup is that of a delete of an existing key, of the session and fence that it needs, and of a renewal.
	PriorityCleanup
	// PriorityAdminCleanup is that of an admin's delete of an existing key.
	PriorityAdminCleanup
	// PriorityControl is that of a change of the members or the retention, and of the end of a session or of a
	// lease. Such a write is never refused for space.
	PriorityControl
)

// maxStoredResultBytes is the result from which a request with an ID counts as growth, because its outcome is logged.
const maxStoredResultBytes = 4 << 10

// spaceLimit refuses each write below minPriority. Its zero value refuses none.
type spaceLimit struct {
	minPriority SpacePriority
	refusal     error
}

// RefuseBelow makes refusal the result of each write with a priority below minPriority. Such a write adds nothing to
// the batch, so its request ID stays unused. A retry of an applied write still gets its first outcome.
func (e *Evaluator) RefuseBelow(minPriority SpacePriority, refusal error) {
	e.quotas.space = spaceLimit{minPriority: minPriority, refusal: refusal}
}

// RefuseGrowth is RefuseBelow for puts and appends. A nil refusal ends every refusal for space.
func (e *Evaluator) RefuseGrowth(refusal error) {
	if refusal == nil {
		e.RefuseBelow(PriorityGrowth, nil)
		return
	}
	e.RefuseBelow(PriorityNeutral, refusal)
}

// HasChanges reports whether the batch under construction has anything to log.
func (e *Evaluator) HasChanges() bool {
	return len(e.entries) > 0 || len(e.sessions.dirty) > 0 || e.newMembers != nil
}

func (l spaceLimit) isRefusal(err error) bool { return err != nil && errors.Is(err, l.refusal) }

// checkSpace returns the refusal for space if write has too low a priority, and otherwise err, the result of its
// execution. It examines the changes since start, so a transaction is judged by the branch that it takes.
func (q *quotaLedger) checkSpace(start savepoint, write *Write, err error) error {
	if q.space.minPriority == PriorityGrowth || !isFinal(err) {
		return err
	}
	changes := q.entries[start.entryCount:]
	if err != nil {
		changes = nil // the caller rolls them back
	}
	storesOutcome := write.Request.ID.Name != "" || write.Request.ID.Session != 0
	if len(changes) == 0 && !storesOutcome {
		return err
	}
	priority := getSpacePriority(write, changes)
	if err == nil && storesOutcome && q.resultBytes > maxStoredResultBytes {
		priority = PriorityGrowth
	}
	if priority >= q.space.minPriority {
		return err
	}
	q.refusals.add(growthRefusalIndex)
	return q.space.refusal
}

func getSpacePriority(write *Write, changes []*overlayEntry) SpacePriority {
	switch write.Request.Kind {
	case protocol.KindChangeMembers, protocol.KindSetRetention, protocol.KindRaiseFloor, protocol.KindHoldVoters,
		protocol.KindTransferLeader, protocol.KindDropArchive, protocol.KindRevokeToken, protocol.KindCloseSession:
		return PriorityControl
	case protocol.KindRevokeLease:
		if len(changes) == 0 {
			return PriorityNeutral
		}
		return PriorityControl // revokeLease returns no job that lacks space
	case protocol.KindRenewLease, protocol.KindReportArchive:
		return PriorityCleanup
	case protocol.KindOpenSession:
		return getSessionPriority(&write.Access)
	}
	priority := PriorityNeutral
	for _, change := range changes {
		switch {
		case change.Kind == record.KindPut || change.Kind == record.KindEvent:
			return PriorityGrowth
		case change.Kind == record.KindDelete && write.Request.Kind == protocol.KindTxn:
			priority = min(getSessionPriority(&write.Access), PriorityAdminCleanup)
		}
	}
	return priority
}

// getSessionPriority returns the priority of a new session or fence, which is that of the writes that may need it.
func getSessionPriority(access *Access) SpacePriority {
	if access.Principal.IsAdmin() {
		return PriorityControl
	}
	return PriorityCleanup
}

// evaluateWithinSpace is evaluateWrite while writes are refused for space. A refused write has no outcome, and this
// also removes the fence that it has raised and the session that it has opened.
func (e *Evaluator) evaluateWithinSpace(write *Write) (*protocol.Response, error) {
	e.attribute(record.ClusterWriter) // its events must not be rolled back
	start, space := e.createSavepoint(), e.quotas.space
	response, err := e.evaluateWrite(write)
	if err == nil || len(e.entries) == start.entryCount {
		return response, err
	}
	// At this limit no other error has a stored outcome, and only its fence and session would be logged.
	isBelowLimit := getSessionPriority(&write.Access) < space.minPriority && e.logIndex == start.logIndex
	if !space.isRefusal(err) && !isBelowLimit {
		return nil, err
	}
	for _, entry := range e.entries[start.entryCount:] {
		e.evictCachedKey(entry.Key)
	}
	e.rollBack(start)
	return nil, space.refusal
}

// evictCachedKey precedes the rollback of a change of the system key.
func (e *Evaluator) evictCachedKey(key []byte) {
	delete(e.quotas.forgotten, string(key))
	switch key[0] {
	case tagFence:
		delete(e.fences.cache, getKeyNumber(key))
	case tagSession:
		if opened := e.sessions.cache[getKeyNumber(key)]; opened != nil {
			e.sessions.evictSession(opened)
		}
	}
}

// omitsOutcome reports whether the session of write logs no outcome for err, the result of an execution that began at
// start. Besides a refusal for space, that is an answer which the name of an ordered write gives to each retry too.
func (q *quotaLedger) omitsOutcome(start savepoint, write *Write, err error) bool {
	isAnsweredByName := write.Request.ID.Name != "" && len(q.entries) == start.entryCount
	return q.space.isRefusal(err) || isAnsweredByName && q.space.minPriority > PriorityNeutral
}

// These are positions in Refusals that no tag has.
const (
	growthRefusalIndex = iota
	indexRefusalIndex
)

// GetFullIndexCount returns the number of writes that SetIndexFull has refused.
func (r *Refusals) GetFullIndexCount() uint64 { return r.counts[indexRefusalIndex].Load() }

// GetGrowthCount returns the number of writes that RefuseBelow has refused.
func (r *Refusals) GetGrowthCount() uint64 { return r.counts[growthRefusalIndex].Load() }
