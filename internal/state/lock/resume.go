package lock

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// The attempts of ModeResume with one lease share one key. Any write of a failed attempt may apply arbitrarily late,
// so each has a condition that a later attempt makes false.

// replayError ends an attempt whose request ID already has a grant.
type replayError struct{ grant Grant }

func (replayError) Error() string { return "the request ID already has a grant" }

// resumeKey takes over existing, unless it has changed. The put verifies the lease, and its mod index disables
// the withdrawal and the pending put of every earlier attempt.
func (a *attempt) resumeKey(ctx context.Context, existing *record.KeyValue) (_ position, isResumed bool, _ error) {
	// The grant may have come since the last check, and a new value after it.
	err := a.checkReplay(ctx)
	if ctx.Err() != nil {
		a.state = keyShared
		return position{}, false, context.Cause(ctx)
	}
	if err != nil {
		return position{}, false, err
	}
	response, err := executeTxn(a.writeCtx, a.backend, &protocol.Txn{
		Compares: a.addBoundCompare(newUnchangedCompare(a.key, existing.ModIndex)),
		Then:     []protocol.Operation{a.newPutOperation(), newMetadataOperation(a.key)},
	})
	if protocol.GetCode(err) == protocol.CodeUnknownOutcome {
		a.state = keyUnknown
	}
	if err != nil || !response.Txn.Succeeded {
		return position{}, false, err
	}
	a.state, a.own = keyQueued, response.Txn.Results[1].KeyValues[0]
	return position{logIndex: response.LogIndex}, true, nil
}

// executeConditional stores a grant under the request ID if condition holds. It returns nil if the ID has no grant.
func (a *attempt) executeConditional(ctx context.Context, condition protocol.Compare) (*Grant, error) {
	// The put never runs. It makes the name, lease and value the payload of the ID.
	payload := NewGuardedTxn(&protocol.Lock{Key: a.key}, a.newPutOperation())
	response, err := a.backend.Execute(ctx, &protocol.Request{
		Kind: protocol.KindTxn, ID: protocol.RequestID{Name: a.RequestID}, IsConditional: true,
		Txn: &protocol.Txn{
			Compares: []protocol.Compare{condition},
			Then:     []protocol.Operation{newMetadataOperation(a.key), {Kind: protocol.OperationTxn, Txn: payload}},
		},
	})
	if err != nil || !response.Txn.Succeeded {
		return nil, err
	}
	keys := response.Txn.Results[0].KeyValues
	if len(keys) == 0 { // the caller has sent the same payload as a transaction of its own
		return nil, protocol.Errorf(protocol.CodeRequestIDConflict, "request ID %q is not that of a lock", a.RequestID)
	}
	granted := protocol.Lock{Key: a.key, Token: keys[0].CreateIndex}
	return &Grant{Lock: granted, LogIndex: response.LogIndex, IsReplay: response.IsReplay}, nil
}

// checkReplay returns a replayError if the request ID has a grant.
func (a *attempt) checkReplay(ctx context.Context) error {
	if a.RequestID == "" {
		return nil
	}
	first, err := a.executeConditional(ctx, newHeldCompare(&protocol.Lock{Key: a.key}))
	if first != nil {
		return replayError{grant: *first}
	}
	return err
}

// storeGrant makes grant the result of the request ID, and returns that result. Only a granted attempt uses up
// its ID, so the retry of a failed one joins the queue again.
func (a *attempt) storeGrant(grant Grant) (Grant, error) {
	if a.RequestID == "" {
		return grant, nil
	}
	stored, err := a.executeConditional(a.writeCtx, newHeldCompare(&grant.Lock))
	switch {
	case protocol.GetCode(err) == protocol.CodeUnknownOutcome:
		a.state = keyShared // a retry may return the lock without a look at the key
		return Grant{}, err
	case err != nil:
		return Grant{}, err
	case stored == nil:
		a.state = keyAbsent
		return Grant{}, errKeyDeleted
	case stored.Token != grant.Token: // a duplicate has had the lock, and released it, since checkReplay
		a.withdraw()
	}
	a.state = keyShared
	return *stored, nil
}

// withdrawSharedKey deletes the key unless a later attempt has put or adopted it, or an earlier one may have
// returned the lock.
func (a *attempt) withdrawSharedKey() (isGone bool) {
	deletion := newDeleteOperation(a.key)
	if a.own.Version > 1 {
		isHolder := protocol.Compare{
			KeyRange: a.queue, Field: protocol.FieldCreateIndex,
			Relation: protocol.RelationGreater, Number: int64(a.own.CreateIndex - 1),
		}
		unlessHolder := &protocol.Txn{Compares: []protocol.Compare{isHolder}, Else: []protocol.Operation{deletion}}
		deletion = protocol.Operation{Kind: protocol.OperationTxn, Txn: unlessHolder}
	}
	isUnadopted := protocol.Compare{
		KeyRange: protocol.KeyRange{Key: a.key}, Field: protocol.FieldUnadoptedLease, Number: a.Lease,
	}
	readKey := newMetadataOperation(a.key)
	txn := &protocol.Txn{
		Compares: []protocol.Compare{newUnchangedCompare(a.key, a.own.ModIndex), isUnadopted},
		Then:     []protocol.Operation{deletion, readKey},
		Else:     []protocol.Operation{readKey},
	}
	response, err := a.executeWithRetries(txn)
	if err != nil {
		return false
	}
	results := response.Txn.Results
	return len(results[len(results)-1].KeyValues) == 0
}

func newUnchangedCompare(key []byte, modIndex uint64) protocol.Compare {
	return protocol.Compare{KeyRange: protocol.KeyRange{Key: key}, Field: protocol.FieldModIndex, Number: int64(modIndex)}
}

// newBoundCompare holds only if no call has joined with key, resumed it or deleted it after logIndex.
func newBoundCompare(key []byte, logIndex uint64) protocol.Compare {
	return protocol.Compare{
		KeyRange: protocol.KeyRange{Key: key}, Field: protocol.FieldDeletionBound,
		Relation: protocol.RelationLess, Number: int64(logIndex + 1),
	}
}

func (a *attempt) addBoundCompare(condition protocol.Compare) []protocol.Compare {
	if a.KnownIndex == 0 {
		return []protocol.Compare{condition}
	}
	return []protocol.Compare{condition, newBoundCompare(a.key, a.KnownIndex)}
}
