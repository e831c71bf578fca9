package fleet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestWriteSamplerDescribesEachSecondOfOneLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDeposed atomic.Bool
		var logIndex atomic.Uint64
		histogram := prometheus.NewHistogram(prometheus.HistogramOpts{Name: "seconds", Buckets: []float64{1, 2, 4}})
		histogram.Observe(3) // before the first sample
		sampler := StartWriteSampler(func() bool { return !isDeposed.Load() }, logIndex.Load, histogram)
		defer sampler.Close()
		time.Sleep(1500 * time.Millisecond)
		logIndex.Add(700)
		for _, seconds := range []float64{0.5, 1.5, 1.5, 100} {
			histogram.Observe(seconds)
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, []WriteSample{{700, 700, 1500 * time.Millisecond, 4 * time.Second}, {LogIndex: 700}}, sampler.ListSamples())
		time.Sleep(time.Hour)
		require.Len(t, sampler.ListSamples(), MaxWriteSamples)
		isDeposed.Store(true)
		time.Sleep(time.Second)
		require.Empty(t, sampler.ListSamples())
	})
}
