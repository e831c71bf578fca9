package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A clock that went back with the wall clock left the fresh time in the future,
// so a node that was cut off reported no staleness.
func TestClockCountsSuspendsAndIgnoresBackwardJumps(t *testing.T) {
	var clock suspendAwareClock
	var monotonicTime, wallTime, expected time.Duration
	for _, jump := range []time.Duration{0, time.Hour, -time.Hour, 0, -24 * time.Hour, time.Minute, 0} {
		monotonicTime += time.Second
		wallTime += time.Second + jump
		expected += time.Second + max(jump, 0)
		require.Equal(t, expected, clock.observe(monotonicTime, wallTime), "after a jump of %v", jump)
	}
}

func TestJumpOfTheUpstreamDoesNotAdvanceTheFreshTimeOfItsChild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const childClock = 42 * time.Second
		upstream := newFreshness()
		c := &child{server: &Server{freshness: upstream}}
		c.observeClock(childClock)
		time.Sleep(time.Second)
		upstream.state.Load().clock.wallOffset -= time.Hour // as if the wall clock had stepped forward
		require.Equal(t, childClock+time.Second, c.convertToChildClock(upstream.getClock()))
	})
}

func TestStalenessIsRightAfterAnyNumberOfClockSteps(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, step := range []time.Duration{1024 * week, 200 * 52 * week} {
		synctest.Test(t, func(t *testing.T) {
			connected, offline := newFreshness(), newFreshness()
			offline.advance(offline.getClock())
			for stepCount := 1; stepCount <= 100; stepCount++ {
				// As if the wall clock had gone back by step, and now returned.
				connected.state.Load().clock.wallOffset -= step
				offline.state.Load().clock.wallOffset -= step
				requestTime := connected.getClock()
				time.Sleep(time.Second)
				connected.advance(requestTime)
				connected.advance(requestTime - time.Hour)
				require.Equal(t, time.Second, connected.getStaleness(), "after %d steps of %v", stepCount, step)
				require.Greater(t, offline.getStaleness(), 52*week, "after %d steps of %v", stepCount, step)
			}
			offline.advance(offline.getClock())
			require.Zero(t, offline.getStaleness())
		})
	}
}
