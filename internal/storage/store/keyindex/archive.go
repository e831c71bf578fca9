package keyindex

import (
	"bytes"

	"github.com/delvane/peerlog/internal/storage/store/engine"
)

const (
	// A tombstone stays in the main tree for this many changes, which covers the
	// time between taking the current log index and reading at it.
	recentChangeCount = 2048
	// A batch archives as many tombstones as it has changes, within these limits. That spreads the work for
	// a large range delete over later batches. A tombstone takes about 2 µs, and any other step far less.
	minArchivedTombstones = 512
	maxArchiveSteps       = 8192
)

// archive orders the older tombstones. Without it, every read of a queue or a
// lock would step over all the keys deleted within the history window.
type archive struct {
	order keyOrder
	// newestIndex is the log index of the last delete archived. A read at or above
	// it ignores the archive.
	newestIndex uint64
	// recentCount is the number of newest history entries not yet examined.
	recentCount uint32
}

// getOrder returns the tree that holds a slot of the user space.
func (x *Index) getOrder(s *slot) *keyOrder {
	if s.isArchived {
		return &x.archive.order
	}
	return &x.tables[engine.SpaceUser].order
}

func (x *Index) setArchived(id slotID, isArchived bool) {
	s := x.tables[engine.SpaceUser].slots.get(id)
	x.getOrder(s).remove(s.getKey())
	s.isArchived = isArchived
	x.getOrder(s).insert(id, s.getKey())
}

func (x *Index) archiveTombstones(changeCount int) {
	a, h := &x.archive, &x.history
	a.recentCount = min(a.recentCount, h.count)
	remainingCount := max(changeCount, minArchivedTombstones)
	for step := 0; a.recentCount > recentChangeCount && step < maxArchiveSteps && remainingCount > 0; step++ {
		x.endStep(step)
		sequence := h.first + h.count - a.recentCount
		if entry := h.get(sequence); entry.isDelete {
			if s := x.tables[engine.SpaceUser].slots.get(entry.slot); s.undo == sequence && !s.isArchived {
				x.setArchived(entry.slot, true)
				a.newestIndex = entry.logIndex
				remainingCount--
			}
		}
		a.recentCount--
	}
}

// mergeArchived merges the archive into the result of collect on the main tree.
func (x *Index) mergeArchived(ids []slotID, hasMore bool, request *engine.PageRequest) ([]slotID, bool) {
	archived, hasMoreArchived := x.archive.order.collect(make([]slotID, 0, request.MaxItems), request.Start, request.End, request.Descending)
	slots, merged := &x.tables[engine.SpaceUser].slots, make([]slotID, 0, request.MaxItems)
	for len(merged) < request.MaxItems && len(ids)+len(archived) > 0 {
		if len(archived) == 0 || (len(ids) > 0 && (bytes.Compare(slots.get(ids[0]).getKey(), slots.get(archived[0]).getKey()) < 0) != request.Descending) {
			merged, ids = append(merged, ids[0]), ids[1:]
		} else {
			merged, archived = append(merged, archived[0]), archived[1:]
		}
	}
	return merged, hasMore || hasMoreArchived || len(ids)+len(archived) > 0
}
