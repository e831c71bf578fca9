package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func makeAnnotatedBatch() (*Batch, Attribution) {
	stamp := Stamp{Writer: "worker", UnixMillis: 1000}
	spans := Attribution{}.
		Extend(Span{Stamp: stamp, LastIndex: 2}).
		Extend(Span{Stamp: stamp, LastIndex: 3, IsAnnotated: true}).
		Extend(Span{Stamp: stamp, LastIndex: 4, IsAnnotated: true, Annotations: []KeyAnnotation{
			NewKeyAnnotation([]byte("a"), Annotation{Purpose: PurposeSupersede, ClaimIndex: 300}),
			NewKeyAnnotation([]byte("b"), Annotation{Purpose: PurposeCursor}),
		}}).
		Extend(Span{Stamp: stamp, LastIndex: 5, IsAnnotated: true}).
		Extend(Span{Stamp: stamp, LastIndex: 6})
	batch := &Batch{BaseLogIndex: 1, LastLogIndex: 6}
	batch.AddAttribution(spans)
	return batch, spans
}

func makePut(key string, logIndex uint64) Change {
	return Change{Kind: KindPut, KeyValue: KeyValue{Key: []byte(key), ModIndex: logIndex}}
}

func TestAnnotationAppliesToOneChange(t *testing.T) {
	batch, expected := makeAnnotatedBatch()
	spans, err := batch.DecodeAttribution()
	require.NoError(t, err)
	require.Equal(t, expected, spans)

	getAnnotation := func(change Change) Annotation {
		span := spans.Find(change.ModIndex)
		return span.GetAnnotation(&change)
	}
	require.Equal(t, Annotation{Purpose: PurposeSupersede, ClaimIndex: 300}, getAnnotation(makePut("a", 4)))
	purposes := map[uint64]Purpose{2: PurposeUnknown, 3: PurposePlain, 5: PurposePlain, 6: PurposeUnknown}
	for logIndex, purpose := range purposes {
		require.Equal(t, purpose, getAnnotation(makePut("a", logIndex)).Purpose, "log index %d", logIndex)
	}
	require.Equal(t, PurposePlain, getAnnotation(makePut("c", 4)).Purpose)
	appended := makePut("b", 4)
	appended.Kind = KindEvent
	require.Equal(t, PurposePlain, getAnnotation(appended).Purpose)
}

func TestFilterKeepsOnlyTheAnnotationsOfKeptChanges(t *testing.T) {
	source, spans := makeAnnotatedBatch()
	var filter AttributionFilter
	filter.AddBatch(source, spans, []Change{makePut("b", 4)})
	coalesced := &Batch{BaseLogIndex: 1, LastLogIndex: 6}
	filter.Finish(coalesced)
	filtered, err := coalesced.DecodeAttribution()
	require.NoError(t, err)
	require.Equal(t, spans[2].Annotations[1:], filtered.Find(4).Annotations)
}
