// Package keyindex is the in-memory index from keys to value locations, with a
// window of history for the user space. It does no I/O.
//
// Keys and their metadata live in an arena without pointers. A hash table serves
// point operations, and a B+tree, which updates do not touch, serves scans. Each
// user change costs one entry in an undo queue; a deleted key stays as a
// tombstone until that entry expires, for most of that time in a second tree.
//
// The caller provides the locking: methods that say so modify the index, and the
// others may run concurrently.
package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	prefetchGroupSize = 64
	// stepChangeCount changes take about 3 µs.
	stepChangeCount = 4
)

// table is one key space.
type table struct {
	slots  arena
	hashes hashTable
	order  keyOrder
}

// Index holds both key spaces. Close frees its memory.
type Index struct {
	// AfterStep, if set, is called at short intervals within Apply and TrimHistory. It may let other goroutines read.
	// A read of the latest state then sees the changes so far, and one at an earlier log index is unaffected.
	AfterStep func()

	seed    maphash.Seed
	tables  [2]table // by space
	history history
	archive archive
	// logValueBytes sums getLogValueBytes over the current version of every key.
	logValueBytes int64
}

// New returns an empty index.
func New() *Index {
	x := &Index{seed: maphash.MakeSeed()}
	for space := range x.tables {
		x.tables[space].order.initialize(&x.tables[space].slots)
	}
	x.archive.order.initialize(&x.tables[engine.SpaceUser].slots)
	return x
}

// Close frees the memory. The index must not be used afterwards.
func (x *Index) Close() {
	for space := range x.tables {
		x.tables[space].slots.close()
		x.tables[space].hashes.close()
		x.tables[space].order.close()
	}
	x.archive.order.close()
	*x = Index{}
}

// Prefetch appends the hashes that Apply needs for changes, and loads the memory
// that it will touch. These loads are independent, so their cache misses overlap.
func (x *Index) Prefetch(hashes []uint64, changes []datafile.Change) []uint64 {
	for index := range changes {
		hashes = append(hashes, x.hashKey(changes[index].Key))
	}
	var sum uint64
	for index := range changes {
		sum += x.getTable(&changes[index]).hashes.getFirstCell(hashes[index])
	}
	for offset := 0; offset < len(changes); offset += prefetchGroupSize {
		sum += x.prefetchGroup(changes[offset:min(offset+prefetchGroupSize, len(changes))], hashes[offset:])
	}
	runtime.KeepAlive(sum)
	return hashes
}

func (x *Index) prefetchGroup(changes []datafile.Change, hashes []uint64) (sum uint64) {
	var ids [prefetchGroupSize]slotID
	for index := range changes {
		ids[index] = x.getTable(&changes[index]).hashes.find(nil, nil, hashes[index])
	}
	for index := range changes {
		if ids[index] != 0 {
			sum += x.getTable(&changes[index]).slots.touch(ids[index])
		}
	}
	return sum
}

func (x *Index) hashKey(key []byte) uint64 { return maphash.Bytes(x.seed, key) }

func (x *Index) getTable(change *datafile.Change) *table {
	return &x.tables[engine.GetSpace(change.Kind)]
}

// Apply modifies the index with puts and deletes, and the hashes from Prefetch.
// raftIndex is their entry's index, or 0 to record no history, which is valid
// only before the history starts.
func (x *Index) Apply(changes []datafile.Change, hashes []uint64, raftIndex uint64) error {
	for index := range changes {
		x.endStep(index)
		change, hash := &changes[index], hashes[index]
		t, isPut := x.getTable(change), isPutKind(change.Kind)
		id := t.hashes.find(&t.slots, change.Key, hash)
		if id == 0 && isPut {
			var err error
			if id, err = t.createSlot(change.Key); err != nil {
				return err
			}
			t.hashes.insert(id, hash)
		} else if id == 0 {
			continue
		}
		s := t.slots.get(id)
		x.logValueBytes += getLogValueBytes(change.Location) - getLogValueBytes(s.location)
		if raftIndex != 0 && !change.Kind.IsSystem() {
			x.history.record(id, s, change.ModIndex, raftIndex, !isPut)
			x.archive.recentCount++
			if isPut && s.isArchived {
				x.setArchived(id, false)
			}
		} else if !isPut {
			t.remove(id, hash, &t.order)
			continue
		}
		s.version, s.isLive = getVersion(change), isPut
	}
	x.archiveTombstones(len(changes))
	return nil
}

// endStep precedes the unit of work with the given number, while the index is consistent.
func (x *Index) endStep(number int) {
	if number%stepChangeCount == 0 && x.AfterStep != nil {
		x.AfterStep()
	}
}

func isPutKind(kind record.Kind) bool { return kind == record.KindPut || kind == record.KindSystemPut }

// getLogValueBytes returns the length of the value at location, or 0 if a value file holds it.
func getLogValueBytes(location datafile.Location) int64 {
	if location.Source.IsFile() {
		return 0
	}
	return int64(location.Length)
}

func getVersion(change *datafile.Change) version {
	return version{change.CreateIndex, change.ModIndex, change.Version, change.Lease, change.Location}
}

// createSlot adds a new key to the arena and the tree, but not to the hash table.
func (t *table) createSlot(key []byte) (slotID, error) {
	if len(key) > engine.MaxKeyBytes {
		return 0, fmt.Errorf("key has %d bytes, above the limit of %d", len(key), engine.MaxKeyBytes)
	}
	if !t.slots.hasRoom() {
		return 0, errors.New("the key index has reached its limit of 64 GiB")
	}
	id := t.slots.allocate(key)
	t.order.insert(id, key)
	return id, nil
}

func (t *table) remove(id slotID, hash uint64, order *keyOrder) {
	order.remove(t.slots.get(id).getKey())
	t.hashes.remove(id, hash)
	t.slots.free(id)
}

// StartHistory modifies the index so that its history starts at logIndex, the
// current log index. No history may have been recorded.
func (x *Index) StartHistory(logIndex uint64) { x.history.oldestIndex = logIndex }

// TrimHistory modifies the index by expiring up to maxCount of the oldest
// changes, for as long as canExpire agrees. It reports whether it hit maxCount.
func (x *Index) TrimHistory(maxCount int, canExpire func(changeCount int, logIndex, raftIndex uint64) bool) (hasMore bool) {
	h, t := &x.history, &x.tables[engine.SpaceUser]
	for ; maxCount > 0 && h.count > 0; maxCount-- {
		x.endStep(maxCount)
		entry := h.get(h.first)
		if !canExpire(int(h.count), entry.logIndex, entry.raftIndex) {
			return false
		}
		if entry.isDelete {
			if s := t.slots.get(entry.slot); s.undo == h.first {
				t.remove(entry.slot, x.hashKey(s.getKey()), x.getOrder(s))
			}
		}
		h.removeFirst()
	}
	return h.count > 0
}

// getReadIndex returns the log index to pass to findVersion.
func (x *Index) getReadIndex(query engine.Query) (uint64, error) {
	if query.AtIndex == 0 {
		return math.MaxUint64, nil
	}
	if query.AtIndex < x.history.oldestIndex {
		return 0, protocol.NewCompactedError(query.AtIndex, x.history.oldestIndex)
	}
	return query.AtIndex, nil
}

func (v *version) getKeyValue(key []byte) record.KeyValue {
	return record.KeyValue{Key: key, CreateIndex: v.createIndex, ModIndex: v.modIndex, Version: v.number, Lease: v.lease}
}

// Get returns the metadata of key and the location of its value.
func (x *Index) Get(key []byte, query engine.Query) (_ record.KeyValue, _ datafile.Location, isFound bool, err error) {
	atIndex, err := x.getReadIndex(query)
	t := &x.tables[query.Space]
	if id := t.hashes.find(&t.slots, key, x.hashKey(key)); id != 0 && err == nil {
		if found := x.history.findVersion(t.slots.get(id), atIndex); found != nil {
			return found.getKeyValue(key), found.location, true, nil
		}
	}
	return record.KeyValue{}, datafile.Location{}, false, err
}

// ReadPage returns a page with copied keys and no values. Tombstones count
// toward request.MaxItems, which bounds the time under the caller's lock.
func (x *Index) ReadPage(request *engine.PageRequest) (page engine.Page, err error) {
	atIndex, err := x.getReadIndex(request.Query)
	if err != nil {
		return page, err
	}
	t := &x.tables[request.Space]
	var stackIDs [1024]slotID // most pages need no allocation
	ids := slices.Grow(stackIDs[:0], request.MaxItems)[:0:request.MaxItems]
	ids, hasMore, err := x.collectPage(ids, request, atIndex)
	if err != nil {
		return page, err
	}
	var sum uint64
	for _, id := range ids {
		sum += t.slots.touch(id)
	}
	runtime.KeepAlive(sum)
	keyBytes := 0
	for _, id := range ids {
		keyBytes += int(t.slots.get(id).keyLength)
	}
	keys, byteCount := slices.Grow(request.RecycledKeys[:0], min(keyBytes, request.MaxBytes)), 0
	page.Items = slices.Grow(request.Recycled[:0], len(ids))
	for index, id := range ids {
		s := t.slots.get(id)
		if found := x.history.findVersion(s, atIndex); found != nil {
			start := len(keys)
			keys = append(keys, s.getKey()...)
			page.Items = append(page.Items, datafile.Change{
				Change:   record.Change{Kind: request.Space.GetPutKind(), KeyValue: found.getKeyValue(keys[start:len(keys):len(keys)])},
				Location: found.location,
			})
			if byteCount += int(s.keyLength); request.NeedsValue(found.modIndex) {
				byteCount += int(found.location.Length)
			}
		} else {
			page.SkippedCount++
		}
		if isLast := index == len(ids)-1; (isLast && hasMore) || (!isLast && byteCount >= request.MaxBytes) {
			if page.LastKey = bytes.Clone(s.getKey()); request.AllowsAnyOrder {
				page.Cursor = slotCursor{seed: x.seed, last: id}
			}
			break
		}
	}
	page.Keys = keys
	return page, nil
}

// slotCursor continues a scan in the order of the slots, which needs no random access.
type slotCursor struct {
	seed maphash.Seed // identifies the index, because last may not be a slot of another
	last slotID
}

// collectPage fills ids, up to its capacity, with the next slots of a scan.
func (x *Index) collectPage(ids []slotID, request *engine.PageRequest, atIndex uint64) ([]slotID, bool, error) {
	t := &x.tables[request.Space]
	if !request.AllowsAnyOrder {
		ids, hasMore := t.order.collect(ids, request.Start, request.End, request.Descending)
		if atIndex < x.archive.newestIndex {
			ids, hasMore = x.mergeArchived(ids, hasMore, request)
		}
		return ids, hasMore, nil
	}
	cursor, isContinued := request.Cursor.(slotCursor)
	if isContinued && cursor.seed != x.seed {
		return nil, false, protocol.Errorf(protocol.CodeUnavailable, "a snapshot was installed during the scan")
	}
	id := t.slots.getNext(cursor.last)
	for ; id != 0 && len(ids) < cap(ids); id = t.slots.getNext(id) {
		ids = append(ids, id)
	}
	return ids, id != 0, nil
}

// EstimateBytes estimates, from a sample, the encoded size of the keys in
// [start, end) and of their values with a ModIndex above omitThrough.
func (x *Index) EstimateBytes(space engine.Space, start, end []byte, omitThrough uint64) int64 {
	const metadataBytes = 16
	var keyBytes, valueBytes, storedBytes, decodedBytes float64
	t := &x.tables[space]
	t.order.sample(start, end, func(id slotID, weight float64) {
		s := t.slots.get(id)
		if s.isLive {
			keyBytes += weight * float64(int(s.keyLength)+metadataBytes)
		}
		if location := s.location; location.Length > 0 && (space == engine.SpaceSystem || s.modIndex > omitThrough) {
			valueBytes += weight * float64(location.Length)
			// On average a value is in the middle of its block, which gives the block's decoded size.
			storedBytes += float64(location.BlockLength)
			decodedBytes += 2*float64(location.Offset) + float64(location.Length)
		}
	})
	return int64(keyBytes + valueBytes*min(storedBytes/max(decodedBytes, 1), 1))
}

// GetKeyCount returns the number of keys and tombstones in both spaces.
func (x *Index) GetKeyCount() int64 {
	return int64(x.tables[0].hashes.count + x.tables[1].hashes.count)
}

// GetStatistics returns the fields that the index knows.
func (x *Index) GetStatistics() engine.Statistics {
	statistics := engine.Statistics{KeyCount: x.GetKeyCount(), OldestIndex: x.history.oldestIndex, IndexBytes: x.history.getUsedBytes() + x.archive.order.getUsedBytes()}
	for space := range x.tables {
		t := &x.tables[space]
		statistics.IndexBytes += t.slots.getUsedBytes() + t.hashes.getUsedBytes() + t.order.getUsedBytes()
		statistics.IndexSlotBytes = max(statistics.IndexSlotBytes, int64(len(t.slots.chunks))*int64(chunkBytes))
	}
	statistics.LogValueBytes = x.logValueBytes
	statistics.MaxIndexSlotBytes = maxSlotBytes
	statistics.IsIndexFull = statistics.IndexSlotBytes >= maxSlotBytes
	return statistics
}

// GetHistoryCount returns the number of changes in the history.
func (x *Index) GetHistoryCount() int { return int(x.history.count) }
