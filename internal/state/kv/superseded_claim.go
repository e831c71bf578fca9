package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// A put of a claimed job's key supersedes the job, which then does not return, even if that key is gone again.
// A delete of the key under the claim's guard, or with undo's marker, reverts that. So undo can revert a wrong put
// while the job runs.

// supersededPrefix precedes the value of a makeLatestClaimKey whose job is superseded. No system key starts with it.
var supersededPrefix = []byte{0}

// latestClaim is the newest claim of a job's key.
type latestClaim struct {
	recordKey    []byte // nil if there is none
	isSuperseded bool
}

func (e *Evaluator) loadLatestClaim(jobKey []byte) (latest latestClaim, err error) {
	if e.mayHaveClaims == nil {
		// The overlay may have the deletes of a request that is rolled back later. recordClaim covers its puts.
		hasClaims := false
		err := scanSystemPrefix(e.state, []byte{tagClaim}, systemKeysQuery, func(record.KeyValue) bool {
			hasClaims = true
			return false
		})
		if err != nil {
			return latest, err
		}
		e.mayHaveClaims = new(hasClaims)
	}
	if !*e.mayHaveClaims {
		return latest, nil
	}
	stored, _, err := e.overlay.Get(makeLatestClaimKey(jobKey), systemQuery)
	latest.recordKey, latest.isSuperseded = bytes.CutPrefix(stored.Value, supersededPrefix)
	return latest, err
}

// supersedeClaim precedes the creation of key, which may be that of a claimed job.
func (e *Evaluator) supersedeClaim(key []byte) error {
	latest, err := e.loadLatestClaim(key)
	if latest.recordKey != nil && !latest.isSuperseded {
		e.putSystem(makeLatestClaimKey(key), slices.Concat(supersededPrefix, latest.recordKey))
	}
	return err
}

// reinstateClaims follows the Then branch of txn. It lets each job whose key txn deletes under the guard of its claim
// return again.
func (e *Evaluator) reinstateClaims(txn *protocol.Txn) error {
	for index := range txn.Then {
		operation := &txn.Then[index]
		if len(txn.Compares) == 0 || operation.Kind != protocol.OperationDelete || !operation.IsSingleKey() {
			continue
		}
		latest, err := e.loadLatestClaim(operation.Key)
		if err != nil {
			return err
		}
		if latest.isSuperseded && (hasUndoMarker(txn) || hasGuard(txn, latest.recordKey[taggedKeyBytes:])) {
			e.putSystem(makeLatestClaimKey(operation.Key), latest.recordKey)
		}
	}
	return nil
}

// hasUndoMarker reports whether the last compare of txn is the one that undo adds, which always holds.
// It needs no grant for the claimed key, and a leader of version 1 accepts it.
func hasUndoMarker(txn *protocol.Txn) bool {
	last := &txn.Compares[len(txn.Compares)-1]
	isLess := last.Field == protocol.FieldCreateIndex && last.Relation == protocol.RelationLess
	return isLess && last.Number == math.MaxInt64
}

// hasGuard reports whether txn requires key to exist with a certain create index.
func hasGuard(txn *protocol.Txn, key []byte) bool {
	return slices.ContainsFunc(txn.Compares, func(compare protocol.Compare) bool {
		isGuard := compare.Field == protocol.FieldCreateIndex && compare.Relation == protocol.RelationEqual
		return isGuard && compare.Number != 0 && compare.IsSingleKey() && bytes.Equal(compare.Key, key)
	})
}
