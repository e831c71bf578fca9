package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLegTimerMeasuresTheDelayAboveTheFastestRecentAppend(t *testing.T) {
	var timer legTimer
	start := time.Now()
	measureMillis := func(term uint64, sendTime time.Duration, legMillis int64) int64 {
		arrival := start.Add(sendTime + time.Duration(legMillis)*time.Millisecond)
		return timer.measureBatch(term, time.Hour+sendTime, arrival).Milliseconds()
	}
	require.Zero(t, measureMillis(1, 0, 12))
	require.Zero(t, measureMillis(1, time.Second, 10))
	require.EqualValues(t, 30, measureMillis(1, 2*time.Second, 40))
	require.EqualValues(t, 5, measureMillis(1, legWindow+time.Second, 15))
	require.Zero(t, measureMillis(1, 2*legWindow+2*time.Second, 15), "a longer route becomes the base")
	require.Zero(t, measureMillis(2, 2*legWindow+3*time.Second, 90), "another leader has another clock")
}
