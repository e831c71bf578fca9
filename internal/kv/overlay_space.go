package kv

import (
	"unsafe"

	"github.com/tidwall/btree"
)

// overlaySpace holds the unapplied changes of one key space. Most writes need no
// key order, so a key enters the tree only when a scan runs before its release.
type overlaySpace struct {
	latest map[string]*overlayEntry
	order  btree.Set[string]
	// unordered has the entries since the last scan that lack isOrdered, oldest first.
	unordered []*overlayEntry
}

// getKeyString does not copy the key, which is immutable.
func (e *overlayEntry) getKeyString() string {
	return unsafe.String(unsafe.SliceData(e.Key), len(e.Key))
}

func (s *overlaySpace) insert(entry *overlayEntry) (previous *overlayEntry) {
	key := entry.getKeyString()
	if previous = s.latest[key]; previous != nil {
		previous.superseded, entry.isOrdered = true, previous.isOrdered
	}
	s.latest[key] = entry
	if !entry.isOrdered {
		s.unordered = append(s.unordered, entry)
	}
	return previous
}

func (s *overlaySpace) remove(entry, previous *overlayEntry) {
	switch last := len(s.unordered) - 1; {
	case last < 0:
	case s.unordered[last] == entry:
		s.unordered[last], s.unordered = nil, s.unordered[:last]
	case s.unordered[0] == entry:
		s.unordered[0], s.unordered = nil, s.unordered[1:]
	}
	switch key := entry.getKeyString(); {
	case entry.superseded:
	case previous != nil:
		previous.superseded, previous.isOrdered = false, entry.isOrdered
		s.latest[key] = previous
	default:
		delete(s.latest, key)
		if entry.isOrdered {
			s.order.Delete(key)
		}
	}
}

// listRange returns the current entries in [start, end) in key order. A nil end is unbounded.
func (s *overlaySpace) listRange(start, end []byte) (entries []*overlayEntry) {
	for _, entry := range s.unordered {
		if !entry.superseded {
			entry.isOrdered = true
			s.order.Insert(string(entry.Key)) // a copy, because a hot key outlives the request that holds it
		}
	}
	clear(s.unordered)
	s.unordered = s.unordered[:0]
	s.order.Ascend(string(start), func(key string) bool {
		if end != nil && key >= string(end) {
			return false
		}
		entries = append(entries, s.latest[key])
		return true
	})
	return entries
}
