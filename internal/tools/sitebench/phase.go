package sitebench

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	ackSampleInterval = 5 * time.Millisecond
	// The mean intervals between polls of a node. Each is random, so that it cannot stay in step with the feed.
	fleetStatusInterval = 250 * time.Millisecond
	otherStatusInterval = time.Second
	usageInterval       = 5 * time.Second
	pollTimeout         = 2 * time.Second
	linkQueueDepth      = 200 * time.Millisecond
)

// phaseRun is one phase on one host.
type phaseRun struct {
	*hostRun
	phase *Phase
	// start is the end of the warm-up on the shared clock.
	start time.Duration
}

func (p *phaseRun) getOffset() time.Duration {
	now, _ := p.prober.readSharedClock()
	return now - p.start
}

func (p *phaseRun) sleepUntilOffset(ctx context.Context, offset time.Duration) bool {
	return syncutil.Sleep(ctx, offset-p.getOffset()) == nil
}

func (h *hostRun) runPhase(ctx context.Context, phaseIndex int, loadStart time.Duration) *hostRecord {
	phase, warmUp := &h.Plan.Phases[phaseIndex], h.Plan.WarmUp.Duration
	p, duration := &phaseRun{hostRun: h, phase: phase, start: loadStart + warmUp}, phase.Duration.Duration
	record := &hostRecord{
		Version: recordVersion, Seed: h.Seed, PhaseNumber: phaseIndex + 1, Phase: *phase, WarmUp: warmUp,
		Host: h.Host.Name, Site: h.Host.Site, HostCount: len(h.Inventory.Hosts), Generators: make([]generatorRecord, len(h.generators)),
	}
	record.Divisor, record.Throughput = h.Plan.divisor, h.throughput
	h.Logger.Info("phase starts", "name", phase.Name)
	for _, n := range h.nodes {
		if n.Role == membership.RoleVoter {
			status, _ := n.GetStatus(ctx)
			h.prober.writeEcho.recordLeadership(n, status.IsLeader)
		}
	}
	finishProbes := h.prober.recordPhase(p.start, duration)
	phaseCtx, cancel := context.WithTimeout(ctx, duration-p.getOffset())
	defer cancel()
	var tasks sync.WaitGroup
	for index, generator := range h.generators {
		tasks.Go(func() { p.runLoad(ctx, generator, &record.Generators[index]) })
		tasks.Go(func() {
			for syncutil.Sleep(phaseCtx, ackSampleInterval) == nil {
				record.Generators[index].Acks.appendSample(p.getOffset(), generator.GetAckedIndex())
			}
		})
	}
	if len(h.trucks.running) > 0 {
		tasks.Go(func() { record.Trucks = p.runTrucks(phaseCtx, phaseIndex) })
	}
	p.sleepUntilOffset(phaseCtx, 0)
	if len(h.generators) > 0 {
		tasks.Go(func() { record.WriteEchoes = h.prober.writeEcho.measureEchoes(phaseCtx) })
	}
	var nodes []*localNode
	for _, n := range h.nodes {
		if phase.StopsFleet && inventory.IsInFleet(&n.Member) {
			continue
		}
		n.record = &nodeRecord{
			Name: n.Name, Key: n.Key.String(), Role: n.Role, IsRelayOnly: n.IsRelayOnly, IsFeedServer: n.FeedServer,
		}
		nodes, record.Nodes = append(nodes, n), append(record.Nodes, n.record)
		tasks.Go(func() { p.sampleStatus(phaseCtx, n) })
		tasks.Go(func() { sampleUsage(phaseCtx, n) })
		if inventory.IsInFleet(&n.Member) {
			tasks.Go(func() { p.limitLink(phaseCtx, n) })
		}
		if inventory.IsInFleet(&n.Member) && phase.HasChurn {
			tasks.Go(func() { p.churnNode(phaseCtx, n, rand.New(rand.NewPCG(h.Seed, n.number<<32|uint64(phaseIndex)))) })
		}
	}
	events := make([][]FaultEvent, len(phase.Faults))
	for index := range phase.Faults {
		tasks.Go(func() { events[index] = p.runFault(phaseCtx, &phase.Faults[index], nodes) })
	}
	var err error
	if record.HostUsage, err = measureHostUsage(phaseCtx.Done()); err != nil {
		h.Logger.Warn("cannot read the machine's CPU times", "error", err)
	}
	tasks.Wait()
	for _, n := range nodes {
		n.recordProblem(n.CheckNotCrashed())
	}
	for _, occurrences := range events {
		record.Faults = append(record.Faults, occurrences...)
	}
	record.EchoMicros = finishProbes()
	return record
}

func (p *phaseRun) runLoad(ctx context.Context, generator *bench.Generator, record *generatorRecord) {
	generator.SetIncompressible(p.phase.IsIncompressible)
	warmUp := p.Plan.WarmUp.Duration
	start, rate := time.Now().Add(-warmUp-p.getOffset()), p.phase.Rate/countGenerators(p.Inventory)
	result, trace := generator.RunTraced(ctx, start, rate, warmUp, p.phase.Duration.Duration)
	record.Result, record.Trace = result, trace
	p.Logger.Info("load and warm-up ended", "writes_per_second", result.WritesPerSecond, "p50_ms", result.P50Millis, "p99_ms", result.P99Millis,
		"errors", result.ErrorCount, "violations", result.ViolationCount)
}

// limitLink applies the node's bandwidth only within a phase, so that a preload is not held up by it.
func (p *phaseRun) limitLink(ctx context.Context, n *localNode) {
	bitsPerSecond := int64(p.Plan.getLink(n.Role).MbitPerSecond) * 1e6 / int64(p.Plan.divisor)
	if bitsPerSecond == 0 {
		return
	}
	self, downlink := netproxy.Hosts(n.Host), netproxy.NewLink(bitsPerSecond, linkQueueDepth)
	remove := p.network.AddRules(
		netproxy.Rule{From: self, To: netproxy.AnyHost, Link: netproxy.NewLink(bitsPerSecond, linkQueueDepth)},
		netproxy.Rule{From: netproxy.AnyHost, To: self, Link: downlink})
	<-ctx.Done()
	remove()
	n.updateRecord(func(record *nodeRecord) {
		record.LinkUtilization = float64(8*downlink.SentBytes()) / float64(bitsPerSecond) / p.phase.Duration.Seconds()
	})
}

// pollUntilDone calls poll now, after each interval, and once more when ctx ends.
func pollUntilDone(ctx context.Context, getInterval func() time.Duration, poll func(context.Context)) {
	for isRunning := true; ; isRunning = syncutil.Sleep(ctx, getInterval()) == nil {
		pollCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
		poll(pollCtx)
		cancel()
		if !isRunning {
			return
		}
	}
}

func (p *phaseRun) sampleStatus(ctx context.Context, n *localNode) {
	meanInterval := otherStatusInterval
	if n.Role == membership.RoleFollower || n.Role == membership.RoleLeaf {
		meanInterval = fleetStatusInterval
	}
	var logIndex uint64
	var upstream string
	pollUntilDone(ctx, func() time.Duration { return meanInterval/2 + rand.N(meanInterval) }, func(ctx context.Context) {
		status, _ := n.GetStatus(ctx) // a node that does not answer counts as making no progress
		offset := p.getOffset()
		logIndex = max(logIndex, status.LogIndex)
		p.prober.writeEcho.recordLeadership(n, status.IsLeader)
		n.updateRecord(func(record *nodeRecord) {
			if record.FirstTerm == 0 {
				record.FirstTerm, record.IsLeader = status.Term, status.IsLeader
			}
			record.LastTerm = max(record.LastTerm, status.Term)
			record.Applied.appendSample(offset, logIndex)
			if status.Upstream != "" && status.Upstream != upstream {
				upstream, record.Upstreams = status.Upstream, append(record.Upstreams, upstreamChange{offset, status.Upstream})
			}
		})
	})
}

// parseMetric returns the value of a metric without labels, or 0 if it is absent.
func parseMetric(metrics, name string) float64 {
	_, text, _ := strings.Cut(metrics, "\n"+name+" ")
	text, _, _ = strings.Cut(text, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

func sampleUsage(ctx context.Context, n *localNode) {
	var lastPID int
	var lastCPUSeconds, lastSentBytes float64
	var lastStages stageCounts
	pollUntilDone(ctx, func() time.Duration { return usageInterval }, func(ctx context.Context) {
		pid := n.PID()
		content, err := n.Fetch(ctx, "/metrics")
		if err != nil {
			return
		}
		metrics := string(content)
		cpuSeconds := parseMetric(metrics, "process_cpu_seconds_total")
		sentBytes := parseMetric(metrics, "peerlog_transport_sent_bytes_total") + parseMetric(metrics, "peerlog_relay_bytes_total")
		stages := parseStageCounts(metrics)
		if lastPID == 0 {
			lastCPUSeconds, lastSentBytes, lastStages = cpuSeconds, sentBytes, stages
		} else if pid != lastPID {
			lastCPUSeconds, lastSentBytes, lastStages = 0, 0, nil
		}
		n.updateRecord(func(record *nodeRecord) {
			record.CPUSeconds += cpuSeconds - lastCPUSeconds
			record.addStages(lastStages, stages)
			record.SentBytes += sentBytes - lastSentBytes
			record.PeakResidentBytes = max(record.PeakResidentBytes, parseMetric(metrics, "process_resident_memory_bytes"))
		})
		lastPID, lastCPUSeconds, lastSentBytes, lastStages = pid, cpuSeconds, sentBytes, stages
	})
}
