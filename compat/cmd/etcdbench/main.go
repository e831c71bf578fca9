// Command etcdbench drives etcd and peerlog alternately with the same load, each
// on a fresh cluster, checks the answers and prints one row per run. It loads
// peerlog through clientv3 and then through the native client.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/compat/internal/cluster"
	"github.com/delvane/peerlog/internal/tools/bench"
)

var (
	voterCount       = flag.Int("voters", 7, "voters in each cluster")
	workerCount      = flag.Int("workers", 1000, "concurrent requests")
	connectionCount  = flag.Int("connections", 14, "clients of each API")
	target           = flag.String("target", "leader", "where the gRPC connections go: leader, or all for every voter")
	keyCount         = flag.Int("keys", 100_000, "keys, all written before the first workload")
	valueBytes       = flag.Int("value-bytes", 1024, "size of each value")
	isIncompressible = flag.Bool("incompressible", false, "use random values instead of JSON-like ones")
	watcherCount     = flag.Int("watchers", 0, "watchers of one key each, open during every workload")
	leaseCount       = flag.Int("leases", 1000, "leases granted before the first workload; renew picks among them")
	duration         = flag.Duration("duration", 5*time.Second, "measured time of each workload")
	warmUp           = flag.Duration("warm-up", time.Second, "unmeasured time before each workload")
	roundCount       = flag.Int("rounds", 3, "runs of each system")
	etcdCoreCount    = flag.Int("etcd-cores", 8, "GOMAXPROCS of each etcd member; 8 suits writes on a shared machine, more may suit reads")
	systemNames      = flag.String("systems", "etcd,peerlog", "systems to run")
	apiNames         = flag.String("apis", "grpc,native", "APIs to load; etcd has only grpc")
	workloadNames    = flag.String("workloads", "put,get", "all, or any of "+listWorkloads())
)

func main() {
	flag.Parse()
	if *workloadNames == "all" {
		*workloadNames = listWorkloads()
	}
	debug.SetGCPercent(800) // the load generator must not be the limit
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcdbench:", err)
		os.Exit(1)
	}
}

func validateFlags() error {
	for name := range strings.SplitSeq(*workloadNames, ",") {
		if _, found := workloads[name]; !found {
			return fmt.Errorf("unknown workload %q, expected any of %s", name, listWorkloads())
		}
	}
	for name := range strings.SplitSeq(*apiNames, ",") {
		if name != grpcAPI && name != nativeAPI {
			return fmt.Errorf("unknown API %q, expected %s or %s", name, grpcAPI, nativeAPI)
		}
	}
	switch {
	case *target != "leader" && *target != "all":
		return fmt.Errorf("-target is %q, expected leader or all", *target)
	case min(*voterCount, *workerCount, *connectionCount, *leaseCount, *roundCount) < 1 || *duration <= 0:
		return errors.New("-voters, -workers, -connections, -leases, -rounds and -duration must be positive")
	case *keyCount < rangeKeyCount || *valueBytes < keyBytes || *valueBytes > bench.MaxValueBytes:
		return fmt.Errorf("-keys must be at least %d and -value-bytes from %d to %d", rangeKeyCount, keyBytes, bench.MaxValueBytes)
	}
	return nil
}

func run(ctx context.Context) error {
	if err := validateFlags(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "etcdbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executables, err := cluster.BuildExecutables(directory)
	if err != nil {
		return err
	}
	fmt.Println("system   api    workload        ops/s   p50 ms   p99 ms  errors  server CPU us/op  client CPU us/op")
	rates := map[[3]string][]float64{}
	for range *roundCount {
		for system := range strings.SplitSeq(*systemNames, ",") {
			err := runSystem(ctx, executables, directory, system, func(api, workload string, r result) {
				fmt.Printf("%-8s %-6s %-11s %9.1f %8.2f %8.2f %7d %17.0f %17.0f\n", system, api, workload,
					r.rate, r.p50Milliseconds, r.p99Milliseconds, r.errorCount, r.serverCPUMicroseconds, r.clientCPUMicroseconds)
				row := [3]string{system, api, workload}
				rates[row] = append(rates[row], r.rate)
			})
			if err != nil {
				return fmt.Errorf("%s: %w", system, err)
			}
		}
	}
	for workload := range strings.SplitSeq(*workloadNames, ",") {
		for api := range strings.SplitSeq(*apiNames, ",") {
			if etcd, peerlog := rates[[3]string{"etcd", grpcAPI, workload}], rates[[3]string{"peerlog", api, workload}]; etcd != nil && peerlog != nil {
				fmt.Printf("%s: peerlog's median rate through %s is %.2f times etcd's\n", workload, api, getMedian(peerlog)/getMedian(etcd))
			}
		}
	}
	return nil
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func runSystem(ctx context.Context, executables cluster.Executables, parentDirectory, system string, report func(api, workload string, r result)) error {
	directory, err := os.MkdirTemp(parentDirectory, system)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var endpoints []string
	var serverPIDs []int
	var clientConfig string
	switch system {
	case "etcd":
		etcd, err := cluster.StartTunedEtcd(executables.Etcd, directory, *voterCount, *etcdCoreCount)
		if err != nil {
			return err
		}
		defer etcd.Stop()
		endpoints, serverPIDs = etcd.Endpoints, etcd.GetPIDs()
	case "peerlog":
		peerlog, err := cluster.StartPeerlog(cluster.PeerlogOptions{Executable: executables.Peerlog, Directory: directory, Voters: *voterCount})
		if err != nil {
			return err
		}
		defer peerlog.Stop()
		endpoints, clientConfig = peerlog.GetEndpoints(), peerlog.ClientConfig
		for _, node := range peerlog.Nodes {
			serverPIDs = append(serverPIDs, node.PID)
		}
	default:
		return errors.New("unknown system, expected etcd or peerlog")
	}
	if *target == "leader" {
		leaderIndex, err := cluster.FindLeader(ctx, endpoints)
		if err != nil {
			return err
		}
		endpoints = endpoints[leaderIndex:][:1]
	}
	data := &dataset{corpus: bench.GenerateCorpus(rand.New(rand.NewPCG(rand.Uint64(), 0)), *isIncompressible)}
	var loads []*load
	for api := range strings.SplitSeq(*apiNames, ",") {
		if api == nativeAPI && clientConfig == "" {
			continue
		}
		l := &load{dataset: data, api: api, serverPIDs: serverPIDs}
		for index := range *connectionCount {
			var opened connection
			if api == nativeAPI {
				opened, err = openNativeConnection(clientConfig, executables.Peerlog)
			} else {
				opened, err = openGRPCConnection(endpoints[index%len(endpoints)], executables.Etcdctl)
			}
			if err != nil {
				return err
			}
			defer opened.Close()
			l.connections = append(l.connections, opened)
		}
		loads = append(loads, l)
	}
	if len(loads) == 0 {
		return fmt.Errorf("it has none of the APIs %q", *apiNames)
	}
	// The last API is native by default, which is the faster one. Its leases are
	// visible to a loopback etcd caller too.
	start := time.Now()
	if err := loads[len(loads)-1].preload(ctx); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	fmt.Fprintf(os.Stderr, "%s: preloaded %d keys and %d leases in %.1f s\n", system, *keyCount, *leaseCount, time.Since(start).Seconds())
	for _, l := range loads {
		if err := l.runWorkloads(ctx, report); err != nil {
			return fmt.Errorf("%s API: %w", l.api, err)
		}
	}
	return nil
}

func (l *load) runWorkloads(ctx context.Context, report func(api, workload string, r result)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := l.startWatchers(ctx); err != nil {
		return fmt.Errorf("start watchers: %w", err)
	}
	for name := range strings.SplitSeq(*workloadNames, ",") {
		switch measured, err := l.measure(ctx, workloads[name]); {
		case err == nil:
			report(l.api, name, measured)
		case !errors.Is(err, errors.ErrUnsupported):
			return fmt.Errorf("workload %s: %w", name, err)
		}
	}
	return nil
}
