package record

import (
	"fmt"
	"testing"
)

// BenchmarkAttributionBytes reports the log bytes that a write pays, if each has the next of writerCount writers.
func BenchmarkAttributionBytes(b *testing.B) {
	for _, shape := range []struct{ writeCount, writerCount int }{{1, 1}, {30, 1}, {30, 3}, {30, 240}, {400, 240}} {
		b.Run(fmt.Sprintf("writes=%d/writers=%d", shape.writeCount, shape.writerCount), func(b *testing.B) {
			const baseLogIndex = 100_000_000
			var spans Attribution
			for number := range shape.writeCount {
				writer := fmt.Sprint("truck-", 1+number*7919%shape.writerCount)
				stamp := Stamp{Writer: writer, UnixMillis: 1_800_000_000_000}
				spans = spans.Extend(Span{Stamp: stamp, LastIndex: uint64(baseLogIndex + 1 + number), ClockRunBase: 1})
			}
			plain := Batch{BaseLogIndex: baseLogIndex}
			var attributed Batch
			for b.Loop() {
				attributed = plain
				attributed.AddAttribution(spans)
			}
			addedBytes := len(attributed.Encode()) - len(plain.Encode())
			b.ReportMetric(float64(addedBytes)/float64(shape.writeCount), "bytes/write")
		})
	}
}
