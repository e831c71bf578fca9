package wal

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scan is the result of reading every record of a segment.
type scan struct {
	view
	endOffset int64 // of the last valid record
	// unconfirmed ends at endOffset, and starts at the last sync record.
	unconfirmed           []byte
	hasUnconfirmedRecords bool
	isTorn                bool
}

// scanSegment reads the valid records of s and applies their states to l.state.
func (l *Log) scanSegment(s *segment) (*scan, error) {
	if _, err := l.segments.verifyHeader(s); err != nil {
		return nil, err
	}
	file, err := openSegmentFile(l.options.FS, s)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, s.capacity)
	if err := s.readAt(file, data, 0); err != nil {
		return nil, err
	}
	result := &scan{view: view{segment: s}, endOffset: firstRecordOffset}
	confirmedOffset := result.endOffset
	for result.slotsOffset == 0 {
		offset := result.endOffset
		kind, payload, ok := s.parseRecord(data[offset:], offset)
		if !ok {
			if err := checkTail(s, data, offset); err != nil {
				return nil, err
			}
			result.isTorn = !isZero(data[offset:])
			break
		}
		if !l.replayRecord(&result.view, kind, payload, offset) {
			return nil, newCorruptionError(s.path, "invalid content in the record of kind %d at offset %d", kind, offset)
		}
		if result.hasUnconfirmedRecords = kind != kindSync; kind == kindSync {
			confirmedOffset = offset
		}
		result.endOffset += getRecordBytes(int64(len(payload)))
	}
	result.unconfirmed = data[confirmedOffset:result.endOffset]
	return result, nil
}

func (l *Log) replayRecord(v *view, kind recordKind, payload []byte, offset int64) (ok bool) {
	switch kind {
	case kindEntry:
		entry, ok := parseEntryPayload(payload)
		if ok && v.count > 0 && entry.Index <= v.last.index {
			position, _ := l.segments.findPosition(v, entry.Index) // the slots are in memory
			v.slots, v.count = v.slots[:position], position
		}
		v.addSlot(newSlot(entry, offset))
		return ok
	case kindState:
		l.state, ok = parseStatePayload(payload)
		return ok
	case kindSeal:
		v.slots, v.slotsOffset, v.sealState = nil, offset+recordHeaderBytes, l.state
		return len(payload) == v.count*slotBytes
	default:
		return kind == kindSync
	}
}

// checkTail decides whether the invalid record at offset ends the log. It does
// only if an interrupted write explains it and no later sync record exists.
func checkTail(s *segment, data []byte, offset int64) error {
	if !isPartlyUnwritten(s, data, offset) {
		return newCorruptionError(s.path, "checksum mismatch in the completely written record at offset %d", offset)
	}
	for later := offset + recordHeaderBytes; later < int64(len(data)); later += recordHeaderBytes {
		if kind, _, ok := s.parseHeader(data[later:], later); ok && kind == kindSync {
			return newCorruptionError(s.path, "invalid record at offset %d, but the data before offset %d was synced", offset, later)
		}
	}
	return nil
}

// isPartlyUnwritten reports whether the record at offset lacks its end or a whole
// sector. Unwritten bytes are zero, and no header or body ends with a zero.
func isPartlyUnwritten(s *segment, data []byte, offset int64) bool {
	if offset+recordHeaderBytes > int64(len(data)) {
		return false // the writer reserves room for the seal
	}
	_, payloadBytes, ok := s.parseHeader(data[offset:], offset)
	if !ok {
		return data[offset+recordHeaderBytes-1] == 0
	}
	end := offset + getRecordBytes(payloadBytes)
	if end > int64(len(data)) {
		return false
	}
	for sector := range slices.Chunk(data[min((offset/sectorBytes+1)*sectorBytes, end):end], sectorBytes) {
		if isZero(sector) {
			return true
		}
	}
	return data[end-1] == 0
}

func isZero(data []byte) bool {
	for chunk := range slices.Chunk(data, len(zeros)) {
		if !bytes.Equal(chunk, zeros[:len(chunk)]) {
			return false
		}
	}
	return true
}

// repair makes the disk equal to what the scan accepted. After a failed sync the
// page cache can hold clean pages that never reached the disk, which a further
// sync would skip. So it rewrites the unconfirmed records, and zeroes the tail
// even if it reads as zeros.
func (st *segmentStore) repair(result *scan) error {
	if result.isTorn {
		st.options.Logger.Info("trimming the unsynced tail of the log", "file", result.path, "offset", result.endOffset)
	}
	file, err := st.options.FS.OpenReadWrite(result.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(result.unconfirmed, result.endOffset-int64(len(result.unconfirmed))); err != nil {
		return err
	}
	if result.slotsOffset != 0 {
		err = st.writeSummary(file, &result.view)
	} else {
		err = writeZeros(file, result.endOffset, result.capacity, func() bool { return true })
	}
	if err != nil {
		return err
	}
	return file.SyncData()
}
