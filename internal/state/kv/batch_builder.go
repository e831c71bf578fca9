package kv

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// batchBuilder is the batch under construction, over the state with every earlier batch applied.
// All parts of an Evaluator write through it, so one rollBack undoes the changes of a request in each.
type batchBuilder struct {
	state       State
	overlay     *overlay
	getWallTime func() time.Time

	now      time.Duration
	logIndex uint64
	members  *membership.List

	baseLogIndex uint64
	entries      []*overlayEntry
	spareEntries []overlayEntry  // of this batch alone, because an allocation keeps all its values in memory
	superseded   []*overlayEntry // parallel to entries, for rollback
	size         int
	requestStart int // size before the current request
	resultBytes  int // of the keys and values that the current request returns
	newMembers   *membership.List
	attributor   attributor
}

func (b *batchBuilder) addChange(kind record.Kind, keyValue record.KeyValue) {
	if len(b.spareEntries) == 0 {
		b.spareEntries = make([]overlayEntry, entriesPerAllocation)
	}
	entry := &b.spareEntries[0]
	b.spareEntries = b.spareEntries[1:]
	entry.Kind, entry.KeyValue = kind, keyValue
	entry.hash, _ = b.overlay.prereads.getHash(keyValue.Key)
	if kind == record.KindPut || kind == record.KindDelete {
		b.overlay.prereads.recordChange(entry.hash, b.baseLogIndex)
	}
	b.entries = append(b.entries, entry)
	b.superseded = append(b.superseded, b.overlay.insert(entry))
	b.size += getSize(&keyValue)
}

func (b *batchBuilder) checkEffectSize(plannedBytes int) error {
	if b.size-b.requestStart+plannedBytes > maxEffectBytes {
		return protocol.Errorf(protocol.CodeTooLarge,
			"request changes more than the limit of %d bytes of keys and values; split it into smaller ranges", maxEffectBytes)
	}
	return nil
}

func (b *batchBuilder) createSavepoint() savepoint {
	return savepoint{len(b.entries), b.size, b.logIndex}
}

func (b *batchBuilder) rollBack(to savepoint) {
	for index := len(b.entries) - 1; index >= to.entryCount; index-- {
		b.overlay.getSpace(false).creationOrder.Revert(&b.entries[index].Change)
		b.overlay.remove(b.entries[index], b.superseded[index])
	}
	b.entries, b.superseded = b.entries[:to.entryCount], b.superseded[:to.entryCount]
	b.size, b.logIndex = to.size, to.logIndex
}

// listSystemKeys returns the first keys in [start, end), at most limit of them.
func (b *batchBuilder) listSystemKeys(start, end []byte, limit int) (keys [][]byte, err error) {
	err = b.overlay.Scan(start, end, systemKeysQuery, func(keyValue record.KeyValue) bool {
		keys = append(keys, keyValue.Key)
		return len(keys) < limit
	})
	return keys, err
}

// addToNumber changes the count at key by delta.
func (b *batchBuilder) addToNumber(key []byte, delta int64) error {
	count, err := readCount(b.overlay, key...)
	switch count += delta; {
	case err != nil:
	case count <= 0 && key[0] == tagHeld:
		b.deleteSystem(key)
	default:
		b.putSystemNumber(uint64(max(count, 0)), key...)
	}
	return err
}

// replaceSystemKeys makes expected the set of the keys with tag for which isCovered holds. A new key has no value.
func (b *batchBuilder) replaceSystemKeys(tag byte, expected map[string]bool, isCovered func(key []byte) bool) error {
	keys, err := b.listSystemKeys([]byte{tag}, membership.GetPrefixEnd([]byte{tag}), math.MaxInt)
	for _, key := range keys {
		if isCovered(key) && !expected[string(key)] {
			b.deleteSystem(key)
		}
		delete(expected, string(key))
	}
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		b.putSystem([]byte(key), nil)
	}
	return err
}
