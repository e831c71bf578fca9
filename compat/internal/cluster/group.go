package cluster

import (
	"context"

	"github.com/prometheus/procfs"
)

// Group is a set of child processes that stop together. The zero value is empty.
type Group struct {
	processes []*process
}

// Start adds a process whose output goes to logPath.
func (g *Group) Start(logPath string, environment []string, executable string, arguments ...string) error {
	member, err := startProcess(logPath, environment, executable, arguments...)
	if err == nil {
		g.processes = append(g.processes, member)
	}
	return err
}

// WaitUntil polls check with the index of each process until it succeeds for all.
func (g *Group) WaitUntil(check func(ctx context.Context, index int) error) error {
	for index, member := range g.processes {
		if err := member.waitUntil(func(ctx context.Context) error { return check(ctx, index) }); err != nil {
			return err
		}
	}
	return nil
}

// Stop kills every process.
func (g *Group) Stop() {
	for _, member := range g.processes {
		member.kill()
	}
}

// GetPIDs returns the process IDs, in start order.
func (g *Group) GetPIDs() (pids []int) {
	for _, member := range g.processes {
		pids = append(pids, member.command.Process.Pid)
	}
	return pids
}

// SumCPUSeconds returns 0 on a system without /proc.
func SumCPUSeconds(pids ...int) (seconds float64) {
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}
