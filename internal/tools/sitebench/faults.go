package sitebench

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/inventory"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// A node returns at a new address once a minute on average, and is offline for a tenth of the time.
const (
	meanOnlineDuration  = 54 * time.Second
	meanOfflineDuration = 6 * time.Second
)

// minResumeWindow is how long a node must stay online for its resume delay to count.
const minResumeWindow = 6 * time.Second

// drawOutages returns when one node is offline, with exponentially distributed periods.
func drawOutages(random *rand.Rand, duration time.Duration) (outages []bench.Interval) {
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	start := drawDuration(meanOnlineDuration)
	if random.Int64N(int64(meanOnlineDuration+meanOfflineDuration)) < int64(meanOfflineDuration) {
		start = 0
	}
	for start < duration {
		end := start + drawDuration(meanOfflineDuration)
		outages, start = append(outages, bench.Interval{Start: start, End: end}), end+drawDuration(meanOnlineDuration)
	}
	return outages
}

func (p *phaseRun) recordOutage(n *localNode, start time.Duration) {
	n.updateRecord(func(record *nodeRecord) {
		record.Outages = append(record.Outages, bench.Interval{Start: start, End: p.getOffset()})
	})
}

// churnNode takes n offline and back to a new address, which it sees half of the time.
func (p *phaseRun) churnNode(ctx context.Context, n *localNode, random *rand.Rand) {
	var measurements sync.WaitGroup
	defer measurements.Wait()
	outages := drawOutages(random, p.phase.Duration.Duration)
	for index, outage := range outages {
		if !p.sleepUntilOffset(ctx, outage.Start) {
			return
		}
		heal := p.network.Partition(netproxy.Hosts(n.Host), netproxy.AnyHost)
		isSilent := p.sleepUntilOffset(ctx, outage.End) && random.IntN(2) == 0
		n.Host.Roam()
		heal()
		p.recordOutage(n, outage.Start)
		if !isSilent && n.faultMutex.TryLock() { // a process that is starting would die of the signal
			n.recordProblem(n.AnnounceAddress())
			n.faultMutex.Unlock()
		}
		onlineEnd := p.phase.Duration.Duration
		if index+1 < len(outages) {
			onlineEnd = outages[index+1].Start
		}
		if onlineDuration := onlineEnd - p.getOffset(); onlineDuration > minResumeWindow {
			measurements.Go(func() { measureResume(ctx, n, isSilent, onlineDuration) })
		}
	}
}

// measureResume records the time until the node's log index moves, or timeout if it does not.
func measureResume(ctx context.Context, n *localNode, isSilent bool, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start, faultCount := time.Now(), n.faultCount.Load()
	if !n.faultMutex.TryLock() {
		return
	}
	n.faultMutex.Unlock()
	if status, err := n.GetStatus(ctx); err == nil {
		_ = devcluster.WaitForLogIndex(ctx, status.LogIndex+1, n.Node)
	}
	if n.faultCount.Load() == faultCount {
		n.updateRecord(func(record *nodeRecord) {
			record.AddressChanges = append(record.AddressChanges, addressChange{isSilent, time.Since(start)})
		})
	}
}

// runFault applies each occurrence of fault to those of nodes that it targets.
func (p *phaseRun) runFault(ctx context.Context, fault *Fault, nodes []*localNode) (events []FaultEvent) {
	var mutex sync.Mutex
	var occurrences sync.WaitGroup
	for start := fault.At.Duration; p.sleepUntilOffset(ctx, start); start += fault.Interval.Duration {
		for _, n := range nodes {
			occurrences.Go(func() {
				if !isTarget(ctx, fault, n) {
					return
				}
				n.recordProblem(p.applyFault(ctx, fault, n))
				mutex.Lock()
				defer mutex.Unlock()
				events = append(events, FaultEvent{bench.Interval{Start: start, End: p.getOffset()}, fault.Kind, fault.Target})
			})
		}
		if fault.Interval.Duration == 0 {
			break
		}
	}
	occurrences.Wait()
	return events
}

func isTarget(ctx context.Context, fault *Fault, n *localNode) bool {
	if fault.Kind == faultRedial {
		return inventory.IsInFleet(&n.Member)
	}
	if fault.Kind == faultChangeMember { // the host of one node makes the change
		return n.number == 0
	}
	return fault.isCandidate(&n.Member) && (fault.Target != targetLeader || devcluster.GetStatuses(ctx, n.Node)[n.Node].IsLeader)
}

// applyFault returns once n has caught up again, or ctx has ended. It leaves n running.
func (p *phaseRun) applyFault(ctx context.Context, fault *Fault, n *localNode) error {
	if fault.Kind == faultMoveLeader {
		cluster, err := client.Open(p.clientConfigPath)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return cluster.MoveLeader(context.WithoutCancel(ctx), n.Name)
	}
	if fault.Kind == faultChangeMember {
		return p.trucks.changeMember(context.WithoutCancel(ctx))
	}
	defer p.recordOutage(n, p.getOffset())
	if fault.Kind == faultRedial {
		for _, connection := range n.Host.GetConnections() {
			connection.Reset()
		}
		return nil
	}
	n.faultMutex.Lock()
	defer n.faultMutex.Unlock()
	n.faultCount.Add(1)
	restore, err := stopProcess(fault.Kind, n.Node)
	if err != nil {
		return err
	}
	_ = syncutil.Sleep(ctx, fault.Duration.Duration)
	if err := restore(); err != nil {
		return err
	}
	if err := p.waitForCatchUp(ctx, n.Node); ctx.Err() == nil {
		return err
	}
	return nil
}

func stopProcess(faultKind string, n *devcluster.Node) (restore func() error, err error) {
	if err := n.CheckNotCrashed(); err != nil {
		return nil, err
	}
	if faultKind == faultPause {
		return n.Resume, n.Pause()
	}
	if n.Kill(); faultKind == faultErase {
		err = os.RemoveAll(n.DataDirectory)
	}
	return n.Start, err
}
