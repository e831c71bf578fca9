package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// RefuseGrowth makes refusal the outcome of each write that would put or append, until it is called with nil.
// Deletes, leases, member changes and the retries of applied writes go on.
func (e *Evaluator) RefuseGrowth(refusal error) { e.quotas.growthRefusal = refusal }

// maxStoredResultBytes is the result from which a named request counts as growth, because its outcome is kept.
const maxStoredResultBytes = 4 << 10

// checkGrowth examines the changes since start, so a transaction is judged by the branch that it takes.
func (q *quotaLedger) checkGrowth(start savepoint, request *protocol.Request) error {
	if q.growthRefusal == nil {
		return nil
	}
	addsValue := slices.ContainsFunc(q.entries[start.entryCount:], func(entry *overlayEntry) bool {
		return entry.Kind == record.KindPut || entry.Kind == record.KindEvent
	})
	storesResult := request.ID.Name != "" && q.resultBytes > maxStoredResultBytes
	if !addsValue && !storesResult {
		return nil
	}
	q.refusals.add(growthRefusalIndex)
	return q.growthRefusal
}

// These are positions in Refusals that no tag has.
const (
	growthRefusalIndex = iota
	indexRefusalIndex
)

// GetFullIndexCount returns the number of writes that SetIndexFull has refused.
func (r *Refusals) GetFullIndexCount() uint64 { return r.counts[indexRefusalIndex].Load() }

// GetGrowthCount returns the number of writes that RefuseGrowth has refused.
func (r *Refusals) GetGrowthCount() uint64 { return r.counts[growthRefusalIndex].Load() }
