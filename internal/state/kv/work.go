package kv

import (
	"cmp"
	"math"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// Work is counted, not timed, so that a busy machine refuses nothing more. One unit is about 15 ns of the
// evaluating goroutine. See journal/write-path-budget.md.
const (
	skippedKeyWork = 1   // a key of the index that is deleted, or newer than the read
	visitedKeyWork = 5   // a key of a scan
	seekWork       = 50  // the start of a scan, or the read of one value, which may decompress a block
	countWork      = 500 // a count, which checks the recent deletes
	changeWork     = 100 // a put or delete, with its release and application
	bytesPerWork   = 16  // of the keys and values that are read or changed

	// maxVisitedKeys bounds what one transaction that writes may read, as a number of short keys.
	maxVisitedKeys = 100_000
	maxReadWork    = maxVisitedKeys * visitedKeyWork
)

// DefaultMaxChangedKeys is what the leader deletes, replicates and applies in about 40 ms. The changes of one log
// index are atomic, so every later write waits for them.
const DefaultMaxChangedKeys = 20_000

// writeLimits are those that the leader sets. They only refuse requests, so voters need not agree on them.
type writeLimits struct {
	maxChangedKeys int // 0 is DefaultMaxChangedKeys
	isIndexFull    bool
	// countedLease has room for freeKeyCount more keys, so a series of puts counts its keys once.
	countedLease int64
	freeKeyCount int
}

// SetMaxChangedKeys bounds the keys that one request deletes, and with that those of a lease.
func (e *Evaluator) SetMaxChangedKeys(keyCount int) { e.overlay.limits.maxChangedKeys = keyCount }

func (l *writeLimits) getMaxChangedKeys() int { return cmp.Or(l.maxChangedKeys, DefaultMaxChangedKeys) }

// checkLeaseKeyCount refuses another key for a lease whose revocation would exceed the limit on changed keys. The
// lease records only bytes, so the keys are counted once those bytes could be that many keys of typicalKeyBytes.
func (lt *leaseTable) checkLeaseKeyCount(target *lease) error {
	const typicalKeyBytes = 40
	limits := &lt.overlay.limits
	if limits.countedLease == target.id && limits.freeKeyCount > 0 {
		limits.freeKeyCount--
		return nil
	}
	limit := limits.getMaxChangedKeys() / 2
	if target.attachedBytes/(2*(typicalKeyBytes+keyValueOverhead)+taggedKeyBytes) < uint64(limit) {
		return nil
	}
	keyCount := 0
	err := scanSystemPrefix(lt.overlay, makeAttachmentKey(target.id, nil), systemKeysQuery, func(record.KeyValue) bool {
		keyCount++
		return keyCount < limit
	})
	if err != nil {
		return err
	}
	if keyCount < limit {
		limits.countedLease, limits.freeKeyCount = target.id, limit-keyCount-1
		return nil
	}
	return protocol.Errorf(protocol.CodeTooLarge,
		"lease %x has its limit of %d keys, which is half of max_changed_keys; use another lease", target.id, limit)
}

func (l *writeLimits) checkChangedKeys(keyCount int) error {
	if keyCount <= l.getMaxChangedKeys() {
		return nil
	}
	return protocol.Errorf(protocol.CodeTooLarge, "request deletes more than the limit of %d keys (max_changed_keys), "+
		"where a key with a lease counts twice; delete them in steps, as \"peerlog del\" does", l.getMaxChangedKeys())
}

var errReadBudgetSpent = protocol.Errorf(protocol.CodeTooLarge,
	"a transaction that writes may visit at most %d keys, or %d bytes of keys and values, in its compares and reads; "+
		"use smaller ranges, or read them in a transaction that does not write",
	maxVisitedKeys, maxReadWork*bytesPerWork)

// workMeter counts the work of one evaluator.
type workMeter struct {
	total int64
	// limit is the total at which reads fail. Changes have their own limit, and raise this one.
	limit int64
}

const noWorkLimit = math.MaxInt64 / 2

func (m *workMeter) startBudget() { m.limit = m.total + maxReadWork }
func (m *workMeter) endBudget()   { m.limit = noWorkLimit }

// suspendBudget exempts the reads until resume, which another limit must bound.
func (m *workMeter) suspendBudget() (resume func()) {
	remainingWork := m.limit - m.total
	m.endBudget()
	return func() { m.limit = m.total + remainingWork }
}

func (m *workMeter) chargeRead(work int) error {
	m.total += int64(work)
	if m.total > m.limit {
		return errReadBudgetSpent
	}
	return nil
}

func (m *workMeter) chargeChange(keyValue *record.KeyValue) {
	work := int64(changeWork + getByteWork(keyValue))
	m.total += work
	m.limit += work
}

func getByteWork(keyValue *record.KeyValue) int {
	const shortKeyBytes = 64 // which the fixed work of a key covers
	return (max(len(keyValue.Key)-shortKeyBytes, 0) + len(keyValue.Value)) / bytesPerWork
}

var errIndexFull = protocol.Errorf(protocol.CodeQuotaExceeded,
	"the key index is close to its limit of 64 GiB, so it takes no new key; "+
		"delete keys, and then restart the replicas in turn")

// SetIndexFull refuses the puts that add to the key index. Every replica would fail to apply one beyond its limit.
func (e *Evaluator) SetIndexFull(isFull bool) { e.overlay.limits.isIndexFull = isFull }

// changeCostBytes is the size of a value that takes as long to replicate and apply as one more change.
const changeCostBytes = 512

// GetBatchCost returns the cost of the batch under construction, as Batch.GetCost does.
func (e *Evaluator) GetBatchCost() int { return e.size + changeCostBytes*len(e.entries) }

// GetChangeCount returns the number of changes in the batch under construction.
func (e *Evaluator) GetChangeCount() int { return len(e.entries) }

// GetCost returns the size of b in bytes, raised for each change, so that small keys count by their number.
func (b *Batch) GetCost() int { return b.Size + changeCostBytes*len(b.entries) }

// GetWork returns the work that the evaluator has done so far, refused requests included.
func (e *Evaluator) GetWork() int64 { return e.overlay.work.total }
