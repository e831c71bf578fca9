package chaos

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	// settleWindow is the length of one measurement of the host.
	settleWindow = 400 * time.Millisecond
	// maxSettledCPUPressure bounds the CPU pressure of a quiet host in one settleWindow.
	maxSettledCPUPressure = settleWindow / 50
	// maxSettledStealTime bounds the steal time of a quiet host in one settleWindow under load.
	maxSettledStealTime = settleWindow / 20
	// loadSlice is the time for which the load alternately computes and sleeps on each CPU.
	loadSlice = time.Millisecond
)

// hostSample is the contention on the host in one settleWindow.
type hostSample struct {
	cpuPressure time.Duration
	stealTime   time.Duration
	stallCount  int
}

func (s hostSample) isQuiet() bool {
	return s.cpuPressure <= maxSettledCPUPressure && s.stealTime <= maxSettledStealTime && s.stallCount == 0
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
	monitor, err := startStallMonitor(directory, func() time.Duration { return time.Since(startTime) })
	if err != nil {
		return hostSample{}, err
	}
	time.Sleep(settleWindow)
	schedulerStalls, diskStalls := monitor.stop()
	cpuPressure := readCPUPressure() - initialCPUPressure
	return hostSample{
		cpuPressure: cpuPressure,
		stealTime:   measureStealTimeUnderLoad(),
		stallCount:  len(schedulerStalls) + len(diskStalls),
	}, nil
}

// measureStealTimeUnderLoad returns the steal time in one settleWindow in which every CPU is half busy.
// A hypervisor withholds nothing from an idle CPU, so without the load a contended host appears quiet.
func measureStealTimeUnderLoad() time.Duration {
	initialStealTime := readStealTime()
	deadline := time.Now().Add(settleWindow)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for sliceStart := time.Now(); time.Now().Before(deadline); {
				if time.Since(sliceStart) >= loadSlice {
					time.Sleep(loadSlice)
					sliceStart = time.Now()
				}
			}
		})
	}
	workers.Wait()
	return readStealTime() - initialStealTime
}
