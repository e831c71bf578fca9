package consensus

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// processClock implements core.Clock.
type processClock struct{ startTime time.Time }

func (c processClock) Now() time.Duration { return time.Since(c.startTime) }

func (processClock) GetCPUTime() time.Duration {
	return readCPUTime() / time.Duration(runtime.GOMAXPROCS(0))
}

// ReadHostTimes returns zero on a system without /proc.
func (processClock) ReadHostTimes() core.HostTimes {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return core.HostTimes{}
	}
	statistics, _ := filesystem.Stat() // zero after an error
	seconds := statistics.CPUTotal
	busySeconds := seconds.User + seconds.Nice + seconds.System + seconds.IRQ + seconds.SoftIRQ
	return core.HostTimes{
		Busy: time.Duration(busySeconds * float64(time.Second)), Stolen: time.Duration(seconds.Steal * float64(time.Second)),
	}
}
