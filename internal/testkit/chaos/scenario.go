package chaos

import (
	"context"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Scenario is one named fault test.
type Scenario struct {
	Name        string
	Description string
	// Duration is the default time budget of Run.Rounds.
	Duration time.Duration
	Run      func(*Run)
}

var scenarios = map[string]Scenario{}

func register(scenario Scenario) {
	if _, exists := scenarios[scenario.Name]; exists {
		panic("chaos: two scenarios are named " + scenario.Name)
	}
	scenarios[scenario.Name] = scenario
}

// ListScenarios returns every scenario, sorted by name.
func ListScenarios() []Scenario {
	return slices.SortedFunc(maps.Values(scenarios), func(a, b Scenario) int { return strings.Compare(a.Name, b.Name) })
}

// FindScenario returns the scenario with name.
func FindScenario(name string) (Scenario, error) {
	scenario, exists := scenarios[name]
	if !exists {
		return scenario, fmt.Errorf("unknown scenario %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
	}
	return scenario, nil
}

// Size scales a scenario to a machine. Time limits are the same at every size.
type Size struct {
	Name     string
	MinCores int
	// WriteRate is the writes per second for a cluster of about a dozen nodes.
	WriteRate int
	// The fleet is the largest set of read-only nodes, with the rate that one machine can feed to it.
	FleetFollowers, FleetLeaves, FleetWriteRate int
}

var sizes = []Size{
	{Name: "large", MinCores: 24, WriteRate: 30_000, FleetFollowers: 40, FleetLeaves: 200, FleetWriteRate: 2000},
	{Name: "medium", MinCores: 8, WriteRate: 5000, FleetFollowers: 10, FleetLeaves: 50, FleetWriteRate: 500},
	{Name: "small", MinCores: 1, WriteRate: 500, FleetFollowers: 3, FleetLeaves: 12, FleetWriteRate: 100},
}

// FindSize returns the size with name, or for "auto" the largest that suits this machine.
func FindSize(name string) (Size, error) {
	for _, size := range sizes {
		if size.Name == name || name == "auto" && runtime.GOMAXPROCS(0) >= size.MinCores {
			return size, nil
		}
	}
	return Size{}, fmt.Errorf("unknown size %q, expected auto, small, medium or large", name)
}

// Options configures one execution of a scenario.
type Options struct {
	// Seed fixes the faults and the workload, but not the scheduling of processes.
	Seed uint64
	// Duration replaces the scenario's default time budget if it is positive.
	Duration time.Duration
	Size     Size
	// Directory is the parent of the run's files; empty is the temporary directory.
	// The data is deleted afterwards. The logs are kept if the run fails.
	Directory string
	// Executable is run as `EXECUTABLE node --config FILE` and must call RunNode.
	// The default is this program.
	Executable string
	// Peerlog is the executable for operator commands. By default it is built with `go build`.
	Peerlog string
	// FirstReleasePeerlog, ReleasedPeerlog and Version3Peerlog are the executables of versions 1, 2 and 3.
	// By default they are built from the repository.
	FirstReleasePeerlog, ReleasedPeerlog, Version3Peerlog string
	// Progress receives one line for each step.
	Progress io.Writer
}

// Execute runs the scenario. A failure to carry it out is reported as a violation.
func (s Scenario) Execute(ctx context.Context, options Options) Report {
	if options.Duration <= 0 {
		options.Duration = s.Duration
	}
	run := newRun(ctx, s.Name, options)
	if run.attempt(run.prepareHost) {
		run.attempt(func() { s.Run(run) })
		run.attempt(run.verifyCluster)
	}
	report := run.finish()
	if run.externalClient != nil {
		report.setTotals(run.Recorder.GetTotals())
	}
	return report
}
