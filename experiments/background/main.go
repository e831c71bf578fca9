// Command background measures the write latency of a running `peerlog dev` cluster, in the seconds with each kind
// of background work and in those with none. It works with any version of the nodes. run.sh starts the cluster.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/bench"
)

const commandGap = 6 * time.Second

var (
	directory      = flag.String("dir", "", "directory of the cluster")
	configPath     = flag.String("config", "", "client config file")
	peerlogPath    = flag.String("peerlog", "", "peerlog executable for -commands")
	commands       = flag.String("commands", "", "comma-separated commands to run under the load, such as verify")
	rate           = flag.Int("rate", 30_000, "writes per second")
	duration       = flag.Duration("duration", time.Minute, "length of the run")
	preloads       = flag.Bool("preload", false, "write every key first")
	keyCount       = flag.Int("keys", 1_000_000, "number of keys")
	isUniform      = flag.Bool("uniform", false, "pick keys uniformly")
	isPutsOnly     = flag.Bool("puts-only", false, "send only puts")
	incompressible = flag.Bool("incompressible", false, "use random values")
	prefix         = flag.String("prefix", "bench/", "prefix of the keys; a cluster's later runs each need a new one")
)

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	ctx := context.Background()
	config, err := client.LoadConfig(*configPath)
	requireNoError(err)
	cluster, err := client.New(config)
	requireNoError(err)
	generator, err := bench.NewGenerator(ctx, cluster, bench.Options{
		Prefix: *prefix, KeyCount: *keyCount, ValueBytes: 1024, Seed: uint64(time.Now().UnixNano()),
		Uniform: *isUniform, PutsOnly: *isPutsOnly, Incompressible: *incompressible,
	})
	requireNoError(err)
	if *preloads {
		requireNoError(generator.Preload(ctx))
		time.Sleep(commandGap)
	}
	start := time.Now()
	maintenance, commandsBySecond := make(chan map[int]bool), make(chan map[int]string)
	go func() { maintenance <- watchDataFiles(start) }()
	go func() { commandsBySecond <- runCommands(start) }()
	result, trace := generator.RunTraced(ctx, start, *rate, 0, *duration)
	printLatencies(trace, <-maintenance, <-commandsBySecond)
	fmt.Print("gaps:")
	for _, gap := range trace.AckGaps {
		fmt.Printf(" %.0f ms at %.2f s,", (gap.End-gap.Start).Seconds()*1000, gap.Start.Seconds())
	}
	fmt.Printf("\nall: %.0f writes/s, p99 %.1f ms, read p99 %.1f ms, longest gap %.0f ms, %d errors, %d violations\n",
		result.WritesPerSecond, result.P99Millis, result.ReadP99Millis, result.LongestGap,
		result.ErrorCount, result.ViolationCount)
}

// watchDataFiles returns the seconds in which any voter wrote or shrank a key file or a value file.
func watchDataFiles(start time.Time) map[int]bool {
	seconds := map[int]bool{}
	for ; time.Since(start) < *duration; time.Sleep(100 * time.Millisecond) {
		paths, err := filepath.Glob(filepath.Join(*directory, "voter-*/data/*/*/*.data"))
		requireNoError(err)
		for _, path := range paths {
			info, err := os.Stat(path)
			if err == nil && info.ModTime().After(start) {
				seconds[int(info.ModTime().Sub(start)/time.Second)] = true
			}
		}
	}
	return seconds
}

// runCommands returns the name of the command that ran in each second.
func runCommands(start time.Time) map[int]string {
	names := map[int]string{}
	for command := range strings.FieldsFuncSeq(*commands, func(r rune) bool { return r == ',' }) {
		time.Sleep(commandGap)
		arguments, begin := append(strings.Fields(command), "--config", *configPath), time.Since(start)
		output, err := exec.Command(*peerlogPath, arguments...).CombinedOutput()
		if err != nil {
			fmt.Printf("%s failed: %v\n%s", command, err, output)
		}
		end := time.Since(start)
		fmt.Printf("%s took %.1f s\n", arguments[0], (end - begin).Seconds())
		for second := begin / time.Second; second <= end/time.Second; second++ {
			names[int(second)] = arguments[0]
		}
	}
	return names
}

func printLatencies(trace *bench.Trace, maintenance map[int]bool, commands map[int]string) {
	const windowSeconds = 10
	byKind, secondCounts := map[string]bench.Histogram{}, map[string]int{}
	for second, latencies := range trace.WriteLatencies {
		kind := commands[second]
		switch {
		case kind != "":
		case maintenance[second]:
			kind = "maintenance"
		default:
			kind = "none"
		}
		if secondCounts[kind] == 0 {
			byKind[kind] = bench.NewHistogram()
		}
		secondCounts[kind]++
		byKind[kind].Merge(latencies.Histogram)
	}
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		fmt.Printf("%s: %d s, p50 %.1f ms, p99 %.1f ms\n",
			kind, secondCounts[kind], byKind[kind].GetMillis(50), byKind[kind].GetMillis(99))
	}
	fmt.Print("p99 of every 10 s:")
	for seconds := range slices.Chunk(trace.WriteLatencies, windowSeconds) {
		window := bench.NewHistogram()
		for _, latencies := range seconds {
			window.Merge(latencies.Histogram)
		}
		fmt.Printf(" %.0f", window.GetMillis(99))
	}
	fmt.Print("\np99 of every second:")
	for _, latencies := range trace.WriteLatencies {
		fmt.Printf(" %.0f", latencies.GetMillis(99))
	}
	fmt.Println()
}
