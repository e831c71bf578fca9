// Command peerbench runs peerlog, etcd and Dragonboat alternately with the same
// load of 1 KB puts, each on a fresh cluster on this machine. It reports each
// system's latency at a fixed rate, and its maximum rate with a p99 of at most 100 ms.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const (
	allSystems           = "peerlog,dragonboat,dragonboat-snappy,etcd,etcd-batched"
	maxP99Millis         = 100
	minWindow, maxWindow = 512, 32768
)

var (
	voterCount       = flag.Int("voters", 7, "voters in each cluster")
	fixedRate        = flag.Int("rate", 30000, "puts per second of the open-loop step")
	isIncompressible = flag.Bool("incompressible", false, "use random values instead of JSON-like ones")
	duration         = flag.Duration("duration", 4*time.Second, "measured time of each step, after a warm-up of a quarter of it")
	holdDuration     = flag.Duration("hold", 0, "if positive, the maximum is measured again for this long")
	roundCount       = flag.Int("rounds", 3, "runs of each system")
	peerCoreCount    = flag.Int("peer-cores", 8, "GOMAXPROCS of each etcd and Dragonboat process")
	systemNames      = flag.String("systems", allSystems, "systems to run")
)

var systems = map[string]func(context.Context, trial) error{
	"peerlog":           runPeerlog,
	"dragonboat":        func(ctx context.Context, t trial) error { return runDragonboat(ctx, t, false) },
	"dragonboat-snappy": func(ctx context.Context, t trial) error { return runDragonboat(ctx, t, true) },
	"etcd":              func(ctx context.Context, t trial) error { return runEtcd(ctx, t, 1) },
	"etcd-batched":      func(ctx context.Context, t trial) error { return runEtcd(ctx, t, etcdBatchSize) },
}

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "peerbench:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	if encodedConfig := os.Getenv(replicaVariable); encodedConfig != "" {
		return runReplica(encodedConfig)
	}
	flag.Parse()
	debug.SetGCPercent(800) // the load generator must not be the limit
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return runRounds(ctx, os.Stdout)
}

func runRounds(ctx context.Context, output io.Writer) error {
	if min(*voterCount, *roundCount, *peerCoreCount) < 1 || *duration <= 0 || *fixedRate < etcdSessionCount {
		return fmt.Errorf("-voters, -rounds, -peer-cores and -duration must be positive, and -rate at least %d", etcdSessionCount)
	}
	var summaries []*summary
	for name := range strings.SplitSeq(*systemNames, ",") {
		if systems[name] == nil {
			return fmt.Errorf("unknown system %q, expected any of %s", name, allSystems)
		}
		summaries = append(summaries, &summary{system: name})
	}
	directory, err := os.MkdirTemp("", "peerbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executables, err := cluster.BuildExecutables(directory)
	if err != nil {
		return err
	}
	for range *roundCount {
		for _, results := range summaries {
			t := trial{summary: results, executables: executables, output: output}
			if t.directory, err = os.MkdirTemp(directory, results.system); err != nil {
				return err
			}
			if err := errors.Join(systems[results.system](ctx, t), os.RemoveAll(t.directory)); err != nil {
				return fmt.Errorf("%s: %w", results.system, err)
			}
			syscall.Sync() // the next system must not wait for this one's deletions
		}
	}
	return printSummaries(output, summaries)
}

func (r result) isAcceptable() bool { return r.ErrorCount == 0 && r.P99Millis <= maxP99Millis }

// trial is one run of one system.
type trial struct {
	*summary
	executables cluster.Executables
	directory   string
	output      io.Writer
}

// measure runs the fixed rate, and then doubles the window of a closed loop until
// two windows in a row have an error or a p99 above maxP99Millis. With -hold, the best
// window runs again, and the trial has a maximum only if that run is acceptable too.
func (t trial) measure(leaderPID int, serverPIDs []int, run func(step) (result, error)) error {
	runAndPrint := func(rate, window int, measuredTime time.Duration) (result, error) {
		r, err := run(step{
			Rate: rate, Window: window, WarmUp: *duration / 4, Duration: measuredTime,
			IsIncompressible: *isIncompressible, LeaderPID: leaderPID, ServerPIDs: serverPIDs,
		})
		if err == nil {
			fmt.Fprintf(t.output, "%s, rate %d, window %d: %.0f puts/s, p50 %.1f ms, p99 %.1f ms, CPU %.1f / %.1f us, %d errors\n",
				t.system, rate, window, r.Rate, r.P50Millis, r.P99Millis, r.LeaderCPUMicros, r.ServerCPUMicros, r.ErrorCount)
		}
		return r, err
	}
	fixed, err := runAndPrint(*fixedRate, maxWindow/8, *duration)
	if err != nil {
		return err
	}
	t.fixed = append(t.fixed, fixed)
	var best result
	bestWindow := 0
	for window, missCount := minWindow, 0; window <= maxWindow && missCount < 2; window *= 2 {
		measured, err := runAndPrint(0, window, *duration)
		if err != nil {
			return err
		}
		if !measured.isAcceptable() {
			missCount++
		} else if missCount = 0; measured.Rate > best.Rate {
			best, bestWindow = measured, window
		}
	}
	if *holdDuration > 0 && bestWindow > 0 {
		best, err = runAndPrint(0, bestWindow, *holdDuration)
		if err != nil || !best.isAcceptable() {
			return err
		}
	}
	if best.Rate > 0 {
		t.maximum = append(t.maximum, best)
	}
	return nil
}
