package kv

import (
	"github.com/delvane/peerlog/internal/format/protocol"
)

// runRequest executes a KindTxn or KindClaim. With a TTL it first grants the lease of request, and keeps that lease
// only if a key has changed, so a failed attempt leaves nothing behind.
func (t *txnExecution) runRequest(request *protocol.Request) (*protocol.Response, error) {
	if request.TTL == 0 {
		return t.runWithLease(request, request.Lease)
	}
	start := t.evaluator.createSavepoint()
	granted, err := t.evaluator.grantLease(request.Lease, request.TTL, t.access)
	if err != nil {
		return nil, err
	}
	response, err := t.runWithLease(request, granted.ID)
	if err != nil {
		return nil, err
	}
	if t.logIndex == t.baseIndex {
		t.evaluator.rollBack(start)
	} else {
		response.Lease = granted
	}
	return response, nil
}

func (t *txnExecution) runWithLease(request *protocol.Request, id int64) (*protocol.Response, error) {
	if request.Kind == protocol.KindClaim {
		return t.claim(request, id)
	}
	return t.run(request.Txn)
}
