//go:build unix

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
)

const (
	// markerPrefix starts the name of the environment variable that identifies the processes of one command.
	markerPrefix = "PEERLOG_LOCK_RUN_"
	// killCommandArgument selects killOrphanedCommand.
	killCommandArgument = "--kill-lock-command"
)

// runUntilCancelled runs child. Once ctx ends or child exits, its whole processTree gets SIGTERM,
// and SIGKILL after commandKillDelay or when killCtx ends. If this process dies, the tree gets SIGKILL at once.
func runUntilCancelled(ctx, killCtx context.Context, child *exec.Cmd) error {
	// These signals would end this process, and with it the lock, but may not reach child.
	for _, fatal := range []os.Signal{syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(fatal) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, fatal)
			defer stop()
		}
	}
	marker := markerPrefix + rand.Text() + "=1"
	child.Env = append(child.Environ(), marker)
	watchdog, err := startWatchdog(marker)
	if err != nil {
		return fmt.Errorf("start the shell that stops the command if peerlog is killed: %w", err)
	}
	defer watchdog.stop()
	if hasControllingTerminal() {
		// Only one process group can use a terminal, and both child and the rest of this process's pipeline may
		// need it. So child stays in this group. It inherits the ignored SIGTSTP, which would stop the renewals.
		signal.Ignore(syscall.SIGTSTP)
	} else {
		child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	}
	if err := child.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		newProcessTree(child.Process.Pid, marker).stop(killCtx)
	})
	_, watchErr := fmt.Fprintln(watchdog.input, child.Process.Pid)
	if watchErr != nil {
		cancel()
	}
	err = child.Wait()
	cancel()
	<-stopped
	return cmp.Or(watchErr, err)
}

// watchdogScript reads the process ID of a command, and kills its processTree when its input closes. $0 is this
// executable and $1 the marker. If the executable is gone, it kills only the command and its group.
const watchdogScript = `trap '' HUP INT QUIT TERM; read -r root || exit; read -r _; ` +
	`"$0" ` + killCommandArgument + ` "$root" "$1" || kill -s KILL -- "-$root" "$root"`

// groupWatchdog is a process that outlives this one, whose end closes its input.
type groupWatchdog struct {
	process *exec.Cmd
	input   io.Writer
}

func startWatchdog(marker string) (*groupWatchdog, error) {
	executable, _ := os.Executable() // watchdogScript handles an empty path
	process := exec.Command("/bin/sh", "-c", watchdogScript, executable, marker)
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // a signal to this process's group must miss it
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &groupWatchdog{process: process, input: input}, process.Start()
}

func (w *groupWatchdog) stop() {
	_ = w.process.Process.Kill() // it fails only if the watchdog has exited
	_ = w.process.Wait()
}

// killOrphanedCommand exits the process if arguments are those that watchdogScript passes, and otherwise does nothing.
func killOrphanedCommand(arguments []string) {
	if len(arguments) != 3 || arguments[0] != killCommandArgument || !strings.HasPrefix(arguments[2], markerPrefix) {
		return
	}
	rootID, err := strconv.Atoi(arguments[1])
	if err != nil || rootID <= 1 {
		os.Exit(exitUsage)
	}
	tree := newProcessTree(rootID, arguments[2])
	tree.refreshMembers()
	tree.kill()
	os.Exit(0)
}

func hasControllingTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	_ = terminal.Close()
	return true
}
