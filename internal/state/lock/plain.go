package lock

import (
	"context"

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

// GetLockHolder is GetHolder for a lock, whose holder may be a plain one.
func GetLockHolder(ctx context.Context, backend Backend, name []byte) (*record.KeyValue, uint64, error) {
	if len(name) == 0 {
		return GetHolder(ctx, backend, name)
	}
	key := protocol.KeyRange{Key: name}
	readFirst := newFirstKeyOperation(newQueueRange(name), protocol.RangeOptions{})
	response, err := executeTxn(ctx, backend, &protocol.Txn{
		Compares: []protocol.Compare{
			{KeyRange: key, Field: protocol.FieldLease, Relation: protocol.RelationNotEqual},
			{KeyRange: key, Field: protocol.FieldValue},
		},
		Then: []protocol.Operation{readFirst, newMetadataOperation(name)},
		Else: []protocol.Operation{readFirst},
	})
	if code := protocol.GetCode(err); code == protocol.CodePermissionDenied || code == protocol.CodeNotHeld {
		return GetHolder(ctx, backend, name) // the caller may read only the queue
	}
	if err != nil {
		return nil, 0, err
	}
	var holder *record.KeyValue
	for _, result := range response.Txn.Results {
		if len(result.KeyValues) == 0 {
			continue
		}
		// A contender waits only for an older plain holder of another lease.
		found := &result.KeyValues[0]
		if holder == nil || found.CreateIndex < holder.CreateIndex && found.Lease != holder.Lease {
			holder = found
		}
	}
	return holder, response.LogIndex, nil
}
