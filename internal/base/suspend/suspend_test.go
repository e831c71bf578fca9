package suspend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Neither of Go's clocks shows these suspends, as if the wall clock had stepped back by the same amount.
func TestElapsedTimeIncludesOnlyLaterSuspends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var total time.Duration
		tracked := &tracker{readTotal: func() time.Duration { return total }}
		first := time.Now()
		time.Sleep(time.Second)
		total += time.Hour
		require.Equal(t, time.Hour+time.Second, tracked.getElapsed(first))

		second := time.Now()
		time.Sleep(time.Second)
		total += minDuration / 2
		require.Equal(t, time.Second, tracked.getElapsed(second), "jitter is no suspend")
		total -= minDuration / 2
		for range 2 * maxRecords {
			total += time.Minute
			tracked.getElapsed(second)
		}
		require.Equal(t, time.Hour+2*maxRecords*time.Minute+2*time.Second, tracked.getElapsed(first))
	})
}

func TestTotalIncludesEachSuspendAndOtherwiseNeedsNoLock(t *testing.T) {
	var total time.Duration
	tracked := &tracker{readTotal: func() time.Duration { return total }}
	require.Zero(t, tracked.sumAll())
	total += time.Hour
	require.Equal(t, time.Hour, tracked.sumAfter(time.Time{}))
	require.Equal(t, time.Hour, tracked.sumAll())
	total += time.Minute
	require.Equal(t, time.Hour+time.Minute, tracked.sumAll())

	tracked.mutex.Lock()
	defer tracked.mutex.Unlock()
	total += minDuration / 2
	require.Equal(t, time.Hour+time.Minute, tracked.sumAll())
}
