package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/backup"
)

// Segment format. Numbers are varints. The entries hold the log's own batches, which are compressed already.
//
//	segment:  "peerlog archive\n" | version | header | backup.LogEntry... | CRC32C of all before it
//	header:   cluster ID (16 bytes) | founding index | prefixes | position before | position after
//	position: Raft index | term | log index | latest time | largest clock regression
const (
	segmentMagic   = "peerlog archive\n"
	segmentVersion = 1
)

var errDamaged = errors.New("is damaged")

// position is a boundary between two entries. The zero value is the start of the archive.
type position struct {
	raftIndex, term, logIndex uint64
	// latestUnixMillis is the highest time of a write so far, so it never decreases.
	latestUnixMillis int64
	// maxRegressionMillis is the most by which the time of a write so far lay before that of an earlier one.
	maxRegressionMillis int64
}

func (p position) getNextLogIndex() uint64 { return max(p.logIndex, record.InitialLogIndex) + 1 }

func (p position) appendTo(buffer []byte) []byte {
	for _, number := range []uint64{p.raftIndex, p.term, p.logIndex} {
		buffer = wire.AppendUint(buffer, number)
	}
	return wire.AppendInt(wire.AppendInt(buffer, p.latestUnixMillis), p.maxRegressionMillis)
}

func readPosition(decoder *wire.Decoder) position {
	return position{
		raftIndex:           decoder.ReadUint(),
		term:                decoder.ReadUint(),
		logIndex:            decoder.ReadUint(),
		latestUnixMillis:    decoder.ReadInt(),
		maxRegressionMillis: decoder.ReadInt(),
	}
}

// step is one entry with its decoded metadata.
type step struct {
	backup.LogEntry
	before, after position
	// batch is nil if the entry has none. It has no values.
	batch *record.Batch
	spans record.Attribution
}

// decodeStep decodes entry, which follows before.
func decodeStep(before position, entry backup.LogEntry) (decoded step, err error) {
	if entry.Index <= before.raftIndex {
		return step{}, fmt.Errorf("entry %d follows entry %d", entry.Index, before.raftIndex)
	}
	decoded = step{LogEntry: entry, before: before, after: before}
	after := &decoded.after
	after.raftIndex, after.term = entry.Index, entry.Term
	if len(entry.Data) == 0 {
		return decoded, nil
	}
	if decoded.batch, _, err = record.DecodeMetadata(entry.Data); err == nil {
		decoded.spans, err = decoded.batch.DecodeAttribution()
	}
	if err != nil {
		return step{}, fmt.Errorf("decode entry %d: %w", entry.Index, err)
	}
	after.logIndex = max(after.logIndex, decoded.batch.LastLogIndex)
	for _, span := range decoded.spans {
		if span.UnixMillis != 0 {
			after.latestUnixMillis = max(after.latestUnixMillis, span.UnixMillis)
			after.maxRegressionMillis = max(after.maxRegressionMillis, after.latestUnixMillis-span.UnixMillis)
		}
	}
	return decoded, nil
}

// findGap returns the log indexes that the archive lacks directly before the entry, or nil.
func (s *step) findGap() *GapError {
	if s.batch == nil || s.batch.BaseLogIndex < s.before.getNextLogIndex() {
		return nil
	}
	return &GapError{FirstIndex: s.before.getNextLogIndex(), NextIndex: s.batch.BaseLogIndex + 1, Cause: errNotCopied}
}

type header struct {
	clusterID     identity.ClusterID
	foundingIndex uint64
	// prefixes is empty if the entries are whole.
	prefixes       membership.Prefixes
	after, through position
}

func (h *header) hasSameOrigin(other *header) bool {
	return h.clusterID == other.clusterID && h.foundingIndex == other.foundingIndex &&
		slices.Equal(h.prefixes, other.prefixes)
}

type segment struct {
	header
	entries []backup.LogEntry
}

func (s *segment) encode() []byte {
	const overheadBytes = 64
	byteCount := overheadBytes << 4
	for _, entry := range s.entries {
		byteCount += overheadBytes + len(entry.Data)
	}
	buffer := append(make([]byte, 0, byteCount), segmentMagic...)
	buffer = append(wire.AppendUint(buffer, segmentVersion), s.clusterID[:]...)
	buffer = wire.AppendStrings(wire.AppendUint(buffer, s.foundingIndex), s.prefixes)
	buffer = s.through.appendTo(s.after.appendTo(buffer))
	for _, entry := range s.entries {
		buffer = entry.Append(buffer)
	}
	return wire.AppendChecksum(buffer, 0)
}

// decodeSegment returns an error that continues the name of the object. The result aliases encoded.
func decodeSegment(encoded []byte) (*segment, error) {
	content, isIntact := wire.StripChecksum(encoded)
	fields, hasMagic := bytes.CutPrefix(content, []byte(segmentMagic))
	if !isIntact || !hasMagic {
		return nil, fmt.Errorf("%w: its checksum or its first bytes are wrong", errDamaged)
	}
	decoder := wire.NewDecoder(fields)
	if version := decoder.ReadUint(); version != segmentVersion {
		return nil, fmt.Errorf("has format version %d; this release reads version %d", version, segmentVersion)
	}
	decoded := &segment{}
	decoder.ReadFixed(decoded.clusterID[:])
	decoded.foundingIndex = decoder.ReadUint()
	decoded.prefixes = decoder.ReadStrings()
	decoded.after = readPosition(decoder)
	decoded.through = readPosition(decoder)
	for decoder.Err() == nil && decoder.Len() > 0 {
		decoded.entries = append(decoded.entries, backup.ReadLogEntry(decoder))
	}
	if decoded.through.raftIndex <= decoded.after.raftIndex {
		decoder.Failf("it ends at entry %d, before its start", decoded.through.raftIndex)
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return decoded, nil
}

func (s *segment) visitSteps(visit func(*step) error) error {
	end := s.after
	for _, entry := range s.entries {
		next, err := decodeStep(end, entry)
		if err != nil {
			return fmt.Errorf("the object %s %w: %w", getSegmentName(s.after.raftIndex), errDamaged, err)
		}
		if err := visit(&next); err != nil {
			return err
		}
		end = next.after
	}
	return nil
}

// format names the log index and the time of the last write.
func (p position) format() string {
	if p.latestUnixMillis == 0 {
		return fmt.Sprint("log index ", p.logIndex)
	}
	latest := record.Stamp{UnixMillis: p.latestUnixMillis}.GetTime()
	return fmt.Sprintf("log index %d, written at %s", p.logIndex, latest.Format(jsonform.TimeLayout))
}
