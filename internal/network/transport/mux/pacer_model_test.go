package mux

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/testkit/race"
)

var pacerSeedCount = flag.Uint64("pacer-seeds", 5, "runs of each case of the pacer's model")

const modelStep = 500 * time.Microsecond

// delayFunction returns what one direction adds to a segment at offset, apart from the queue and the base.
type delayFunction func(offset time.Duration, byteCount int) time.Duration

// noise makes the delayFunction of one direction of a path.
type noise func(random *rand.Rand, rtt time.Duration) delayFunction

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// newPacketJitter delays each segment by itself. Nothing is reordered, so a dense flow sees nearly the maximum.
func newPacketJitter(jitter time.Duration) noise {
	return func(random *rand.Rand, _ time.Duration) delayFunction {
		return func(time.Duration, int) time.Duration { return drawDuration(random, jitter) }
	}
}

// newRadioJitter draws the delay anew after each interval.
func newRadioJitter(jitter, interval time.Duration) noise {
	return func(random *rand.Rand, _ time.Duration) delayFunction {
		var delay, drawOffset time.Duration
		return func(offset time.Duration, _ int) time.Duration {
			if offset >= drawOffset {
				delay, drawOffset = drawDuration(random, jitter), offset+interval
			}
			return delay
		}
	}
}

// loseOnePercent delays a segment by a retransmission if one of its IP packets is lost.
func loseOnePercent(random *rand.Rand, rtt time.Duration) delayFunction {
	return func(_ time.Duration, byteCount int) time.Duration {
		if random.Float64() < math.Pow(0.99, math.Ceil(float64(byteCount)/1448)) {
			return 0
		}
		return rtt * 5 / 4
	}
}

// newReaderStalls stops the reading process for up to stallLimit, after it has run for up to 14 ms.
func newReaderStalls(stallLimit time.Duration) noise {
	return func(random *rand.Rand, _ time.Duration) delayFunction {
		var stallStart, stallEnd time.Duration
		return func(offset time.Duration, _ int) time.Duration {
			for offset >= stallEnd {
				stallStart = stallEnd + drawDuration(random, 14*time.Millisecond)
				stallEnd = stallStart + drawDuration(random, stallLimit)
			}
			if offset < stallStart {
				return 0
			}
			return stallEnd - offset
		}
	}
}

// starveReader lets the reading process run for a quarter of the time.
var starveReader = newReaderStalls(42 * time.Millisecond)

func addNoDelay(*rand.Rand, time.Duration) delayFunction {
	return func(time.Duration, int) time.Duration { return 0 }
}

// pathModel is one queue and the streams that share it. It has no goroutine, so a seed repeats a run exactly.
type pathModel struct {
	rate              int // in bytes per second
	rtt               time.Duration
	forward, backward delayFunction
	isLossy           bool
	// senderStall is positive while the sending process does not run, or is nil.
	senderStall delayFunction
	// getOtherRate is the rate of the traffic that does not yield, or nil.
	getOtherRate func(offset time.Duration) float64

	offset, busyUntil time.Duration
	streams           []*modelStream
}

type modelStream struct {
	pacer          *pacer
	clockStart     time.Time
	arrivalOffset  time.Duration
	ackOffsets     []time.Duration
	deliveredBytes int
}

func newPathModel(rate int, rtt time.Duration, addNoise noise, seed uint64) *pathModel {
	random := rand.New(rand.NewPCG(seed, 0))
	return &pathModel{rate: rate, rtt: rtt, forward: addNoise(random, rtt), backward: addNoise(random, rtt)}
}

func (m *pathModel) addStream(clockOffset time.Duration) {
	clockStart := time.Unix(1e9, 0).Add(clockOffset)
	stream := &modelStream{pacer: newPacer(clockStart.Add(m.offset), Stats{}), clockStart: clockStart}
	m.streams = append(m.streams, stream)
}

func (m *pathModel) enqueue(byteCount float64) {
	m.busyUntil = max(m.busyUntil, m.offset) + time.Duration(byteCount/float64(m.rate)*float64(time.Second))
}

func (m *pathModel) stepStream(s *modelStream) {
	if m.senderStall != nil && m.senderStall(m.offset, 0) > 0 {
		return
	}
	now := s.clockStart.Add(m.offset)
	s.pacer.isLossy = m.isLossy
	for len(s.ackOffsets) > 0 && s.ackOffsets[0] <= m.offset {
		s.deliveredBytes += s.pacer.segments[0].size
		s.pacer.recordAck(now)
		s.ackOffsets = s.ackOffsets[1:]
	}
	for byteCount, _ := s.pacer.getAllowance(now); byteCount > 0; byteCount, _ = s.pacer.getAllowance(now) {
		s.pacer.recordSend(now, byteCount)
		m.enqueue(float64(byteCount))
		s.arrivalOffset = max(s.arrivalOffset, m.busyUntil+m.rtt/2+m.forward(m.busyUntil, byteCount))
		s.ackOffsets = append(s.ackOffsets, s.arrivalOffset+m.rtt/2+m.backward(s.arrivalOffset, segmentHeaderBytes))
	}
}

// run returns the share of the link that the streams used, and the p99 of the queue's delay.
func (m *pathModel) run(duration time.Duration) (share float64, queueDelay time.Duration) {
	delays := make([]time.Duration, 0, duration/modelStep)
	for end := m.offset + duration; m.offset < end; m.offset += modelStep {
		if m.getOtherRate != nil {
			m.enqueue(m.getOtherRate(m.offset) * modelStep.Seconds())
		}
		for _, s := range m.streams {
			m.stepStream(s)
		}
		delays = append(delays, max(0, m.busyUntil-m.offset))
	}
	for _, s := range m.streams {
		share += float64(s.deliveredBytes) / duration.Seconds() / float64(m.rate)
		s.deliveredBytes = 0
	}
	slices.Sort(delays)
	return share, delays[len(delays)*99/100].Round(time.Millisecond)
}

func startModelTest(t *testing.T) {
	t.Helper()
	if race.IsEnabled {
		t.Skip("the model has one goroutine, and is too slow under the race detector")
	}
	t.Parallel()
}

var modelPaths = []struct {
	rate int
	rtt  time.Duration
}{
	{rate: 1_250_000, rtt: 80 * time.Millisecond},
	{rate: 6_250_000, rtt: 40 * time.Millisecond},
	{rate: 12_500_000, rtt: 2 * time.Millisecond},
	{rate: 125_000_000, rtt: 30 * time.Millisecond},
}

func TestPacerYieldsOnlyToItsOwnQueue(t *testing.T) {
	startModelTest(t)
	const jitter = 60 * time.Millisecond
	for _, test := range []struct {
		name     string
		addNoise noise
		isLossy  bool
		// extraDelay allows for noise that hides a queue for longer.
		extraDelay time.Duration
	}{
		{name: "no noise", addNoise: addNoDelay},
		{name: "jitter of 10ms", addNoise: newPacketJitter(jitter / 6)},
		{name: "jitter of 30ms", addNoise: newPacketJitter(jitter / 2)},
		{name: "jitter of 60ms", addNoise: newPacketJitter(jitter)},
		{name: "radio at 5ms", addNoise: newRadioJitter(jitter, 5*time.Millisecond), extraDelay: jitter / 2},
		{name: "radio at 50ms", addNoise: newRadioJitter(jitter/2, 50*time.Millisecond), extraDelay: jitter / 2},
		{name: "loss", addNoise: loseOnePercent, isLossy: true, extraDelay: jitter / 2},
		{name: "busy readers", addNoise: starveReader},
	} {
		for _, path := range modelPaths {
			t.Run(fmt.Sprintf("%s, %d Mbit, %v", test.name, path.rate/125_000, path.rtt), func(t *testing.T) {
				var startShares, shares []float64
				var delays []time.Duration
				for seed := range *pacerSeedCount {
					model := newPathModel(path.rate, path.rtt, test.addNoise, seed)
					model.isLossy = test.isLossy
					model.addStream(time.Duration(seed) * 1300 * time.Millisecond)
					startShare, _ := model.run(5 * time.Second)
					share, delay := model.run(time.Minute)
					startShares = append(startShares, startShare)
					shares, delays = append(shares, share), append(delays, delay)
				}
				slices.Sort(startShares)
				slices.Sort(shares)
				slices.Sort(delays)
				middle := len(shares) / 2
				t.Logf("median (worst): %.0f%% (%.0f%%) of the link, %.0f%% in the first 5s; queue of %v (%v) at p99",
					100*shares[middle], 100*shares[0], 100*startShares[middle], delays[middle], slices.Max(delays))
				assert.Greater(t, shares[middle], 0.85)
				assert.LessOrEqual(t, delays[middle], 50*time.Millisecond+test.extraDelay)
			})
		}
	}
}

func TestStreamsWithUnalignedClocksKeepTheQueueBounded(t *testing.T) {
	startModelTest(t)
	// On an erratic path they can take each other's queue for noise, up to maxNoise.
	for _, test := range []struct {
		addNoise noise
		maxDelay time.Duration
	}{
		{addNoise: addNoDelay, maxDelay: 50 * time.Millisecond},
		{addNoise: starveReader, maxDelay: maxNoise},
		{addNoise: newPacketJitter(30 * time.Millisecond), maxDelay: maxNoise},
	} {
		model := newPathModel(6_250_000, 40*time.Millisecond, test.addNoise, 1)
		for index := range 4 {
			model.addStream(time.Duration(index) * calibrationPeriod / 4)
		}
		model.run(4 * time.Minute)
		share, delay := model.run(time.Minute)
		t.Logf("%.0f%% of the link; queue of %v at p99", 100*share, delay)
		assert.Greater(t, share, 0.85)
		assert.Less(t, delay, test.maxDelay)
	}
}

func TestPacerRegainsItsRateWhenJitterBegins(t *testing.T) {
	startModelTest(t)
	const rtt = 40 * time.Millisecond
	for _, addNoise := range []noise{addNoDelay, starveReader} {
		model := newPathModel(6_250_000, rtt, addNoise, 1)
		model.addStream(0)
		model.run(12 * time.Second)
		jittery := newPathModel(model.rate, rtt, newPacketJitter(60*time.Millisecond), 1)
		model.forward, model.backward = jittery.forward, jittery.backward
		firstShare, _ := model.run(15 * time.Second)
		share, _ := model.run(30 * time.Second)
		t.Logf("%.0f%% of the link for 15s, then %.0f%%", 100*firstShare, 100*share)
		assert.Greater(t, share, 0.85)
	}
}

// newConstantDelay adds delay from startOffset on, as a loaded relay or host does.
func newConstantDelay(delay, startOffset time.Duration) noise {
	return func(*rand.Rand, time.Duration) delayFunction {
		return func(offset time.Duration, _ int) time.Duration {
			if offset < startOffset {
				return 0
			}
			return delay
		}
	}
}

// A catch-up lasts a few seconds, and the connection's minimum round trip dates from a time without load.
func TestConstantExtraDelayDoesNotStarveThePacer(t *testing.T) {
	startModelTest(t)
	const rate = 41_000_000
	for _, rtt := range []time.Duration{2 * time.Millisecond, 30 * time.Millisecond} {
		for extraRTT := 2 * time.Millisecond; extraRTT <= 24*time.Millisecond; extraRTT += 2 * time.Millisecond {
			for _, test := range []struct {
				startOffset, warmUp time.Duration
				minShare            float64
			}{
				{startOffset: 0, warmUp: time.Second, minShare: 0.85},
				// A delay just above the target shrinks the window slowly, and is not adopted before the stream is starved.
				{startOffset: time.Second, warmUp: 3 * time.Second, minShare: 0.33},
			} {
				model := newPathModel(rate, rtt, newConstantDelay(extraRTT/2, test.startOffset), 1)
				model.addStream(0)
				stream := model.streams[0]
				stream.pacer = newPacer(stream.clockStart, Stats{AnsweredPing: 1, MinRTT: rtt})
				model.run(test.warmUp)
				share, delay := model.run(2 * time.Second)
				label := fmt.Sprintf("round trip of %v, plus %v from offset %v", rtt, extraRTT, test.startOffset)
				t.Logf("%s: %.0f%% of the link; queue of %v at p99", label, 100*share, delay)
				assert.Greater(t, share, test.minShare, label)
				assert.LessOrEqual(t, delay, 30*time.Millisecond, label)
			}
		}
	}
}

func TestPacerExpiresOnlyWhileIdle(t *testing.T) {
	startTime := time.Unix(1e9, 0)
	p := newPacer(startTime, Stats{})
	p.recordSend(startTime, minPacedSegmentBytes)
	p.recordSend(startTime, minPacedSegmentBytes)
	p.recordAck(startTime)
	ackTime := startTime.Add(2 * idleTimeout)
	assert.False(t, p.isExpired(ackTime), "a segment is in flight")
	p.recordAck(ackTime)
	assert.False(t, p.isExpired(ackTime.Add(idleTimeout-1)))
	assert.True(t, p.isExpired(ackTime.Add(idleTimeout)))
}

func TestPacerYieldsToABurstOnAnErraticPath(t *testing.T) {
	startModelTest(t)
	const rate, otherShare = 6_250_000, 0.7
	for _, addNoise := range []noise{newPacketJitter(30 * time.Millisecond), starveReader} {
		var firstDelays, delays []time.Duration
		for seed := range *pacerSeedCount {
			model := newPathModel(rate, 40*time.Millisecond, addNoise, seed)
			model.addStream(time.Duration(seed) * 1300 * time.Millisecond)
			model.run(12 * time.Second)

			model.getOtherRate = func(time.Duration) float64 { return otherShare * rate }
			_, firstDelay := model.run(10 * time.Second)
			share, delay := model.run(30 * time.Second)
			firstDelays, delays = append(firstDelays, firstDelay), append(delays, delay)
			assert.Greater(t, share/(1-otherShare), 0.75)

			model.getOtherRate = nil
			model.run(15 * time.Second)
			share, _ = model.run(10 * time.Second)
			assert.Greater(t, share, 0.75)
		}
		t.Logf("queue at p99 in the first 10s: %v; afterwards: %v", firstDelays, delays)
		assert.Less(t, slices.Max(firstDelays), 300*time.Millisecond)
		assert.Less(t, slices.Max(delays), 100*time.Millisecond)
	}
}
