//go:build unix

package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const processTreePollInterval = 20 * time.Millisecond

// processTree is the processes of one command: the command, its process group if it leads one, the processes of this
// session that have marker in their environment, and the descendants of all those. A daemon, which has left both its
// parent and the session, is not part of it.
type processTree struct {
	rootID int
	marker string
	// groupIDs has the process group of each member by process ID, as of the last refresh.
	// A member stays one when its parent exits.
	groupIDs map[int]int
}

func newProcessTree(rootID int, marker string) *processTree {
	return &processTree{rootID: rootID, marker: marker, groupIDs: map[int]int{rootID: 0}}
}

// stop sends SIGTERM, and returns once the tree is empty or has been sent SIGKILL.
func (t *processTree) stop(killCtx context.Context) {
	killCtx, cancel := context.WithTimeout(killCtx, commandKillDelay)
	defer cancel()
	t.refreshMembers()
	t.sendSignal(syscall.SIGTERM)
	for len(t.groupIDs) > 0 || syscall.Kill(-t.rootID, 0) == nil {
		select {
		case <-killCtx.Done():
			t.kill()
			return
		case <-time.After(processTreePollInterval):
			t.refreshMembers()
		}
	}
}

// kill follows refreshMembers. It repeats, because a member may have forked since then. The number of rounds
// is limited, because a member of another user cannot be killed and may fork without end.
func (t *processTree) kill() {
	const maxRoundCount = 10
	for range maxRoundCount {
		t.sendSignal(syscall.SIGKILL)
		if hasNewMember := t.refreshMembers(); !hasNewMember {
			return
		}
	}
}

// sendSignal signals each member once. That fails only for one that has exited or belongs to another user.
func (t *processTree) sendSignal(signal syscall.Signal) {
	_ = syscall.Kill(-t.rootID, signal)
	for id, groupID := range t.groupIDs {
		if groupID != t.rootID {
			_ = syscall.Kill(id, signal)
		}
	}
}

func (t *processTree) refreshMembers() (hasNewMember bool) {
	processes := listProcesses()
	if len(processes) == 0 { // the process table is not readable
		for id := range t.groupIDs {
			if groupID, err := syscall.Getpgid(id); err == nil {
				processes = append(processes, processEntry{id: id, groupID: groupID})
			}
		}
	}
	var pending []processEntry
	children := map[int][]processEntry{}
	for _, process := range processes {
		if _, isKnown := t.groupIDs[process.id]; isKnown || process.groupID == t.rootID || t.isMarked(process.id) {
			pending = append(pending, process)
		} else {
			children[process.parentID] = append(children[process.parentID], process)
		}
	}
	groupIDs := map[int]int{}
	for len(pending) > 0 {
		member := pending[0]
		pending = append(pending[1:], children[member.id]...)
		groupIDs[member.id] = member.groupID
		if _, isKnown := t.groupIDs[member.id]; !isKnown {
			hasNewMember = true
		}
	}
	t.groupIDs = groupIDs
	return hasNewMember
}

// isMarked is always false without /proc.
func (t *processTree) isMarked(id int) bool {
	ownSessionID, _ := unix.Getsid(0) // cannot fail for this process
	if sessionID, err := unix.Getsid(id); err != nil || sessionID != ownSessionID {
		return false
	}
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", id))
	return err == nil && bytes.Contains(environment, []byte(t.marker))
}

type processEntry struct{ id, parentID, groupID int }

// listProcesses omits zombies. It returns nil if the process table is not readable.
func listProcesses() (processes []processEntry) {
	for _, line := range readProcessTable() {
		var process processEntry
		var state string
		_, err := fmt.Sscan(line, &process.id, &state, &process.parentID, &process.groupID)
		if err == nil && !strings.HasPrefix(state, "Z") {
			processes = append(processes, process)
		}
	}
	return processes
}

// readProcessTable returns lines that start with a process's ID, state, parent ID and group ID.
func readProcessTable() (lines []string) {
	if runtime.GOOS != "linux" {
		output, _ := exec.Command("/bin/ps", "-A", "-o", "pid=", "-o", "state=", "-o", "ppid=", "-o", "pgid=").Output()
		return strings.Split(string(output), "\n")
	}
	if ownID, _ := os.Readlink("/proc/self"); ownID != strconv.Itoa(os.Getpid()) {
		return nil // /proc is missing, or has the IDs of another PID namespace
	}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if _, err := strconv.Atoi(entry.Name()); err != nil {
			continue
		}
		// The format is "ID (NAME) STATE PARENT GROUP ...", and NAME may contain any character.
		if stat, err := os.ReadFile("/proc/" + entry.Name() + "/stat"); err == nil {
			lines = append(lines, entry.Name()+string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		}
	}
	return lines
}
