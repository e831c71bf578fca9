package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
)

// Log format, version 1. Integers are little-endian and checksums are CRC32C.
// A segment file has a fixed size and reads as zeros until it is written.
//
//	segment:  header (sector 0) | summary (sector 1, written by the seal) | record... | zeros
//	header:   block of log ID, sequence, file size
//	summary:  block of log ID, sequence, offset of the first slot, slot count, first index,
//	          last index, last term, term of every entry (or 0), term, vote, commit
//	block:    magic (8 bytes) | version (4) | fields (8 each) | checksum of all before it (4)
//
//	record:   payload length (4) | body checksum (4) | header checksum (4) | kind (1) | "REC" | body
//	body:     payload | 1 to 16 bytes of 0xff, up to a multiple of 16 (no body if the payload is empty)
//	  entry:  index (8) | term (8) | control length (4) | control | data
//	  state:  term (8) | vote (8) | commit (8)
//	  sync:   empty; written after a sync, so it proves that all before it was durable
//	  seal:   slot...; the last record of a segment
//	slot:     index (8) | term (8) | record offset (4) | control length (4) | data length (4) | checksum (4)
//
// A header checksum covers the other 12 header bytes, and a slot checksum the
// other 28. Both are seeded with the log ID, the sequence and the file offset, so
// neither a misdirected write nor a record embedded in user data verifies.
const (
	formatVersion = 1

	headerMagic   = "PLOGSEGM"
	summaryMagic  = "PLOGSUMM"
	manifestMagic = "PLOGMANI"
	markerMagic   = "PLOGMARK"
	recordMagic   = "REC"

	sectorBytes       = 512
	summaryOffset     = sectorBytes
	firstRecordOffset = 2 * sectorBytes

	// Records are aligned to the header size, so no header spans two sectors.
	recordHeaderBytes = 16
	entryPrefixBytes  = 20
	statePayloadBytes = 24
	slotBytes         = 32
	paddingByte       = 0xff
)

type recordKind uint8

const (
	kindEntry recordKind = iota + 1
	kindState
	kindSync
	kindSeal
)

var byteOrder = binary.LittleEndian

// encodeBlock encodes fields, a struct of exported fixed-size fields.
func encodeBlock(magic string, fields any) []byte {
	block, err := binary.Append(byteOrder.AppendUint32([]byte(magic), formatVersion), byteOrder, fields)
	if err != nil {
		panic(err)
	}
	return wire.AppendChecksum(block, 0)
}

// decodeBlock decodes the block at the start of data into the pointer fields.
// Another version with a valid checksum is not corruption: a newer program
// wrote it, and the caller must not discard it.
func decodeBlock(path, magic string, data []byte, fields any) error {
	size := len(magic) + 4 + binary.Size(fields) + wire.ChecksumBytes
	block, ok := wire.StripChecksum(data[:min(size, len(data))])
	if !ok || len(data) < size || string(block[:len(magic)]) != magic {
		return newCorruptionError(path, "invalid %s block", magic)
	}
	if version := byteOrder.Uint32(block[len(magic):]); version != formatVersion {
		return fmt.Errorf("%s has format version %d, and this program reads version %d", path, version, formatVersion)
	}
	_, err := binary.Decode(block[len(magic)+4:], byteOrder, fields)
	return err
}

type segmentHeader struct {
	LogID, Sequence uint64
	Capacity        int64
}

type segmentSummary struct {
	LogID, Sequence                 uint64
	SlotsOffset, SlotCount          int64
	FirstIndex, LastIndex, LastTerm uint64
	CommonTerm                      uint64
	State                           HardState
}

// salt seeds the checksums of one segment.
type salt uint32

func computeSalt(logID, sequence uint64) salt {
	return salt(wire.UpdateChecksum(0, byteOrder.AppendUint64(byteOrder.AppendUint64(nil, logID), sequence)))
}

func (s salt) computeChecksum(offset int64, data []byte) uint32 {
	return wire.UpdateChecksum(uint32(s)^uint32(offset), data)
}

func (s salt) computeHeaderChecksum(offset int64, header []byte) uint32 {
	return wire.UpdateChecksum(s.computeChecksum(offset, header[:8]), header[12:recordHeaderBytes])
}

// getRecordBytes returns the size of a record with its header and padding.
func getRecordBytes(payloadBytes int64) int64 {
	if payloadBytes == 0 {
		return recordHeaderBytes
	}
	return (payloadBytes/recordHeaderBytes + 2) * recordHeaderBytes
}

// finishRecord pads the record at buffer[start:], which has room for a header
// and then its payload, and fills in the header.
func (s salt) finishRecord(buffer []byte, start int, offset int64, kind recordKind) []byte {
	payloadBytes := len(buffer) - start - recordHeaderBytes
	for end := start + int(getRecordBytes(int64(payloadBytes))); len(buffer) < end; {
		buffer = append(buffer, paddingByte)
	}
	record := buffer[start:]
	byteOrder.PutUint32(record, uint32(payloadBytes))
	byteOrder.PutUint32(record[4:], wire.UpdateChecksum(0, record[recordHeaderBytes:]))
	record[12] = byte(kind)
	copy(record[13:], recordMagic)
	byteOrder.PutUint32(record[8:], s.computeHeaderChecksum(offset, record))
	return buffer
}

// parseHeader verifies the record header at the start of data.
func (s salt) parseHeader(data []byte, offset int64) (kind recordKind, payloadBytes int64, ok bool) {
	if len(data) < recordHeaderBytes || string(data[13:recordHeaderBytes]) != recordMagic ||
		byteOrder.Uint32(data[8:]) != s.computeHeaderChecksum(offset, data) {
		return 0, 0, false
	}
	return recordKind(data[12]), int64(byteOrder.Uint32(data)), true
}

// parseRecord verifies the whole record at the start of data.
func (s salt) parseRecord(data []byte, offset int64) (kind recordKind, payload []byte, ok bool) {
	kind, payloadBytes, ok := s.parseHeader(data, offset)
	size := getRecordBytes(payloadBytes)
	if !ok || size > int64(len(data)) ||
		byteOrder.Uint32(data[4:]) != wire.UpdateChecksum(0, data[recordHeaderBytes:size]) {
		return 0, nil, false
	}
	return kind, data[recordHeaderBytes:][:payloadBytes:payloadBytes], true
}

func appendEntryPayload(buffer []byte, entry Entry) []byte {
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, entry.Index), entry.Term)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(entry.Control)))
	return append(append(buffer, entry.Control...), entry.Data...)
}

func parseEntryPayload(payload []byte) (entry Entry, ok bool) {
	if len(payload) < entryPrefixBytes {
		return Entry{}, false
	}
	entry = Entry{Index: byteOrder.Uint64(payload), Term: byteOrder.Uint64(payload[8:])}
	controlBytes, content := int64(byteOrder.Uint32(payload[16:])), payload[entryPrefixBytes:]
	if controlBytes > int64(len(content)) {
		return Entry{}, false
	}
	if controlBytes > 0 {
		entry.Control = content[:controlBytes:controlBytes]
	}
	if controlBytes < int64(len(content)) {
		entry.Data = content[controlBytes:]
	}
	return entry, true
}

func appendStatePayload(buffer []byte, state HardState) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, state.Term), state.Vote), state.Commit)
}

func parseStatePayload(payload []byte) (state HardState, ok bool) {
	if len(payload) != statePayloadBytes {
		return HardState{}, false
	}
	return HardState{byteOrder.Uint64(payload), byteOrder.Uint64(payload[8:]), byteOrder.Uint64(payload[16:])}, true
}

// slot locates one entry in its segment.
type slot struct {
	entryID
	offset, controlBytes, dataBytes uint32
}

func newSlot(entry Entry, offset int64) slot {
	return slot{entryID{entry.Index, entry.Term}, uint32(offset), uint32(len(entry.Control)), uint32(len(entry.Data))}
}

func (s slot) getContentBytes() int64 { return int64(s.controlBytes) + int64(s.dataBytes) }

func (s slot) getEndOffset() int64 {
	return int64(s.offset) + getRecordBytes(entryPrefixBytes+s.getContentBytes())
}

func (s salt) appendSlot(buffer []byte, offset int64, value slot) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, value.index), value.term)
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, value.offset), value.controlBytes)
	buffer = byteOrder.AppendUint32(buffer, value.dataBytes)
	return byteOrder.AppendUint32(buffer, s.computeChecksum(offset, buffer[start:]))
}

func (s salt) parseSlot(data []byte, offset int64) (slot, bool) {
	id := entryID{byteOrder.Uint64(data), byteOrder.Uint64(data[8:])}
	return slot{id, byteOrder.Uint32(data[16:]), byteOrder.Uint32(data[20:]), byteOrder.Uint32(data[24:])},
		byteOrder.Uint32(data[28:]) == s.computeChecksum(offset, data[:28])
}
