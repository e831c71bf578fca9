package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// LeaseSlack is added to each logged deadline, so that the renewals of the next LeaseSlack need no entry.
const LeaseSlack = 250 * time.Millisecond

// FindCoveredRenewal returns the result of write if that is a permitted renewal which the committed deadline already
// covers, and otherwise nil. The result holds only if no later leader had committed anything when write arrived.
func (e *Evaluator) FindCoveredRenewal(write *Write) *protocol.Lease {
	request := write.Request
	if request.Kind != protocol.KindRenewLease || request.ID != (protocol.RequestID{}) {
		return nil
	}
	// An unapplied deadline or member list may never commit.
	isUnapplied := e.overlay.getSpace(true).find(makeLeaseKey(request.Lease)) != nil
	if isUnapplied || e.hasUnappliedMembers() || write.Access.reauthorize(e.members, request) != nil {
		return nil
	}
	// Evaluate meets each of these errors again, and reports it.
	renewed, err := e.leases.loadLeaseToControl(request.Lease, &write.Access)
	if err != nil || !e.leases.isCovered(renewed) {
		return nil
	}
	restoreTime, err := e.leases.getRestoreTime()
	if err != nil || renewed.isRestored(restoreTime) {
		return nil
	}
	return renewed.describeRenewal()
}

// isCovered reports whether l lasts for its TTL from now with no change.
func (lt *leaseTable) isCovered(l *lease) bool { return l.deadline >= lt.now+l.ttl }

func (l *lease) describeRenewal() *protocol.Lease {
	return &protocol.Lease{ID: l.id, TTL: l.ttl, Remaining: l.ttl}
}
