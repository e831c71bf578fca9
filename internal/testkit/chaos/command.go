package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// The documented exit codes of peerlog.
const (
	exitFailure        = 1
	exitMismatch       = 3
	exitNotApplied     = 4
	exitUnknownOutcome = 5
)

// commandResult is the outcome of one peerlog command.
type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func (c commandResult) String() string {
	return fmt.Sprintf("exit code %d, stdout %q, stderr %q", c.exitCode, c.stdout, c.stderr)
}

// BuildPeerlog provides the executable for RunCommand. Call it before StartCluster,
// so that the compiler does not compete with the nodes.
func (r *Run) BuildPeerlog() {
	if r.options.Peerlog != "" {
		return
	}
	r.options.Peerlog = filepath.Join(r.directory, "peerlog")
	r.CloseAtEnd(func() { _ = os.Remove(r.options.Peerlog) })
	build := exec.CommandContext(r.Context, "go", "build", "-o", r.options.Peerlog, "github.com/delvane/peerlog/cmd/peerlog")
	if output, err := build.CombinedOutput(); err != nil {
		r.Must(fmt.Errorf("build peerlog (run within the module, or pass --peerlog): %w: %s", err, output))
	}
}

// RunCommand runs peerlog as the admin client of the first site, and aborts unless it exits with expectedExitCode.
func (r *Run) RunCommand(expectedExitCode int, arguments ...string) commandResult {
	result := r.tryCommand(arguments...)
	if result.exitCode != expectedExitCode {
		r.Must(fmt.Errorf("peerlog %s: %v; expected exit code %d", strings.Join(arguments, " "), result, expectedExitCode))
	}
	return result
}

func (r *Run) tryCommand(arguments ...string) commandResult {
	return r.tryExecutable(r.options.Peerlog, arguments...)
}

func (r *Run) tryExecutable(executable string, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	ctx, cancel := context.WithTimeout(r.Context, recoveryTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "PEERLOG_CONFIG="+r.Cluster.GetClientConfigPath(devcluster.Sites[0]))
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		r.Must(err)
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// runJSONCommand is RunCommand with --json, and decodes the output into result.
func (r *Run) runJSONCommand(expectedExitCode int, result any, arguments ...string) {
	r.Must(json.Unmarshal([]byte(r.RunCommand(expectedExitCode, append(arguments, "--json")...).stdout), result))
}

// newNodeClient returns a client whose reads and watches use only n.
func (r *Run) newNodeClient(n *Node) *client.Client {
	created, _ := r.NewClient("reader-of-"+n.Name, n.Site, func(config *client.Config) { config.Node, config.NodeOnly = n.Name, true })
	return created
}
