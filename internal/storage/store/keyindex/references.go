package keyindex

import (
	"github.com/delvane/peerlog/internal/storage/store/datafile"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// Area is a part of the index that holds value locations.
type Area uint8

// Areas lists the areas in the order in which to relocate them. A change moves a
// location from the user space to the history, so the history comes last.
var Areas = [...]Area{Area(engine.SpaceUser), Area(engine.SpaceSystem), areaHistory}

const areaHistory Area = 2

// Reference is a value location, and the slot or history entry where it was seen.
type Reference struct {
	Location datafile.Location
	holder   uint32
}

// Walk visits the locations of nonempty values in one area, in memory order.
// The index may be modified between its steps; the walk still visits every
// location that is in the area from its start to its end.
type Walk struct {
	Area      Area
	last      uint32
	isStarted bool
}

// Step examines up to maxCount holders and reports whether more remain.
func (w *Walk) Step(x *Index, maxCount int, visit func(Reference)) (hasMore bool) {
	for range maxCount {
		if w.Area != areaHistory {
			if w.last = uint32(x.tables[w.Area].slots.getNext(slotID(w.last))); w.last == 0 {
				return false
			}
		} else {
			if w.isStarted && x.history.contains(w.last) {
				w.last++
			} else {
				w.last, w.isStarted = x.history.first, true
			}
			if !x.history.contains(w.last) {
				return false
			}
		}
		if location := x.getLocation(w.Area, w.last); location.Length > 0 {
			visit(Reference{*location, w.last})
		}
	}
	return true
}

func (x *Index) getLocation(area Area, holder uint32) *datafile.Location {
	if area == areaHistory {
		return &x.history.get(holder).replaced.location
	}
	return &x.tables[area].slots.get(slotID(holder)).location
}

// Relocate modifies the index by pointing the holder of reference at target, a
// copy of the value, unless the holder has changed since the walk saw it.
func (x *Index) Relocate(area Area, reference Reference, target datafile.Location) {
	if area == areaHistory && !x.history.contains(reference.holder) {
		return
	}
	if location := x.getLocation(area, reference.holder); *location == reference.Location {
		*location = target
		if area != areaHistory {
			x.logValueBytes += getLogValueBytes(target) - getLogValueBytes(reference.Location)
		}
	}
}
