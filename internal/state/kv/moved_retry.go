package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// movedRetryChecker finds the outcome of an etcd caller without a certificate in a scope other than that of its retry.
// Below cluster version 3 the route selects the scope, so a retry that moves to or from a leaf would apply again.
// Those outcomes outlast the rise. The keys equal those of version 2, whose leaders may alternate with this one.
type movedRetryChecker struct {
	names      *namedRequests
	leafScopes *leafScopeIndex // nil until loadLeafScopes has read it
}

// checkRetry precedes a named write whose scope is set. It refuses write, or returns its outcome, if another scope
// has that outcome.
func (c *movedRetryChecker) checkRetry(write *Write) (_ *protocol.Response, isFound bool, _ error) {
	_, leafName, hasScope := protocol.CutRequestScope(write.Request.ID.Name)
	switch {
	case !write.Access.Caller.IsZero():
		return nil, false, nil
	case write.scope.IsZero() && hasScope && !mayChangeKeys(write.Request):
		return nil, false, c.checkOutcomeOfLeaf(write, leafName)
	case write.scope.IsZero():
		return nil, false, c.checkLeafOutcomes(write)
	case c.names.ClusterVersion() >= version.V3:
		return c.replaySharedOutcome(write)
	case !mayChangeKeys(write.Request) && hasScope:
		return nil, false, c.checkForeignOutcome(write, identity.Key{})
	case !mayChangeKeys(write.Request): // unrelated lease grants often have equal payloads
		return nil, false, nil
	}
	if err := c.checkForeignOutcome(write, identity.Key{}); err != nil {
		return nil, false, err
	}
	return nil, false, c.recordLeafScope(write)
}

// replaySharedOutcome takes a name with a leaf's scope, which a voter or follower may have forwarded to the shared
// scope before the rise. A leaf is not trusted with that outcome, so it gets a refusal.
func (c *movedRetryChecker) replaySharedOutcome(write *Write) (_ *protocol.Response, isFound bool, _ error) {
	if _, _, hasScope := protocol.CutRequestScope(write.Request.ID.Name); !hasScope {
		return nil, false, nil
	}
	if !write.Access.Sender.Role.IsFullReplica() {
		return nil, false, c.checkForeignOutcome(write, identity.Key{})
	}
	if hasOutcome, err := c.hasOwnOutcome(write); err != nil || hasOutcome {
		return nil, false, err
	}
	return c.names.replayNamed(makeOutcomeKey(identity.Key{}, write.Request.ID.Name), write)
}

// checkOutcomeOfLeaf takes a name with the scope leafName that a voter or follower has forwarded below version 3.
func (c *movedRetryChecker) checkOutcomeOfLeaf(write *Write, leafName string) error {
	leaf := c.names.members.FindByName(leafName)
	keys, err := c.names.quotas.loadFirstKeys()
	if leaf == nil || err != nil {
		return err
	}
	return c.checkForeignOutcome(write, keys.getFirstKey(leaf.Key))
}

// checkLeafOutcomes takes a write of the shared scope. A leaf can block only a write that it has made itself below
// cluster version 3, with the same name and payload.
func (c *movedRetryChecker) checkLeafOutcomes(write *Write) error {
	if !mayChangeKeys(write.Request) {
		return nil
	}
	if err := c.loadLeafScopes(); err != nil {
		return err
	}
	for _, scope := range c.leafScopes.listScopes(write.Request) {
		if err := c.checkForeignOutcome(write, scope); err != nil {
			return err
		}
	}
	return nil
}

// checkForeignOutcome refuses write if foreignScope has an outcome with its name and payload, and its own scope has
// none. It may be a retry, which must not apply, or the write of another caller, which must not get that outcome.
func (c *movedRetryChecker) checkForeignOutcome(write *Write, foreignScope identity.Key) error {
	outcome, err := c.findEqualOutcome(write, foreignScope)
	if err != nil || outcome == nil {
		return err
	}
	// A caller must not block a write that it may not make. No grant is checked for a lease that does not exist yet.
	_, refusal := decodeOutcome(outcome)
	code := protocol.GetCode(refusal)
	isRevocationOfLeaf := write.Request.Kind == protocol.KindRevokeLease && !foreignScope.IsZero()
	if code == protocol.CodePermissionDenied || code == protocol.CodeLeaseNotFound && isRevocationOfLeaf {
		return nil
	}
	if hasOutcome, err := c.hasOwnOutcome(write); err != nil || hasOutcome {
		return err
	}
	return newForeignOutcomeError(write.Request.ID.Name)
}

// checkOtherLeaves refuses a transaction of a leaf's caller that has changed keys, if another leaf has applied it with
// the same timed ID. Only a timed ID is created for one write: two trucks that run one program share their other IDs.
// The check follows the execution, so that a caller whose transaction changes nothing gets its own result.
func (c *movedRetryChecker) checkOtherLeaves(write *Write) error {
	request := write.Request
	if !request.Origin.Forwarded || write.Access.Sender.Role.IsFullReplica() || request.Kind != protocol.KindTxn {
		return nil
	}
	if _, uuidMillis := parseTimedID(request.ID.Name); uuidMillis == 0 { // always from cluster version 3 on
		return nil
	}
	if err := c.loadLeafScopes(); err != nil {
		return err
	}
	for _, scope := range c.leafScopes.listScopes(request) {
		outcome, err := c.findEqualOutcome(write, scope)
		if err != nil {
			return err
		}
		if outcome == nil {
			continue
		}
		first, refusal := decodeOutcome(outcome)
		if refusal == nil && hasEveryResult(request.Txn, first.Txn) && hasWritten(request.Txn, first.Txn) {
			return newForeignOutcomeError(request.ID.Name)
		}
	}
	return nil
}

// recordLeafScope precedes the named write of a leaf's caller below cluster version 3.
func (c *movedRetryChecker) recordLeafScope(write *Write) error {
	prefixes := write.Access.members.IndexWritePrefixes(write.Access.Sender)
	if len(prefixes) == 0 {
		return nil
	}
	prefix, isGranted := prefixes[0], true // any record will do for a revocation
	if write.Request.Kind == protocol.KindTxn {
		prefix, isGranted = prefixes.FindPrefix(findFirstWrittenKey(write.Request.Txn))
	}
	if !isGranted { // the transaction only reads
		return nil
	}
	key := slices.Concat([]byte{tagLeafScope}, write.scope[:], []byte(prefix))
	if _, isRecorded, err := c.names.overlay.Get(key, systemKeysQuery); err != nil || isRecorded {
		return err
	}
	c.names.putSystem(key, nil)
	if c.leafScopes != nil {
		c.leafScopes.addRecord(key)
	}
	return nil
}

func (c *movedRetryChecker) loadLeafScopes() (err error) {
	if c.leafScopes == nil {
		c.leafScopes, err = readLeafScopeIndex(c.names.overlay)
	}
	return err
}

func (c *movedRetryChecker) hasOwnOutcome(write *Write) (bool, error) {
	_, exists, err := c.names.overlay.Get(makeOutcomeKey(write.scope, write.Request.ID.Name), systemKeysQuery)
	return exists, err
}

// findEqualOutcome returns the outcome that scope has for the name and payload of write, or nil.
func (c *movedRetryChecker) findEqualOutcome(write *Write, scope identity.Key) ([]byte, error) {
	overlay := c.names.overlay
	overlay.work.total += namedWork
	var stored namedRequest
	isFound, err := readSystemValue(overlay, makeOutcomeKey(scope, write.Request.ID.Name), stored.decode)
	if err != nil || !isFound || !stored.hasPayload(write) {
		return nil, err
	}
	return stored.outcome, nil
}

func newForeignOutcomeError(name string) error {
	return protocol.Errorf(protocol.CodeRequestIDConflict,
		"request ID %q was already used for the same request through another node, which has its result", name)
}

func mayChangeKeys(request *protocol.Request) bool {
	return request.Kind == protocol.KindTxn || request.Kind == protocol.KindRevokeLease
}

// hasWritten reports whether the branches of txn that result has taken include a write.
func hasWritten(txn *protocol.Txn, result *protocol.TxnResult) bool {
	for index, operation := range getBranch(txn, result.Succeeded) {
		switch operation.Kind {
		case protocol.OperationRange:
		case protocol.OperationTxn:
			if hasWritten(operation.Txn, result.Results[index].Txn) {
				return true
			}
		default:
			return true
		}
	}
	return false
}
