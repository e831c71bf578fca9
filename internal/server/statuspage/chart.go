package statuspage

import (
	"fmt"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// chart holds polylines in a viewBox of 100 by 100, with 0 at the bottom and the latest sample on the right.
type chart struct {
	Lines []string
	// Maximum labels the top.
	Maximum string
}

// series selects one value of a sample, and whether the sample has it.
type series func(fleet.WriteSample) (value float64, isPresent bool)

func newRateChart(samples []fleet.WriteSample) chart {
	lines, maximum := plotSeries(samples, func(s fleet.WriteSample) (float64, bool) { return float64(s.WritesPerSecond), true })
	return chart{lines, units.FormatCount(uint64(maximum)) + "/s"}
}

func newLatencyChart(samples []fleet.WriteSample) chart {
	lines, maximum := plotSeries(samples,
		func(s fleet.WriteSample) (float64, bool) { return float64(s.CommitP99), s.CommitP99 > 0 },
		func(s fleet.WriteSample) (float64, bool) { return float64(s.CommitP50), s.CommitP50 > 0 })
	return chart{lines, units.FormatDuration(time.Duration(maximum))}
}

// plotSeries draws every series on the scale of the first.
func plotSeries(samples []fleet.WriteSample, allSeries ...series) (lines []string, maximum float64) {
	for _, sample := range samples {
		value, _ := allSeries[0](sample)
		maximum = max(maximum, value)
	}
	for _, getValue := range allSeries {
		var points strings.Builder
		for index, sample := range samples {
			if value, isPresent := getValue(sample); isPresent {
				fmt.Fprintf(&points, "%.1f,%.1f ", 100-100*float64(len(samples)-1-index)/(fleet.MaxWriteSamples-1), 100-100*value/max(maximum, 1))
			}
		}
		lines = append(lines, points.String())
	}
	return lines, maximum
}
