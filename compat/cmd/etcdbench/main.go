// Command etcdbench drives etcd and peerlog alternately with the same clientv3
// load, each on a fresh cluster, checks the answers and prints one row per run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

var (
	voterCount      = flag.Int("voters", 7, "voters in each cluster")
	workerCount     = flag.Int("workers", 1000, "concurrent requests")
	connectionCount = flag.Int("connections", 14, "gRPC connections")
	target          = flag.String("target", "leader", "where the connections go: leader, or all for every voter")
	keyCount        = flag.Int("keys", 100_000, "keys, all written before the first workload")
	valueBytes      = flag.Int("value-bytes", 1024, "size of each value; values are incompressible")
	watcherCount    = flag.Int("watchers", 0, "watchers of one key each, open during every workload")
	leaseCount      = flag.Int("leases", 0, "leases granted before the first workload")
	duration        = flag.Duration("duration", 5*time.Second, "measured time of each workload, after a warm-up of 1 s")
	roundCount      = flag.Int("rounds", 3, "runs of each system")
	etcdCoreCount   = flag.Int("etcd-cores", 8, "GOMAXPROCS of each etcd member; 8 suits writes on a shared machine, more may suit reads")
	systemNames     = flag.String("systems", "etcd,peerlog", "systems to run")
	workloadNames   = flag.String("workloads", "put,get", "any of put, get, get-local, range, cas, lease, renew, lock, watch")
)

// etcdFlags, with GOGC=400, are the tuning that gave etcd its highest write rate.
var etcdFlags = []string{
	"--heartbeat-interval=30", "--election-timeout=300", "--quota-backend-bytes=8589934592",
	"--snapshot-count=100000", "--backend-batch-interval=100ms", "--backend-batch-limit=10000",
}

func main() {
	flag.Parse()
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
		if workloads[name] == nil {
			return fmt.Errorf("unknown workload %q", name)
		}
	}
	switch {
	case *target != "leader" && *target != "all":
		return fmt.Errorf("-target is %q, expected leader or all", *target)
	case min(*voterCount, *workerCount, *connectionCount, *roundCount) < 1 || *duration <= 0:
		return errors.New("-voters, -workers, -connections, -rounds and -duration must be positive")
	case *keyCount < rangeKeyCount || *valueBytes < keyBytes:
		return fmt.Errorf("-keys must be at least %d and -value-bytes at least %d", rangeKeyCount, keyBytes)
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
	fmt.Println("system   workload       ops/s   p50 ms   p99 ms  errors  server CPU us/op  client CPU us/op")
	rates := map[[2]string][]float64{}
	for range *roundCount {
		for system := range strings.SplitSeq(*systemNames, ",") {
			err := runSystem(ctx, executables, directory, system, func(workload string, r result) {
				fmt.Printf("%-8s %-10s %9.0f %8.2f %8.2f %7d %17.0f %17.0f\n", system, workload, r.rate, r.p50Milliseconds, r.p99Milliseconds, r.errorCount, r.serverCPUMicroseconds, r.clientCPUMicroseconds)
				rates[[2]string{system, workload}] = append(rates[[2]string{system, workload}], r.rate)
			})
			if err != nil {
				return fmt.Errorf("%s: %w", system, err)
			}
		}
	}
	for workload := range strings.SplitSeq(*workloadNames, ",") {
		if etcd, peerlog := rates[[2]string{"etcd", workload}], rates[[2]string{"peerlog", workload}]; etcd != nil && peerlog != nil {
			fmt.Printf("%s: peerlog's median rate is %.2f times etcd's\n", workload, getMedian(peerlog)/getMedian(etcd))
		}
	}
	return nil
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func runSystem(ctx context.Context, executables cluster.Executables, parentDirectory, system string, report func(string, result)) error {
	directory, err := os.MkdirTemp(parentDirectory, system)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var endpoints []string
	l := &load{}
	switch system {
	case "etcd":
		etcd, err := cluster.StartEtcd(executables.Etcd, directory, *voterCount, []string{"GOGC=400", fmt.Sprint("GOMAXPROCS=", *etcdCoreCount)}, etcdFlags...)
		if err != nil {
			return err
		}
		defer etcd.Stop()
		endpoints, l.serverPIDs = etcd.Endpoints, etcd.GetPIDs()
	case "peerlog":
		peerlog, err := cluster.StartPeerlog(cluster.PeerlogOptions{Executable: executables.Peerlog, Directory: directory, Voters: *voterCount})
		if err != nil {
			return err
		}
		defer peerlog.Stop()
		endpoints = peerlog.GetEndpoints()
		for _, node := range peerlog.Nodes {
			l.serverPIDs = append(l.serverPIDs, node.PID)
		}
	default:
		return errors.New("unknown system, expected etcd or peerlog")
	}
	if *target == "leader" {
		if endpoints, err = findLeader(ctx, endpoints); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for index := range *connectionCount {
		client, err := cluster.NewClient(endpoints[index%len(endpoints)])
		if err != nil {
			return err
		}
		defer client.Close()
		l.clients = append(l.clients, client)
	}
	if err := l.prepare(ctx); err != nil {
		return fmt.Errorf("prepare: %w", err)
	}
	for name := range strings.SplitSeq(*workloadNames, ",") {
		measured, err := l.measure(ctx, workloads[name])
		if err != nil {
			return fmt.Errorf("workload %s: %w", name, err)
		}
		report(name, measured)
	}
	return nil
}

// findLeader returns a list that holds only the leader's endpoint.
func findLeader(ctx context.Context, endpoints []string) ([]string, error) {
	client, err := cluster.NewClient(endpoints...)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for _, endpoint := range endpoints {
		var status *clientv3.StatusResponse
		if status, err = client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
			return []string{endpoint}, nil
		}
	}
	return nil, errors.Join(errors.New("no endpoint is the leader"), err)
}
