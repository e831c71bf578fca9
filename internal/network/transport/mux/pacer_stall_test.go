package mux

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newHostStalls alternates running and stalled periods of exponentially distributed lengths.
func newHostStalls(random *rand.Rand, meanRun, meanStall time.Duration) delayFunction {
	var stallStart, stallEnd time.Duration
	return func(offset time.Duration, _ int) time.Duration {
		for offset >= stallEnd {
			stallStart = stallEnd + time.Duration(random.ExpFloat64()*float64(meanRun))
			stallEnd = stallStart + time.Duration(random.ExpFloat64()*float64(meanStall))
		}
		if offset < stallStart {
			return 0
		}
		return stallEnd - offset
	}
}

// The sender stalls too, so it cannot fill the link. It must use half of the spare rate of the time that it runs.
func TestPacerDoesNotCollapseOnHostsThatStall(t *testing.T) {
	startModelTest(t)
	const rate, rtt, appendShare = 4_800_000, 40 * time.Millisecond, 0.35
	for _, test := range []struct{ meanRun, meanStall time.Duration }{
		{meanRun: 200 * time.Millisecond, meanStall: 20 * time.Millisecond},
		{meanRun: 100 * time.Millisecond, meanStall: 30 * time.Millisecond},
		{meanRun: 50 * time.Millisecond, meanStall: 25 * time.Millisecond},
		{meanRun: 200 * time.Millisecond, meanStall: 60 * time.Millisecond},
	} {
		var shares []float64
		var delays []time.Duration
		for seed := range *pacerSeedCount {
			random := rand.New(rand.NewPCG(seed, 7))
			model := newPathModel(rate, rtt, addNoDelay, seed)
			model.forward = newHostStalls(random, test.meanRun, test.meanStall)
			model.backward = newHostStalls(random, test.meanRun, test.meanStall)
			model.senderStall = newHostStalls(random, test.meanRun, test.meanStall)
			model.getOtherRate = newAppendBursts(appendShare*rate, seed)
			model.addStream(time.Duration(seed) * 1370 * time.Millisecond)
			share, delay := model.run(20 * time.Second)
			shares, delays = append(shares, share/(1-appendShare)), append(delays, delay)
		}
		slices.Sort(shares)
		slices.Sort(delays)
		middle := len(shares) / 2
		t.Logf("%+v: median %.0f%% of the spare rate, worst %.0f%%; queue at p99: median %v, p90 %v",
			test, 100*shares[middle], 100*shares[0], delays[middle], delays[len(delays)*9/10])
		runningShare := test.meanRun.Seconds() / (test.meanRun + test.meanStall).Seconds()
		assert.Greater(t, shares[middle], runningShare/2)
		assert.Less(t, delays[middle], 100*time.Millisecond)
	}
}
