// Command outboxload measures how fast trucks that were offline empty their outboxes, and what that costs a dispatch
// service. See journal/outbox.md.
//
// It runs seven voters and the feed servers as processes, with the reference delays between their sites. The trucks
// share worker processes, and have the real transport, feed and outbox, in memory, behind links of 80 ms.
// `peerlog bench` is the dispatch service, once in each site. The log must have each record once and in order.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	truckPrefix     = "queued/"
	trucksPerWorker = 2000 // within the limit on open files
)

var (
	executable      = flag.String("peerlog", "peerlog", "the peerlog executable")
	parentDirectory = flag.String("dir", "", "where to put the cluster's data (default the temporary directory)")
	truckCount      = flag.Int("trucks", 10_000, "number of trucks")
	recordCount     = flag.Int("records", 200, "records in each outbox")
	valueBytes      = flag.Int("value-bytes", 1024, "size of a record")
	feedServerCount = flag.Int("feed-servers", 3, "number of feed servers")
	redials         = flag.Bool("redial", false, "cut the links of the trucks; otherwise only their uploads wait")
	readsBack       = flag.Bool("read-back", true, "let each leaf hold the topic of its records")
	returnSpread    = flag.Duration("spread", 0, "time over which the trucks return")
	dispatchRate    = flag.Int("dispatch-rate", 3000, "dispatch writes per second, from all sites")
	dispatchTime    = flag.Duration("dispatch-time", 20*time.Second, "how long the dispatch service is measured")
	isWorker        = flag.Bool("worker", false, "run trucks for another process of this command")
)

func main() {
	flag.Parse()
	run := runExperiment
	if *isWorker {
		run = runWorker
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) error {
	directory, err := os.MkdirTemp(*parentDirectory, "outboxload")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := map[string]string{}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: *executable, Voters: 7, FeedServers: *feedServerCount,
		SiteRTT: devcluster.ReferenceSiteRTT,
		ConfigureNode: func(_ *membership.Member, config *node.Config) {
			addresses[config.AdvertiseAddresses[0]] = config.ListenAddress
		},
	})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }() // the figures are printed by then
	config, err := client.LoadConfig(cluster.GetClientConfigPath("A"))
	if err != nil {
		return err
	}
	admin, err := client.New(config)
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := addTrucks(ctx, admin); err != nil {
		return err
	}
	log.Print("starting the trucks")
	workers, err := startWorkers(ctx, workerTask{Cluster: config, Addresses: addresses})
	if err != nil {
		return err
	}
	log.Print("the outboxes are full")
	if err := measureDispatch(ctx, cluster, "before the uploads", 5*time.Second); err != nil {
		return err
	}
	return measureUploads(ctx, cluster, admin, workers)
}

func addTrucks(ctx context.Context, admin *client.Client) error {
	var members []client.Member
	for number := range *truckCount {
		prefixes := []string{makeTruckPrefix(number)}
		held := prefixes
		if !*readsBack {
			held = []string{makeTruckPrefix(number) + "route"}
		}
		members = append(members, client.Member{
			Name: fmt.Sprint("truck-", number), Key: makeTruckKey(number).Public(), Role: client.RoleLeaf,
			Read: held, Write: prefixes,
		})
	}
	for added := range slices.Chunk(members, 2000) {
		if _, err := admin.ChangeMembers(ctx, client.MemberChange{Add: added}); err != nil {
			return err
		}
	}
	return nil
}

type worker struct {
	input  io.Writer
	output *bufio.Reader
}

func waitForWorkers(workers []worker) error {
	for index, running := range workers {
		if _, err := running.output.ReadString('\n'); err != nil {
			return fmt.Errorf("worker %d: %w", index, err)
		}
	}
	return nil
}

// startWorkers returns once every truck is offline with its backlog.
func startWorkers(ctx context.Context, task workerTask) (workers []worker, _ error) {
	for ; task.FirstTruck < *truckCount; task.FirstTruck += trucksPerWorker {
		task.Count = min(trucksPerWorker, *truckCount-task.FirstTruck)
		command := exec.CommandContext(ctx, os.Args[0], append([]string{"-worker"}, os.Args[1:]...)...)
		command.Stderr = os.Stderr
		input, _ := command.StdinPipe() // these fail only after Start
		output, _ := command.StdoutPipe()
		if err := command.Start(); err != nil {
			return nil, err
		}
		encoded := struct {
			workerTask
			Cluster any // client.Config has a function
		}{task, map[string]any{"ClusterID": task.Cluster.ClusterID, "Seeds": task.Cluster.Seeds}}
		if err := json.NewEncoder(input).Encode(encoded); err != nil {
			return nil, err
		}
		workers = append(workers, worker{input: input, output: bufio.NewReader(output)})
	}
	return workers, waitForWorkers(workers)
}

func measureDispatch(ctx context.Context, cluster *devcluster.Cluster, label string, duration time.Duration) error {
	var results [len(devcluster.Sites)]bench.Result
	var group errgroup.Group
	for index, site := range devcluster.Sites {
		group.Go(func() error {
			output, err := exec.CommandContext(ctx, *executable, "bench", "--json", "--keep-keys",
				"--config", cluster.GetClientConfigPath(site), "--prefix", "dispatch-"+site+"/", "--keys", "100000",
				"--rate", fmt.Sprint(*dispatchRate/len(results)), "--duration", duration.String()).Output()
			if decodeErr := json.Unmarshal(output, &results[index]); decodeErr != nil {
				return fmt.Errorf("peerlog bench printed %q: %w", output, cmp.Or(err, decodeErr))
			}
			return nil
		})
	}
	err := group.Wait()
	fmt.Printf("dispatch %s, p50/p99 in ms:", label)
	for index, result := range results {
		fmt.Printf("  %s %.0f/%.0f (%d errors, %d violations)", devcluster.Sites[index], result.P50Millis, result.P99Millis,
			result.ErrorCount, result.ViolationCount)
	}
	fmt.Println()
	return err
}

func measureUploads(ctx context.Context, cluster *devcluster.Cluster, admin *client.Client, workers []worker) error {
	startIndex, err := admin.GetLogIndex(ctx)
	if err != nil {
		return err
	}
	var dispatch errgroup.Group
	dispatch.Go(func() error { return measureDispatch(ctx, cluster, "during the uploads", *dispatchTime) })
	start := time.Now()
	for _, running := range workers {
		fmt.Fprintln(running.input)
	}
	if err := waitForWorkers(workers); err != nil {
		return err
	}
	elapsed := time.Since(start)
	if err := dispatch.Wait(); err != nil {
		return err
	}
	countsBySecond, err := verifyLog(ctx, admin, startIndex+1, start)
	if err != nil {
		return err
	}
	totalCount := *truckCount * *recordCount
	fmt.Println("thousands of records in each second:", countsBySecond)
	fmt.Printf("%d records of %d trucks applied once and in order, %.1f s after their return: %.0f records/s\n",
		totalCount, *truckCount, elapsed.Seconds(), float64(totalCount)/elapsed.Seconds())
	return nil
}

// verifyLog returns the thousands of records that were committed in each second after start.
func verifyLog(ctx context.Context, admin *client.Client, startIndex uint64, start time.Time) (counts []int, _ error) {
	endIndex, err := admin.GetLogIndex(ctx)
	if err != nil {
		return nil, err
	}
	nextIndexes := map[string]int{}
	for event, err := range admin.FollowLog(ctx, client.Prefix(truckPrefix), startIndex, client.ThroughIndex(endIndex)) {
		if err != nil {
			return nil, err
		}
		expected := fmt.Sprint(nextIndexes[event.Key], " ")
		if len(event.Value) != *valueBytes || string(event.Value[:len(expected)]) != expected || event.QueuedAt.IsZero() {
			return nil, fmt.Errorf("log index %d has %.20q for %s, expected record %s",
				event.ModIndex, event.Value, event.Key, expected)
		}
		nextIndexes[event.Key]++
		second := int(event.Time.Sub(start).Seconds())
		counts = append(counts, make([]int, max(second+1-len(counts), 0))...)
		counts[second]++
	}
	for number := range *truckCount {
		if count := nextIndexes[makeTruckPrefix(number)+"scan"]; count != *recordCount {
			return nil, fmt.Errorf("the log has %d records of truck %d, expected %d", count, number, *recordCount)
		}
	}
	for index := range counts {
		counts[index] /= 1000
	}
	return counts, nil
}
