package kv

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A put of a claimed job's key supersedes the job, which then does not return, even if that key is gone again.
// A delete of the key under the claim's guard reverts that, and so does a write of undo that reverts that very put.

// supersedeClaim precedes the creation of key at logIndex. The key may be that of a claimed job.
func (c *claimTable) supersedeClaim(key []byte, logIndex uint64) error {
	latest, err := c.loadLatestClaim(key)
	if latest.isReturned() { // only the restore of a damaged replica leaves a count without its job
		c.deleteSystem(makeLatestClaimKey(key))
	}
	if err != nil {
		return err
	}
	next, err := c.loadNextJob(key)
	if err != nil {
		return err
	}
	for _, held := range [...]latestClaim{next, latest} { // the last annotation counts
		if held.recordKey == nil || held.supersededIndex != 0 {
			continue
		}
		if err := c.supersedeHeldJob(key, held, logIndex); err != nil {
			return err
		}
		claimed, _, err := c.overlay.Get(held.recordKey[taggedKeyBytes:], userKeysQuery)
		if err != nil {
			return err
		}
		c.attributor.annotate(key, record.Annotation{Purpose: record.PurposeSupersede, ClaimIndex: claimed.CreateIndex})
	}
	return nil
}

// supersedeHeldJob keeps the job of held, if it has one, from returning to jobKey.
func (c *claimTable) supersedeHeldJob(jobKey []byte, held latestClaim, logIndex uint64) error {
	if held.recordKey == nil || held.supersededIndex != 0 {
		return nil
	}
	held.supersededIndex = logIndex
	c.putLatestClaim(jobKey, held)
	return c.endSupersededDelay(held)
}

// reinstateClaims follows the execution of txn. It lets each job whose key txn has deleted under the guard of its claim
// return again.
func (c *claimTable) reinstateClaims(txn *protocol.Txn, result *protocol.TxnResult) error {
	scope := deleteScope{}
	if result.Succeeded {
		scope.undoIndex = protocol.DecodeUndoMarker(txn)
	}
	return c.reinstateInBranch(txn, result, scope)
}

// deleteScope has the conditions that held for the deletes of one branch.
type deleteScope struct {
	// guardedKeys exist with a required create index.
	guardedKeys [][]byte
	// undoIndex is the first index that a write of undo reverts, or 0.
	undoIndex uint64
}

func (c *claimTable) reinstateInBranch(txn *protocol.Txn, result *protocol.TxnResult, scope deleteScope) error {
	for index := 0; result.Succeeded && index < len(txn.Compares); index++ {
		if compare := &txn.Compares[index]; isGuard(compare) {
			scope.guardedKeys = append(scope.guardedKeys, compare.Key) // the enclosing scope keeps its length
		}
	}
	branch := getBranch(txn, result.Succeeded)
	for index := range branch {
		var err error
		switch operation := &branch[index]; {
		case operation.Kind == protocol.OperationTxn:
			err = c.reinstateInBranch(operation.Txn, result.Results[index].Txn, scope)
		case operation.Kind != protocol.OperationDelete || (len(scope.guardedKeys) == 0 && scope.undoIndex == 0):
		case operation.IsSingleKey():
			err = c.reinstateJob(operation.Key, scope)
		default:
			err = c.reinstateJobsInRange(operation.KeyRange, scope)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reinstateJobsInRange starts from the guards, because deleted may have the keys of any number of claimed jobs.
func (c *claimTable) reinstateJobsInRange(deleted protocol.KeyRange, scope deleteScope) error {
	for _, key := range scope.guardedKeys {
		claimed, _, err := c.overlay.Get(key, userKeysQuery)
		var jobKey []byte
		if err == nil && claimed.Lease != 0 {
			jobKey, _, err = c.findClaimedJob(claimed.Lease, key)
		}
		if err == nil && jobKey != nil && deleted.Contains(jobKey) {
			err = c.reinstateJob(jobKey, scope)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *claimTable) reinstateJob(jobKey []byte, scope deleteScope) error {
	latest, err := c.loadLatestClaim(jobKey)
	if latest.getHeldState() == jobSuperseded && latest.isReinstatedIn(scope) {
		latest.supersededIndex = 0
		c.putLatestClaim(jobKey, latest)
	}
	return err
}

// isReinstatedIn takes the scope of a delete of the superseded job's key.
func (c latestClaim) isReinstatedIn(scope deleteScope) bool {
	if scope.undoIndex != 0 {
		return c.supersededIndex >= scope.undoIndex // otherwise the job was cancelled before the reverted writes
	}
	isClaimedKey := func(key []byte) bool { return bytes.Equal(key, c.recordKey[taggedKeyBytes:]) }
	return slices.ContainsFunc(scope.guardedKeys, isClaimedKey)
}

// isGuard reports whether compare requires one key to exist with a certain create index.
func isGuard(compare *protocol.Compare) bool {
	isEqualIndex := compare.Field == protocol.FieldCreateIndex && compare.Relation == protocol.RelationEqual
	return isEqualIndex && compare.Number != 0 && compare.IsSingleKey()
}
