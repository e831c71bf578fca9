package lock

import (
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// The npm package etcd3 holds the lock NAME as the key NAME itself, empty and with a lease. A contender waits for
// such a plain holder. The leader admits no new one while the queue has a contender.

// appendPlainHolderRead adds the read of a plain holder whose create index is at most maxCreateIndex, unless that is 0.
func (a *attempt) appendPlainHolderRead(operations []protocol.Operation, maxCreateIndex uint64) []protocol.Operation {
	if !a.readsPlainHolder {
		return operations
	}
	key, read := protocol.KeyRange{Key: a.Name}, newMetadataOperation(a.Name)
	read.Range.MaxCreateIndex = maxCreateIndex
	return append(operations, protocol.Operation{Kind: protocol.OperationTxn, Txn: &protocol.Txn{
		Compares: []protocol.Compare{
			{KeyRange: key, Field: protocol.FieldLease, Relation: protocol.RelationNotEqual},
			{KeyRange: key, Field: protocol.FieldLease, Relation: protocol.RelationNotEqual, Number: a.Lease},
			{KeyRange: key, Field: protocol.FieldValue},
		},
		Then: []protocol.Operation{read},
	}})
}

// getPredecessors takes the results of a branch that starts with the read of the predecessor in the queue, and ends
// with that of appendPlainHolderRead.
func getPredecessors(results []protocol.OperationResult) []record.KeyValue {
	plain := results[len(results)-1].Txn
	if len(results[0].KeyValues) > 0 || plain == nil || len(plain.Results) == 0 {
		return results[0].KeyValues
	}
	return plain.Results[0].KeyValues
}
