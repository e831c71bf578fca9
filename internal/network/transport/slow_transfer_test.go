package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallAllowanceScalesWithTheRecordDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for recordDuration, expectedAllowance := range map[time.Duration]time.Duration{
			time.Millisecond:     0,
			3 * time.Millisecond: 24 * time.Millisecond,
			time.Second:          500 * time.Millisecond,
		} {
			var timer recordTimer
			timer.beginRead()
			time.Sleep(time.Second) // an idle connection
			timer.endRead(1000)
			timer.beginRead()
			time.Sleep(recordDuration)
			timer.endRead(1000)
			timer.endRecord()
			require.Equal(t, expectedAllowance, timer.getStallAllowance())
			time.Sleep(2 * tickInterval)
			require.Zero(t, timer.getStallAllowance())
		}
	})
}
