package record

import (
	"fmt"
	"sort"
	"time"

	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/wire"
)

// A batch's attribution is the key of its last change, a system delete. That key
// never exists, so the change stores nothing on any replica, and it lies in the
// metadata, so reading it decompresses no block. See journal/attribution.md.
//
//	key:    'w' | span...
//	span:   (index count << 2 | flags) | [time delta] | [index count since the clock run began] | writer
//	writer: the position, from 1, of a name among the earlier names, or
//	        0 | length of the prefix shared with the previous name | rest of the name (bytes)
//
// Numbers are varints. A span without an optional field keeps the previous value.
// An empty span carries an annotation; see annotationTag.
const (
	// AttributionTag is the first byte of the key.
	AttributionTag = 'w'

	spanHasTime     = 1
	spanHasClockRun = 2
	spanFlagBits    = 2
	maxWriterBytes  = 255
)

// ClusterWriter is the writer of the changes that the leader makes by itself, such
// as the deletes of an expired lease. No member can have this name.
const ClusterWriter = "(cluster)"

// Stamp says who caused a log index, and when. The zero value is unknown.
type Stamp struct {
	// Writer is a member's name or ClusterWriter.
	Writer string
	// UnixMillis is the leader's wall time.
	UnixMillis int64
}

// GetTime returns the leader's wall time in UTC, or the zero time if it is unknown.
func (s Stamp) GetTime() time.Time {
	if s.UnixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(s.UnixMillis).UTC()
}

// Span stamps the log indexes after those of the previous span, through LastIndex.
type Span struct {
	Stamp
	LastIndex uint64
	// ClockRunBase is the log index after which the times, through this span, never
	// decrease. A clock run ends with its leadership, or when the wall clock steps back.
	ClockRunBase uint64
	// IsAnnotated means that a change without an element of Annotations has PurposePlain.
	IsAnnotated bool
	// Annotations is empty unless the span has one log index with changes.
	Annotations []KeyAnnotation
}

// Attribution holds the spans of one batch, in ascending order.
type Attribution []Span

// Find returns the span that holds logIndex, which is in the batch, or the zero Span.
func (a Attribution) Find(logIndex uint64) Span {
	position := sort.Search(len(a), func(position int) bool { return a[position].LastIndex >= logIndex })
	if position == len(a) {
		return Span{}
	}
	return a[position]
}

// OrUnknown returns a, which is the attribution of batch, or an unknown span if batch has log indexes without one.
func (a Attribution) OrUnknown(batch *Batch) Attribution {
	if len(a) == 0 && batch.LastLogIndex > batch.BaseLogIndex {
		return Attribution{{LastIndex: batch.LastLogIndex}}
	}
	return a
}

// Extend appends span, or merges it into the last span if they differ only in LastIndex.
func (a Attribution) Extend(span Span) Attribution {
	if len(a) > 0 {
		last := &a[len(a)-1]
		invariants.Assert(span.LastIndex >= last.LastIndex, "attribution spans must ascend")
		isEqual := last.Stamp == span.Stamp && last.ClockRunBase == span.ClockRunBase && last.IsAnnotated == span.IsAnnotated
		if isEqual && len(last.Annotations) == 0 && len(span.Annotations) == 0 {
			last.LastIndex = span.LastIndex
			return a
		}
	}
	return append(a, span)
}

// AddAttribution appends spans as the last change of b. It adds nothing if there are none.
func (b *Batch) AddAttribution(spans Attribution) {
	if len(spans) == 0 {
		return
	}
	encoder := spanEncoder{
		key:       append(make([]byte, 0, 40+4*len(spans)), AttributionTag),
		positions: make(map[string]uint64, min(len(spans)+1, 256)),
		previous:  Span{LastIndex: b.BaseLogIndex},
	}
	isAnnotated := false
	for _, span := range spans {
		encoder.appendSpan(span, span.Writer)
		switch {
		case span.IsAnnotated && !isAnnotated:
			encoder.appendSpan(span, annotatedWriter)
		case !span.IsAnnotated && isAnnotated:
			encoder.appendSpan(span, unannotatedWriter)
		}
		isAnnotated = span.IsAnnotated
		for _, annotation := range span.Annotations {
			encoder.appendSpan(span, annotation.encodeWriter())
		}
	}
	b.Changes = append(b.Changes, Change{Kind: KindSystemDelete, KeyValue: KeyValue{Key: encoder.key}})
}

// spanEncoder builds the key of an attribution.
type spanEncoder struct {
	key          []byte
	positions    map[string]uint64
	previous     Span
	previousName string
}

// appendSpan encodes span with writer. A repeated span is encoded as an empty one.
func (e *spanEncoder) appendSpan(span Span, writer string) {
	header := (span.LastIndex - e.previous.LastIndex) << spanFlagBits
	if span.UnixMillis != e.previous.UnixMillis {
		header |= spanHasTime
	}
	if span.ClockRunBase != e.previous.ClockRunBase {
		header |= spanHasClockRun
	}
	e.key = wire.AppendUint(e.key, header)
	if header&spanHasTime != 0 {
		e.key = wire.AppendInt(e.key, span.UnixMillis-e.previous.UnixMillis)
	}
	if header&spanHasClockRun != 0 {
		e.key = wire.AppendUint(e.key, span.LastIndex-span.ClockRunBase)
	}
	position := e.positions[writer]
	e.key = wire.AppendUint(e.key, position)
	if position == 0 {
		sharedBytes := countSharedPrefix(e.previousName, writer)
		e.key = wire.AppendBytes(wire.AppendUint(e.key, uint64(sharedBytes)), writer[sharedBytes:])
		e.positions[writer] = uint64(len(e.positions) + 1)
		e.previousName = writer
	}
	e.previous = span
}

func countSharedPrefix(first, second string) (length int) {
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return length
}

// DecodeAttribution returns the spans of b, which needs no values. There are none if b
// advances no log index, or if its leader ran protocol version 1.
func (b *Batch) DecodeAttribution() (Attribution, error) {
	if len(b.Changes) == 0 {
		return nil, nil
	}
	change := &b.Changes[len(b.Changes)-1]
	if change.Kind != KindSystemDelete || len(change.Key) == 0 || change.Key[0] != AttributionTag {
		return nil, nil
	}
	var spans Attribution
	var names []string
	decoder := wire.NewDecoder(change.Key[1:])
	span := Span{LastIndex: b.BaseLogIndex}
	for decoder.Len() > 0 {
		header := decoder.ReadUint()
		indexCount := header >> spanFlagBits
		if indexCount > b.LastLogIndex-span.LastIndex {
			decoder.Failf("a span of %d log indexes after %d exceeds the batch", indexCount, span.LastIndex)
		}
		span.LastIndex += indexCount
		if header&spanHasTime != 0 {
			span.UnixMillis += decoder.ReadInt()
		}
		if header&spanHasClockRun != 0 {
			span.ClockRunBase = span.LastIndex - decoder.ReadUint()
		}
		span.Writer, names = readWriter(decoder, names)
		if indexCount > 0 || len(spans) == 0 || !isAnnotationWriter(span.Writer) {
			spans = append(spans, span)
			continue
		}
		annotated := &spans[len(spans)-1]
		if err := annotated.addEncodedAnnotation(span.Writer); err != nil {
			decoder.Failf("an annotation of log index %d: %v", span.LastIndex, err)
		}
		span.IsAnnotated = annotated.IsAnnotated
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: attribution: %w", ErrCorrupt, err)
	}
	return spans, nil
}

// readWriter returns the next writer, and names with that writer added if it is new.
func readWriter(decoder *wire.Decoder, names []string) (string, []string) {
	position := decoder.ReadUint()
	if position > uint64(len(names)) {
		decoder.Failf("a span refers to name %d of %d", position, len(names))
		return "", names
	}
	if position > 0 {
		return names[position-1], names
	}
	previousName := ""
	if len(names) > 0 {
		previousName = names[len(names)-1]
	}
	sharedBytes, rest := decoder.ReadUint(), decoder.ReadBytes()
	if sharedBytes > uint64(len(previousName)) || int(sharedBytes)+len(rest) > maxWriterBytes {
		decoder.Failf("a name has %d bytes of the previous name and %d more", sharedBytes, len(rest))
		return "", names
	}
	name := previousName[:sharedBytes] + string(rest)
	return name, append(names, name)
}

// DecodeTime returns the leader's wall time at the first log index of an encoded
// batch, or the zero time if the batch has no attribution or data is empty.
func DecodeTime(data []byte) (time.Time, error) {
	if len(data) == 0 {
		return time.Time{}, nil
	}
	batch, _, err := DecodeMetadata(data)
	if err != nil {
		return time.Time{}, err
	}
	spans, err := batch.DecodeAttribution()
	return spans.Find(batch.BaseLogIndex + 1).GetTime(), err
}

// AttributionFilter builds the attribution of a batch that coalesces some of the
// changes of consecutive batches. It names only the writers of those changes. It
// keeps the last time of each clock run, which a search by time needs.
type AttributionFilter struct {
	spans Attribution
	// last is the end of the batches so far, without its writer.
	last Span
}

// AddBatch adds the source batch, whose attribution is spans. kept are those of its
// changes that the coalesced batch holds.
func (f *AttributionFilter) AddBatch(source *Batch, spans Attribution, kept []Change) {
	for _, span := range spans.OrUnknown(source) {
		if span.ClockRunBase != f.last.ClockRunBase {
			f.addLast()
		}
		keptCount := 0
		for keptCount < len(kept) && kept[keptCount].ModIndex <= span.LastIndex {
			keptCount++
		}
		if keptCount > 0 {
			span.Annotations = filterAnnotations(span.Annotations, kept[:keptCount])
			f.spans = f.spans.Extend(span)
		}
		kept = kept[keptCount:]
		f.last = span
		f.last.Writer = ""
		f.last.Annotations = nil
	}
}

func (f *AttributionFilter) addLast() {
	isCovered := len(f.spans) > 0 && f.spans[len(f.spans)-1].LastIndex == f.last.LastIndex
	if f.last.LastIndex != 0 && !isCovered {
		f.spans = f.spans.Extend(f.last)
	}
}

// Finish adds the attribution to coalesced, and empties the filter.
func (f *AttributionFilter) Finish(coalesced *Batch) {
	f.addLast()
	if isUnknown := len(f.spans) == 1 && f.spans[0].Stamp == (Stamp{}); !isUnknown {
		coalesced.AddAttribution(f.spans)
	}
	*f = AttributionFilter{}
}
