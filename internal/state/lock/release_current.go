package lock

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// ReleaseCurrent runs release, which deletes key, for a caller that may lock again with the same lease, and so with
// the same key and even token. It reads the key first, and release runs only until a call resumes or
// deletes it. So a release that applies after the end of ctx cannot free a later hold. requestID may be empty.
func ReleaseCurrent(
	ctx context.Context, backend Backend, key []byte, release *protocol.Txn, requestID string,
) (*protocol.Response, error) {
	// The deletion never runs. It takes the read to the leader, so that a node that lags does not delay it.
	read := NewGuardedTxn(&protocol.Lock{Key: key}, newDeleteOperation(key))
	read.Else = []protocol.Operation{newMetadataOperation(key)}
	// An unrelated key can keep raising the bound, and a Proclaim the mod index, so the two conditions take turns.
	for token, usesBound := uint64(0), true; ; usesBound = !usesBound {
		response, err := executeTxn(ctx, backend, read)
		if err != nil {
			return nil, err
		}
		var current record.KeyValue
		if keys := response.Txn.Results[0].KeyValues; len(keys) > 0 {
			current = keys[0]
		}
		isMissing := current.CreateIndex == 0
		isLaterHold := !isMissing && token != 0 && current.CreateIndex != token
		if isLaterHold || (isMissing && requestID == "") {
			return response, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		isUnchanged := newUnchangedCompare(key, current.ModIndex)
		conditions := []protocol.Compare{isUnchanged}
		hasToken := newTokenCompare(&protocol.Lock{Key: key, Token: current.CreateIndex})
		if usesBound {
			conditions = []protocol.Compare{hasToken, newBoundCompare(key, response.LogIndex)}
		}
		response, isDone, err := releaseUnchanged(ctx, backend, conditions, release, requestID)
		if err != nil || isDone {
			return response, err
		}
		token = max(current.CreateIndex, record.InitialLogIndex) // at which no key is created
	}
}

// releaseUnchanged uses up requestID only if conditions hold, and keeps them out of its payload.
func releaseUnchanged(
	ctx context.Context, backend Backend, conditions []protocol.Compare, release *protocol.Txn, requestID string,
) (_ *protocol.Response, isDone bool, _ error) {
	response, err := backend.Execute(ctx, &protocol.Request{
		Kind: protocol.KindTxn, ID: protocol.RequestID{Name: requestID}, IsConditional: requestID != "",
		Txn: &protocol.Txn{Compares: conditions, Then: []protocol.Operation{{Kind: protocol.OperationTxn, Txn: release}}},
	})
	return response, err == nil && response.Txn.Succeeded, err
}

// NewDeleteTxn returns the release of whichever hold key has.
func NewDeleteTxn(key []byte) *protocol.Txn {
	return &protocol.Txn{Then: []protocol.Operation{newDeleteOperation(key)}}
}
