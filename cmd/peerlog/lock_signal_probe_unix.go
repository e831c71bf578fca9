//go:build unix

package main

import (
	"os"
	"syscall"
)

// signalProbe is an idle child in the process group that the command shares with "peerlog lock". Its wait status tells
// a SIGTERM to that group from one to "peerlog lock" alone. It has no handler for SIGTERM, so unlike a Go process
// it cannot exit normally with that signal pending.
type signalProbe struct {
	id, groupID int
	input       *os.File
	status      *syscall.WaitStatus // nil until it is reaped
}

// startSignalProbe returns nil if the system has no shell.
func startSignalProbe(attributes *syscall.SysProcAttr) *signalProbe {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil
	}
	defer reader.Close()
	// SIGQUIT would dump core.
	id, err := syscall.ForkExec("/bin/sh", []string{"sh", "-c", "trap '' QUIT; read -r line"},
		&syscall.ProcAttr{Files: []uintptr{reader.Fd()}, Sys: attributes})
	if err != nil {
		_ = writer.Close()
		return nil
	}
	return &signalProbe{id: id, groupID: attributes.Pgid, input: writer}
}

// stopProcess ends and reaps the probe, which may be nil or already stopped.
func (p *signalProbe) stopProcess() {
	if p == nil {
		return
	}
	_ = p.input.Close()
	if p.status == nil {
		p.status = new(syscall.WaitStatus)
		_ = syscall.Kill(p.id, syscall.SIGCONT)
		// A probe that is suspended again must not block the supervisor. It then ends with the processTree.
		_, _ = syscall.Wait4(p.id, p.status, syscall.WUNTRACED, nil)
	}
}

// hasReceivedSIGTERM reports whether the process group groupID had received SIGTERM before stopProcess.
func (p *signalProbe) hasReceivedSIGTERM(groupID int) bool {
	return p != nil && p.groupID == groupID && p.status.Signal() == syscall.SIGTERM
}
