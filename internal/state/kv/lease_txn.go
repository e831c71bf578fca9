package kv

import (
	"github.com/delvane/peerlog/internal/format/protocol"
)

// runRequest executes a KindTxn or a request for jobs. With a TTL it first grants the lease of request, and keeps that
// lease only if a key has changed, so a failed attempt leaves nothing behind.
func (t *txnExecution) runRequest(request *protocol.Request) (*protocol.Response, error) {
	if request.TTL == 0 {
		return t.runWithLease(request, request.Lease)
	}
	start := t.evaluator.createSavepoint()
	id, choosesLease := request.Lease, isTTLPut(request)
	if choosesLease { // the caller derives id from the request ID, which it may use again while that lease lasts
		id = 0
	}
	granted, err := t.evaluator.leases.grantLease(id, request.TTL, t.access)
	if err != nil {
		return nil, err
	}
	if choosesLease {
		request = replaceLeaseOfPut(request, granted.ID)
		t.isLongTTLPut = request.TTL > maxLockTTLOfPut
	}
	response, err := t.runWithLease(request, granted.ID)
	if err != nil {
		return nil, err
	}
	if t.logIndex == t.baseIndex {
		t.evaluator.rollBack(start)
		return response, nil
	}
	if choosesLease {
		t.evaluator.leases.markTTLKey(granted.ID, request.Txn.Then[0].Key)
	}
	response.Lease = granted
	return response, nil
}

func (t *txnExecution) runWithLease(request *protocol.Request, id int64) (*protocol.Response, error) {
	switch request.Kind {
	case protocol.KindClaim:
		return t.claim(request, id)
	case protocol.KindDelayJob:
		return t.delayJob(request, id)
	case protocol.KindMoveDeadJobs:
		return t.moveDeadJobs(request)
	default:
		return t.run(request.Txn)
	}
}
