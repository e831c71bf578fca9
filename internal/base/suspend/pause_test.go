package suspend

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputAgeCoversEachPauseUntilTheProcessHasRunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewPauseMonitor()
		runHeartbeats := func(count int) {
			for range count {
				time.Sleep(m.recordHeartbeat())
			}
		}
		runHeartbeats(3)
		time.Sleep(3 * time.Second)
		require.Zero(t, m.GetInputAge(), "a stall is no pause")
		m.recordHeartbeat()

		time.Sleep(35 * time.Second)
		require.Equal(t, 35*time.Second, m.GetInputAge(), "before the heartbeat")
		runHeartbeats(1)
		time.Sleep(4 * time.Second)
		runHeartbeats(1)
		time.Sleep(6 * time.Second)
		runHeartbeats(drainStepCount)
		require.Greater(t, m.GetInputAge(), 45*time.Second)
		runHeartbeats(1)
		require.Zero(t, m.GetInputAge())
	})
}
