package bench

import (
	"context"
	"time"
)

const (
	maxP99Millis     = 100
	initialRate      = 16_000
	minRate          = 100
	maxProbeDuration = 2 * time.Second
	// resolution is the relative width at which the bisection stops.
	resolution = 0.08
)

func isSustained(result Result, duration time.Duration) bool {
	return result.ErrorCount == 0 && result.P99Millis <= maxP99Millis &&
		float64(result.WriteCount) >= 0.99*float64(result.OfferedRate)*duration.Seconds()
}

// FindMaximum searches for the highest rate with no error and p99 at most 100 ms,
// and returns a run of the full duration that sustained it, or else the last run.
// It calls onResult after each run.
func (g *Generator) FindMaximum(ctx context.Context, duration time.Duration, onResult func(Result)) Result {
	var last Result
	tryRate := func(rate int, duration time.Duration) bool {
		last = g.Run(ctx, rate, duration)
		onResult(last)
		return isSustained(last, duration)
	}
	low, high := 0, 0 // the highest rate that passed and the lowest that failed
	for rate := initialRate; ctx.Err() == nil && rate >= minRate && (high == 0 || float64(high-low) > resolution*float64(high)); {
		if tryRate(rate, min(duration, maxProbeDuration)) {
			low = rate
		} else {
			high = rate
		}
		if rate = (low + high) / 2; high == 0 {
			rate = 2 * low
		}
	}
	for ctx.Err() == nil && low >= minRate && !tryRate(low, duration) {
		low -= low / 8
	}
	return last
}
