// Package creationindex orders the keys of some prefixes by create index, so that the holder of a lock and the
// predecessor of a waiter are found in O(log n). It is a cache in memory: its owner loads a prefix once a scan has
// shown it to be long, and passes every later change to Apply. It is not safe for concurrent use.
package creationindex

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/tidwall/btree"

	"github.com/delvane/peerlog/internal/format/record"
)

const (
	// Separator ends every prefix that can be indexed.
	Separator = '/'
	// minQueueKeys is the length from which a scan costs more than the index. A queue is dropped at half of it.
	minQueueKeys = 32
	// maxBytes bounds all queues together. It holds about 400,000 lock waiters.
	maxBytes           = 64 << 20
	entryOverheadBytes = 128
	// idleTimeout is how long an unused queue keeps its memory from another one.
	idleTimeout = 10 * time.Second
)

// Entry is one key of a queue.
type Entry struct {
	CreateIndex uint64
	Key         string
}

func isBefore(a, b Entry) bool {
	return a.CreateIndex < b.CreateIndex || (a.CreateIndex == b.CreateIndex && a.Key < b.Key)
}

// Query selects the oldest key of Prefix, or with IsNewest the newest, among those that were created at or before
// MaxCreateIndex. 0 is no bound. The lowest key wins a tie.
type Query struct {
	Prefix         []byte
	MaxCreateIndex uint64
	IsNewest       bool
}

// Result answers a Query.
type Result struct {
	Key      []byte // nil if no key matches
	HasMore  bool   // another key matches
	KeyCount uint64 // of the whole prefix, after the last change
	// LastDeleteIndex is the lowest log index at which no key of the prefix existed that the index lacks.
	LastDeleteIndex uint64
}

// Queue holds the keys of one prefix.
type Queue struct {
	order           *btree.BTreeG[Entry]
	createIndexes   map[string]uint64
	byteCount       int
	lastDeleteIndex uint64
	usedAt          time.Time
	// changedKeys is not nil while the queue is loading. It has the keys for which the scan is outdated.
	changedKeys map[string]bool
}

// Index holds the queues. The zero value is empty.
type Index struct {
	queues    map[string]*Queue
	byteCount int
}

// IsEmpty reports whether Apply has nothing to do.
func (x *Index) IsEmpty() bool { return len(x.queues) == 0 }

// IsWorthLoading reports whether a prefix with keyCount keys is too long to scan for each query.
func IsWorthLoading(keyCount uint64) bool { return keyCount >= minQueueKeys }

// StartLoad returns a queue for FinishLoad, or nil if prefix has one, or its keyCount keys are too few or too many.
// logIndex is that of the last change so far.
func (x *Index) StartLoad(prefix []byte, keyCount, logIndex uint64) *Queue {
	if !IsWorthLoading(keyCount) || x.queues[string(prefix)] != nil {
		return nil
	}
	for other, queue := range x.queues {
		if x.byteCount > maxBytes/2 && time.Since(queue.usedAt) > idleTimeout {
			x.dropQueue(other)
		}
	}
	// Half of the room stays free for growth, so that a queue is not loaded only to be dropped.
	if keyCount > uint64(max(maxBytes-x.byteCount, 0)/2/(len(prefix)+entryOverheadBytes)) {
		return nil
	}
	if x.queues == nil {
		x.queues = map[string]*Queue{}
	}
	queue := &Queue{
		order:           btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true}),
		createIndexes:   map[string]uint64{},
		lastDeleteIndex: logIndex,
		usedAt:          time.Now(),
		changedKeys:     map[string]bool{},
	}
	x.queues[string(prefix)] = queue
	return queue
}

// ScanFunc visits every key of a prefix, as of the log index that StartLoad got.
type ScanFunc func(visit func(record.KeyValue) bool) error

// ListEntries returns the argument of FinishLoad, which is nil after an error or above the memory limit.
func ListEntries(scan ScanFunc) (entries []Entry) {
	byteCount := 0
	err := scan(func(keyValue record.KeyValue) bool {
		entries = append(entries, Entry{CreateIndex: keyValue.CreateIndex, Key: string(keyValue.Key)})
		byteCount += len(keyValue.Key) + entryOverheadBytes
		return byteCount <= maxBytes
	})
	if err != nil || byteCount > maxBytes {
		return nil
	}
	return entries
}

// FinishLoad adds the scanned entries to the queue that StartLoad returned for prefix.
func (x *Index) FinishLoad(prefix []byte, queue *Queue, entries []Entry) {
	if x.queues[string(prefix)] != queue {
		return // dropped during the scan
	}
	for _, entry := range entries {
		if !queue.changedKeys[entry.Key] {
			x.addEntry(queue, entry)
		}
	}
	queue.changedKeys = nil
	if entries == nil || x.byteCount > maxBytes {
		x.dropQueue(string(prefix))
	}
}

// Apply records change, which must follow the previous one in the log.
func (x *Index) Apply(change *record.Change) {
	if x.IsEmpty() || !changesOrder(change) {
		return
	}
	for prefix, queue := range x.listQueues(change.Key) {
		if queue.changedKeys != nil {
			queue.changedKeys[string(change.Key)] = true
		}
		x.removeEntry(queue, change.Key)
		if change.Kind == record.KindPut {
			x.addEntry(queue, Entry{CreateIndex: change.CreateIndex, Key: string(change.Key)})
		} else {
			queue.lastDeleteIndex = change.ModIndex
		}
		isShort := queue.changedKeys == nil && queue.order.Len() < minQueueKeys/2
		if isShort || x.byteCount > maxBytes {
			x.dropQueue(string(prefix))
		}
	}
}

// Revert drops the queues that the applied change has altered.
func (x *Index) Revert(change *record.Change) {
	if x.IsEmpty() || !changesOrder(change) {
		return
	}
	for prefix := range x.listQueues(change.Key) {
		x.dropQueue(string(prefix))
	}
}

// Clear drops every queue.
func (x *Index) Clear() {
	clear(x.queues)
	x.byteCount = 0
}

// Find answers query if its prefix is loaded.
func (x *Index) Find(query Query) (result Result, isLoaded bool) {
	queue := x.queues[string(query.Prefix)]
	if queue == nil || queue.changedKeys != nil {
		return Result{}, false
	}
	queue.usedAt = time.Now()
	result = Result{KeyCount: uint64(queue.order.Len()), LastDeleteIndex: queue.lastDeleteIndex}
	bound := min(cmp.Or(query.MaxCreateIndex, math.MaxUint64), math.MaxUint64-1)
	selected, isFound := queue.order.Min()
	if !isFound || selected.CreateIndex > bound {
		return result, true
	}
	second, hasSecond := queue.order.GetAt(1)
	result.HasMore = hasSecond && second.CreateIndex <= bound
	if query.IsNewest {
		selectEntry := func(entry Entry) bool {
			selected = entry
			return false
		}
		queue.order.Descend(Entry{CreateIndex: bound + 1}, selectEntry)
		queue.order.Ascend(Entry{CreateIndex: selected.CreateIndex}, selectEntry)
	}
	result.Key = []byte(selected.Key)
	return result, true
}

func changesOrder(change *record.Change) bool {
	return change.Kind == record.KindDelete || (change.Kind == record.KindPut && change.Version == 1)
}

// listQueues visits the queues whose prefix key has. The visitor may drop them.
func (x *Index) listQueues(key []byte) func(visit func(prefix []byte, queue *Queue) bool) {
	return func(visit func([]byte, *Queue) bool) {
		for end := 0; ; {
			offset := bytes.IndexByte(key[end:], Separator)
			if offset < 0 {
				return
			}
			end += offset + 1
			if queue := x.queues[string(key[:end])]; queue != nil && !visit(key[:end], queue) {
				return
			}
		}
	}
}

func (x *Index) addEntry(queue *Queue, entry Entry) {
	queue.order.Set(entry)
	queue.createIndexes[entry.Key] = entry.CreateIndex
	queue.byteCount += len(entry.Key) + entryOverheadBytes
	x.byteCount += len(entry.Key) + entryOverheadBytes
}

func (x *Index) removeEntry(queue *Queue, key []byte) {
	createIndex, isFound := queue.createIndexes[string(key)]
	if !isFound {
		return
	}
	queue.order.Delete(Entry{CreateIndex: createIndex, Key: string(key)})
	delete(queue.createIndexes, string(key))
	queue.byteCount -= len(key) + entryOverheadBytes
	x.byteCount -= len(key) + entryOverheadBytes
}

func (x *Index) dropQueue(prefix string) {
	x.byteCount -= x.queues[prefix].byteCount
	delete(x.queues, prefix)
}
