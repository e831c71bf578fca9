package fleet

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// MaxWriteSamples is the number of one-second samples that the leader keeps.
const MaxWriteSamples = 120

// WriteSampler records the write rate and the commit latency while its node is the leader.
type WriteSampler struct {
	closed    chan struct{}
	goroutine sync.WaitGroup
	mutex     sync.Mutex // guards samples
	samples   []WriteSample
}

// writeCounters holds cumulative values at one time.
type writeCounters struct {
	time     time.Time
	logIndex uint64
	commits  *dto.Histogram
}

// StartWriteSampler samples the log index and commitSeconds once a second.
func StartWriteSampler(isLeader func() bool, getLogIndex func() uint64, commitSeconds prometheus.Histogram) *WriteSampler {
	s := &WriteSampler{closed: make(chan struct{})}
	s.goroutine.Go(func() {
		var previous *writeCounters
		for {
			select {
			case <-s.closed:
				return
			case <-time.After(time.Second):
			}
			var current *writeCounters
			if metric := new(dto.Metric); isLeader() && commitSeconds.Write(metric) == nil {
				current = &writeCounters{time.Now(), getLogIndex(), metric.GetHistogram()}
			}
			s.addSample(previous, current)
			previous = current
		}
	})
	return s
}

// Close stops the sampling.
func (s *WriteSampler) Close() {
	close(s.closed)
	s.goroutine.Wait()
}

// ListSamples returns the samples since the node became the leader, oldest first.
func (s *WriteSampler) ListSamples() []WriteSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.samples)
}

// addSample discards every sample unless the node led at both times.
func (s *WriteSampler) addSample(previous, current *writeCounters) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous == nil || current == nil {
		s.samples = nil
		return
	}
	rate := float64(current.logIndex-previous.logIndex) / current.time.Sub(previous.time).Seconds()
	s.samples = append(s.samples[max(0, len(s.samples)+1-MaxWriteSamples):], WriteSample{
		current.logIndex, uint64(math.Round(rate)),
		computeQuantile(previous.commits, current.commits, 0.5), computeQuantile(previous.commits, current.commits, 0.99),
	})
}

// computeQuantile interpolates a quantile of the observations between two states of a histogram of seconds.
func computeQuantile(before, after *dto.Histogram, quantile float64) time.Duration {
	rank := quantile * float64(after.GetSampleCount()-before.GetSampleCount())
	if rank == 0 {
		return 0
	}
	var seconds, lowerCount float64
	for index, bucket := range after.GetBucket() {
		count := float64(bucket.GetCumulativeCount() - before.GetBucket()[index].GetCumulativeCount())
		if count >= rank {
			seconds += (bucket.GetUpperBound() - seconds) * (rank - lowerCount) / (count - lowerCount)
			break
		}
		seconds, lowerCount = bucket.GetUpperBound(), count
	}
	return time.Duration(seconds * float64(time.Second))
}
