package backfill

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
)

// A backfill stream needs protocol version 2, and carries one of three conversations:
//
//	requester          source
//	survey       -->
//	             <--   inventory, or error
//
//	fetch        -->
//	             <--   start, entries..., end; or an error at any point
//
//	voter logs   -->
//	             <--   voter logs, or error
//
// Before a voter's removal, the leader uses two variants of survey, with the same fields. A source answers list ranges
// even if it has not caught up, with only its limit and all of its pieces. On reopen, it first resumes the copy of its
// oldest gap if its log starts later than the span. After an error, the leader falls back to survey.
// Voters also send list ranges to each other every second, and ask for the records of voters that do not answer it.
//
// Numbers are varints. A span holds the Raft indexes above its first number, through its second.
//
//	survey:    span | start log index
//	inventory: is complete | is leader | retention | after term | through term | count | (span | is events only)...
//	retention: configured bytes | limit bytes | has dropped log
//	fetch:     span | is events only | filter
//	start:     after term
//	entries:   count | wal.Entry...
//	end:       empty; the entries may stop short of the span's end
//	error:     text
//	voter logs: empty as a request; count | (key | span | limit bytes)...
//	underfilled: limit bytes as a request; is underfilled
const (
	messageSurvey uint8 = iota + 1
	messageInventory
	messageFetch
	messageStart
	messageEntries
	messageEnd
	messageError
	messageListRanges
	messageReopen
	messageVoterLogs
	messageUnderfilled
)

const (
	// A fetch lists prefixes, which only the size of the member list bounds.
	maxRequestBytes = membership.MaxEncodedBytes + 1<<10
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

// survey asks which parts of a span the source holds. A source that has not applied the span refuses.
type survey struct {
	span
	// startLogIndex, unless 0, narrows the span to start with the entry that holds this log index.
	startLogIndex uint64
	// variant is messageListRanges, messageReopen, or 0 for messageSurvey. It is sent as the message type.
	variant uint8
}

func (m survey) encode() []byte { return wire.AppendUint(m.append(nil), m.startLogIndex) }

func readSurvey(decoder *wire.Decoder) survey {
	return survey{span: readSpan(decoder), startLogIndex: decoder.ReadUint()}
}

type inventory struct {
	// isComplete means that the source has nothing left to copy.
	isComplete bool
	isLeader   bool
	retention  store.Retention
	// The source's terms at the two ends of the survey's span; 0 where it has none.
	afterTerm, throughTerm uint64
	pieces                 []piece // oldest first
}

func (m inventory) encode() []byte {
	buffer := wire.AppendBool(wire.AppendBool(nil, m.isComplete), m.isLeader)
	buffer = wire.AppendInt(wire.AppendInt(buffer, m.retention.ConfiguredBytes), m.retention.LimitBytes)
	buffer = wire.AppendBool(buffer, m.retention.HasDroppedLog)
	buffer = wire.AppendUint(wire.AppendUint(buffer, m.afterTerm), m.throughTerm)
	buffer = wire.AppendUint(buffer, uint64(len(m.pieces)))
	for _, held := range m.pieces {
		buffer = held.append(buffer)
	}
	return buffer
}

func readInventory(decoder *wire.Decoder) inventory {
	decoded := inventory{
		isComplete: decoder.ReadBool(),
		isLeader:   decoder.ReadBool(),
		retention: store.Retention{
			ConfiguredBytes: decoder.ReadInt(), LimitBytes: decoder.ReadInt(), HasDroppedLog: decoder.ReadBool(),
		},
		afterTerm:   decoder.ReadUint(),
		throughTerm: decoder.ReadUint(),
	}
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
