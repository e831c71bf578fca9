package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// HeavyUserCommand is the argument with which this program must call RunHeavyUser.
const HeavyUserCommand = "heavy-user"

// heavyTask is one case at one size. It runs in a process of its own, because its goroutines and collections would
// delay the light user and the network proxy. The scenario sends it twice on standard input, first to prepare it and
// then to run it, and the process answers each with a heavyResult.
type heavyTask struct {
	CaseName string
	Size     int
	// Prefix is for the keys of this case and size.
	Prefix                             string
	ClientConfigPath                   string
	LeaderEtcdAddress, LeafEtcdAddress string
	LeafName                           string
}

type heavyResult struct {
	Violations []history.Violation
	Counts     heavyCounts
}

// heavyProcess is the scenario's end of a heavyTask.
type heavyProcess struct {
	run     *Run
	task    heavyTask
	command *exec.Cmd
	input   io.WriteCloser
	results *json.Decoder
}

// writeHeavyClientConfig returns the path of the config of an admin client on a host of its own.
func (r *Run) writeHeavyClientConfig() string {
	config, _ := r.newClientConfig("heavy-user", devcluster.Sites[0])
	content, err := toml.Marshal(config)
	r.Must(err)
	path := filepath.Join(r.directory, "heavy-user.toml")
	r.Must(os.WriteFile(path, content, 0o600))
	return path
}

func (r *Run) startHeavyProcess(task heavyTask) *heavyProcess {
	executable, err := os.Executable()
	r.Must(err)
	command := exec.CommandContext(r.taskContext, executable, HeavyUserCommand)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	r.Must(err)
	output, err := command.StdoutPipe()
	r.Must(err)
	r.Must(command.Start())
	return &heavyProcess{run: r, task: task, command: command, input: input, results: json.NewDecoder(output)}
}

// runNextStep prepares the task at the first call, and runs it at the second.
func (p *heavyProcess) runNextStep() heavyCounts {
	p.run.Must(json.NewEncoder(p.input).Encode(p.task))
	var result heavyResult
	if err := p.results.Decode(&result); err != nil {
		p.run.Must(fmt.Errorf("read the result of heavy case %s: %w", p.task.CaseName, errors.Join(err, p.command.Wait())))
	}
	for _, violation := range result.Violations {
		p.run.Failf(violation.Check, "%s of size %d: %s", p.task.CaseName, p.task.Size, violation.Message)
	}
	return result.Counts
}

func (p *heavyProcess) stop() {
	p.run.Must(p.input.Close())
	p.run.Must(p.command.Wait())
}

// RunHeavyUser is the process of one heavyTask.
func RunHeavyUser(ctx context.Context, input io.Reader, output io.Writer) error {
	tasks, results := json.NewDecoder(input), json.NewEncoder(output)
	r := newRun(ctx, HeavyUserCommand, Options{Progress: io.Discard})
	defer r.runClosers()
	user := &heavyUser{Run: r}
	for _, step := range []func(){user.prepareCase, user.runCase} {
		if err := tasks.Decode(&user.task); err != nil {
			return fmt.Errorf("read the heavy task: %w", err)
		}
		isComplete := r.attempt(step)
		if err := results.Encode(heavyResult{Violations: r.violations, Counts: user.counts}); err != nil {
			return err
		}
		if !isComplete {
			return fmt.Errorf("heavy case %s aborted", user.task.CaseName)
		}
		r.violations = nil
	}
	_, err := io.Copy(io.Discard, input) // closing the clients is not part of the measurement
	return err
}

func findHeavyCase(name string) (heavyCase, error) {
	index := slices.IndexFunc(heavyCases, func(candidate heavyCase) bool { return candidate.name == name })
	if index < 0 {
		return heavyCase{}, fmt.Errorf("unknown heavy case %q", name)
	}
	return heavyCases[index], nil
}
