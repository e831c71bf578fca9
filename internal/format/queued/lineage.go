package queued

import (
	"cmp"
	"slices"

	"github.com/delvane/peerlog/internal/base/wire"
)

// A resumed snapshot of a machine's memory continues an epoch, and so gives used positions to other writes. Frontier
// tells those from the repetitions of the writes that the cluster has evaluated.

// maxLineageCount is how far a copy of a leaf may be behind the mark, and still learn that its writes have applied.
const maxLineageCount = 16

// Lineage is a checksum of the writes of an epoch through some sequence. It is 0 before the first.
type Lineage uint32

// ComputeNextLineage returns the lineage after w. It omits the signer, which a key rotation can replace.
func (w *Write) ComputeNextLineage() Lineage {
	header := wire.AppendBytes(wire.AppendInt(make([]byte, 0, 64), w.QueuedUnixMillis), w.RequestName)
	return Lineage(wire.UpdateChecksum(wire.UpdateChecksum(uint32(w.Lineage), header), w.Body))
}

// SetLineages makes the writes of b follow first, and returns the lineage after them.
func (b *Batch) SetLineages(first Lineage) (next Lineage) {
	next = first
	for index := range b.Writes {
		b.Writes[index].Lineage, b.Writes[index].HasLineage = next, true
		next = b.Writes[index].ComputeNextLineage()
	}
	return next
}

// HasLineages reports whether the writes of b have lineages.
func (b *Batch) HasLineages() bool { return len(b.Writes) > 0 && b.Writes[0].HasLineage }

// OmitLineages returns b in the form that version 3 can decode, which has no fences either.
func (b *Batch) OmitLineages() Batch {
	result := *b
	result.Writes = slices.Clone(b.Writes)
	for index := range result.Writes {
		result.Writes[index].Lineage, result.Writes[index].HasLineage, result.Writes[index].Fences = 0, false, nil
	}
	return result
}

// Frontier describes the writes of one epoch that the cluster has evaluated.
//
//	frontier: sequence | latest time | latest sequence | count | lineage...
type Frontier struct {
	// Sequence is the highest that is resolved.
	Sequence uint64
	// LatestUnixMillis and LatestSequence are those of the authentic write with the highest such pair.
	LatestUnixMillis int64
	LatestSequence   uint64
	// Lineages are those after the last few sequences, through Sequence.
	Lineages []Lineage
}

// IsLatest reports whether a write with these signed values is later than each that was evaluated, and so is none of
// them, whether or not the leaf and its clock are right.
func (f *Frontier) IsLatest(queuedUnixMillis int64, sequence uint64) bool {
	return cmp.Or(cmp.Compare(queuedUnixMillis, f.LatestUnixMillis), cmp.Compare(sequence, f.LatestSequence)) > 0
}

// RecordTime follows the evaluation of an authentic write.
func (f *Frontier) RecordTime(queuedUnixMillis int64, sequence uint64) {
	if f.IsLatest(queuedUnixMillis, sequence) {
		f.LatestUnixMillis, f.LatestSequence = queuedUnixMillis, sequence
	}
}

// Advance raises Sequence by 1, past write.
func (f *Frontier) Advance(write *Write) {
	f.Sequence++
	if !write.HasLineage {
		f.Lineages = nil
		return
	}
	f.Lineages = append(f.Lineages[max(len(f.Lineages)-(maxLineageCount-1), 0):], write.ComputeNextLineage())
}

// HasLineage reports whether lineage is known to be that of the evaluated writes through sequence.
func (f *Frontier) HasLineage(sequence uint64, lineage Lineage) bool {
	if sequence <= f.GetSequenceBeforeLineages() || sequence > f.Sequence {
		return sequence == 0 && lineage == 0
	}
	return f.Lineages[sequence-f.GetSequenceBeforeLineages()-1] == lineage
}

// GetSequenceBeforeLineages returns the highest sequence through Sequence whose lineage is not known.
func (f *Frontier) GetSequenceBeforeLineages() uint64 { return f.Sequence - uint64(len(f.Lineages)) }

// Clone returns a copy that shares no memory with f.
func (f *Frontier) Clone() Frontier {
	cloned := *f
	cloned.Lineages = slices.Clone(f.Lineages)
	return cloned
}

// Append appends the encoding of f.
func (f *Frontier) Append(buffer []byte) []byte {
	return f.AppendLineages(wire.AppendInt(wire.AppendUint(buffer, f.Sequence), f.LatestUnixMillis))
}

// AppendLineages appends LatestSequence and Lineages, which are the fields that a mark of version 3 lacks.
func (f *Frontier) AppendLineages(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, f.LatestSequence), uint64(len(f.Lineages)))
	for _, lineage := range f.Lineages {
		buffer = wire.AppendUint(buffer, uint64(lineage))
	}
	return buffer
}

// ReadFrontier decodes the output of Frontier.Append.
func ReadFrontier(decoder *wire.Decoder) Frontier {
	frontier := Frontier{Sequence: decoder.ReadUint(), LatestUnixMillis: decoder.ReadInt()}
	frontier.ReadLineages(decoder)
	return frontier
}

// ReadLineages decodes the output of AppendLineages into f, whose Sequence must be set.
func (f *Frontier) ReadLineages(decoder *wire.Decoder) {
	f.LatestSequence = decoder.ReadUint()
	for range decoder.ReadCount(1) {
		f.Lineages = append(f.Lineages, Lineage(decoder.ReadUint()))
	}
	if uint64(len(f.Lineages)) > f.Sequence {
		decoder.Failf("a frontier at sequence %d has %d lineages", f.Sequence, len(f.Lineages))
	}
}
