//go:build linux

// Command siteforward runs seven voters in three sites on a packet network, with or
// without forward_appends, loads them with "peerlog bench" and prints one line of
// JSON. Arguments after "--" go to the bench. It needs root. See journal/site-forwarding.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/experiments/packetnet"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

type options struct {
	ForwardAppends    bool    `json:"forward_appends"`
	LossPercent       float64 `json:"loss_percent"`
	IsClientLossOnly  bool    `json:"client_loss_only"`
	IsClientLossless  bool    `json:"lossless_client"`
	LossRemedy        string  `json:"loss_remedy"`
	MegabitsPerSecond float64 `json:"link_megabits"`
	ClientSite        string  `json:"client_site"`
	RelayCount        uint    `json:"relays"`
	KilledSites       string  `json:"killed_sites"`
	PausedSites       string  `json:"paused_sites"`

	executable     string
	mtu            int
	duration       time.Duration
	benchArguments []string
}

type result struct {
	options
	bench.Result
	WideAreaBytesPerWrite float64 `json:"wide_area_bytes_per_write"`
	LeaderBytesPerWrite   float64 `json:"leader_bytes_per_write"`
	LeaderMicrosPerWrite  float64 `json:"leader_cpu_us_per_write"`
	// The counts below are the leader's.
	TermChangeCount     float64 `json:"term_changes"`
	TimeoutCount        float64 `json:"connection_timeouts"`
	FailoverCount       float64 `json:"path_failovers"`
	ForwardFailureCount float64 `json:"forward_failures"`
	CongestionCount     float64 `json:"congestions"`
}

func main() {
	var o options
	flag.StringVar(&o.executable, "peerlog", "peerlog", "the peerlog executable")
	flag.BoolVar(&o.ForwardAppends, "forward", false, "set forward_appends")
	flag.Float64Var(&o.LossPercent, "loss", 0, "percent of packets lost between sites, each way")
	flag.BoolVar(&o.IsClientLossless, "lossless-client", false, "lose packets only between nodes")
	flag.BoolVar(&o.IsClientLossOnly, "client-loss-only", false, "lose no packets between nodes")
	flag.StringVar(&o.LossRemedy, "loss-remedy", "", "the client's loss_remedy")
	flag.Float64Var(&o.MegabitsPerSecond, "megabits", 1000, "rate from each site to each other site")
	flag.StringVar(&o.ClientSite, "client-site", "A", "A, B or C; the leader is at A")
	flag.UintVar(&o.RelayCount, "relays", 0, "number of relays, placed from site B on")
	flag.StringVar(&o.KilledSites, "kill", "", "B, C or BC: the sites whose forwarder is killed halfway")
	flag.StringVar(&o.PausedSites, "pause", "", "like -kill, with SIGSTOP")
	flag.IntVar(&o.mtu, "mtu", 1500, "largest packet in bytes")
	flag.DurationVar(&o.duration, "duration", 20*time.Second, "length of the load")
	flag.Parse()
	o.benchArguments = flag.Args()
	measured, err := measureCluster(&o)
	if measured != nil {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(measured))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// measureCluster returns a result and an error if the bench finished with failed operations.
func measureCluster(o *options) (*result, error) {
	if !slices.Contains(devcluster.Sites[:], o.ClientSite) || strings.Trim(o.KilledSites+o.PausedSites, "BC") != "" {
		return nil, errors.New("-client-site must be A, B or C, and -kill and -pause must be B, C or BC")
	}
	directory, err := os.MkdirTemp("", "siteforward")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	c := &cluster{options: o, directory: directory, network: packetnet.New(o.mtu)}
	defer c.stop()
	if err := c.start(); err != nil {
		return nil, err
	}
	leader := c.members[0]
	if _, err := c.runClient("member", "move-leader", leader.Name); err != nil {
		return nil, err
	}
	before, err := c.sampleMetrics(leader)
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(o.duration/2, func() {
		for signal, sites := range map[syscall.Signal]string{syscall.SIGKILL: o.KilledSites, syscall.SIGSTOP: o.PausedSites} {
			for _, site := range sites {
				if err := c.findForwarder(string(site)).process.Process.Signal(signal); err != nil {
					log.Print(err)
				}
			}
		}
	}).Stop()
	output, benchErr := c.runClient(append([]string{"bench", "--json", "--keep-keys", "--duration", o.duration.String()}, o.benchArguments...)...)
	measured := &result{options: *o}
	after, err := c.sampleMetrics(leader)
	if err = errors.Join(err, json.Unmarshal(output, &measured.Result)); err != nil {
		return nil, errors.Join(benchErr, err)
	}
	getIncrease := func(name string) float64 { return after[name] - before[name] }
	writeCount := float64(max(measured.WriteCount, 1))
	measured.WideAreaBytesPerWrite = math.Round(getIncrease("wide_area_bytes") / writeCount)
	measured.LeaderBytesPerWrite = math.Round(getIncrease("sent_bytes") / writeCount)
	measured.LeaderMicrosPerWrite = math.Round(1e6 * getIncrease("process_cpu_seconds_total") / writeCount)
	measured.TermChangeCount, measured.ForwardFailureCount = getIncrease("peerlog_raft_term"), getIncrease("peerlog_raft_forward_failures_total")
	measured.TimeoutCount, measured.FailoverCount = getIncrease("peerlog_transport_timeouts_total"), getIncrease("peerlog_transport_failovers_total")
	measured.CongestionCount = getIncrease("peerlog_raft_congestions_total")
	return measured, benchErr
}
