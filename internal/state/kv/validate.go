package kv

import (
	"fmt"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const requestSizeProblem = "bytes of keys and values, above the limit of"

// Validate checks everything about request that does not depend on the state.
func Validate(request *protocol.Request, maxRequestBytes int) error {
	id := request.ID
	switch {
	case len(id.Name) > protocol.MaxRequestNameBytes:
		return protocol.Errorf(protocol.CodeTooLarge, "request ID has %d bytes, above the limit of %d", len(id.Name), protocol.MaxRequestNameBytes)
	case id.Name != "" && id.Session != 0 && !id.IsOrdered:
		return protocol.Errorf(protocol.CodeInvalidArgument, "request ID has both a name and a session")
	case id.FirstPending > id.Sequence:
		return protocol.Errorf(protocol.CodeInvalidArgument, "first pending sequence %d is above the request's sequence %d", id.FirstPending, id.Sequence)
	case request.IsConditional && request.Kind != protocol.KindClaim &&
		(request.Kind != protocol.KindTxn || request.Txn == nil || len(request.Txn.Else) > 0):
		return protocol.Errorf(protocol.CodeInvalidArgument, "a conditional request must be a transaction with no Else")
	case request.TTL > MaxLeaseTTL:
		return protocol.Errorf(protocol.CodeLeaseTTLTooLarge, "lease TTL %s is above the limit of %s", request.TTL, MaxLeaseTTL)
	case request.Kind == protocol.KindChangeMembers && request.MemberChange == nil:
		return protocol.Errorf(protocol.CodeInvalidArgument, "request has no member change")
	case request.Kind == protocol.KindChangeMembers:
		change := request.MemberChange
		if err := membership.ValidateMemberAddresses(slices.Concat(change.Add, change.Update)); err != nil {
			return protocol.Errorf(protocol.CodeMembershipRefused, "%v", err)
		}
		return nil
	case request.Kind == protocol.KindClaim || request.Kind == protocol.KindMoveDeadJobs:
		return validateClaim(request)
	case request.Kind == protocol.KindDelayJob:
		if err := validateDelay(request); err != nil {
			return err
		}
	case request.Kind != protocol.KindTxn:
		return nil
	}
	var validator txnValidator
	if err := validator.validateTxn(request.Txn, 1); err != nil {
		return err
	}
	if size := request.Txn.GetSize(); size > maxRequestBytes && !isUndoOfOneValue(request.Txn, maxRequestBytes) {
		return protocol.Errorf(protocol.CodeTooLarge, "request has %d %s %d", size, requestSizeProblem, maxRequestBytes)
	}
	if validator.writeCount > 1 {
		_, err := collectTxnWrites(request.Txn)
		return err
	}
	return nil
}

// isUndoOfOneValue reports whether txn is a write of undo that exceeds maxRequestBytes only by its compares.
// A value that one put has stored could otherwise not be restored.
func isUndoOfOneValue(txn *protocol.Txn, maxRequestBytes int) bool {
	const maxCompareBytes = 3 * protocol.MaxKeyBytes // the key, its claim and the marker
	operationBytes := (&protocol.Txn{Then: txn.Then, Else: txn.Else}).GetSize()
	return protocol.DecodeUndoMarker(txn) != 0 && len(txn.Then) == 1 &&
		operationBytes <= maxRequestBytes && txn.GetSize()-operationBytes <= maxCompareBytes
}

// IsRequestSizeError reports whether err is the refusal by Validate, on any node, of a request above maxRequestBytes.
func IsRequestSizeError(err error) bool {
	// Version 1 has one code for every size limit.
	return protocol.GetCode(err) == protocol.CodeTooLarge && strings.Contains(err.Error(), requestSizeProblem)
}

// ValidateRange checks the keys of a range.
func ValidateRange(keyRange protocol.KeyRange) error {
	if len(keyRange.Key) == 0 {
		return protocol.Errorf(protocol.CodeEmptyKey, "key is empty")
	}
	// A bound may be the successor of a longest key, which has one more byte.
	limit := protocol.MaxKeyBytes
	if !keyRange.IsSingleKey() {
		limit++
	}
	if size := max(len(keyRange.Key), len(keyRange.End)); size > limit {
		return protocol.Errorf(protocol.CodeTooLarge, "key has %d bytes, above the limit of %d", size, protocol.MaxKeyBytes)
	}
	return nil
}

type txnValidator struct{ operationCount, writeCount int }

func (v *txnValidator) validateTxn(txn *protocol.Txn, depth int) error {
	if txn == nil {
		return protocol.Errorf(protocol.CodeInvalidArgument, "request has no transaction")
	}
	v.operationCount += len(txn.Compares) + len(txn.Then) + len(txn.Else)
	if v.operationCount > protocol.MaxTxnOperations || depth > protocol.MaxTxnDepth {
		return protocol.Errorf(protocol.CodeTooManyOperations,
			"transaction is above the limit of %d compares and operations or %d levels", protocol.MaxTxnOperations, protocol.MaxTxnDepth)
	}
	for index := range txn.Compares {
		compare := &txn.Compares[index]
		isValid := compare.Field != protocol.FieldKey && compare.Field <= protocol.FieldLease
		if compare.Field == protocol.FieldUnadoptedLease {
			isValid = depth == 1 && txn.HasWrite() && compare.IsSingleKey() && compare.Relation == protocol.RelationEqual
		}
		if compare.Field == protocol.FieldDeletionBound {
			isValid = depth == 1 && txn.HasWrite() && compare.IsSingleKey() && compare.Relation == protocol.RelationLess
		}
		if !isValid || compare.Relation > protocol.RelationNotEqual {
			return protocol.Errorf(protocol.CodeInvalidArgument, "compare has the invalid field %d or relation %d", compare.Field, compare.Relation)
		}
		if err := ValidateRange(compare.KeyRange); err != nil {
			return err
		}
	}
	for _, branch := range [][]protocol.Operation{txn.Then, txn.Else} {
		for index := range branch {
			if err := v.validateOperation(&branch[index], depth); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *txnValidator) validateOperation(operation *protocol.Operation, depth int) error {
	if operation.Kind == protocol.OperationTxn {
		return v.validateTxn(operation.Txn, depth+1)
	}
	if err := ValidateRange(operation.KeyRange); err != nil {
		return err
	}
	problem := ""
	switch operation.Kind {
	case protocol.OperationRange:
		if operation.Range != nil && operation.Range.SortField >= protocol.FieldLease {
			problem = fmt.Sprintf("range has the invalid sort field %d", operation.Range.SortField)
		}
	case protocol.OperationDelete:
		v.writeCount++
	case protocol.OperationPut, protocol.OperationAppend:
		v.writeCount++
		switch {
		case !operation.IsSingleKey():
			problem = "a put or append takes one key, not a range"
		case operation.KeepValue && len(operation.Value) > 0:
			problem = "put has a value and also keeps the existing one"
		case operation.KeepLease && operation.Lease != 0:
			problem = "put has a lease and also keeps the existing one"
		}
	default:
		problem = fmt.Sprintf("operation has the invalid kind %d", operation.Kind)
	}
	if problem != "" {
		return protocol.Errorf(protocol.CodeInvalidArgument, "%s: %s", operation.KeyRange, problem)
	}
	return nil
}

// writeSet is what some operations may put and delete. One log index holds at
// most one version of a key, so the sets of operations that both run must be disjoint.
type writeSet struct {
	puts    map[string]bool
	deletes []protocol.KeyRange
}

func collectTxnWrites(txn *protocol.Txn) (writeSet, error) {
	writes, err := collectBranchWrites(txn.Then)
	if err != nil {
		return writes, err
	}
	elseWrites, err := collectBranchWrites(txn.Else)
	writes.merge(elseWrites)
	return writes, err
}

func collectBranchWrites(branch []protocol.Operation) (writeSet, error) {
	writes := writeSet{puts: make(map[string]bool, len(branch))}
	for index := range branch {
		var next writeSet
		var err error
		switch operation := &branch[index]; operation.Kind {
		case protocol.OperationPut:
			key := string(operation.Key)
			if writes.puts[key] || writes.deletesKey(key) {
				return writes, newDuplicateKeyError(key)
			}
			writes.puts[key] = true
			continue
		case protocol.OperationDelete:
			next.deletes = []protocol.KeyRange{operation.KeyRange}
		case protocol.OperationTxn:
			next, err = collectTxnWrites(operation.Txn)
		}
		if err == nil {
			err = writes.checkDisjoint(next)
		}
		if err != nil {
			return writes, err
		}
		writes.merge(next)
	}
	return writes, nil
}

func (w *writeSet) merge(other writeSet) {
	for key := range other.puts {
		w.puts[key] = true
	}
	w.deletes = append(w.deletes, other.deletes...)
}

func (w *writeSet) deletesKey(key string) bool {
	return slices.ContainsFunc(w.deletes, func(deleted protocol.KeyRange) bool { return deleted.Contains([]byte(key)) })
}

func (w *writeSet) checkDisjoint(other writeSet) error {
	for key := range other.puts {
		if w.puts[key] || w.deletesKey(key) {
			return newDuplicateKeyError(key)
		}
	}
	if len(other.deletes) > 0 {
		for key := range w.puts {
			if other.deletesKey(key) {
				return newDuplicateKeyError(key)
			}
		}
	}
	return nil
}

func newDuplicateKeyError(key string) error {
	return protocol.Errorf(protocol.CodeDuplicateKey, "transaction writes key %q twice", key)
}
