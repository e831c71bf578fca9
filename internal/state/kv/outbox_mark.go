package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

const (
	// maxFormerMarks is the number of restarts with a write over which an old copy of a leaf's disk gets exact outcomes.
	maxFormerMarks = 64
	// maxRefusedRanges bounds the size of a mark.
	maxRefusedRanges = 32
	// hasLineagesFlag is added to the count of ranges in a mark that only version 4 can decode.
	hasLineagesFlag = 2 * maxRefusedRanges
)

// refusedRange has consecutive sequences that were refused with one code.
type refusedRange struct {
	first, last uint64
	code        protocol.Code
}

// epochMark is the high-water mark of one epoch of an outbox.
//
//	mark: number | nonce | sequence | latest time | forgotten sequence | count and flag | (first | last | code)... |
//	      [latest sequence | count | lineage...]
type epochMark struct {
	number, nonce uint64
	// No write through Sequence is evaluated, unless it is the latest.
	queued.Frontier
	// A write after forgottenSequence and through Sequence has applied, unless refusals has it.
	forgottenSequence uint64
	refusals          []refusedRange
}

func (m *epochMark) isOf(epoch *queued.Epoch) bool {
	return m.number == epoch.Number && m.nonce == epoch.Nonce
}

func (m *epochMark) append(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, m.number), m.nonce), m.Sequence)
	buffer = wire.AppendUint(wire.AppendInt(buffer, m.LatestUnixMillis), m.forgottenSequence)
	countAndFlag := uint8(len(m.refusals))
	if len(m.Lineages) > 0 {
		countAndFlag |= hasLineagesFlag
	}
	buffer = append(buffer, countAndFlag)
	for _, refused := range m.refusals {
		buffer = append(wire.AppendUint(wire.AppendUint(buffer, refused.first), refused.last), byte(refused.code))
	}
	if len(m.Lineages) == 0 {
		return buffer
	}
	return m.AppendLineages(buffer)
}

func readEpochMark(decoder *wire.Decoder) epochMark {
	mark := epochMark{number: decoder.ReadUint(), nonce: decoder.ReadUint()}
	mark.Sequence, mark.LatestUnixMillis = decoder.ReadUint(), decoder.ReadInt()
	mark.forgottenSequence = decoder.ReadUint()
	countAndFlag := decoder.ReadUint8()
	for range countAndFlag &^ hasLineagesFlag {
		mark.refusals = append(mark.refusals, refusedRange{
			first: decoder.ReadUint(), last: decoder.ReadUint(), code: protocol.Code(decoder.ReadUint8()),
		})
	}
	if countAndFlag&hasLineagesFlag != 0 {
		mark.ReadLineages(decoder)
	} else {
		mark.LatestSequence = mark.Sequence // the upper bound, so that no evaluated write counts as the latest
	}
	return mark
}

// findRefusal returns the code with which sequence, which is not above the mark, was refused, or 0 if it has applied.
func (m *epochMark) findRefusal(sequence uint64) protocol.Code {
	if sequence <= m.forgottenSequence {
		return protocol.CodeUnknownOutcome
	}
	for _, refused := range m.refusals {
		if refused.first <= sequence && sequence <= refused.last {
			return refused.code
		}
	}
	return 0
}

// reserveRange makes room for one more range, and reports whether it could. It forgets only a range below
// firstSequence, the start of the upload: a leaf has stored each refusal before it uploads from a later write on.
// So a refusal whose reply is lost is repeated exactly, however often that happens.
func (m *epochMark) reserveRange(firstSequence uint64) bool {
	if len(m.refusals) < maxRefusedRanges {
		return true
	}
	if m.refusals[0].last >= firstSequence {
		return false
	}
	m.forgottenSequence = m.refusals[0].last
	m.refusals = slices.Delete(m.refusals, 0, 1)
	return true
}

// follow makes the mark end just before write, which is above it at sequence. If that skips a sequence, or if write
// has another lineage, then the outcomes so far are not known to be those of its predecessors, and are forgotten.
func (m *epochMark) follow(sequence uint64, write *queued.Write) {
	invariants.Assert(sequence > m.Sequence, "the mark of an outbox does not rise")
	previous := sequence - 1
	isComparable := write.HasLineage && len(m.Lineages) > 0
	if previous == m.Sequence && (!isComparable || m.HasLineage(previous, write.Lineage)) {
		return
	}
	m.Sequence, m.forgottenSequence = previous, previous
	m.Lineages, m.refusals = nil, nil
	if write.HasLineage {
		m.Lineages = []queued.Lineage{write.Lineage}
	}
}

// advance raises the mark past write. A code other than 0 refuses it, after reserveRange.
func (m *epochMark) advance(write *queued.Write, code protocol.Code) {
	m.Advance(write)
	lastIndex := len(m.refusals) - 1
	switch {
	case code == 0:
	case lastIndex >= 0 && m.refusals[lastIndex].last == m.Sequence-1 && m.refusals[lastIndex].code == code:
		m.refusals[lastIndex].last = m.Sequence
	default:
		m.refusals = append(m.refusals, refusedRange{first: m.Sequence, last: m.Sequence, code: code})
	}
}

// outboxState is the 'y' key of one outbox. It outlasts the leaf's removal, or its writes could be uploaded again
// after the name is added again.
//
//	state: highest epoch number | forgotten epoch number | forgotten time | mark
type outboxState struct {
	highestEpochNumber uint64
	// These are the maxima over the epochs whose marks are forgotten.
	forgottenEpochNumber uint64
	forgottenUnixMillis  int64
	// current is the mark of the last upload. Its sequence is 0 before the first.
	current epochMark
}

func (s *outboxState) encode() []byte {
	buffer := wire.AppendUint(wire.AppendUint(make([]byte, 0, 64), s.highestEpochNumber), s.forgottenEpochNumber)
	return s.current.append(wire.AppendInt(buffer, s.forgottenUnixMillis))
}

func (s *outboxState) decode(decoder *wire.Decoder) {
	s.highestEpochNumber, s.forgottenEpochNumber = decoder.ReadUint(), decoder.ReadUint()
	s.forgottenUnixMillis = decoder.ReadInt()
	s.current = readEpochMark(decoder)
}

// mayBeForgotten reports whether a write above the current mark could be one that a forgotten mark has covered. The
// caller has signed both values, so either one proves the opposite, whether or not the leaf and its clock are right.
// A current disk passes by its epoch number, and an old copy by its time.
func (s *outboxState) mayBeForgotten(queuedUnixMillis int64) bool {
	return s.current.number <= s.forgottenEpochNumber && queuedUnixMillis <= s.forgottenUnixMillis
}

// switchEpoch makes the mark of epoch the current one. It returns the new former marks, least recently used first.
func (s *outboxState) switchEpoch(epoch *queued.Epoch, former []epochMark) []epochMark {
	if s.current.Sequence > 0 {
		former = append(former, s.current)
	}
	s.current = epochMark{number: epoch.Number, nonce: epoch.Nonce}
	s.highestEpochNumber = max(s.highestEpochNumber, epoch.Number)
	if index := slices.IndexFunc(former, func(mark epochMark) bool { return mark.isOf(epoch) }); index >= 0 {
		s.current = former[index]
		former = slices.Delete(former, index, index+1)
	}
	if len(former) > maxFormerMarks {
		s.forgottenEpochNumber = max(s.forgottenEpochNumber, former[0].number)
		s.forgottenUnixMillis = max(s.forgottenUnixMillis, former[0].LatestUnixMillis)
		former = former[1:]
	}
	return former
}
