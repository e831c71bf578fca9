package record

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// generateAttributedBatches returns consecutive batches with one event at each log
// index, whose key is its writer, and the span of each index. Some batches have no attribution.
func generateAttributedBatches(random *rand.Rand) (batches []*Batch, expected map[uint64]Span) {
	expected = map[uint64]Span{}
	logIndex, clockRunBase, unixMillis := uint64(InitialLogIndex), uint64(InitialLogIndex), int64(1_800_000_000_000)
	for range 30 {
		batch := &Batch{BaseLogIndex: logIndex}
		isUnknown := random.IntN(6) == 0
		unixMillis += random.Int64N(3)
		if random.IntN(5) == 0 {
			clockRunBase, unixMillis = logIndex, unixMillis-random.Int64N(10)
		}
		var spans Attribution
		for range random.IntN(6) {
			logIndex++
			writer := fmt.Sprint("truck-", 8+random.IntN(4))
			event := Change{Kind: KindEvent, KeyValue: KeyValue{Key: []byte(writer), ModIndex: logIndex}}
			batch.Changes = append(batch.Changes, event)
			if !isUnknown {
				stamp := Stamp{Writer: writer, UnixMillis: unixMillis}
				expected[logIndex] = Span{Stamp: stamp, LastIndex: logIndex, ClockRunBase: clockRunBase}
				spans = spans.Extend(expected[logIndex])
			}
		}
		batch.LastLogIndex = logIndex
		batch.AddAttribution(spans)
		batches = append(batches, batch)
	}
	return batches, expected
}

func decodeEncodedAttribution(t *testing.T, batch *Batch) Attribution {
	decoded, _, err := DecodeMetadata(batch.Encode())
	require.NoError(t, err)
	spans, err := decoded.DecodeAttribution()
	require.NoError(t, err)
	return spans
}

func TestAttributionSurvivesEncoding(t *testing.T) {
	for seed := range uint64(50) {
		batches, expected := generateAttributedBatches(rand.New(rand.NewPCG(seed, 0)))
		for _, batch := range batches {
			spans := decodeEncodedAttribution(t, batch)
			for logIndex := batch.BaseLogIndex + 1; logIndex <= batch.LastLogIndex; logIndex++ {
				require.Equal(t, expected[logIndex].Stamp, spans.Find(logIndex).Stamp, "seed %d", seed)
				require.Equal(t, expected[logIndex].ClockRunBase, spans.Find(logIndex).ClockRunBase, "seed %d", seed)
			}
			firstTime, err := DecodeTime(batch.Encode())
			require.NoError(t, err)
			require.Equal(t, spans.Find(batch.BaseLogIndex+1).GetTime(), firstTime)
		}
	}
	require.True(t, Stamp{}.GetTime().IsZero())
	require.Equal(t, time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC), Stamp{UnixMillis: 1_800_000_000_000}.GetTime())
}

func TestFilteredAttributionNamesOnlyTheKeptWriters(t *testing.T) {
	const keptWriter = "truck-10"
	for seed := range uint64(200) {
		batches, expected := generateAttributedBatches(rand.New(rand.NewPCG(seed, 0)))
		coalesced := &Batch{BaseLogIndex: InitialLogIndex, LastLogIndex: batches[len(batches)-1].LastLogIndex}
		var filter AttributionFilter
		for _, batch := range batches {
			keptStart := len(coalesced.Changes)
			for _, change := range batch.Changes {
				if string(change.Key) == keptWriter {
					coalesced.Changes = append(coalesced.Changes, change)
				}
			}
			filter.AddBatch(batch, decodeEncodedAttribution(t, batch), coalesced.Changes[keptStart:])
		}
		kept := coalesced.Changes
		filter.Finish(coalesced)
		spans := decodeEncodedAttribution(t, coalesced)
		for _, change := range kept {
			require.Equal(t, expected[change.ModIndex].Stamp, spans.Find(change.ModIndex).Stamp, "seed %d", seed)
		}
		for _, span := range spans {
			require.Contains(t, []string{"", keptWriter}, span.Writer, "seed %d", seed)
		}
		for logIndex, original := range expected {
			span := spans.Find(logIndex)
			require.Equal(t, original.ClockRunBase, span.ClockRunBase, "seed %d", seed)
			require.GreaterOrEqual(t, span.UnixMillis, original.UnixMillis, "seed %d", seed)
		}
	}
}

func FuzzDecodeAttribution(f *testing.F) {
	batches, _ := generateAttributedBatches(rand.New(rand.NewPCG(1, 0)))
	for _, batch := range batches {
		if len(batch.Changes) > 0 {
			f.Add(batch.Changes[len(batch.Changes)-1].Key)
		}
	}
	f.Fuzz(func(t *testing.T, key []byte) {
		change := Change{Kind: KindSystemDelete, KeyValue: KeyValue{Key: key}}
		batch := &Batch{BaseLogIndex: 1, LastLogIndex: 1000, Changes: []Change{change}}
		spans, err := batch.DecodeAttribution()
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		batch.Changes = nil
		batch.AddAttribution(spans)
		require.Equal(t, spans, decodeEncodedAttribution(t, batch))
	})
}
