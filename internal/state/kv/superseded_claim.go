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
	if latest.recordKey == nil || latest.supersededIndex != 0 {
		return err
	}
	latest.supersededIndex = logIndex
	c.putLatestClaim(key, latest)
	if err := c.endSupersededDelay(latest); err != nil {
		return err
	}
	claimed, _, err := c.overlay.Get(latest.recordKey[taggedKeyBytes:], userKeysQuery)
	c.attributor.annotate(key, record.Annotation{Purpose: record.PurposeSupersede, ClaimIndex: claimed.CreateIndex})
	return err
}

// reinstateClaims follows the Then branch of txn. It lets each job whose key txn deletes under the guard of its claim
// return again.
func (c *claimTable) reinstateClaims(txn *protocol.Txn) error {
	for index := range txn.Then {
		operation := &txn.Then[index]
		if len(txn.Compares) == 0 || operation.Kind != protocol.OperationDelete || !operation.IsSingleKey() {
			continue
		}
		latest, err := c.loadLatestClaim(operation.Key)
		if err != nil {
			return err
		}
		if latest.supersededIndex != 0 && latest.isReinstatedBy(txn) {
			latest.supersededIndex = 0
			c.putLatestClaim(operation.Key, latest)
		}
	}
	return nil
}

// isReinstatedBy takes a transaction that deletes the key of the superseded job.
func (c latestClaim) isReinstatedBy(txn *protocol.Txn) bool {
	if firstIndex := protocol.DecodeUndoMarker(txn); firstIndex != 0 {
		return c.supersededIndex >= firstIndex // otherwise the job was cancelled before the reverted writes
	}
	return hasGuard(txn, c.recordKey[taggedKeyBytes:])
}

// hasGuard reports whether txn requires key to exist with a certain create index.
func hasGuard(txn *protocol.Txn, key []byte) bool {
	return slices.ContainsFunc(txn.Compares, func(compare protocol.Compare) bool {
		isGuard := compare.Field == protocol.FieldCreateIndex && compare.Relation == protocol.RelationEqual
		return isGuard && compare.Number != 0 && compare.IsSingleKey() && bytes.Equal(compare.Key, key)
	})
}
