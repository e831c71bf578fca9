package backfill

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// A backfill stream carries one of three conversations:
//
//	requester          source
//	range query  -->
//	             <--   range list, or error
//
//	fetch        -->
//	             <--   start, entries..., end; or an error at any point
//
//	report       -->                        (protocol version 3, between voters)
//	             <--   report, or error
//
// A voter of protocol version 2 also sends list ranges, whose range list has only the source's retention and all of its
// pieces. It treats the error that answers each of its other requests as that of an earlier build.
//
// Numbers are varints. A span holds the Raft indexes above its first number, through its second.
//
//	range query: span | start log index
//	range list:  is complete | is leader | retention | after term | through term | count | (span | is events only)...
//	retention:   configured bytes | limit bytes | false
//	fetch:       span | is events only | filter
//	start:       after term
//	entries:     count | wal.Entry...
//	end:         empty; the entries may stop short of the span's end
//	error:       text
//	report:      minimum Raft index as a request; retention.Report
const (
	messageRangeQuery uint8 = iota + 1
	messageRangeList
	messageFetch
	messageStart
	messageEntries
	messageEnd
	messageError
	messageListRanges
	messageReport = messageListRanges + 4 // protocol version 2 uses the three types in between
)

const (
	// A fetch lists prefixes, which only the size of the member list bounds.
	maxRequestBytes = membership.MaxMemberBytes + 1<<10
	maxReplyBytes   = 64 << 20
	minPieceBytes   = 3 // of an encoded piece
)

// span holds the Raft indexes in (afterIndex, throughIndex].
type span struct{ afterIndex, throughIndex uint64 }

func (s span) isEmpty() bool { return s.afterIndex >= s.throughIndex }

func (s span) intersect(other span) span {
	return span{afterIndex: max(s.afterIndex, other.afterIndex), throughIndex: min(s.throughIndex, other.throughIndex)}
}

func (s span) String() string { return fmt.Sprintf("(%d, %d]", s.afterIndex, s.throughIndex) }

func (s span) append(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, s.afterIndex), s.throughIndex)
}

func readSpan(decoder *wire.Decoder) span {
	decoded := span{afterIndex: decoder.ReadUint(), throughIndex: decoder.ReadUint()}
	if decoded.afterIndex > decoded.throughIndex {
		decoder.Failf("span %v ends before its start", decoded)
	}
	return decoded
}

// piece is a span that one source holds with no gap.
type piece struct {
	span
	isEventsOnly bool
}

func (p piece) append(buffer []byte) []byte {
	return wire.AppendBool(p.span.append(buffer), p.isEventsOnly)
}

func readPiece(decoder *wire.Decoder) piece {
	return piece{span: readSpan(decoder), isEventsOnly: decoder.ReadBool()}
}

// rangeQuery asks which parts of a span the source holds. A source that has not applied the span refuses.
type rangeQuery struct {
	span
	// startLogIndex, unless 0, narrows the span to start with the entry that holds this log index.
	startLogIndex uint64
}

func (m rangeQuery) encode() []byte { return wire.AppendUint(m.append(nil), m.startLogIndex) }

func readRangeQuery(decoder *wire.Decoder) rangeQuery {
	return rangeQuery{span: readSpan(decoder), startLogIndex: decoder.ReadUint()}
}

type rangeList struct {
	// isComplete means that the source has nothing left to copy.
	isComplete bool
	isLeader   bool
	retention  store.Retention
	// The source's terms at the two ends of the range query's span; 0 where it has none.
	afterTerm, throughTerm uint64
	pieces                 []piece // oldest first
}

func (m rangeList) encode() []byte {
	buffer := wire.AppendBool(wire.AppendBool(nil, m.isComplete), m.isLeader)
	buffer = wire.AppendInt(wire.AppendInt(buffer, m.retention.ConfiguredBytes), m.retention.LimitBytes)
	buffer = wire.AppendBool(buffer, false) // a flag that only protocol version 2 interprets
	buffer = wire.AppendUint(wire.AppendUint(buffer, m.afterTerm), m.throughTerm)
	buffer = wire.AppendUint(buffer, uint64(len(m.pieces)))
	for _, held := range m.pieces {
		buffer = held.append(buffer)
	}
	return buffer
}

func readRangeList(decoder *wire.Decoder) rangeList {
	decoded := rangeList{
		isComplete: decoder.ReadBool(),
		isLeader:   decoder.ReadBool(),
		retention:  store.Retention{ConfiguredBytes: decoder.ReadInt(), LimitBytes: decoder.ReadInt()},
	}
	decoder.ReadBool() // see encode
	decoded.afterTerm, decoded.throughTerm = decoder.ReadUint(), decoder.ReadUint()
	for range decoder.ReadCount(minPieceBytes) {
		decoded.pieces = append(decoded.pieces, readPiece(decoder))
	}
	return decoded
}

// fetch asks for the entries of a piece. The source refuses unless it grants exactly filter,
// because the requester takes a missing change for one that never happened.
type fetch struct {
	piece
	filter store.Filter
}

func (m fetch) encode() []byte { return m.filter.Append(m.append(nil)) }

func readFetch(decoder *wire.Decoder) fetch {
	decoder.LimitStrings()
	return fetch{piece: readPiece(decoder), filter: engine.ReadFilter(decoder)}
}

func newUnexpectedMessageError(messageType uint8) error {
	return fmt.Errorf("%w: unexpected backfill message of type %d", wire.ErrMalformed, messageType)
}
