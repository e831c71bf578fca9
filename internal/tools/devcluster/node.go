package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// stopTimeout is the 10 s that a node may take to shut down, plus a margin.
const stopTimeout = 12 * time.Second

// Node is one node and its latest process.
type Node struct {
	membership.Member
	ConfigPath, DataDirectory, MarkerPath, LogPath string
	HTTPAddress, EtcdAddress                       string
	IsRelayOnly                                    bool
	// Host is nil if the cluster uses no proxy.
	Host *netproxy.Host

	cluster *Cluster
	process atomic.Pointer[process]

	initialAddresses []string
}

type process struct {
	*os.Process
	exited      chan struct{}
	exitError   error // valid once exited is closed
	isSignalled atomic.Bool
	isPaused    atomic.Bool
}

// Start starts a process for the node, which must not have a live one. Its output is appended to LogPath.
func (n *Node) Start() error { return n.StartExecutable(n.cluster.options.Executable) }

// getDefaultEnvironment divides the cores among a large fleet. Hundreds of Go
// schedulers that each assume the whole machine spend it on looking for work.
func (n *Node) getDefaultEnvironment() []string {
	const oversubscription, minCoreCount = 4, 2
	fleetSize := n.cluster.options.Followers + n.cluster.options.Leaves
	if !inventory.IsInFleet(&n.Member) || fleetSize <= oversubscription {
		return nil
	}
	return []string{fmt.Sprint("GOMAXPROCS=", max(minCoreCount, oversubscription*runtime.GOMAXPROCS(0)/fleetSize))}
}

// StartExecutable is Start with another executable, and with flags after `node --config FILE`.
func (n *Node) StartExecutable(executable string, flags ...string) error {
	if n.IsRunning() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, append([]string{"node", "--config", n.ConfigPath}, flags...)...)
	command.Env = slices.Concat(n.getDefaultEnvironment(), os.Environ(), n.cluster.options.Environment) // the last value wins
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := command.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", n.Name, err)
			return
		}
		current := &process{Process: command.Process, exited: make(chan struct{})}
		n.process.Store(current)
		started <- nil
		current.exitError = command.Wait()
		close(current.exited)
	}()
	return <-started
}

// PID returns the ID of the latest process, or 0 if there was none.
func (n *Node) PID() int {
	if current := n.process.Load(); current != nil {
		return current.Pid
	}
	return 0
}

// Exited returns a channel that is closed once the latest process has exited.
func (n *Node) Exited() <-chan struct{} {
	if current := n.process.Load(); current != nil {
		return current.exited
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// IsRunning reports whether the node has a live process, paused or not.
func (n *Node) IsRunning() bool {
	select {
	case <-n.Exited():
		return false
	default:
		return true
	}
}

// CheckNotCrashed returns an error with the end of the log if the latest process
// has exited without Kill or Stop having been called.
func (n *Node) CheckNotCrashed() error {
	current := n.process.Load()
	if current == nil {
		return nil
	}
	select {
	case <-current.exited:
		if !current.isSignalled.Load() {
			return n.newExitError(current)
		}
	default:
	}
	return nil
}

// hasExitedForGood reports whether the latest process has exited because the node was removed or has diverged.
func (n *Node) hasExitedForGood() bool {
	const finalExitCode = 7
	if n.CheckNotCrashed() == nil {
		return false
	}
	exit, isExit := errors.AsType[*exec.ExitError](n.process.Load().exitError)
	return isExit && exit.ExitCode() == finalExitCode
}

// AllowExit makes CheckNotCrashed accept that the latest process exits by itself, as a removed voter does.
func (n *Node) AllowExit() {
	if current := n.process.Load(); current != nil {
		current.isSignalled.Store(true)
	}
}

func (n *Node) newExitError(exited *process) error {
	return fmt.Errorf("%s exited (%v); %s ends with:\n%s", n.Name, exited.exitError, n.LogPath, n.ReadLogTail()) //nolint:errorlint // exitError may be nil
}

// ReadLogTail returns the last lines of the node's log, or the start of its last panic.
func (n *Node) ReadLogTail() string {
	const lineCount = 15
	content, _ := os.ReadFile(n.LogPath)
	text := strings.TrimSpace(string(content))
	if index := max(strings.LastIndex(text, "\npanic: "), strings.LastIndex(text, "\nfatal error: ")); index >= 0 {
		lines := strings.Split(text[index+1:], "\n")
		return strings.Join(lines[:min(len(lines), lineCount)], "\n")
	}
	lines := strings.Split(text, "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// Signal sends a signal to the node's process.
func (n *Node) Signal(signal os.Signal) error {
	current := n.process.Load()
	if current == nil || signal == nil {
		return fmt.Errorf("signal %s: it has no process, or this system has no such signal", n.Name)
	}
	if err := current.Signal(signal); err != nil {
		return fmt.Errorf("signal %s: %w", n.Name, err)
	}
	if signal == pauseSignal || signal == resumeSignal {
		current.isPaused.Store(signal == pauseSignal)
	}
	return nil
}

// IsPaused reports whether Pause has stopped the node's live process.
func (n *Node) IsPaused() bool { return n.IsRunning() && n.process.Load().isPaused.Load() }

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.Signal(pauseSignal) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.Signal(resumeSignal) }

// Kill sends SIGKILL and waits for the exit. It does nothing if the node is not running.
func (n *Node) Kill() {
	if current := n.process.Load(); n.IsRunning() {
		current.isSignalled.Store(true)
		_ = current.Kill()
		<-current.exited
	}
}

// Stop sends SIGTERM and waits for the exit. It fails if the exit code is not 0
// or the node had to be killed. It does nothing if the node is not running.
func (n *Node) Stop() error {
	if !n.IsRunning() {
		return nil
	}
	current := n.process.Load()
	current.isSignalled.Store(true)
	if err := current.Signal(syscall.SIGTERM); err != nil { // Windows has no SIGTERM
		n.Kill()
		return nil
	}
	_ = n.Resume()
	select {
	case <-current.exited:
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("%s was killed because it did not exit within %v of SIGTERM", n.Name, stopTimeout)
	}
	if current.exitError != nil {
		return n.newExitError(current)
	}
	return nil
}

// Restart kills the node if it is running and starts it again. It does not wait for readiness.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// UpdateConfig edits the node's config file.
func (n *Node) UpdateConfig(update func(*node.Config)) error { return updateFile(n.ConfigPath, update) }

// AnnounceAddress lets the node see its host's current address: it rewrites
// advertise_addresses and sends SIGHUP if the node is running.
func (n *Node) AnnounceAddress() error {
	if n.Host == nil {
		return errors.New("an address change needs Options.UseProxy")
	}
	err := n.UpdateConfig(func(config *node.Config) {
		if config.ListenAddress != "" {
			config.AdvertiseAddresses = []string{n.Host.Address()}
		}
	})
	if err != nil || !n.IsRunning() {
		return err
	}
	return n.Signal(syscall.SIGHUP)
}
