package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// minTracedGap is the shortest time without an acknowledgement that a Trace lists.
const minTracedGap = 20 * time.Millisecond

// Histogram counts latencies in microseconds, to within 1%. It has a text form, so
// that the histograms of generators on several machines can be merged.
type Histogram struct{ *hdrhistogram.Histogram }

// NewHistogram returns an empty histogram.
func NewHistogram() Histogram { return Histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 2)} }

// RecordDuration counts a negative duration as 0, and one above an hour as an hour.
func (h Histogram) RecordDuration(duration time.Duration) {
	_ = h.RecordValue(min(max(duration, 0), time.Hour).Microseconds()) // fails only outside the range
}

// GetMillis returns the value at percentile, from 0 to 100, in milliseconds.
func (h Histogram) GetMillis(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(text)
	return err
}

// Interval is a period, as offsets from the start of a run.
type Interval struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// Trace is the course of one run over time.
type Trace struct {
	// WriteLatencies holds the writes that were scheduled in each second.
	WriteLatencies []Histogram `json:"write_latencies"`
	AckGaps        []Interval  `json:"ack_gaps"`
	// Stages has a sample of the writes after the warm-up, by the names in StageNames.
	Stages map[string]Histogram `json:"stages"`

	start  time.Time
	warmUp time.Duration
}

func (t *Trace) recordWrite(scheduled, answered time.Time) {
	second := int(scheduled.Sub(t.start) / time.Second)
	for len(t.WriteLatencies) <= second {
		t.WriteLatencies = append(t.WriteLatencies, NewHistogram())
	}
	t.WriteLatencies[second].RecordDuration(answered.Sub(scheduled))
}

func (t *Trace) recordGap(start, end time.Time) {
	if end.Sub(start) >= minTracedGap {
		t.AckGaps = append(t.AckGaps, Interval{start.Sub(t.start), end.Sub(t.start)})
	}
}
