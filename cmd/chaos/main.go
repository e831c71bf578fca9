// Command chaos runs fault scenarios against real peerlog processes and checks the recorded history.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

const (
	exitViolation = 1
	exitUsage     = 2
	exitHostStall = 3
)

// gcPercent trades memory for fewer collections, which delay the proxy and the clients.
const gcPercent = 400

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func runCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) (exitCode int) {
	var scenarioNames []string
	var size sizeFlags
	var external inventoryFlags
	var isList, allowsHostStalls bool
	options := chaos.Options{Progress: stderr}
	root := &cobra.Command{
		Use:   "chaos (--scenario NAME | --inventory FILE --cluster-dir DIR) [--seed N]",
		Short: "Run fault scenarios against real peerlog processes and check the recorded history",
		Long: `Run fault scenarios against real peerlog processes and check the recorded history.

Each scenario ends with one line of JSON. Exit codes: 0 every promise and limit held,
1 a violation, 2 usage, 3 only time limits were missed, during measured stalls of the host.`,
		Args: cobra.NoArgs, SilenceUsage: true, SilenceErrors: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			if isList {
				return printScenarios(stdout)
			}
			scenarios, err := findScenarios(scenarioNames, external)
			if err != nil {
				return err
			}
			if options.Size, err = size.getSize(command); err != nil {
				return err
			}
			if options.Duration < 0 {
				return fmt.Errorf("--duration is %v, which is negative", options.Duration)
			}
			if exitCode = runScenarios(ctx, scenarios, options, stdout); exitCode == exitHostStall && allowsHostStalls {
				exitCode = 0
			}
			return nil
		},
	}
	flags := root.Flags()
	flags.BoolVar(&isList, "list", false, "list the scenarios")
	flags.StringSliceVar(&scenarioNames, "scenario", nil, `scenarios to run, separated by commas, or "all"`)
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the faults and the workload")
	flags.DurationVar(&options.Duration, "duration", 0, "how long to keep injecting faults; every kind of fault runs at least once (default: set by the scenario)")
	flags.StringVar(&options.Directory, "dir", "", "existing directory for the run's files (default: the temporary directory)")
	flags.StringVar(&options.Peerlog, "peerlog", findSiblingPeerlog(), "peerlog executable for operator commands; if empty, it is built from the module in the current directory")
	flags.StringVar(&options.ReleasedPeerlog, "released-peerlog", "",
		"peerlog executable of version 2; if empty, it is built from the repository")
	flags.StringVar(&options.Version3Peerlog, "version-3-peerlog", "",
		"peerlog executable of version 3; if empty, it is built from the repository")
	flags.StringVar(&options.FirstReleasePeerlog, "first-release-peerlog", "",
		"peerlog executable of the first release; if empty, it is built from the repository")
	flags.BoolVar(&allowsHostStalls, "allow-host-stalls", false, "exit with 0 instead of 3")
	size.addTo(root)
	external.addTo(root)
	root.MarkFlagsMutuallyExclusive("scenario", "inventory")
	root.AddCommand(newInitCommand(&exitCode), newNodeCommand(&exitCode), newSettleCommand(&exitCode))
	root.AddCommand(newHeavyUserCommand())
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "chaos:", err)
		if exitCode == 0 {
			exitCode = exitUsage
		}
	}
	return exitCode
}

func newNodeCommand(exitCode *int) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use: "node --config FILE", Short: "Run one node of a scenario's cluster", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := chaos.RunNode(command.Context(), configPath)
			if err != nil {
				*exitCode = exitViolation
			}
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's config file")
	return command
}

func newHeavyUserCommand() *cobra.Command {
	return &cobra.Command{
		Use: chaos.HeavyUserCommand, Short: "Run one case of the scenario heavy-use", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(gcPercent)
			return chaos.RunHeavyUser(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func printScenarios(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, scenario := range chaos.ListScenarios() {
		fmt.Fprintf(table, "%s\t%s\n", scenario.Name, scenario.Description)
	}
	return table.Flush()
}

func findScenarios(names []string, external inventoryFlags) (scenarios []chaos.Scenario, err error) {
	if external.path != "" {
		cluster, err := chaos.LoadExternalCluster(external.path, external.clusterDirectory)
		if err != nil {
			return nil, err
		}
		return []chaos.Scenario{cluster.NewScenario()}, nil
	}
	if len(names) == 0 {
		return nil, errors.New("expected --scenario NAME, --inventory FILE or --list")
	}
	if len(names) == 1 && names[0] == "all" {
		return chaos.ListScenarios(), nil
	}
	for _, name := range names {
		scenario, err := chaos.FindScenario(name)
		if err != nil {
			return nil, err
		}
		scenarios = append(scenarios, scenario)
	}
	return scenarios, nil
}

func runScenarios(ctx context.Context, scenarios []chaos.Scenario, options chaos.Options, output io.Writer) (exitCode int) {
	debug.SetGCPercent(gcPercent)
	var summary strings.Builder
	for _, scenario := range scenarios {
		report := scenario.Execute(ctx, options)
		for _, measurement := range report.Measurements {
			fmt.Fprintln(options.Progress, " ", measurement)
		}
		for _, message := range report.Messages {
			fmt.Fprintln(options.Progress, " ", message)
			fmt.Fprintf(&summary, "  %s: %s\n", scenario.Name, message)
		}
		err := json.NewEncoder(output).Encode(report)
		switch {
		case err != nil || ctx.Err() != nil:
			return exitViolation
		case report.Violations > 0:
			exitCode = exitViolation
		case report.StalledMisses > 0 && exitCode == 0:
			exitCode = exitHostStall
		}
		debug.FreeOSMemory()
	}
	if len(scenarios) > 1 && summary.Len() > 0 {
		fmt.Fprintf(options.Progress, "messages of all %d scenarios:\n%s", len(scenarios), &summary)
	}
	return exitCode
}

// findSiblingPeerlog returns the peerlog in the directory of this executable, as after
// `go install ./cmd/...`, or "" if there is none.
func findSiblingPeerlog() string {
	self, err := os.Executable()
	if err != nil {
		return ""
	}
	path, _ := exec.LookPath(filepath.Join(filepath.Dir(self), "peerlog"))
	return path
}
