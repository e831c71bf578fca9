//go:build linux

// Command leaderuplink runs seven voters in three sites, limits the leader's uplink, loads the cluster from every site
// and prints one line. Arguments after "--" go to "peerlog bench". See journal/one-copy-per-site.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

var (
	executable     = flag.String("peerlog", "peerlog", "the peerlog executable")
	parent         = flag.String("dir", "/dev/shm", "parent of the data directories")
	writeRate      = flag.Int("rate", 120000, "writes per second from all sites together")
	clientsPerSite = flag.Int("clients", 2, "generators in each site")
	megabits       = flag.Int64("megabits", 1000, "rate of the leader's uplink")
	queueDepth     = flag.Duration("queue", 50*time.Millisecond, "depth of the uplink's queue")
	warmUp         = flag.Duration("warm-up", 3*time.Second, "time under load before the measurement")
	duration       = flag.Duration("duration", 12*time.Second, "length of the measurement")
	pauseInterval  = flag.Duration("pause-interval", 0, "mean time between pauses of a voter that does not lead")
	maxPause       = flag.Duration("max-pause", 200*time.Millisecond, "upper bound of a pause's uniform length")
	showsLog       = flag.Bool("log", false, "print the leader's log")
)

var counterPattern = regexp.MustCompile(
	`(?m)^peerlog_raft_(congestions|forward_failures|automatic_handovers|term)\S* ([1-9]\S*)$`)

func main() {
	flag.Parse()
	if err := measureCluster(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureCluster(ctx context.Context) error {
	directory, err := os.MkdirTemp(*parent, "leaderuplink")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Voters: 7, SiteRTT: devcluster.ReferenceSiteRTT, Executable: *executable,
	})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Stop() }() // the result is printed by then
	leader := cluster.Nodes[0]
	move := exec.Command(*executable, "member", "move-leader", leader.Name, "--config", cluster.GetClientConfigPath("A"))
	if output, err := move.CombinedOutput(); err != nil {
		return fmt.Errorf("move the leader: %w: %s", err, output)
	}
	uplink := netproxy.NewLink(*megabits*1e6, *queueDepth)
	cluster.Network.AddRules(netproxy.Rule{From: netproxy.Hosts(leader.Host), To: netproxy.AnyHost, Link: uplink})

	var tasks sync.WaitGroup
	var sentMegabits float64
	tasks.Go(func() {
		time.Sleep(*warmUp)
		startBytes := uplink.SentBytes()
		pauseVoters(cluster.Nodes[1:], time.Now().Add(*duration))
		sentMegabits = float64(uplink.SentBytes()-startBytes) * 8e-6 / duration.Seconds()
	})
	results, err := runGenerators(cluster)
	tasks.Wait()
	leaderLog, logErr := os.ReadFile(leader.LogPath)
	if *showsLog {
		fmt.Print(string(leaderLog))
	}
	metrics, metricsErr := leader.Fetch(ctx, "/metrics")
	fmt.Printf("%s sent %.0f Mbit/s", formatResults(results), sentMegabits)
	for _, match := range counterPattern.FindAllSubmatch(metrics, -1) {
		fmt.Printf(", %s %s", match[1], match[2])
	}
	fmt.Println()
	return errors.Join(err, logErr, metricsErr)
}

// pauseVoters returns at endTime. It pauses one voter at a time, so a quorum is always running.
func pauseVoters(voters []*devcluster.Node, endTime time.Time) {
	for *pauseInterval > 0 && time.Until(endTime) > 2**pauseInterval+*maxPause {
		time.Sleep(rand.N(2 * *pauseInterval))
		voter := voters[rand.N(len(voters))]
		_ = voter.Pause() // a voter that has exited shows in the latencies
		time.Sleep(rand.N(*maxPause))
		_ = voter.Resume()
	}
	time.Sleep(time.Until(endTime))
}

// runGenerators returns the result of each generator. Their sites are A, B, C, A and so on.
func runGenerators(cluster *devcluster.Cluster) ([]bench.Result, error) {
	count := len(devcluster.Sites) * *clientsPerSite
	results, failures := make([]bench.Result, count), make([]error, count)
	var generators sync.WaitGroup
	for index := range count {
		arguments := []string{
			"bench", "--json", "--keep-keys", "--rate", strconv.Itoa(*writeRate / count),
			"--warm-up", warmUp.String(), "--duration", duration.String(),
			"--config", cluster.GetClientConfigPath(devcluster.Sites[index%len(devcluster.Sites)]),
		}
		generators.Go(func() {
			// A generator exits with 1 after a failed write, which its result counts.
			output, _ := exec.Command(*executable, append(arguments, flag.Args()...)...).Output()
			failures[index] = json.Unmarshal(output, &results[index])
		})
	}
	generators.Wait()
	return results, errors.Join(failures...)
}

// formatResults gives the latencies of the slowest generator in each site.
func formatResults(results []bench.Result) string {
	var p50, p99 [len(devcluster.Sites)]float64
	var total bench.Result
	for index, result := range results {
		site := index % len(devcluster.Sites)
		p50[site], p99[site] = max(p50[site], result.P50Millis), max(p99[site], result.P99Millis)
		total.WritesPerSecond += result.WritesPerSecond
		total.ErrorCount += result.ErrorCount
		total.ViolationCount += result.ViolationCount
	}
	formatBySite := func(values [len(devcluster.Sites)]float64) string {
		return strings.ReplaceAll(strings.Trim(fmt.Sprintf("%.0f", values), "[]"), " ", "/")
	}
	return fmt.Sprintf("%.0f writes/s, p50 %s ms, p99 %s ms, %d errors, %d violations,",
		total.WritesPerSecond, formatBySite(p50), formatBySite(p99), total.ErrorCount, total.ViolationCount)
}
