package rpc

import (
	"context"
	"time"
)

// WriteTimes says when the last attempt of a write passed each stage. A stage that it skipped is zero.
// The caller may read it once the write has ended.
type WriteTimes struct {
	// SentAt is when the writer of a stream took the attempt.
	SentAt time.Time
	// OutcomeAt is when its early outcome arrived.
	OutcomeAt time.Time
}

type writeTimesKey struct{}

// WithWriteTimes returns a context whose write fills in times.
func WithWriteTimes(ctx context.Context, times *WriteTimes) context.Context {
	return context.WithValue(ctx, writeTimesKey{}, times)
}

// getWriteTimes returns nil unless ctx is from WithWriteTimes.
func getWriteTimes(ctx context.Context) *WriteTimes {
	times, _ := ctx.Value(writeTimesKey{}).(*WriteTimes)
	return times
}

func (t *WriteTimes) recordSend() {
	if t != nil {
		*t = WriteTimes{SentAt: time.Now()}
	}
}

func (t *WriteTimes) recordOutcome() {
	if t != nil {
		t.OutcomeAt = time.Now()
	}
}
