package sitebench

import "github.com/prometheus/procfs"

// HostUsage divides the CPU time of a whole machine during a phase, in percent.
type HostUsage struct {
	BusyPercent float64 `json:"host_busy_percent"`
	// StealPercent is the time in which the hypervisor kept a runnable virtual CPU waiting.
	StealPercent float64 `json:"host_steal_percent"`
}

func readCPUTimes() (procfs.CPUStat, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	statistics, err := filesystem.Stat()
	return statistics.CPUTotal, err
}

// measureHostUsage returns the machine's usage from now until done is closed.
func measureHostUsage(done <-chan struct{}) (HostUsage, error) {
	before, err := readCPUTimes()
	if <-done; err != nil {
		return HostUsage{}, err
	}
	after, err := readCPUTimes()
	sumBusy := func(times procfs.CPUStat) float64 {
		return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
	}
	busy, steal := sumBusy(after)-sumBusy(before), after.Steal-before.Steal
	total := busy + steal + after.Idle + after.Iowait - before.Idle - before.Iowait
	if err != nil || total <= 0 {
		return HostUsage{}, err
	}
	return HostUsage{100 * busy / total, 100 * steal / total}, nil
}
