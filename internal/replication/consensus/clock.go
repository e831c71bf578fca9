package consensus

import (
	"runtime"
	"time"
)

// processClock implements core.Clock.
type processClock struct{ startTime time.Time }

func (c processClock) Now() time.Duration { return time.Since(c.startTime) }

func (processClock) GetCPUTime() time.Duration {
	return readCPUTime() / time.Duration(runtime.GOMAXPROCS(0))
}
