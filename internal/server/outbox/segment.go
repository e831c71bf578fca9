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
//	EPOCH.FIRST.queue            a segment: the records of one epoch, from that sequence on; an empty one seals it
//	EPOCH.FIRST[-LAST].rejected  a record with one write and its refusal for each of those sequences
//	EPOCH.FIRST[-LAST].foreign   a segment from another directory, whose writes are rejected as unknown
//	EPOCH.FIRST[-LAST].uploaded  a resolved segment that is retained
//	EPOCH.FIRST[-LAST].lost      writes that a succession or a restore has lost: a copy of their segment, or empty
//	*.damaged                    a segment that has lost a write; only an operator deletes it
//	progress   epoch number | sequence of the last resolved write | highest epoch number |
//	           [log index | nonce | succession number | cluster ID | applied ranges | has seen version 4] | CRC32C
//	confirmed  epoch number (8) | sequence (8) | nonce (8) of the last write that a caller may know as queued | CRC32C
//	epochs     (epoch number | last sequence | nonce)... of the earlier epochs with pending writes | CRC32C
//	sent       epoch number | sequence of the last write that was uploaded | CRC32C
//
//	record: magic (4) | length of the entry (4, little-endian) | entry | CRC32C of the record's offset and the entry
//
// A record has the writes of one call, so a power loss keeps all of them or none. A segment is only appended to by the
// process that has created it, and each record is synced before the next, so only its last record can be torn.
const (
	segmentSuffix  = ".queue"
	rejectedSuffix = ".rejected"
	foreignSuffix  = ".foreign"
	retainedSuffix = ".uploaded"
	lostSuffix     = ".lost"
	damagedSuffix  = ".damaged"
	progressName   = "progress"
	confirmedName  = "confirmed"
	epochsName     = "epochs"
	sentName       = "sent"

	recordMagic       = "PLQ\x01"
	recordHeaderBytes = len(recordMagic) + 4

	// maxListedWrites is above the writes of a segment, and bounds the memory for a missing range.
	maxListedWrites = 4096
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

// findLastSequence returns 0 if there is no entry.
func findLastSequence(entries []queued.Entry) (sequence uint64) {
	for _, entry := range entries {
		sequence = max(sequence, entry.GetPosition(len(entry.Writes)-1).Sequence)
	}
	return sequence
}

// segment describes one file of pending writes.
type segment struct {
	first queued.Position
	// lastSequence is first.Sequence-1 while the segment has no write.
	lastSequence uint64
	// sizeBytes covers only synced records, in the active segment.
	sizeBytes int64
	// isDamaged, which is valid if isRead is set, means that the file has other writes than those of the range.
	isRead, isDamaged bool
	// isMissing marks the first writes of an epoch if the start has found no file for them. nonce is then that of the
	// epoch, or 0.
	isMissing bool
	nonce     uint64
}

func (s *segment) getName() string { return makeFileName(s.first, segmentSuffix) }

func (s *segment) compareFirst(position queued.Position) int { return s.first.Compare(position) }

func (s *segment) getLastPosition() queued.Position {
	return queued.Position{EpochNumber: s.first.EpochNumber, Sequence: s.lastSequence}
}

func (s *segment) contains(position queued.Position) bool {
	return s.first.Compare(position) <= 0 && position.Compare(s.getLastPosition()) <= 0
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

// listWrites returns one entry for each sequence from start through lastSequence, or the first maxListedWrites, given
// the intact records of the file. That of a write which entries lack is rejected.
func (s *segment) listWrites(entries []queued.Entry, start uint64) []queued.Entry {
	var writes []queued.Entry
	next, last := start, min(s.lastSequence, start+maxListedWrites-1)
	addDamagedBefore := func(end uint64) {
		for ; next < end; next++ {
			writes = append(writes, newDamagedEntry(queued.Position{EpochNumber: s.first.EpochNumber, Sequence: next}))
		}
	}
	for _, entry := range entries {
		for index := range entry.Writes {
			if sequence := entry.GetPosition(index).Sequence; sequence >= next && sequence <= last {
				addDamagedBefore(sequence)
				write := entry
				write.Batch = entry.Slice(index, index+1)
				writes = append(writes, write)
				next++
			}
		}
	}
	addDamagedBefore(last + 1)
	return writes
}

func newDamagedEntry(position queued.Position) queued.Entry {
	return queued.Entry{
		Refusal: newUnknownOutcome(fmt.Sprintf("write %s is damaged or missing on the leaf's disk", position)),
		Batch: queued.Batch{
			Epoch: queued.Epoch{Number: position.EpochNumber}, FirstSequence: position.Sequence,
			Writes: make([]queued.Write, 1),
		},
	}
}
