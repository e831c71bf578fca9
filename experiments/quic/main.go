//go:build linux

// Command quic runs one leaf's feed traffic over the TCP transport, or over QUIC on a
// packet layer addressed by key, and prints one line of JSON. It needs root. See
// journal/carrier.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	warmUpDuration = 3 * time.Second
	// Address changes are 1 to 1.25 times changeInterval apart, so they have no fixed phase.
	changeInterval = 4 * time.Second
)

type options struct {
	Carrier             string  `json:"carrier"`
	LossPercent         float64 `json:"loss_percent"`
	MegabitsPerSecond   float64 `json:"link_megabits"`
	Roaming             string  `json:"roaming"`
	IsUpstreamBehindNAT bool    `json:"upstream_nat"`

	rtt, duration, backlog time.Duration
}

// In result, lag, goodput and queueing omit the warm-up; CPU and link rates include it.
type result struct {
	options
	LagP50Millis      int64                       `json:"lag_p50_ms"`
	LagP99Millis      int64                       `json:"lag_p99_ms"`
	QueueP99Millis    int64                       `json:"queue_p99_ms"`
	ResumeMillis      []int64                     `json:"resume_ms"`
	GoodputKilobytes  float64                     `json:"goodput_kb_per_second"`
	DownlinkKilobytes float64                     `json:"downlink_kb_per_second"`
	UplinkKilobytes   float64                     `json:"uplink_kb_per_second"`
	RelayKilobytes    float64                     `json:"relay_kb_per_second"`
	Millicores        map[membership.Role]float64 `json:"millicores"`
}

func main() {
	run := runComparison
	if spec := os.Getenv(specVariable); spec != "" {
		run = func() error { return runProcess(spec) }
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runComparison() error {
	var o options
	flag.StringVar(&o.Carrier, "carrier", "quic", "tcp or quic")
	flag.Float64Var(&o.LossPercent, "loss", 0, "percent of packets that the leaf's link loses, each way")
	flag.Float64Var(&o.MegabitsPerSecond, "megabits", 10, "rate of the leaf's link")
	flag.DurationVar(&o.rtt, "rtt", 80*time.Millisecond, "round trip of the leaf's link")
	flag.StringVar(&o.Roaming, "roaming", "none", "none, announced (the interface gets a new address) or silent (only the NAT does)")
	flag.BoolVar(&o.IsUpstreamBehindNAT, "upstream-nat", false, "put the upstream behind NAT too")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the measurement")
	flag.DurationVar(&o.backlog, "backlog", 0, "how far behind the leaf starts")
	flag.Parse()
	if carriers[o.Carrier] == nil || !slices.Contains([]string{"none", "announced", "silent"}, o.Roaming) || o.duration < time.Second {
		return errors.New("-carrier must be tcp or quic, -roaming none, announced or silent, and -duration at least 1s")
	}
	directory, err := os.MkdirTemp("", "carrier")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	b := newTestbed(&o)
	defer b.stop()
	if err := b.start(directory, o.IsUpstreamBehindNAT); err != nil {
		return err
	}
	measured, err := b.measureFeed(&o)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func getPercentileMillis(durations []time.Duration, percent int) int64 {
	slices.Sort(durations)
	return durations[len(durations)*percent/100].Milliseconds()
}

func (b *testbed) measureFeed(o *options) (*result, error) {
	startTime, endTime := b.spec.EndTime.Add(-o.duration), b.spec.EndTime
	var arrivals, changes []time.Time
	var queueDelays, lags []time.Duration
	var tasks errgroup.Group
	tasks.Go(func() error {
		for time.Sleep(time.Until(startTime)); time.Now().Before(endTime); time.Sleep(7 * time.Millisecond) {
			queueDelays = append(queueDelays, b.downlink.GetQueueDelay())
		}
		return nil
	})
	tasks.Go(func() (err error) {
		for o.Roaming != "none" && err == nil && time.Until(endTime) > 2*changeInterval {
			time.Sleep(changeInterval + rand.N(changeInterval/4))
			changes = append(changes, time.Now())
			err = b.hosts[membership.RoleLeaf].ChangeAddress(o.Roaming == "silent")
		}
		return err
	})
	for arrival, isRunning := b.readArrival(); isRunning; arrival, isRunning = b.readArrival() {
		arrivals = append(arrivals, arrival)
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	countArrivals := func(before time.Time) int {
		count, _ := slices.BinarySearchFunc(arrivals, before, time.Time.Compare)
		return count
	}
	// A message that never arrived counts as arriving at the end.
	getArrival := func(sequence int) time.Time {
		if sequence < len(arrivals) {
			return arrivals[sequence]
		}
		return endTime
	}
	for sequence := 0; b.spec.getCommitTime(sequence).Before(endTime); sequence++ {
		if commitTime := b.spec.getCommitTime(sequence); commitTime.After(startTime) {
			lags = append(lags, getArrival(sequence).Sub(commitTime))
		}
	}
	computeRate := func(count int64) float64 {
		return math.Round(float64(count)/(warmUpDuration+o.duration).Seconds()/100) / 10
	}
	measured := &result{
		options: *o, LagP50Millis: getPercentileMillis(lags, 50), LagP99Millis: getPercentileMillis(lags, 99),
		QueueP99Millis:    getPercentileMillis(queueDelays, 99),
		GoodputKilobytes:  math.Round(float64((len(arrivals)-countArrivals(startTime))*messageBytes) / o.duration.Seconds() / 1000),
		DownlinkKilobytes: computeRate(b.downlink.GetSentBytes()), UplinkKilobytes: computeRate(b.uplink.GetSentBytes()),
		RelayKilobytes: computeRate(b.hosts[membership.RoleRelay].GetSentBytes()), Millicores: map[membership.Role]float64{},
	}
	for _, change := range changes {
		// No message can use the new address sooner than one round trip later.
		measured.ResumeMillis = append(measured.ResumeMillis, getArrival(countArrivals(change.Add(o.rtt))).Sub(change).Milliseconds())
	}
	for role, command := range b.processes {
		if err := command.Wait(); err != nil {
			return nil, fmt.Errorf("%s: %w", role, err)
		}
		measured.Millicores[role] = computeRate((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Microseconds())
	}
	return measured, nil
}
