// Command overload offers seven local voters more writes than the leader's CPU, uplink or downlink can serve, and
// prints what happens to the writes, reads and leases of each site. See journal/write-window.md.
//
//	go run ./overload -peerlog PEERLOG -downlink 80 -rate 27000 -normal-rate 4000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	valueBytes     = 1024
	keyCount       = 100_000
	readsPerSecond = 100
	leaseTTL       = 5 * time.Second
	queueDepth     = 200 * time.Millisecond
	// settleTime is how long the clients may take to notice the start of the overload, and its end.
	settleTime = 2 * time.Second
)

var (
	executable   = flag.String("peerlog", "peerlog", "the executable of the nodes")
	uplinkMbit   = flag.Int64("uplink", 0, "each voter's uplink in Mbit/s, or 0")
	downlinkMbit = flag.Int64("downlink", 0, "each voter's downlink in Mbit/s, or 0")
	voterCPUs    = flag.String("voter-cpus", "", "colon-separated CPU lists, which the voters take in turn")
	overloadRate = flag.Int("rate", 30_000, "writes per second during the overload")
	normalRate   = flag.Int("normal-rate", 3000, "writes per second before and after it")
	duration     = flag.Duration("duration", 10*time.Second, "length of the overload")
	writeTimeout = flag.Duration("timeout", 3*time.Second, "timeout of each write, or 0")
	leaseCount   = flag.Int("leases", 30, "leases that the writing clients hold")
	killsLeader  = flag.Bool("kill", false, "kill the leader in the middle of the overload")
	isRandom     = flag.Bool("incompressible", true, "write random values instead of JSON")
	keepsFiles   = flag.Bool("keep", false, "keep the cluster's directory")
)

// outcomes holds the latencies of one site's requests in one phase.
type outcomes struct {
	mutex                  sync.Mutex
	served, refused, reads []time.Duration
	errorCount             int
	lastError              error
}

func (o *outcomes) record(successes *[]time.Duration, scheduled time.Time, err error) {
	latency := time.Since(scheduled)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case err == nil:
		*successes = append(*successes, latency)
	case errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrNotApplied):
		o.refused = append(o.refused, latency)
	default:
		o.errorCount, o.lastError = o.errorCount+1, err
	}
}

func getMillis(latencies []time.Duration, percentile int) int64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*percentile/100].Milliseconds()
}

type phase struct {
	name     string
	rate     int
	duration time.Duration
	sites    [len(devcluster.Sites)]outcomes
}

func (p *phase) printOutcomes() {
	for index := range p.sites {
		o := &p.sites[index]
		fmt.Printf("%-8s %s: served %6.0f/s p50 %4d p99 %5d; refused %6d p99 %4d; read p99 %4d; errors %d",
			p.name, devcluster.Sites[index], float64(len(o.served))/p.duration.Seconds(),
			getMillis(o.served, 50), getMillis(o.served, 99), len(o.refused), getMillis(o.refused, 99),
			getMillis(o.reads, 99), o.errorCount)
		if o.lastError != nil {
			fmt.Print(", as ", o.lastError)
		}
		fmt.Println()
	}
}

// offerRequests calls submit at rate from start on, for duration.
func offerRequests(start time.Time, rate int, duration time.Duration, submit func(scheduled time.Time)) {
	for number := range int(duration.Seconds() * float64(rate)) {
		scheduled := start.Add(time.Duration(number) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduled))
		submit(scheduled)
	}
}

func newWriteContext() (context.Context, context.CancelFunc) {
	if *writeTimeout == 0 {
		return context.Background(), func() {}
	}
	return context.WithTimeout(context.Background(), *writeTimeout)
}

// runSite returns when every request of the site has ended.
func runSite(sender *client.Client, siteIndex int, phases []*phase, start time.Time, corpus []byte) {
	var pending sync.WaitGroup
	for _, current := range phases {
		results, phaseStart := &current.sites[siteIndex], start
		pending.Go(func() {
			offerRequests(phaseStart, readsPerSecond, current.duration, func(scheduled time.Time) {
				pending.Go(func() {
					_, err := sender.GetLogIndex(context.Background())
					results.record(&results.reads, scheduled, err)
				})
			})
		})
		pending.Go(func() {
			offerRequests(phaseStart, current.rate/len(devcluster.Sites), current.duration, func(scheduled time.Time) {
				value := corpus[rand.IntN(len(corpus)-valueBytes):][:valueBytes]
				txn := client.Txn{Then: []client.Op{client.OpPut(strconv.Itoa(rand.IntN(keyCount)), value)}}
				ctx, cancel := newWriteContext()
				pending.Add(1)
				sender.TxnAsync(ctx, txn, func(_ client.TxnResult, err error) {
					cancel()
					results.record(&results.served, scheduled, err)
					pending.Done()
				})
			})
		})
		start = start.Add(current.duration)
	}
	pending.Wait()
}

func limitVoter(ctx context.Context, cluster *devcluster.Cluster, voter *devcluster.Node) error {
	host := netproxy.Hosts(voter.Host)
	if *uplinkMbit > 0 {
		link := netproxy.NewLink(*uplinkMbit*1e6, queueDepth)
		cluster.Network.AddRules(netproxy.Rule{From: host, To: netproxy.AnyHost, Link: link})
	}
	if *downlinkMbit > 0 {
		link := netproxy.NewLink(*downlinkMbit*1e6, queueDepth)
		cluster.Network.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: host, Link: link})
	}
	if *voterCPUs == "" {
		return nil
	}
	lists := strings.Split(*voterCPUs, ":")
	cpus := lists[slices.Index(cluster.Nodes, voter)%len(lists)]
	return exec.CommandContext(ctx, "taskset", "-a", "-c", "-p", cpus, strconv.Itoa(voter.PID())).Run()
}

func connectSite(
	ctx context.Context, cluster *devcluster.Cluster, site string,
) (*client.Client, []*client.Lease, error) {
	config, _, err := cluster.AddClientHost("load-"+site, site)
	if err != nil {
		return nil, nil, err
	}
	sender, err := client.New(config)
	if err != nil {
		return nil, nil, err
	}
	leases := make([]*client.Lease, *leaseCount/len(devcluster.Sites))
	errs := make([]error, len(leases))
	var grants sync.WaitGroup
	for index := range leases {
		grants.Go(func() {
			time.Sleep(rand.N(leaseTTL / 10))
			leases[index], errs[index] = sender.NewLease(ctx, leaseTTL)
		})
	}
	grants.Wait()
	return sender, leases, errors.Join(errs...)
}

func runExperiment(ctx context.Context, directory string) (err error) {
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Voters: 7, SiteRTT: devcluster.ReferenceSiteRTT, Executable: *executable,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	for _, voter := range cluster.Nodes {
		if err := limitVoter(ctx, cluster, voter); err != nil {
			return err
		}
	}
	var senders []*client.Client
	var leases []*client.Lease
	for _, site := range devcluster.Sites {
		sender, granted, err := connectSite(ctx, cluster, site)
		if err != nil {
			return err
		}
		defer sender.Close()
		senders, leases = append(senders, sender), append(leases, granted...)
	}
	leader, err := cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	phases := []*phase{
		{name: "before", rate: *normalRate, duration: settleTime},
		{name: "onset", rate: *overloadRate, duration: settleTime},
		{name: "overload", rate: *overloadRate, duration: *duration - settleTime},
		{name: "recovery", rate: *normalRate, duration: settleTime},
		{name: "after", rate: *normalRate, duration: settleTime},
	}
	corpus, start := bench.GenerateCorpus(rand.New(rand.NewPCG(rand.Uint64(), 0)), *isRandom), time.Now()
	if *killsLeader {
		defer time.AfterFunc(settleTime+*duration/2, leader.Kill).Stop()
	}
	var sites sync.WaitGroup
	for index, sender := range senders {
		sites.Go(func() { runSite(sender, index, phases, start, corpus) })
	}
	sites.Wait()
	for _, current := range phases {
		current.printOutcomes()
	}
	lostLeases := slices.DeleteFunc(leases, func(lease *client.Lease) bool { return lease.Err() == nil })
	var term uint64
	for _, status := range devcluster.GetStatuses(ctx, cluster.Nodes...) {
		term = max(term, status.Term)
	}
	fmt.Printf("%d leases lost; term %d; the first leader was in site %s\n", len(lostLeases), term, leader.Site)
	return nil
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "peerlog-overload-")
	if err != nil {
		log.Fatal(err)
	}
	err = runExperiment(context.Background(), directory)
	if !*keepsFiles {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	if err != nil {
		log.Fatal(err)
	}
}
