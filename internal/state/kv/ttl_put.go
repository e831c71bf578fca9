package kv

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxLockTTLOfPut is the longest TTL with which a put that grants its own lease counts as a lock. Nobody renews that
// lease, so a longer one is taken for the lifetime of data, such as a marker that removes duplicates.
const maxLockTTLOfPut = 10 * time.Minute

// isTTLPut reports whether request is one put that grants a lease with a generated ID, and is no lock recipe.
func isTTLPut(request *protocol.Request) bool {
	txn := request.Txn
	if request.Kind != protocol.KindTxn || request.TTL == 0 || txn == nil || len(txn.Then) != 1 || len(txn.Else) > 0 {
		return false
	}
	put := &txn.Then[0]
	isOnNewLease := put.Kind == protocol.OperationPut && put.Lease == request.Lease
	return isOnNewLease && put.Lease >= protocol.MinRandomLeaseID && !isContenderKey(put.Key, put.Lease)
}

// replaceLeaseOfPut returns a copy of request, for which isTTLPut holds, with the lease id.
func replaceLeaseOfPut(request *protocol.Request, id int64) *protocol.Request {
	replaced, txn, put := *request, *request.Txn, request.Txn.Then[0]
	replaced.Lease, put.Lease = id, id
	txn.Then = []protocol.Operation{put}
	replaced.Txn = &txn
	return &replaced
}
