package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A clock that went back with the wall clock left the fresh time in the future, so a node that was cut off reported no staleness.
func TestClockCountsSuspendsAndIgnoresBackwardJumps(t *testing.T) {
	var clock suspendAwareClock
	var monotonicTime, wallTime, expected time.Duration
	for _, jump := range []time.Duration{0, time.Hour, -time.Hour, 0, -24 * time.Hour, time.Minute, 0} {
		monotonicTime, wallTime, expected = monotonicTime+time.Second, wallTime+time.Second+jump, expected+time.Second+max(jump, 0)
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
		upstream.clock.wallOffset -= time.Hour // as if the wall clock had stepped forward
		require.Equal(t, childClock+time.Second, c.convertToChildClock(upstream.getClock()))
	})
}
