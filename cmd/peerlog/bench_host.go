package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/sitebench"
)

func newBenchHostCommand() *cobra.Command {
	var options sitebench.Options
	var inventoryPath, planPath, hostName string
	var divisor int
	command := &cobra.Command{
		Use:   "host",
		Short: "Run one machine's part of a benchmark that spans machines",
		Long: `Run one machine's part of a benchmark that spans machines.

Run it on every host of the inventory, with the same plan and seed. It starts the host's
nodes and load generators, causes the plan's churn and faults, and writes one record for
each phase. It rewrites config files, and a plan can delete a node's data: use a cluster
made for the purpose. See docs/inventory.md.`,
		Example: "  peerlog bench host --inventory inventory.toml --plan plan.toml --dir cluster --host a1 --seed 7 --output records",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Inventory, err = inventory.Load(inventoryPath); err != nil {
				return err
			}
			if options.Host = options.Inventory.FindHost(hostName); options.Host == nil {
				return newUsageError("%s has no host named %q", inventoryPath, hostName)
			}
			if options.Plan, err = sitebench.LoadPlan(planPath, options.Inventory, divisor); err != nil {
				return err
			}
			if options.Executable == "" {
				if options.Executable, err = os.Executable(); err != nil {
					return err
				}
			}
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			options.CompareReplicas = func(ctx context.Context, clientConfigPath string) error {
				arguments := []string{"verify", "--config", clientConfigPath, "--retry-timeout", options.Plan.SettleTimeout.String()}
				arguments = append(arguments, "--exclude", inventory.TruckNamePrefix+"*") // they serve no request
				if code := runCommand(ctx, arguments, command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()); code != 0 {
					return fmt.Errorf("peerlog verify exited with code %d", code)
				}
				return nil
			}
			if options.Host.Trucks == 0 { // the stacks of trucks count as live memory
				debug.SetGCPercent(benchGCPercent)
			}
			return sitebench.RunHost(command.Context(), options)
		},
	}
	set := command.Flags()
	set.StringVar(&inventoryPath, "inventory", "", "inventory `FILE`")
	set.StringVar(&planPath, "plan", "", "plan `FILE`")
	set.StringVar(&options.ClusterDirectory, "dir", "", "the `DIR` that init wrote for the inventory")
	set.StringVar(&hostName, "host", "", "this machine's `NAME` in the inventory")
	set.Uint64Var(&options.Seed, "seed", 0, "seed of the load and the churn: the same on all hosts, and new for each run")
	set.StringVar(&options.OutputDirectory, "output", "", "`DIR` for the records")
	set.StringVar(&options.Executable, "executable", "", "run the nodes from `FILE`, whose init wrote --dir")
	set.IntVar(&divisor, "divide-by", 1, "divide the plan's write rates and link rates by `N`")
	for _, name := range []string{"inventory", "plan", "dir", "host", "seed", "output"} {
		_ = command.MarkFlagRequired(name) // fails only for an unknown name
	}
	return command
}
