//go:build unix

package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const processTreePollInterval = 20 * time.Millisecond

// processTree is the descendants of this process, among them the command rootID. Unless isSubreaper,
// an orphan is a member only if it is in the command's own group or was a member before.
type processTree struct {
	rootID      int                 // 0 if it is unknown
	rootStatus  *syscall.WaitStatus // nil until the command is reaped
	isSubreaper bool
	// members has parents before their children, so that a shell does not continue after its child is signaled.
	members []processEntry
	probe   *signalProbe // nil without a terminal
}

// newProcessTree must precede the start of the command.
func newProcessTree() *processTree { return &processTree{isSubreaper: becomeSubreaper()} }

// reapChildren collects the children that have exited, and reports whether any other is left.
func (t *processTree) reapChildren() (hasChildren bool) {
	for {
		var status syscall.WaitStatus
		id, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if id <= 0 {
			return err != syscall.ECHILD
		}
		if id == t.rootID && t.rootStatus == nil {
			t.rootStatus = &status
		}
		if t.probe != nil && id == t.probe.id && t.probe.status == nil {
			t.probe.status = &status
		}
	}
}

func (t *processTree) isEmpty() bool {
	t.refreshMembers()
	return len(t.members) == 0
}

// terminate sends SIGTERM, and SIGCONT so that a stopped member can act on it.
func (t *processTree) terminate() {
	t.probe.stopProcess()
	t.refreshMembers()
	// The supervisor of a nested lock forwards SIGTERM. A second one would abort its command's cleanup.
	hasOtherSender := func(member processEntry) bool {
		return member.isSupervised || t.probe.hasReceivedSIGTERM(member.groupID)
	}
	t.sendSignal(slices.DeleteFunc(slices.Clone(t.members), hasOtherSender), syscall.SIGTERM)
	t.sendSignal(t.members, syscall.SIGCONT)
}

// sendSignal signals each of members once. That fails only for one that has exited or belongs to another user.
// The command's own group gets it as a whole, which includes a process that was forked after the last refresh.
func (t *processTree) sendSignal(members []processEntry, signal syscall.Signal) {
	hasSignaledGroup := false
	for _, member := range members {
		if t.rootID == 0 || member.groupID != t.rootID {
			_ = syscall.Kill(member.id, signal)
		} else if !hasSignaledGroup {
			hasSignaledGroup = true
			_ = syscall.Kill(-t.rootID, signal)
		}
	}
}

// kill returns once the tree is empty, so the lock stays held for a member that cannot be killed.
func (t *processTree) kill() {
	t.probe.stopProcess() // without a process table, it would never be found
	start, hasReported := time.Now(), false
	for hasChildren := t.reapChildren(); !t.isEmpty() || hasChildren; hasChildren = t.reapChildren() {
		t.sendSignal(t.members, syscall.SIGKILL)
		if time.Since(start) > commandKillDelay && !hasReported {
			hasReported = true
			fmt.Fprintln(os.Stderr, "peerlog: waiting for processes of the command that SIGKILL has not ended")
		}
		time.Sleep(min(time.Since(start), time.Second)) // short at first, because a member may have forked
	}
}

func (t *processTree) refreshMembers() {
	processes := listProcesses()
	if len(processes) == 0 {
		t.members = t.findRootOrGroup()
		return
	}
	children, wasMember := map[int][]processEntry{}, map[int]bool{}
	for _, member := range t.members {
		wasMember[member.id] = true
	}
	var pending []processEntry
	for _, process := range processes {
		isInRootGroup := t.rootID != 0 && process.groupID == t.rootID
		if process.parentID == os.Getpid() || !t.isSubreaper && (wasMember[process.id] || isInRootGroup) {
			pending = append(pending, process)
		} else {
			children[process.parentID] = append(children[process.parentID], process)
		}
	}
	for t.members = nil; len(pending) > 0; pending = pending[1:] {
		member := pending[0]
		t.members = append(t.members, member)
		for _, child := range children[member.id] {
			child.isSupervised = member.isSupervised || member.name == supervisorName
			pending = append(pending, child)
		}
	}
}

// findRootOrGroup returns the one member that is known without a process table.
func (t *processTree) findRootOrGroup() []processEntry {
	switch {
	case t.rootID == 0:
		return nil
	case syscall.Kill(-t.rootID, 0) == nil:
		return []processEntry{{id: t.rootID, groupID: t.rootID}}
	case t.rootStatus == nil && syscall.Kill(t.rootID, 0) == nil:
		return []processEntry{{id: t.rootID}}
	}
	return nil
}

type processEntry struct {
	id, parentID, groupID int
	name                  string // only on Linux
	// isSupervised means that it descends from the supervisor of a nested lock.
	isSupervised bool
}

// listProcesses returns nil if the process table is not readable. It includes zombies, whose other threads may run.
func listProcesses() (processes []processEntry) {
	if runtime.GOOS != "linux" {
		return listProcessesWithPS()
	}
	if ownID, _ := os.Readlink("/proc/self"); ownID != strconv.Itoa(os.Getpid()) {
		return nil // /proc is missing, or has the IDs of another PID namespace
	}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		id, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// The format is "ID (NAME) STATE PARENT GROUP ...", and NAME may contain any character.
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat") // empty if the process has ended
		nameStart, nameEnd := bytes.IndexByte(stat, '(')+1, bytes.LastIndexByte(stat, ')')
		if nameEnd < nameStart {
			continue
		}
		process := processEntry{id: id, name: string(stat[nameStart:nameEnd])}
		if _, err := fmt.Sscan(string(stat[nameEnd+1:]), new(string), &process.parentID, &process.groupID); err == nil {
			processes = append(processes, process)
		}
	}
	return processes
}

func listProcessesWithPS() (processes []processEntry) {
	command := exec.Command("/bin/ps", "-A", "-o", "pid=", "-o", "ppid=", "-o", "pgid=")
	output, _ := command.Output()
	for line := range strings.Lines(string(output)) {
		var process processEntry
		_, err := fmt.Sscan(line, &process.id, &process.parentID, &process.groupID)
		if err == nil && process.id != command.Process.Pid { // ps is a child, but not a member
			processes = append(processes, process)
		}
	}
	return processes
}
