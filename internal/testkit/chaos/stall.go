package chaos

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	schedulerProbeInterval = 5 * time.Millisecond
	diskProbeInterval      = 20 * time.Millisecond
	// minStall is the shortest delay that counts. Ordinary scheduling and syncs are far below it.
	minStall = 25 * time.Millisecond
	// maxExcusedTime is the most that stalls take off one sample, and maxStalledMisses the most
	// misses that they excuse in one run. A host that stalls more proves nothing about time limits.
	maxExcusedTime   = 500 * time.Millisecond
	maxStalledMisses = 3
)

// stallMonitor finds the intervals in which the host held up a timer in this process, which also
// carries the network and the clients, or a 4 KiB sync on the disk that the nodes share.
// Only the timer's stalls excuse a miss, because the nodes' own writes can delay the sync.
type stallMonitor struct {
	cancel context.CancelFunc
	probes sync.WaitGroup
	// Each slice belongs to its probe until stop returns.
	schedulerStalls, diskStalls stallList
}

type stallList []history.Interval

func startStallMonitor(directory string, now func() time.Duration) (*stallMonitor, error) {
	file, err := os.Create(filepath.Join(directory, "disk-probe"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &stallMonitor{cancel: cancel}
	m.probes.Go(func() {
		for start := now(); sleepUntilDone(ctx, schedulerProbeInterval); start = now() {
			m.schedulerStalls.addIfLong(start+schedulerProbeInterval, now())
		}
	})
	m.probes.Go(func() {
		defer file.Close()
		for page := make([]byte, 4096); sleepUntilDone(ctx, diskProbeInterval); page[0]++ {
			start := now()
			if _, err := file.WriteAt(page, 0); err == nil && file.Sync() == nil {
				m.diskStalls.addIfLong(start, now())
			}
		}
	})
	return m, nil
}

func (m *stallMonitor) stop() (schedulerStalls, diskStalls stallList) {
	if m == nil {
		return nil, nil
	}
	m.cancel()
	m.probes.Wait()
	return m.schedulerStalls, m.diskStalls
}

func (l *stallList) addIfLong(start, end time.Duration) {
	if end-start >= minStall {
		*l = append(*l, history.Interval{Start: start, End: end})
	}
}

// mergeStalls returns the union of the lists as sorted, disjoint intervals.
func mergeStalls(lists ...stallList) stallList {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) })
	var merged stallList
	for _, stall := range all {
		if last := len(merged) - 1; last >= 0 && stall.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, stall.End)
		} else {
			merged = append(merged, stall)
		}
	}
	return merged
}

// measureOverlap returns the total and the longest overlap of window with the stalls, which must be disjoint.
func (l stallList) measureOverlap(window history.Interval) (total, longest time.Duration) {
	for _, stall := range l {
		overlap := max(0, min(stall.End, window.End)-max(stall.Start, window.Start))
		total, longest = total+overlap, max(longest, overlap)
	}
	return total, longest
}

// measureExcusedTime returns the part of window that does not count toward a time limit.
func (l stallList) measureExcusedTime(window history.Interval) time.Duration {
	total, _ := l.measureOverlap(window)
	return min(total, maxExcusedTime)
}

// readCPUPressure returns the total time for which runnable tasks have waited for
// a CPU, averaged over the CPUs, or 0 where /proc has none.
func readCPUPressure() time.Duration {
	var average float64
	var microseconds int64
	content, _ := os.ReadFile("/proc/pressure/cpu")
	_, _ = fmt.Sscanf(string(content), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &microseconds)
	return time.Duration(microseconds) * time.Microsecond
}

// readLoadAverage returns the one-minute load average, or 0 where /proc has none.
func readLoadAverage() (average float64) {
	content, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscan(string(content), &average)
	return average
}

// readStealTime returns the total time for which a hypervisor has withheld a CPU, averaged over the CPUs, or 0.
func readStealTime() time.Duration {
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := procFS.Stat()
	if err != nil {
		return 0
	}
	return time.Duration(statistics.CPUTotal.Steal / float64(len(statistics.CPU)) * float64(time.Second))
}
