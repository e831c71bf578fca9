package main

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A scan reads the whole process table, so the interval is scanIntervalFactor times its duration, within bounds.
	scanIntervalFactor = 200
	minScanInterval    = 250 * time.Millisecond
	maxScanInterval    = 10 * time.Second
	// maxKillPipes leaves descriptors for reading the process table, even with a limit of 1,024.
	maxKillPipes = 256
)

// killPipe has the kernel send SIGKILL to its target when this process ends, however it ends.
// The close of one end of a pipe signals the owner of the other end, and this process keeps both open.
// The kernel refers to the target itself, so a later process or group with the same ID gets nothing.
type killPipe [2]int

// openKillPipe takes a process ID, or a negated process group ID, as target.
// It fails if target has ended, or a sandbox refuses a call, which leaves setParentDeathSignal.
func openKillPipe(target int) (pipe killPipe, err error) {
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return pipe, err
	}
	settings := [][2]int{{unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETOWN, target}, {unix.F_SETFL, unix.O_ASYNC}}
	for _, descriptor := range pipe {
		for _, setting := range settings {
			if _, err := unix.FcntlInt(uintptr(descriptor), setting[0], setting[1]); err != nil {
				pipe.closeWithoutSignal()
				return pipe, err
			}
		}
	}
	return pipe, nil
}

// closeWithoutSignal spares the target, because a scan can miss a process whose parent is just exiting.
func (p killPipe) closeWithoutSignal() {
	for _, descriptor := range p {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, 0) // cannot fail if the call that set O_ASYNC succeeded
	}
	for _, descriptor := range p {
		_ = unix.Close(descriptor)
	}
}

// killDescendantsOnExit has the kernel kill the process group commandGroupID, unless that is 0, when this process ends.
// It does the same for each other descendant, once a periodic scan has found it.
func killDescendantsOnExit(commandGroupID int) {
	if commandGroupID != 0 {
		_, _ = openKillPipe(-commandGroupID)
	}
	go func() {
		tree, pipes := &processTree{isSubreaper: true}, map[int]killPipe{}
		for interval := minScanInterval; ; {
			time.Sleep(interval)
			start := time.Now()
			tree.refreshMembers()
			updateKillPipes(pipes, selectKillTargets(tree.members, commandGroupID, pipes))
			interval = min(max(scanIntervalFactor*time.Since(start), minScanInterval), maxScanInterval)
		}
	}()
}

// selectKillTargets returns a member's group if a member has created it, which also covers later processes in it.
// Any other group may have processes that are not the command's, so the target is then the member alone.
func selectKillTargets(members []processEntry, commandGroupID int, pipes map[int]killPipe) map[int]bool {
	isMember, targets := map[int]bool{}, map[int]bool{}
	for _, member := range members {
		isMember[member.id] = true
	}
	for _, member := range members {
		_, hasGroupPipe := pipes[-member.groupID]
		switch {
		case commandGroupID != 0 && member.groupID == commandGroupID:
		case member.name == supervisorName || member.isSupervised:
			// The supervisor of a nested lock must survive, because it also kills the processes that no scan has found.
		case isMember[member.groupID] || hasGroupPipe:
			targets[-member.groupID] = true
		default:
			targets[member.id] = true
		}
	}
	return targets
}

func updateKillPipes(pipes map[int]killPipe, targets map[int]bool) {
	for target := range targets {
		if _, isOpen := pipes[target]; isOpen || len(pipes) >= maxKillPipes {
			continue
		}
		if pipe, err := openKillPipe(target); err == nil {
			pipes[target] = pipe
		}
	}
	for target, pipe := range pipes {
		if !targets[target] {
			pipe.closeWithoutSignal()
			delete(pipes, target)
		}
	}
}
