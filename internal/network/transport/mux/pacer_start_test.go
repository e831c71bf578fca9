package mux

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newAppendBursts returns the rate of appends that average meanRate, and leave in bursts up to 20 ms apart.
func newAppendBursts(meanRate float64, seed uint64) func(time.Duration) float64 {
	random := rand.New(rand.NewPCG(seed, 1))
	var previousOffset, nextOffset time.Duration
	return func(offset time.Duration) float64 {
		if offset < nextOffset {
			return 0
		}
		interval := offset - previousOffset
		previousOffset, nextOffset = offset, offset+drawDuration(random, 20*time.Millisecond)
		return meanRate * float64(interval) / float64(modelStep)
	}
}

// A short snapshot ends before the pacer has settled, so the queue of its first seconds counts.
func TestPacerStartsWithAShortQueueOnABusyHost(t *testing.T) {
	startModelTest(t)
	const rate, appendShare, seedCount = 4_800_000, 0.35, 60
	for _, test := range []struct{ stallLimit, maxDelay time.Duration }{
		{stallLimit: 10 * time.Millisecond, maxDelay: 30 * time.Millisecond},
		{stallLimit: 15 * time.Millisecond, maxDelay: 35 * time.Millisecond},
		{stallLimit: 25 * time.Millisecond, maxDelay: 45 * time.Millisecond},
	} {
		for _, rtt := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
			var delays []time.Duration
			var meanShare float64
			for seed := range uint64(seedCount) {
				model := newPathModel(rate, rtt, newReaderStalls(test.stallLimit), seed)
				model.getOtherRate = newAppendBursts(appendShare*rate, seed)
				model.addStream(time.Duration(seed) * 1370 * time.Millisecond)
				share, delay := model.run(6 * time.Second)
				delays = append(delays, delay)
				meanShare += share / (1 - appendShare) / seedCount
			}
			slices.Sort(delays)
			label := fmt.Sprintf("stalls of up to %v, round trip of %v", test.stallLimit, rtt)
			t.Logf("%s: %.0f%% of the spare rate; queue at p99: median %v, p90 %v, worst %v",
				label, 100*meanShare, delays[seedCount/2], delays[seedCount*9/10], delays[seedCount-1])
			assert.Greater(t, meanShare, 0.85, label)
			assert.LessOrEqual(t, delays[seedCount*9/10], test.maxDelay, label)
		}
	}
}

// Stalls of this length can delay every sample of a calibration.
func TestPacerDoesNotAdoptLongStallsAsNoise(t *testing.T) {
	startModelTest(t)
	const rate, appendShare, seedCount = 4_800_000, 0.35, 40
	var delays []time.Duration
	var meanShare float64
	for _, rtt := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond} {
		for seed := range uint64(seedCount) {
			model := newPathModel(rate, rtt, starveReader, seed)
			model.getOtherRate = newAppendBursts(appendShare*rate, seed)
			model.addStream(time.Duration(seed) * 1370 * time.Millisecond)
			share, delay := model.run(9 * time.Second)
			delays = append(delays, delay)
			meanShare += share / (1 - appendShare) / (2 * seedCount)
		}
	}
	slices.Sort(delays)
	median, p90 := delays[len(delays)/2], delays[len(delays)*9/10]
	t.Logf("%.0f%% of the spare rate; queue at p99: median %v, p90 %v", 100*meanShare, median, p90)
	assert.Greater(t, meanShare, 0.7)
	assert.LessOrEqual(t, p90, 50*time.Millisecond)
}
