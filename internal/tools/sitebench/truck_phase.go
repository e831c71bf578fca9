package sitebench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/truckload"
)

const (
	// truckDrainTimeout is how long the writes in flight at the end of a phase get to finish and to arrive.
	truckDrainTimeout = 5 * time.Second
	// A truck starts to test whether it is current at a random time from recoveryTestDelay to twice that after a fault.
	recoveryTestDelay = 300 * time.Millisecond
	truckKeyCount     = 4
)

// truckFleetRecord is what the trucks of one host saw of one phase.
type truckFleetRecord struct {
	Trucks []*truckRecord `json:"trucks"`
	// Usage is that of the whole process of the host.
	Usage    Usage    `json:"usage"`
	Problems []string `json:"problems"`
}

type truckRecord struct {
	Name        string           `json:"name"`
	IsRelayOnly bool             `json:"relay_only"`
	Outages     []bench.Interval `json:"outages"`
	// Lags run from the acknowledgement of a dispatch write until the truck has applied it.
	Lags []bench.Interval `json:"lags"`
	// Writes and FailedWrites run from the scheduled time of the truck's own write until its result.
	Writes       []bench.Interval `json:"writes"`
	FailedWrites []bench.Interval `json:"failed_writes"`
	// Recoveries run from a fault until the truck is current. Those that the phase outlasted are in MissedRecoveries.
	Recoveries       []bench.Interval `json:"recoveries"`
	MissedRecoveries []bench.Interval `json:"missed_recoveries"`

	Upstream          string `json:"upstream"` // the key, at the end
	HandshakeCount    uint64 `json:"handshakes"`
	SubscriptionCount int    `json:"subscriptions"`
}

// truckPhase is one phase of the trucks of one host.
type truckPhase struct {
	*phaseRun
	dispatcher *client.Client
	corpus     []byte
	// drainCtx ends truckDrainTimeout after the phase.
	drainCtx context.Context
	tasks    sync.WaitGroup

	mutex  sync.Mutex // guards record
	record truckFleetRecord
}

// runTrucks runs the load, the churn and the faults of the trucks until ctx ends. It starts with the warm-up.
func (p *phaseRun) runTrucks(ctx context.Context, phaseIndex int) truckFleetRecord {
	dispatcher, err := client.New(p.trucks.cluster)
	if err != nil {
		return truckFleetRecord{Problems: []string{err.Error()}}
	}
	defer dispatcher.Close()
	drainCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(truckDrainTimeout, cancel) })
	t := &truckPhase{
		phaseRun: p, dispatcher: dispatcher, drainCtx: drainCtx,
		corpus: bench.GenerateCorpus(rand.New(rand.NewPCG(p.Seed, 0)), p.phase.IsIncompressible),
	}
	for _, running := range p.trucks.running {
		record := &truckRecord{Name: running.Member.Name, IsRelayOnly: running.IsRelayOnly}
		t.record.Trucks = append(t.record.Trucks, record)
		t.startTruck(ctx, running, record, rand.New(rand.NewPCG(^p.Seed, running.number<<32|uint64(phaseIndex))))
	}
	p.sleepUntilOffset(ctx, 0)
	t.record.Usage = measureProcessUsage(ctx.Done())
	t.tasks.Wait()
	return t.record
}

func (t *truckPhase) startTruck(ctx context.Context, running *localTruck, record *truckRecord, random *rand.Rand) {
	truck, prefix := running.truck, running.Member.Read[0]
	handshakeCount, subscriptionCount := truck.GetHandshakeCount(), truck.GetFeedStatus().SubscriptionCount
	t.tasks.Add(1)
	context.AfterFunc(ctx, func() {
		defer t.tasks.Done()
		status := truck.GetFeedStatus()
		record.Upstream, record.SubscriptionCount = status.Upstream.String(), status.SubscriptionCount-subscriptionCount
		record.HandshakeCount = truck.GetHandshakeCount() - handshakeCount
	})
	t.repeatWrite(ctx, t.Plan.TruckWriteInterval.Duration, prefix+"position/",
		func(scheduled time.Duration, key string, value []byte) {
			t.writeFromTruck(truck, record, scheduled, key, value)
		})
	t.repeatWrite(ctx, t.Plan.DispatchInterval.Duration, prefix+"job/",
		func(_ time.Duration, key string, value []byte) { t.writeToTruck(truck, record, key, value) })
	if t.phase.HasChurn {
		t.tasks.Go(func() { t.churnTruck(ctx, truck, record, random) })
	}
	for _, start := range t.phase.listFleetFaultTimes() {
		t.tasks.Go(func() { t.measureRecovery(ctx, truck, record, start) })
	}
}

// repeatWrite calls write once in each interval, in an open loop, and never if interval is 0.
func (t *truckPhase) repeatWrite(
	ctx context.Context, interval time.Duration, prefix string,
	write func(scheduled time.Duration, key string, value []byte),
) {
	if interval <= 0 {
		return
	}
	t.tasks.Go(func() {
		for scheduled := t.getOffset() + rand.N(interval); t.sleepUntilOffset(ctx, scheduled); scheduled += interval {
			key := fmt.Sprint(prefix, rand.IntN(truckKeyCount))
			value := t.corpus[rand.IntN(len(t.corpus)-t.Plan.ValueBytes):][:t.Plan.ValueBytes]
			start := scheduled
			t.tasks.Go(func() { write(start, key, value) })
		}
	})
}

// appendInterval records the time from start until now, unless start was in the warm-up.
func (t *truckPhase) appendInterval(intervals *[]bench.Interval, start time.Duration) {
	end := t.getOffset()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if start >= 0 {
		*intervals = append(*intervals, bench.Interval{Start: start, End: end})
	}
}

func (t *truckPhase) recordProblem(name string, err error) {
	const maxProblemCount = 5
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.record.Problems) < maxProblemCount {
		t.record.Problems = append(t.record.Problems, fmt.Sprintf("%s: %v", name, err))
	}
}

func (t *truckPhase) writeFromTruck(
	truck *truckload.Truck, record *truckRecord, scheduled time.Duration, key string, value []byte,
) {
	logIndex, err := truck.Put(t.drainCtx, key, value)
	if err != nil {
		t.appendInterval(&record.FailedWrites, scheduled)
		return
	}
	if t.appendInterval(&record.Writes, scheduled); logIndex == 0 {
		return
	}
	if err := truck.WaitForValue(t.drainCtx, key, value, logIndex); errors.Is(err, truckload.ErrWrongValue) {
		t.recordProblem(record.Name, err)
	}
}

// writeToTruck records the time until the end of the drain as the lag of a write that does not arrive.
func (t *truckPhase) writeToTruck(truck *truckload.Truck, record *truckRecord, key string, value []byte) {
	logIndex, err := t.dispatcher.Put(t.drainCtx, key, value)
	if err == nil {
		ackOffset := t.getOffset()
		err = truck.WaitForValue(t.drainCtx, key, value, logIndex)
		t.appendInterval(&record.Lags, ackOffset)
	}
	if err != nil && (logIndex == 0 || !errors.Is(err, context.Canceled)) {
		t.recordProblem(record.Name, err)
	}
}

// churnTruck is churnNode for a truck.
func (t *truckPhase) churnTruck(ctx context.Context, truck *truckload.Truck, record *truckRecord, random *rand.Rand) {
	for _, outage := range drawOutages(random, t.phase.Duration.Duration) {
		if !t.sleepUntilOffset(ctx, outage.Start) {
			return
		}
		restore := truck.Link.Disconnect()
		isSilent := t.sleepUntilOffset(ctx, outage.End) && random.IntN(2) == 0
		restore()
		t.appendInterval(&record.Outages, outage.Start)
		if !isSilent {
			truck.AnnounceAddress()
		}
	}
}

// measureRecovery applies a redial at start, if there is one, and then waits for a linearizable read on the truck.
func (t *truckPhase) measureRecovery(
	ctx context.Context, truck *truckload.Truck, record *truckRecord, start time.Duration,
) {
	if !t.sleepUntilOffset(ctx, start) {
		return
	}
	if slices.ContainsFunc(t.phase.Faults, func(fault Fault) bool {
		return fault.Kind == faultRedial && slices.Contains(fault.listTimes(t.phase.Duration.Duration), start)
	}) {
		truck.Link.ResetConnections()
		t.appendInterval(&record.Outages, start)
	}
	_ = syncutil.Sleep(ctx, recoveryTestDelay+rand.N(recoveryTestDelay))
	if truck.WaitUntilCurrent(t.drainCtx) == nil {
		t.appendInterval(&record.Recoveries, start)
	} else {
		t.appendInterval(&record.MissedRecoveries, start)
	}
}

// listTimes returns the offset of each occurrence.
func (f *Fault) listTimes(phaseDuration time.Duration) []time.Duration {
	times, interval := []time.Duration{f.At.Duration}, f.Interval.Duration
	for next := times[0] + interval; interval > 0 && next < phaseDuration; next += interval {
		times = append(times, next)
	}
	return times
}

// listFleetFaultTimes returns each offset at which a fault can interrupt the feed of a truck.
func (p *Phase) listFleetFaultTimes() (times []time.Duration) {
	for _, fault := range p.Faults {
		if fault.Kind != faultChangeMember && fault.Kind != faultMoveLeader {
			times = append(times, fault.listTimes(p.Duration.Duration)...)
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// measureProcessUsage returns this process's mean use of the CPU until done is closed, and its memory then.
func measureProcessUsage(done <-chan struct{}) Usage {
	readStat := func() (stat procfs.ProcStat) {
		if process, err := procfs.Self(); err == nil {
			stat, _ = process.Stat() // the usage is 0 without procfs
		}
		return stat
	}
	startTime, before := time.Now(), readStat()
	<-done
	after := readStat()
	return Usage{
		Cores:      (after.CPUTime() - before.CPUTime()) / time.Since(startTime).Seconds(),
		ResidentMB: float64(after.ResidentMemory()) / 1e6,
	}
}
