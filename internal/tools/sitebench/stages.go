package sitebench

import (
	"math"
	"regexp"
	"strconv"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/tools/bench"
)

var stageBucketPattern = regexp.MustCompile(`(?m)^` + stage.MetricName + `_bucket\{stage="(\w+)",le="(.+)"\} (.+)$`)

// stageBucket is one bucket of a voter's histogram of a stage.
type stageBucket struct {
	stage string
	// micros stands for every duration in the bucket. It is within 12% of each, except in the first and the last.
	micros int64
}

// stageCounts has the count of each bucket, which unlike that in /metrics is not cumulative.
type stageCounts map[stageBucket]int64

func parseStageCounts(metrics string) stageCounts {
	counts := stageCounts{}
	var lowerBound, lowerCount float64
	for _, match := range stageBucketPattern.FindAllStringSubmatch(metrics, -1) {
		bound, _ := strconv.ParseFloat(match[2], 64)
		count, _ := strconv.ParseFloat(match[3], 64)
		seconds := bound / math.Sqrt(stage.BucketFactor)
		isLast := math.IsInf(bound, 1)
		if isLast {
			seconds = lowerBound
		}
		counts[stageBucket{stage: match[1], micros: int64(seconds * 1e6)}] = int64(count - lowerCount)
		lowerBound, lowerCount = bound, count
		if isLast {
			lowerCount = 0
		}
	}
	return counts
}

// addStages adds what a process has counted between before and after.
func (r *nodeRecord) addStages(before, after stageCounts) {
	for bucket, count := range after {
		if count <= before[bucket] {
			continue
		}
		if r.Stages == nil {
			r.Stages = map[string]bench.Histogram{}
		}
		if r.Stages[bucket.stage].Histogram == nil {
			r.Stages[bucket.stage] = bench.NewHistogram()
		}
		_ = r.Stages[bucket.stage].RecordValues(bucket.micros, count-before[bucket]) // fails only above an hour
	}
}

// summarizeStages merges the histograms of each stage.
func summarizeStages(sources ...map[string]bench.Histogram) map[string]Summary {
	merged := map[string]bench.Histogram{}
	for _, source := range sources {
		for name, histogram := range source {
			if merged[name].Histogram == nil {
				merged[name] = bench.NewHistogram()
			}
			if histogram.Histogram != nil {
				merged[name].Merge(histogram.Histogram)
			}
		}
	}
	summaries := map[string]Summary{}
	for name, histogram := range merged {
		summaries[name] = summarizeHistogram(histogram)
	}
	return summaries
}
