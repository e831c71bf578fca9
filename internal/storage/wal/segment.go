package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	segmentSuffix = ".segment"
	// A history segment has its own suffix. A program of protocol version 1 takes every file with segmentSuffix
	// above the first sequence for a part of the live log, and deletes every one below it.
	historySuffix = ".history"
	// copiedSequenceBit marks a segment that was never part of the live log.
	copiedSequenceBit = 1 << 63
)

// segment is one file. A written record never changes: a suffix is replaced by
// appending, so readers need no lock during I/O.
type segment struct {
	salt
	sequence uint64
	path     string
	capacity int64
	// historyPath replaces path once the segment has moved from the live log to the history.
	historyPath string

	// readers is incremented under Log.mutex, while the segment is in Log.views.
	readers    sync.WaitGroup
	cachedFile cachedFile
}

// segmentStore creates, reads and salvages segment files. It does not know which segments belong to the log.
type segmentStore struct {
	*logConfig

	files      fileCache
	probeMutex syncutil.Mutex // guards the file of probeDisk
}

func (st *segmentStore) newSegment(sequence uint64, capacity int64) *segment {
	return &segment{
		salt: computeSalt(st.id, sequence), sequence: sequence, capacity: capacity,
		path:        st.options.FS.PathJoin(st.options.Directory, formatSegmentName(sequence)),
		historyPath: st.options.FS.PathJoin(st.options.Directory, formatHistoryName(sequence)),
	}
}

func formatSegmentName(sequence uint64) string {
	if sequence&copiedSequenceBit != 0 {
		return formatHistoryName(sequence)
	}
	return fmt.Sprintf("%016x%s", sequence, segmentSuffix)
}

func formatHistoryName(sequence uint64) string {
	return fmt.Sprintf("%016x%s", sequence, historySuffix)
}

func parseSegmentName(name string) (sequence uint64, ok bool) {
	digits, _, _ := strings.Cut(name, ".")
	sequence, err := strconv.ParseUint(digits, 16, 64)
	return sequence, err == nil && (name == formatSegmentName(sequence) || name == formatHistoryName(sequence))
}

// view is the part of a segment that is in the log. A copy is an immutable snapshot.
type view struct {
	*segment
	count      int     // entries that no later segment has replaced
	firstIndex uint64  // meaningless if count is 0
	last       entryID // the predecessor's if count is 0
	commonTerm uint64  // the term of every entry, or 0

	slots       []slot    // of the active segment
	slotsOffset int64     // of a sealed segment, whose slots stay on disk; otherwise 0
	sealState   HardState // of a sealed segment
}

// addSlot appends an entry to the view of the active segment.
func (v *view) addSlot(added slot) {
	if v.count == 0 {
		v.firstIndex, v.commonTerm = added.index, added.term
	} else if added.term != v.commonTerm {
		v.commonTerm = 0
	}
	v.slots, v.count, v.last = append(v.slots, added), v.count+1, added.entryID
}

func (v *view) isDense() bool { return v.last.index-v.firstIndex == uint64(v.count-1) }

// readAt fills destination. Segments have a fixed size, so a short read is damage.
func (s *segment) readAt(file vfs.File, destination []byte, offset int64) error {
	size, err := file.ReadAt(destination, offset)
	switch {
	case size == len(destination):
		return nil
	case errors.Is(err, io.EOF):
		return newCorruptionError(s.path, "file ends before offset %d", offset+int64(len(destination)))
	default:
		return fmt.Errorf("read %s at offset %d: %w", s.path, offset, err)
	}
}

// readSlots returns count slots, starting at position.
func (st *segmentStore) readSlots(v *view, position, count int) ([]slot, error) {
	if v.slotsOffset == 0 {
		return v.slots[position : position+count], nil
	}
	data, offset := make([]byte, count*slotBytes), v.slotsOffset+int64(position)*slotBytes
	if err := st.files.readAt(v.segment, data, offset); err != nil {
		return nil, err
	}
	slots := make([]slot, count)
	for index := range slots {
		var ok bool
		slotOffset := offset + int64(index)*slotBytes
		if slots[index], ok = v.parseSlot(data[index*slotBytes:], slotOffset); !ok || slots[index].getEndOffset() > v.slotsOffset {
			return nil, newCorruptionError(v.path, "invalid slot at offset %d", slotOffset)
		}
	}
	return slots, nil
}

// findPosition returns the position of the first entry at or above index, or v.count.
func (st *segmentStore) findPosition(v *view, index uint64) (position int, err error) {
	switch {
	case v.count == 0 || index <= v.firstIndex:
		return 0, nil
	case index > v.last.index:
		return v.count, nil
	case v.isDense():
		return int(index - v.firstIndex), nil
	}
	position = sort.Search(v.count, func(candidate int) bool {
		var slots []slot
		if err == nil {
			slots, err = st.readSlots(v, candidate, 1)
		}
		return err != nil || slots[0].index >= index
	})
	return position, err
}

// findSlot returns the slot of index, which must not exceed v.last.index.
func (st *segmentStore) findSlot(v *view, index uint64) (slot, error) {
	position, err := st.findPosition(v, index)
	if err != nil {
		return slot{}, err
	}
	slots, err := st.readSlots(v, min(position, v.count-1), 1)
	if err != nil {
		return slot{}, err
	}
	if slots[0].index != index {
		return slot{}, fmt.Errorf("%w: the sparse log skips index %d", ErrUnavailable, index)
	}
	return slots[0], nil
}

// truncateViews removes the entries at and above index from views, which no
// reader may share. base is the entry before views[0], and is below index.
func (st *segmentStore) truncateViews(views []view, base entryID, index uint64) error {
	for position := range views {
		v := &views[position]
		if v.last.index >= index {
			count, err := st.findPosition(v, index)
			if err != nil {
				return err
			}
			v.count, v.last = count, base
			if v.slots != nil {
				v.slots = slices.Clip(v.slots[:count]) // snapshots keep the old array
			}
			if count > 0 {
				slots, err := st.readSlots(v, count-1, 1)
				if err != nil {
					return err
				}
				v.last = slots[0].entryID
			}
		}
		base = v.last
	}
	return nil
}
