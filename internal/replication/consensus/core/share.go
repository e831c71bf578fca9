package core

import (
	"slices"
	"time"
)

// share is a part of the time, in millionths.
type share uint64

const wholeShare share = 1_000_000

// A share is lasting if all but quietSampleCount of the steady samples reach it. A fault of up to 2 s never is.
const quietSampleCount = 2

func decodeShare(encoded uint64) share { return min(share(encoded), wholeShare) }

func (s share) getRatio() float64 { return float64(s) / float64(wholeShare) }

// shareWindow has a share for each of a voter's samples, oldest first.
type shareWindow [sampleCount]share

func (w *shareWindow) addSample(part, whole time.Duration) {
	copy(w[:], w[1:])
	w[sampleCount-1] = share(float64(wholeShare) * min(float64(part)/float64(whole), 1))
}

func (w *shareWindow) getNewest() share { return w[sampleCount-1] }

func (w *shareWindow) getMean() (mean share) {
	for _, sampled := range w {
		mean += sampled
	}
	return mean / sampleCount
}

// getSteadyShare returns the share of the steady samples that has rank lower ones.
func (w *shareWindow) getSteadyShare(rank int) share {
	sorted := [steadySampleCount]share(w[sampleCount-steadySampleCount:])
	slices.Sort(sorted[:])
	return sorted[rank]
}

// getLasting returns the low estimate that a leader takes for itself. It is 0 once the fault has ended.
func (w *shareWindow) getLasting() share {
	return min(w.getNewest(), w.getSteadyShare(quietSampleCount))
}

// getCurrent returns the high estimate that a voter reports. It rises before getLasting does, so a fault
// that begins on every voter at once is no reason to hand over.
func (w *shareWindow) getCurrent() share {
	return max(w.getMean(), w.getSteadyShare(steadySampleCount/2))
}
