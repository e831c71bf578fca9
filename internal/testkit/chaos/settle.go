package chaos

import (
	"context"
	"fmt"
	"os"
	"time"
)

const (
	// settleWindow is the length of one measurement of the host.
	settleWindow = 400 * time.Millisecond
	// maxSettledWait bounds both the CPU pressure and the steal time of a quiet host in one settleWindow.
	maxSettledWait = settleWindow / 50
)

// hostSample is the contention on the host in one settleWindow.
type hostSample struct {
	cpuPressure time.Duration
	stealTime   time.Duration
	stallCount  int
}

func (s hostSample) isQuiet() bool {
	return s.cpuPressure <= maxSettledWait && s.stealTime <= maxSettledWait && s.stallCount == 0
}

// WaitForQuietHost returns once the CPUs, and the disk of parentDirectory, have had no contention for settleWindow.
// If ctx ends first, its error describes the last measurement.
func WaitForQuietHost(ctx context.Context, parentDirectory string) error {
	directory, err := os.MkdirTemp(parentDirectory, "peerlog-chaos-settle-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	for {
		sample, err := sampleHost(directory)
		if err != nil || sample.isQuiet() {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("in the last %v, the host had a CPU pressure of %v, a steal time of %v and %d stalls: %w",
				settleWindow, sample.cpuPressure, sample.stealTime, sample.stallCount, ctx.Err())
		}
	}
}

func sampleHost(directory string) (hostSample, error) {
	startTime := time.Now()
	initialCPUPressure := readCPUPressure()
	initialStealTime := readStealTime()
	monitor, err := startStallMonitor(directory, func() time.Duration { return time.Since(startTime) })
	if err != nil {
		return hostSample{}, err
	}
	time.Sleep(settleWindow)
	schedulerStalls, diskStalls := monitor.stop()
	return hostSample{
		cpuPressure: readCPUPressure() - initialCPUPressure,
		stealTime:   readStealTime() - initialStealTime,
		stallCount:  len(schedulerStalls) + len(diskStalls),
	}, nil
}
