package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A retry that moves from a leaf to a voter or follower must find its outcome in that leaf's scope. A lookup in every
// scope would be too slow, so each leaf is recorded with the write prefixes under which its callers have used names.
// The records outlast the leaf's grants and membership, as its outcomes do.

// leafScopeIndex has the 'L' keys.
type leafScopeIndex struct {
	scopesByPrefix map[string][]identity.Key
	prefixLengths  []int
	scopes         []identity.Key
}

func (x *leafScopeIndex) addRecord(systemKey []byte) {
	scope := identity.Key(systemKey[1:])
	prefix := string(systemKey[1+len(scope):])
	x.scopesByPrefix[prefix] = append(x.scopesByPrefix[prefix], scope)
	if !slices.Contains(x.scopes, scope) {
		x.scopes = append(x.scopes, scope)
	}
	if !slices.Contains(x.prefixLengths, len(prefix)) {
		x.prefixLengths = append(x.prefixLengths, len(prefix))
	}
}

// listScopes returns the leaves that may have the outcome of request. A revocation names no key.
func (x *leafScopeIndex) listScopes(request *protocol.Request) (scopes []identity.Key) {
	if request.Kind == protocol.KindRevokeLease {
		return x.scopes
	}
	key := findFirstWrittenKey(request.Txn)
	for _, length := range x.prefixLengths {
		if length <= len(key) {
			scopes = append(scopes, x.scopesByPrefix[string(key[:length])]...)
		}
	}
	return scopes
}

func (e *Evaluator) loadLeafScopes() (*leafScopeIndex, error) {
	if e.leafScopes != nil {
		return e.leafScopes, nil
	}
	index := &leafScopeIndex{scopesByPrefix: map[string][]identity.Key{}}
	err := scanSystemPrefix(e.overlay, []byte{tagLeafScope}, systemKeysQuery, func(stored record.KeyValue) bool {
		index.addRecord(stored.Key)
		return true
	})
	if err != nil {
		return nil, err
	}
	e.leafScopes = index
	return index, nil
}

func mayChangeKeys(request *protocol.Request) bool {
	return request.Kind == protocol.KindTxn || request.Kind == protocol.KindRevokeLease
}

// findFirstWrittenKey returns nil if neither branch of txn writes.
func findFirstWrittenKey(txn *protocol.Txn) (key []byte) {
	_ = VisitRanges(txn, func(protocol.KeyRange) error { return nil }, func(written protocol.KeyRange) error {
		if key == nil {
			key = written.Key
		}
		return nil
	})
	return key
}

// recordLeafScope precedes the named write of a leaf's caller.
func (e *Evaluator) recordLeafScope(write *Write) error {
	leaf := write.Access.Sender
	prefixes := write.Access.members.IndexWritePrefixes(leaf)
	if !mayChangeKeys(write.Request) || len(prefixes) == 0 {
		return nil
	}
	prefix, isGranted := prefixes[0], true // any record will do for a revocation
	if write.Request.Kind == protocol.KindTxn {
		prefix, isGranted = prefixes.FindPrefix(findFirstWrittenKey(write.Request.Txn))
	}
	if !isGranted { // the transaction only reads
		return nil
	}
	key := slices.Concat([]byte{tagLeafScope}, leaf.Key[:], []byte(prefix))
	if _, isRecorded, err := e.overlay.Get(key, systemKeysQuery); err != nil || isRecorded {
		return err
	}
	e.putSystem(key, nil)
	if e.leafScopes != nil {
		e.leafScopes.addRecord(key)
	}
	return nil
}

// checkLeafOutcomes is the reverse of checkSharedOutcome. A leaf can so block only a write that it has made itself,
// with the same name and payload, and the other caller gets an error.
func (e *Evaluator) checkLeafOutcomes(write *Write) error {
	if !write.Access.Scope.IsZero() || !mayChangeKeys(write.Request) {
		return nil
	}
	index, err := e.loadLeafScopes()
	if err != nil {
		return err
	}
	for _, scope := range index.listScopes(write.Request) {
		e.overlay.work.total += namedWork
		if err := e.checkForeignOutcome(write, identity.Key{}, scope); err != nil {
			return err
		}
	}
	return nil
}

// checkOtherLeaves refuses a transaction of a leaf's caller that has changed keys, if another leaf has applied it with
// the same timed ID. Only a timed ID is created for one write: two trucks that run one program share their other IDs.
// The check follows the execution, so that a caller whose transaction changes nothing gets its own result.
func (e *Evaluator) checkOtherLeaves(write *Write) error {
	request, leaf := write.Request, write.Access.Sender
	if !request.Origin.Forwarded || leaf.Role.IsFullReplica() || request.Kind != protocol.KindTxn {
		return nil
	}
	if _, uuidMillis := parseTimedID(request.ID.Name); uuidMillis == 0 {
		return nil
	}
	index, err := e.loadLeafScopes()
	if err != nil {
		return err
	}
	for _, scope := range index.listScopes(request) {
		e.overlay.work.total += namedWork
		outcome, err := e.findEqualOutcome(write, scope)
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
