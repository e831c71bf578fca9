package mux

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDelayDetectorTellsQueuesFromStalls(t *testing.T) {
	const pingInterval = 20 * time.Millisecond
	stall := []int{30, 10, 0}
	for name, test := range map[string]struct {
		minRTTMillis int
		// delayMillis has the delay of each pong, beyond the lowest round trip.
		delayMillis []int
		isLossy     bool

		hasQueue, hasStalls bool
	}{
		"short queue":         {minRTTMillis: 30, delayMillis: slices.Repeat([]int{9}, 50)},
		"growing queue":       {minRTTMillis: 30, delayMillis: []int{10, 12, 14, 16, 18}, hasQueue: true},
		"drained queue":       {minRTTMillis: 30, delayMillis: slices.Repeat([]int{20, 20, 20, 20, 20, 0}, 3)},
		"queue within a site": {minRTTMillis: 1, delayMillis: []int{10, 12, 14}, hasQueue: true},
		"pause":               {minRTTMillis: 1, delayMillis: []int{200, 180, 160, 140, 120, 100, 80, 60, 40, 20}},
		"two stalls":          {minRTTMillis: 30, delayMillis: slices.Repeat(stall, 2)},
		"three stalls":        {minRTTMillis: 30, delayMillis: slices.Repeat(stall, 3), hasStalls: true},
		"a burst of stalls":   {minRTTMillis: 30, delayMillis: append(slices.Repeat(stall, 3), make([]int, 100)...)},
		"scheduling noise":    {minRTTMillis: 20, delayMillis: slices.Repeat([]int{13, 0}, 50)},
		"noise within a site": {minRTTMillis: 3, delayMillis: slices.Repeat([]int{13, 0}, 50)},
		"expired stalls":      {minRTTMillis: 30, delayMillis: append(slices.Repeat(stall, 3), make([]int, 500)...)},
		"consecutive losses":  {minRTTMillis: 30, delayMillis: slices.Repeat([]int{30, 10}, 5), isLossy: true},
		"queue with losses":   {minRTTMillis: 30, delayMillis: slices.Repeat([]int{30}, 25), isLossy: true, hasQueue: true},
	} {
		var detector delayDetector
		var now time.Duration
		minRTT := time.Duration(test.minRTTMillis) * time.Millisecond
		for index, delayMillis := range test.delayMillis {
			rtt := minRTT + time.Duration(delayMillis)*time.Millisecond
			now = time.Duration(index)*pingInterval + rtt
			detector.recordPong(now, rtt, minRTT, test.isLossy)
		}
		assert.Equal(t, test.hasQueue, detector.hasQueue, name)
		assert.Equal(t, test.hasStalls, detector.hasStalls(now), name)
	}
}
