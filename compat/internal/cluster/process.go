// Package cluster starts peerlog and etcd clusters as real processes on loopback.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 15 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Executables holds the paths of the built programs.
type Executables struct {
	Peerlog, Etcd, Etcdctl string
}

// BuildExecutables builds peerlog into outputDirectory, and etcd and etcdctl
// into the build cache. The working directory must be inside the repository.
func BuildExecutables(outputDirectory string) (Executables, error) {
	executables := Executables{Peerlog: filepath.Join(outputDirectory, "peerlog")}
	root, err := runGo("list", "-m", "-f", "{{.Dir}}", "github.com/delvane/peerlog")
	if err != nil {
		return executables, err
	}
	// Built in its own module, so with the product's dependency versions.
	if _, err = runGo("build", "-C", root, "-o", executables.Peerlog, "./cmd/peerlog"); err != nil {
		return executables, err
	}
	if executables.Etcd, err = runGo("tool", "-C", filepath.Join(root, "compat"), "-n", "go.etcd.io/etcd/server/v3"); err != nil {
		return executables, err
	}
	executables.Etcdctl, err = runGo("tool", "-C", filepath.Join(root, "compat"), "-n", "go.etcd.io/etcd/etcdctl/v3")
	return executables, err
}

func runGo(arguments ...string) (string, error) {
	command := exec.Command("go", arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w", strings.Join(arguments, " "), err)
	}
	return strings.TrimSpace(string(output)), nil
}

// process is a child whose output goes to a file.
type process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(logPath string, environment []string, executable string, arguments ...string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{command: exec.Command(executable, arguments...), logPath: logPath, exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.Env = logFile, logFile, append(os.Environ(), environment...)
	p.command.SysProcAttr = newProcessAttributes()
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.exited)
		_ = p.command.Wait() // tests kill processes; an early exit shows in waitUntil
	}()
	return p, nil
}

// stop sends SIGTERM, then SIGKILL after stopTimeout, and waits for the exit.
func (p *process) stop() {
	_ = p.command.Process.Signal(syscall.SIGTERM) // fails only if the process has exited
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.kill()
	}
}

func (p *process) kill() {
	_ = p.command.Process.Kill()
	<-p.exited
}

// waitUntil polls check until it succeeds, the process exits or startTimeout passes.
func (p *process) waitUntil(check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
			continue
		case <-p.exited:
		case <-ctx.Done():
		}
		output, readErr := os.ReadFile(p.logPath)
		return fmt.Errorf("%s is not ready: %w\n%s", p.command, errors.Join(err, readErr), output)
	}
}
