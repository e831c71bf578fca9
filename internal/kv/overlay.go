package kv

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/store"
)

// overlayEntry is the newest unapplied change of one key, until it is superseded.
type overlayEntry struct {
	record.Change
	superseded bool
	isOrdered  bool // its key is in overlaySpace.order
}

func (e *overlayEntry) isDelete() bool {
	return e.Kind == record.KindDelete || e.Kind == record.KindSystemDelete
}

// overlay shows the state as it will be once every evaluated batch is applied.
// The store advances concurrently, which is harmless: it changes only keys that
// the overlay covers, because an entry is removed only after it was applied.
type overlay struct {
	state  view
	spaces [2]overlaySpace
	// leaseValues has, by ID, the applied record of each live lease that this leader
	// wrote. Reading one from the store would decompress a block for each renewal.
	leaseValues map[uint64][]byte
}

func newOverlay(state view) *overlay {
	result := &overlay{state: state, leaseValues: map[uint64][]byte{}}
	for index := range result.spaces {
		result.spaces[index].latest = map[string]*overlayEntry{}
	}
	return result
}

func (o *overlay) getSpace(isSystem bool) *overlaySpace {
	if isSystem {
		return &o.spaces[1]
	}
	return &o.spaces[0]
}

// insert adds entry and returns the entry that it supersedes, or nil.
func (o *overlay) insert(entry *overlayEntry) *overlayEntry {
	if entry.Kind == record.KindEvent {
		return nil
	}
	return o.getSpace(entry.Kind.IsSystem()).insert(entry)
}

// remove drops the oldest or the newest entry and makes previous, if it is not nil, current again.
func (o *overlay) remove(entry, previous *overlayEntry) {
	if entry.Kind != record.KindEvent {
		o.getSpace(entry.Kind.IsSystem()).remove(entry, previous)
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
		if entry, ok := o.getSpace(query.Space == store.SpaceSystem).latest[string(key)]; ok {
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
	entries := o.getSpace(query.Space == store.SpaceSystem).listRange(start, end)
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
