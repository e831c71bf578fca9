package kv

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
)

// overlayEntry is the newest unapplied change of one key, until it is superseded.
type overlayEntry struct {
	record.Change
	superseded bool
}

func (e *overlayEntry) isDelete() bool {
	return e.Kind == record.KindDelete || e.Kind == record.KindSystemDelete
}

// overlay shows the state as it will be once every evaluated batch is applied.
// The store advances concurrently, which is harmless: it changes only keys that
// the overlay covers, because an entry is removed only after it was applied.
type overlay struct {
	state  view
	spaces [2]*btree.BTreeG[*overlayEntry]
	probe  overlayEntry // reused as the search key, to avoid an allocation
	// leaseValues has, by ID, the applied record of each live lease that this leader
	// wrote. Reading one from the store would decompress a block for each renewal.
	leaseValues map[uint64][]byte
}

func newOverlay(state view) *overlay {
	result := &overlay{state: state, leaseValues: map[uint64][]byte{}}
	for index := range result.spaces {
		result.spaces[index] = btree.NewBTreeGOptions(
			func(a, b *overlayEntry) bool { return bytes.Compare(a.Key, b.Key) < 0 }, btree.Options{NoLocks: true})
	}
	return result
}

func (o *overlay) getTree(isSystem bool) *btree.BTreeG[*overlayEntry] {
	if isSystem {
		return o.spaces[1]
	}
	return o.spaces[0]
}

// insert adds entry and returns the entry that it supersedes, or nil.
func (o *overlay) insert(entry *overlayEntry) *overlayEntry {
	if entry.Kind == record.KindEvent {
		return nil
	}
	previous, _ := o.getTree(entry.Kind.IsSystem()).Set(entry)
	if previous != nil {
		previous.superseded = true
	}
	return previous
}

// remove drops entry and makes previous, if it is not nil, current again.
func (o *overlay) remove(entry, previous *overlayEntry) {
	switch tree := o.getTree(entry.Kind.IsSystem()); {
	case entry.Kind == record.KindEvent || entry.superseded:
	case previous == nil:
		tree.Delete(entry)
	default:
		previous.superseded = false
		tree.Set(previous)
	}
}

// release drops entry after it was applied.
func (o *overlay) release(entry *overlayEntry) {
	o.remove(entry, nil)
	switch {
	case !entry.Kind.IsSystem() || entry.Key[0] != tagLease:
	case entry.isDelete():
		delete(o.leaseValues, getKeyNumber(entry.Key))
	default:
		o.leaseValues[getKeyNumber(entry.Key)] = entry.Value
	}
}

func (o *overlay) Get(key []byte, query store.Query) (record.KeyValue, bool, error) {
	if query.AtIndex == 0 {
		o.probe.Key = key
		if entry, ok := o.getTree(query.Space == store.SpaceSystem).Get(&o.probe); ok {
			if entry.isDelete() {
				return record.KeyValue{}, false, nil
			}
			return entry.KeyValue, true, nil
		}
	}
	if query.Space == store.SpaceSystem && key[0] == tagLease {
		if value, ok := o.leaseValues[getKeyNumber(key)]; ok {
			return record.KeyValue{Key: key, Value: value}, true, nil
		}
	}
	return o.state.Get(key, query)
}

func (o *overlay) CountKeys(start, end []byte, atIndex uint64) (uint64, error) {
	return o.state.CountKeys(start, end, atIndex)
}

// Scan merges the overlay into the store's scan. visit must not change the overlay.
func (o *overlay) Scan(start, end []byte, query store.Query, visit func(record.KeyValue) bool) error {
	if query.AtIndex != 0 {
		return o.state.Scan(start, end, query, visit)
	}
	var entries []*overlayEntry
	o.probe.Key = start
	o.getTree(query.Space == store.SpaceSystem).Ascend(&o.probe, func(entry *overlayEntry) bool {
		if end != nil && bytes.Compare(entry.Key, end) >= 0 {
			return false
		}
		entries = append(entries, entry)
		return true
	})
	direction := 1
	if query.Descending {
		direction = -1
		slices.Reverse(entries)
	}
	proceed := true
	visitNextEntry := func() {
		proceed = entries[0].isDelete() || visit(entries[0].KeyValue)
		entries = entries[1:]
	}
	err := o.state.Scan(start, end, query, func(stored record.KeyValue) bool {
		for proceed && len(entries) > 0 {
			order := direction * bytes.Compare(entries[0].Key, stored.Key)
			if order > 0 {
				break
			}
			if visitNextEntry(); order == 0 {
				return proceed
			}
		}
		proceed = proceed && visit(stored)
		return proceed
	})
	for err == nil && proceed && len(entries) > 0 {
		visitNextEntry()
	}
	return err
}
