package outbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/queued"
)

// The directory of an outbox holds these files, whose names begin with a position as queued.Position prints it:
//
//	EPOCH.SEQUENCE.queue     a segment: the records of one epoch, from that sequence on; an empty one seals the epoch
//	EPOCH.SEQUENCE.rejected  one record, whose entry has one write and its refusal
//	EPOCH.SEQUENCE.damaged   a segment that has lost a write; only an operator deletes it
//	progress                 epoch number | sequence of the last resolved write | highest epoch number | CRC32C
//	confirmed                epoch number (8) | sequence (8) of the last write that a caller may know as queued | CRC32C
//
//	record: magic (4) | length of the entry (4, little-endian) | entry | CRC32C of the record's offset and the entry
//
// A record has the writes of one call, so a power loss keeps all of them or none. A segment is only appended to by the
// process that has created it, and each record is synced before the next, so only its last record can be torn.
const (
	segmentSuffix  = ".queue"
	rejectedSuffix = ".rejected"
	damagedSuffix  = ".damaged"
	progressName   = "progress"
	confirmedName  = "confirmed"

	recordMagic       = "PLQ\x01"
	recordHeaderBytes = len(recordMagic) + 4
)

func makeFileName(position queued.Position, suffix string) string { return position.String() + suffix }

func parseFileName(name, suffix string) (_ queued.Position, isMatch bool) {
	text, hasSuffix := strings.CutSuffix(name, suffix)
	position, err := queued.ParsePosition(text)
	return position, hasSuffix && err == nil && position.Sequence > 0 && position.String() == text
}

// computeRecordChecksum covers offset, so that a record inside the value of a damaged one is not taken for an entry.
func computeRecordChecksum(offset int64, encodedEntry []byte) uint32 {
	return wire.UpdateChecksum(wire.UpdateChecksum(0, wire.AppendInt(nil, offset)), encodedEntry)
}

// encodeRecord returns the record of entry for offset in its file.
func encodeRecord(entry *queued.Entry, offset int64) []byte {
	record := make([]byte, recordHeaderBytes, entry.GetSize()+512)
	copy(record, recordMagic)
	record = entry.Append(record)
	binary.LittleEndian.PutUint32(record[len(recordMagic):], uint32(len(record)-recordHeaderBytes))
	return binary.LittleEndian.AppendUint32(record, computeRecordChecksum(offset, record[recordHeaderBytes:]))
}

// decodeRecord returns the entry at offset of content, and the size of its record, which is 0 if it is not intact.
func decodeRecord(content []byte, offset int) (_ queued.Entry, recordBytes int) {
	record := content[offset:]
	if len(record) < recordHeaderBytes+wire.ChecksumBytes {
		return queued.Entry{}, 0
	}
	end := int64(recordHeaderBytes) + int64(binary.LittleEndian.Uint32(record[len(recordMagic):]))
	if end > int64(len(record)-wire.ChecksumBytes) {
		return queued.Entry{}, 0
	}
	encoded := record[recordHeaderBytes:end]
	if binary.LittleEndian.Uint32(record[end:]) != computeRecordChecksum(int64(offset), encoded) {
		return queued.Entry{}, 0
	}
	entry, err := queued.DecodeEntry(encoded)
	if err != nil {
		return queued.Entry{}, 0
	}
	return entry, int(end) + wire.ChecksumBytes
}

// decodeRecords returns the intact entries of content, and the number of bytes after the last of them.
func decodeRecords(content []byte) (entries []queued.Entry, trailingBytes int) {
	trailingBytes = len(content)
	for offset := 0; offset < len(content); {
		if entry, recordBytes := decodeRecord(content, offset); recordBytes > 0 {
			entries = append(entries, entry)
			offset += recordBytes
			trailingBytes = len(content) - offset
			continue
		}
		skippedBytes := bytes.Index(content[offset+1:], []byte(recordMagic))
		if skippedBytes < 0 {
			break
		}
		offset += 1 + skippedBytes
	}
	return entries, trailingBytes
}

// segment describes one file of pending writes.
type segment struct {
	first queued.Position
	// lastSequence is first.Sequence-1 while the segment has no write.
	lastSequence uint64
	// sizeBytes covers only synced records, in the active segment.
	sizeBytes int64
	isDamaged bool
}

func (s *segment) getLastPosition() queued.Position {
	return queued.Position{EpochNumber: s.first.EpochNumber, Sequence: s.lastSequence}
}

// findSequenceAfter returns the first sequence of the segment's epoch that follows resolved and is not below first.
// It is above lastSequence if the segment has no such write.
func (s *segment) findSequenceAfter(resolved queued.Position) uint64 {
	switch {
	case resolved.Compare(s.first) < 0:
		return s.first.Sequence
	case resolved.Compare(s.getLastPosition()) >= 0:
		return s.lastSequence + 1
	default:
		return resolved.Sequence + 1
	}
}

func (s *segment) countWritesAfter(resolved queued.Position) uint64 {
	return s.lastSequence + 1 - s.findSequenceAfter(resolved)
}

// listWrites returns one entry for each sequence from start through lastSequence, given the content of the file.
// That of a write which content lacks is rejected.
func (s *segment) listWrites(content []byte, start uint64) []queued.Entry {
	var writes []queued.Entry
	next := start
	addDamagedBefore := func(end uint64) {
		for ; next < end; next++ {
			writes = append(writes, newDamagedEntry(queued.Position{EpochNumber: s.first.EpochNumber, Sequence: next}))
		}
	}
	entries, _ := decodeRecords(content)
	for _, entry := range entries {
		for index := range entry.Writes {
			if sequence := entry.GetPosition(index).Sequence; sequence >= next && sequence <= s.lastSequence {
				addDamagedBefore(sequence)
				writes = append(writes, queued.Entry{Writer: entry.Writer, Batch: entry.Slice(index, index+1)})
				next++
			}
		}
	}
	addDamagedBefore(s.lastSequence + 1)
	return writes
}

func newDamagedEntry(position queued.Position) queued.Entry {
	return queued.Entry{
		Refusal: newUnknownOutcome(fmt.Sprintf("write %s is damaged on the leaf's disk", position)),
		Batch: queued.Batch{
			Epoch: queued.Epoch{Number: position.EpochNumber}, FirstSequence: position.Sequence,
			Writes: make([]queued.Write, 1),
		},
	}
}
