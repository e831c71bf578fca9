package kv

import (
	"fmt"
	"math"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// importedOwner owns the leases of another system, which does not record who holds them. Any member whose grants cover
// the keys of such a lease may use it.
var importedOwner identity.Key

// ImportedLease is a lease of another system. Its TTL starts anew.
type ImportedLease struct {
	ID  int64
	TTL time.Duration
}

// ListImportChanges returns the changes that add leases, and then keyValues with their own indexes, to state.
// The state must have none of them.
func ListImportChanges(state State, leases []ImportedLease, keyValues []record.KeyValue) ([]record.Change, error) {
	e := newBareEvaluator(state)
	e.SetMaxChangedKeys(math.MaxInt) // an existing lease keeps its keys, as in an upgrade
	for _, imported := range leases {
		if err := e.quotas.countKey(makeLeaseKey(imported.ID), importedOwner, 1); err != nil {
			return nil, err
		}
		ttl := min(max(imported.TTL, protocol.MinLeaseTTL), MaxLeaseTTL)
		e.leases.extendLease(&lease{id: imported.ID, owner: importedOwner, ttl: ttl}, LeaseSlack)
	}
	for _, keyValue := range keyValues {
		if err := e.leases.moveAttachment(keyValue.Key, 0, keyValue.Lease, nil); err != nil {
			return nil, fmt.Errorf("key %q: %w", keyValue.Key, err)
		}
		e.addChange(record.KindPut, keyValue)
	}
	return e.listChanges(), nil
}

// listChanges returns the changes of the batch under construction.
func (e *Evaluator) listChanges() []record.Change {
	changes := make([]record.Change, len(e.entries))
	for index, entry := range e.entries {
		changes[index] = entry.Change
	}
	return changes
}
