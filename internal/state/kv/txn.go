package kv

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
)

var defaultRangeOptions protocol.RangeOptions

// txnExecution runs one transaction, for a read or for a write.
type txnExecution struct {
	source view
	// readIndex pins the reads of a read-only transaction. It is 0 for a write,
	// which reads the overlay.
	readIndex uint64
	// baseIndex is the log index before the transaction, and logIndex the one reached.
	baseIndex, logIndex uint64
	remainingBytes      int
	deletedCount        int // where a key with a lease counts twice

	evaluator *Evaluator // nil for a read-only transaction
	access    *Access
	// isEtcdWrite is set for a write that an etcd listener has forwarded.
	isEtcdWrite bool
	// isLongTTLPut is set for a put whose own lease outlasts maxLockTTLOfPut.
	isLongTTLPut bool
}

// ReadTxn executes a transaction that has no write at the current log index.
func ReadTxn(state State, txn *protocol.Txn) (*protocol.Response, error) {
	index := state.Position().LogIndex
	execution := txnExecution{
		source: state, readIndex: index, baseIndex: index, logIndex: index, remainingBytes: protocol.MaxResponseBytes,
	}
	response, err := execution.run(txn)
	// A snapshot install ends the history window. The caller did not choose index, so it may retry.
	if typed, ok := errors.AsType[*protocol.Error](err); ok && typed.Code == protocol.CodeCompacted && typed.Index > index {
		return nil, newWindowPassedError(index)
	}
	return response, err
}

func newWindowPassedError(index uint64) error {
	return protocol.Errorf(protocol.CodeUnavailable, "log index %d left the history window during the read", index)
}

func (t *txnExecution) run(txn *protocol.Txn) (*protocol.Response, error) {
	if t.evaluator != nil {
		t.evaluator.overlay.work.startBudget()
		defer t.evaluator.overlay.work.endBudget()
	}
	response := protocol.NewTxnResponse()
	result := response.Txn
	err := t.selectBranches(txn, result)
	var lockLeases []int64
	if err == nil && t.evaluator != nil {
		lockLeases = listLockLeases(nil, txn, nil)
		err = t.evaluator.leases.checkLocksPermitted(lockLeases...)
	}
	if err == nil && t.isEtcdWrite && result.Succeeded {
		err = t.checkPlainLock(txn)
	}
	if err == nil && t.evaluator != nil {
		err = t.checkQueueJoin(txn)
	}
	if err == nil {
		err = t.executeBranch(txn, result)
	}
	if err == nil && t.evaluator != nil {
		t.recordBoundCompares(txn, result)
		err = t.evaluator.recordAdoption(txn)
	}
	if err == nil && t.logIndex != t.baseIndex && !t.isLongTTLPut {
		err = t.evaluator.leases.recordLockTTLs(lockLeases...)
	}
	if err == nil && t.evaluator != nil {
		err = t.evaluator.claims.reinstateClaims(txn, result)
	}
	if err == nil && t.evaluator != nil && result.Succeeded {
		if cursorKey := protocol.DecodeCursorMarker(txn); cursorKey != nil {
			t.evaluator.attributor.annotate(cursorKey, record.Annotation{Purpose: record.PurposeCursor})
		} else if txn.MayBeCursor {
			t.evaluator.attributor.annotate(txn.Then[0].Key, record.Annotation{Purpose: record.PurposePossibleCursor})
		}
	}
	if err != nil {
		return nil, err
	}
	response.LogIndex = t.logIndex
	return response, nil
}

func getBranch(txn *protocol.Txn, succeeded bool) []protocol.Operation {
	if succeeded {
		return txn.Then
	}
	return txn.Else
}

// selectBranches evaluates every compare, nested ones included, before any
// operation runs, as etcd does.
func (t *txnExecution) selectBranches(txn *protocol.Txn, result *protocol.TxnResult) (err error) {
	result.Succeeded = true
	for index := 0; index < len(txn.Compares) && result.Succeeded; index++ {
		if result.Succeeded, err = t.evaluateCompare(&txn.Compares[index]); err != nil {
			return err
		}
	}
	branch := getBranch(txn, result.Succeeded)
	result.Results = slices.Grow(result.Results, len(branch))[:len(branch)]
	for index := range branch {
		if branch[index].Kind == protocol.OperationTxn {
			result.Results[index].Txn = &protocol.TxnResult{}
			if err := t.selectBranches(branch[index].Txn, result.Results[index].Txn); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *txnExecution) evaluateCompare(compare *protocol.Compare) (bool, error) {
	if compare.Field == protocol.FieldUnadoptedLease {
		return isUnadopted(t.source, compare)
	}
	if compare.Field == protocol.FieldDeletionBound {
		return int64(t.evaluator.deletions.getBound(compare.Key, t.baseIndex)) < compare.Number, nil
	}
	comparesValue := compare.Field == protocol.FieldValue
	isEmpty, holds := true, true
	// Other writes wait for this scan, so it must not cause page faults or assist the garbage collector.
	query := store.Query{AtIndex: t.readIndex, KeysOnly: !comparesValue, ReusesKeys: true}
	err := scanRange(t.source, compare.KeyRange, query,
		func(keyValue record.KeyValue) bool {
			isEmpty, holds = false, satisfiesCompare(&keyValue, compare)
			return holds
		})
	if isEmpty {
		holds = !comparesValue && satisfiesCompare(&record.KeyValue{}, compare)
	}
	return holds, err
}

func satisfiesCompare(keyValue *record.KeyValue, compare *protocol.Compare) bool {
	order := cmp.Compare(getNumber(keyValue, compare.Field), compare.Number)
	if compare.Field == protocol.FieldValue {
		order = bytes.Compare(keyValue.Value, compare.Value)
	}
	switch compare.Relation {
	case protocol.RelationEqual:
		return order == 0
	case protocol.RelationGreater:
		return order > 0
	case protocol.RelationLess:
		return order < 0
	default:
		return order != 0
	}
}

func (t *txnExecution) executeBranch(txn *protocol.Txn, txnResult *protocol.TxnResult) error {
	branch := getBranch(txn, txnResult.Succeeded)
	for index := range branch {
		operation, result := &branch[index], &txnResult.Results[index]
		var err error
		switch operation.Kind {
		case protocol.OperationRange:
			err = t.executeRange(operation, result)
		case protocol.OperationPut:
			err = t.executePut(operation, result)
		case protocol.OperationDelete:
			err = t.executeDelete(operation, result)
		case protocol.OperationAppend:
			t.addChange(record.KindEvent, record.KeyValue{Key: operation.Key, Value: operation.Value})
		case protocol.OperationTxn:
			err = t.executeBranch(operation.Txn, result.Txn)
		}
		if err != nil {
			return err
		}
		result.LogIndex = t.logIndex
	}
	return nil
}

func (t *txnExecution) executeRange(operation *protocol.Operation, result *protocol.OperationResult) error {
	options := cmp.Or(operation.Range, &defaultRangeOptions)
	if options.AtIndex != 0 {
		if err := t.checkPastIndex(options); err != nil {
			return err
		}
	}
	reader := rangeReader{source: t.source, options: options, atIndex: cmp.Or(options.AtIndex, t.readIndex), maxBytes: t.remainingBytes}
	err := reader.read(operation.KeyRange)
	*result = reader.result
	t.remainingBytes -= reader.resultSize
	return err
}

func (t *txnExecution) checkPastIndex(options *protocol.RangeOptions) error {
	index := options.AtIndex
	if index > t.baseIndex {
		return newFutureIndexError(index, t.baseIndex)
	}
	if t.evaluator != nil && index > t.evaluator.state.Position().LogIndex {
		return protocol.Errorf(protocol.CodeOverloaded, "log index %d is not applied yet", index)
	}
	// The leader cannot tell whether a forwarded write came through the etcd API.
	if options.HonorsCompaction || t.evaluator != nil {
		return checkNotCompacted(t.source, index)
	}
	return nil
}

func (t *txnExecution) addChange(kind record.Kind, keyValue record.KeyValue) {
	t.logIndex = t.baseIndex + 1
	keyValue.ModIndex = t.logIndex
	t.evaluator.addChange(kind, keyValue)
}

func (t *txnExecution) addPrevious(result *protocol.OperationResult, previous record.KeyValue) error {
	result.KeyValues = append(result.KeyValues, previous)
	if t.remainingBytes -= getSize(&previous); t.remainingBytes < 0 {
		return newResultSizeError()
	}
	return nil
}

func (t *txnExecution) executePut(operation *protocol.Operation, result *protocol.OperationResult) error {
	previous, exists, err := t.source.Get(operation.Key, store.Query{KeysOnly: !operation.PreviousValue && !operation.KeepValue})
	if err != nil {
		return err
	}
	next := record.KeyValue{Key: operation.Key, Value: operation.Value, CreateIndex: t.baseIndex + 1, Version: 1, Lease: operation.Lease}
	if exists {
		next.CreateIndex, next.Version = previous.CreateIndex, previous.Version+1
	}
	if operation.KeepValue {
		next.Value = previous.Value
	}
	keepsLease := operation.KeepLease
	if !keepsLease && operation.Lease == 0 && previous.Lease != 0 {
		if keepsLease, err = keepsLeaseByDefault(t.source, operation.Key, previous.Lease); err != nil {
			return err
		}
	}
	if keepsLease {
		next.Lease = previous.Lease
	}
	addsKey := !exists || (next.Lease != 0 && next.Lease != previous.Lease)
	if addsKey && t.evaluator.overlay.limits.isIndexFull {
		t.evaluator.quotas.refusals.add(indexRefusalIndex)
		return errIndexFull
	}
	if operation.Lease != 0 && operation.Lease == previous.Lease { // moveAttachment checks only a new lease
		if _, err := loadLease(t.source, operation.Lease, t.access); err != nil {
			return err
		}
	}
	if err := t.evaluator.leases.moveAttachment(operation.Key, previous.Lease, next.Lease, t.access); err != nil {
		return err
	}
	if !exists && (operation.KeepValue || operation.KeepLease) { // after the lease check, as in etcd
		return protocol.Errorf(protocol.CodeKeyNotFound, "key %q does not exist, so it has no value or lease to keep", operation.Key)
	}
	if !exists {
		if err := t.evaluator.claims.supersedeClaim(operation.Key, next.CreateIndex); err != nil {
			return err
		}
	} else if err := t.evaluator.claims.replaceReturnedJob(&previous, t.baseIndex+1); err != nil {
		return err
	}
	t.addChange(record.KindPut, next)
	if exists {
		err = t.updateDelayedJob(&next)
	}
	if err == nil && exists && operation.PreviousValue {
		err = t.addPrevious(result, previous)
	}
	return cmp.Or(err, t.evaluator.checkEffectSize(0))
}

func (t *txnExecution) executeDelete(operation *protocol.Operation, result *protocol.OperationResult) error {
	var deleted []record.KeyValue
	var limitErr error
	effectBytes := 0
	err := scanRange(t.source, operation.KeyRange, store.Query{KeysOnly: !operation.PreviousValue}, func(keyValue record.KeyValue) bool {
		deleted = append(deleted, keyValue)
		// The limits on changes bound these keys.
		t.evaluator.overlay.work.limit += int64(visitedKeyWork + getByteWork(&record.KeyValue{Key: keyValue.Key}))
		effectBytes += len(keyValue.Key) + keyValueOverhead
		t.deletedCount++
		if keyValue.Lease != 0 {
			t.deletedCount++
		}
		countErr := t.evaluator.overlay.limits.checkChangedKeys(t.deletedCount)
		limitErr = cmp.Or(countErr, t.evaluator.checkEffectSize(effectBytes))
		if limitErr == nil && operation.PreviousValue {
			limitErr = t.addPrevious(result, keyValue)
		}
		return limitErr == nil
	})
	if err = cmp.Or(err, limitErr); err != nil {
		return err
	}
	for _, keyValue := range deleted {
		if err := t.evaluator.leases.moveAttachment(keyValue.Key, keyValue.Lease, 0, t.access); err != nil {
			return err
		}
		if _, err := t.evaluator.claims.forgetAttempts(&keyValue); err != nil {
			return err
		}
		t.addChange(record.KindDelete, record.KeyValue{Key: keyValue.Key})
		if keyValue.Lease != 0 {
			t.evaluator.deletions.recordDeletion(keyValue.Key, t.logIndex)
		}
	}
	result.Count = uint64(len(deleted))
	return t.evaluator.checkEffectSize(0)
}

func newFutureIndexError(requested, current uint64) error {
	return protocol.Errorf(protocol.CodeFutureIndex, "log index %d is above the current index %d", requested, current)
}
