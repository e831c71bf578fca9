package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	modelRoundTrip      = 22 * time.Millisecond
	modelBytesPerSecond = 45 << 20 // about 30,000 writes of 1 KB
	modelWriteBytes     = 1536
	modelChangeTime     = 2 * time.Second
	modelDuration       = 8 * time.Second
)

// commitModel returns when a batch is applied, as an offset from the start. Batches are applied in order anyway.
type commitModel func(proposedAt time.Duration, size int) time.Duration

// windowSample is the state at one millisecond of runWindowModel.
type windowSample struct {
	queueDelay    time.Duration // of the bytes that wait for the window
	inFlightBytes int
}

// runWindowModel offers modelBytesPerSecond to a new window, and returns one sample for each millisecond.
func runWindowModel(model commitModel) (samples []windowSample) {
	window, start := newCommitWindow(), time.Now()
	var applyTimes []time.Duration
	queuedBytes := 0
	for elapsed := time.Duration(0); elapsed < modelDuration; elapsed += time.Millisecond {
		now := start.Add(elapsed)
		for len(applyTimes) > 0 && applyTimes[0] <= elapsed {
			applyTimes = applyTimes[1:]
			window.removeBatch(now)
		}
		queuedBytes += modelBytesPerSecond / 1000
		for queuedBytes > 0 {
			size := min(queuedBytes, window.getFreeBytes(now), window.getBatchBytes(), kv.BatchBytes)
			if size <= 0 {
				window.markLimiting(now)
				break
			}
			queuedBytes -= size
			window.addBatch(size, size/modelWriteBytes+1, 0, now)
			applyTimes = append(applyTimes, model(elapsed, size))
		}
		samples = append(samples, windowSample{
			queueDelay: time.Duration(queuedBytes) * time.Second / modelBytesPerSecond, inFlightBytes: window.inFlightBytes,
		})
	}
	return samples
}

func findMaxima(samples []windowSample, from time.Duration) (maxima windowSample) {
	for _, sample := range samples[from.Milliseconds():] {
		maxima.queueDelay = max(maxima.queueDelay, sample.queueDelay)
		maxima.inFlightBytes = max(maxima.inFlightBytes, sample.inFlightBytes)
	}
	return maxima
}

func TestWindowCarriesTheLoadAfterALatencyChange(t *testing.T) {
	addDelay := func(delay time.Duration) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return at + delay }
	}
	for name, getApplyTime := range map[string]func(proposedAt time.Duration) time.Duration{
		"no change":           addDelay(modelRoundTrip),
		"round trip of 45ms":  addDelay(45 * time.Millisecond),
		"round trip of 80ms":  addDelay(80 * time.Millisecond),
		"round trip of 300ms": addDelay(300 * time.Millisecond),
		"syncs of 225ms": func(at time.Duration) time.Duration {
			const syncTime = 225 * time.Millisecond
			return modelChangeTime + (at - modelChangeTime + 2*syncTime - 1).Truncate(syncTime)
		},
		"a stall of 60ms in each 100ms": func(at time.Duration) time.Duration {
			at += modelRoundTrip
			return max(at, at.Truncate(100*time.Millisecond)+60*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			samples := runWindowModel(func(proposedAt time.Duration, _ int) time.Duration {
				if proposedAt < modelChangeTime {
					return proposedAt + modelRoundTrip
				}
				return getApplyTime(proposedAt)
			})
			assert.Zero(t, findMaxima(samples, modelChangeTime+time.Second).queueDelay)
			// Until the first late batch is applied, the window cannot tell the change from a loss of capacity.
			firstLatency := getApplyTime(modelChangeTime) - modelChangeTime
			assert.Less(t, findMaxima(samples, modelChangeTime).queueDelay, firstLatency)
		})
	}
}

func TestWindowCarriesSmallWritesThroughStallsThatBeginWithABacklog(t *testing.T) {
	samples := runWindowModel(func(proposedAt time.Duration, _ int) time.Duration {
		if proposedAt < 2*modelRoundTrip {
			return proposedAt + modelRoundTrip
		}
		return (proposedAt + modelRoundTrip).Truncate(90*time.Millisecond) + 90*time.Millisecond
	})
	assert.Zero(t, findMaxima(samples, 3*time.Second).queueDelay)
}

func TestWindowShrinksAfterALossOfCapacity(t *testing.T) {
	const reducedBytesPerSecond = modelBytesPerSecond / 10
	var linkIdleAt time.Duration
	samples := runWindowModel(func(proposedAt time.Duration, size int) time.Duration {
		if proposedAt < modelChangeTime {
			return proposedAt + modelRoundTrip
		}
		linkIdleAt = max(linkIdleAt, proposedAt) + time.Duration(size)*time.Second/reducedBytesPerSecond
		return linkIdleAt + modelRoundTrip
	})
	assert.Less(t, findMaxima(samples, modelChangeTime+2*time.Second).inFlightBytes, reducedBytesPerSecond/10)
}

func TestNewWindowReachesTheLoadInTwoRoundTrips(t *testing.T) {
	samples := runWindowModel(func(proposedAt time.Duration, _ int) time.Duration { return proposedAt + modelRoundTrip })
	assert.Less(t, findMaxima(samples, 0).queueDelay, 2*modelRoundTrip)
}

func TestNewWindowOvershootsASlowLinkOnlyBriefly(t *testing.T) {
	for _, bytesPerSecond := range []int{5 << 20, 10 << 20, 20 << 20, 40 << 20} {
		var linkIdleAt time.Duration
		samples := runWindowModel(func(proposedAt time.Duration, size int) time.Duration {
			linkIdleAt = max(linkIdleAt, proposedAt) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			return linkIdleAt + modelRoundTrip
		})
		getMaxTransferTime := func(from time.Duration) time.Duration {
			return time.Duration(findMaxima(samples, from).inFlightBytes) * time.Second / time.Duration(bytesPerSecond)
		}
		assert.Less(t, getMaxTransferTime(0), modelRoundTrip+inFlightDelay+maxCommitDelay, "%d B/s", bytesPerSecond)
		assert.Less(t, getMaxTransferTime(time.Second), modelRoundTrip+2*inFlightDelay, "%d B/s", bytesPerSecond)
	}
}

// A refusal would shrink the client's window, which takes half a second to grow again.
func TestAssumedInitialRateRefusesNoWrite(t *testing.T) {
	window, start := newCommitWindow(), time.Now()
	for range 3 {
		window.addBatch(window.getBatchBytes(), 1, 0, start)
	}
	appliedAt := start.Add(modelRoundTrip)
	window.markLimiting(appliedAt)
	window.removeBatch(appliedAt)
	assert.Zero(t, window.estimateCommitTime(1<<20, appliedAt))

	for range 2 { // a queue grows
		appliedAt = appliedAt.Add(inFlightDelay * 3 / 4)
		window.removeBatch(appliedAt)
	}
	assert.Positive(t, window.estimateCommitTime(1<<20, appliedAt))
}

func TestStallOfAFullLinkDoesNotEnlargeTheWindow(t *testing.T) {
	const bytesPerSecond, stallTime = modelBytesPerSecond / 5, 4 * time.Second
	var linkIdleAt time.Duration
	stallDuration := 300 * time.Millisecond
	samples := runWindowModel(func(proposedAt time.Duration, size int) time.Duration {
		linkIdleAt = max(linkIdleAt, proposedAt) + time.Duration(size)*time.Second/bytesPerSecond
		if proposedAt >= stallTime {
			linkIdleAt, stallDuration = linkIdleAt+stallDuration, 0
		}
		return linkIdleAt + modelRoundTrip
	})
	assert.Less(t, findMaxima(samples, stallTime).inFlightBytes, bytesPerSecond/10)
}
