package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
)

const (
	benchCleanupTimeout = 30 * time.Second
	// benchGCPercent keeps the generator's own collections out of the measured tail.
	benchGCPercent = 400
)

type benchFlags struct {
	bench.Options
	configPath                  string
	rate                        int
	duration                    time.Duration
	warmUp                      time.Duration
	isJSON, preloads, keepsKeys bool
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load a cluster at a fixed rate, measure the latency and check every answer",
		Long: `Load a cluster at a fixed rate, measure the latency and check every answer.

The load is open loop: latency counts from each operation's scheduled time. It is
70% puts, 25% compare-and-swap and 5% lock operations on Zipf keys, plus one
linearizable read per five writes. It uses keys of its own and deletes them afterwards.`,
		Example: "  peerlog bench --config client.toml --rate 30000 --duration 60s\n  peerlog bench --config client.toml --rate 0 --puts-only --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if flags.rate < 0 || flags.duration <= 0 {
				return newUsageError("--rate must not be negative and --duration must be positive; they are %d and %s", flags.rate, flags.duration)
			}
			flags.Seed = cmp.Or(flags.Seed, uint64(rand.Uint32()))
			debug.SetGCPercent(benchGCPercent)
			return runBench(command.Context(), &flags, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	set := command.Flags()
	set.StringVar(&flags.configPath, "config", "", "client config `FILE` (default $PEERLOG_CONFIG)")
	set.IntVar(&flags.rate, "rate", 30_000, "writes per second; 0 finds the maximum with p99 at most 100 ms")
	set.DurationVar(&flags.duration, "duration", 10*time.Second, "length of the measured run")
	set.DurationVar(&flags.warmUp, "warm-up", 0, "time at the same rate before the measured run, without --rate 0")
	set.DurationVar(&flags.WriteTimeout, "write-timeout", 0,
		"deadline of each write; without one, an overload queues writes instead of refusing them")
	set.BoolVar(&flags.isJSON, "json", false, "print the result as one line of JSON")
	set.StringVar(&flags.Prefix, "prefix", "bench/", "keys start with PREFIX, a number from 1 to 240 and a slash")
	set.IntVar(&flags.KeyCount, "keys", 1_000_000, "number of keys")
	set.IntVar(&flags.ValueBytes, "value-bytes", 1024, "size of each value")
	set.BoolVar(&flags.Incompressible, "incompressible", false, "use random values instead of JSON-like ones")
	set.BoolVar(&flags.PutsOnly, "puts-only", false, "send only puts")
	set.BoolVar(&flags.Uniform, "uniform", false, "pick keys uniformly instead of by Zipf")
	set.BoolVar(&flags.preloads, "preload", false, "write every key once before the run")
	set.BoolVar(&flags.keepsKeys, "keep-keys", false, "do not delete the keys afterwards")
	set.Uint64Var(&flags.Seed, "seed", 0, "seed of the load (default random)")
	command.AddCommand(newBenchHostCommand(), newBenchReportCommand())
	return command
}

func runBench(ctx context.Context, flags *benchFlags, output, progress io.Writer) (err error) {
	config, err := loadClientConfig(flags.configPath)
	if err != nil {
		return err
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	generator, err := bench.NewGenerator(ctx, cluster, flags.Options)
	if err != nil {
		return err
	}
	defer func() {
		cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), benchCleanupTimeout)
		defer cancel()
		err = errors.Join(err, generator.Close(cleanupCtx, !flags.keepsKeys))
	}()
	if flags.preloads {
		start := time.Now()
		if err := generator.Preload(ctx); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
		fmt.Fprintf(progress, "preloaded %d keys in %.1f s\n", flags.KeyCount, time.Since(start).Seconds())
	}
	var result bench.Result
	if flags.rate == 0 {
		result = generator.FindMaximum(ctx, flags.duration, func(probe bench.Result) { printBenchResult(progress, &probe) })
	} else {
		var warmUp bench.Result
		if flags.warmUp > 0 {
			warmUp = generator.Run(ctx, flags.rate, flags.warmUp)
		}
		result = generator.Run(ctx, flags.rate, flags.duration)
		result.ViolationCount += warmUp.ViolationCount
	}
	if ctx.Err() != nil { // the rate would be averaged over time that did not run
		return fmt.Errorf("the run has no result: %w", ctx.Err())
	}
	_, verifyErr := generator.Verify(ctx, "the cluster", cluster, membership.AllPrefixes)
	generator.UpdateViolations(&result)
	if flags.isJSON {
		err = json.NewEncoder(output).Encode(result)
	} else {
		printBenchResult(output, &result)
	}
	return errors.Join(err, verifyErr, result.CheckAnswers())
}

func printBenchResult(output io.Writer, result *bench.Result) {
	fmt.Fprintf(output, "offered %d/s: %.0f writes/s, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms (floor %.1f ms), longest gap %.0f ms, %d errors, %d violations\n",
		result.OfferedRate, result.WritesPerSecond, result.P50Millis, result.P99Millis, result.P999Millis, result.FloorMillis,
		result.LongestGap, result.ErrorCount, result.ViolationCount)
}
