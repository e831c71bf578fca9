package chaos

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	attemptTimeout = time.Second
	retryInterval  = 50 * time.Millisecond
)

// workloads runs closed-loop clients of both front ends beside the load. Each
// start method adds one workload and the checks that judge it after the run.
type workloads struct {
	*Run
	// replicas are those at the start. Each has a client of each front end that reads only from it.
	replicas []*Node
	native   map[*Node]*nativeFrontEnd
	etcd     map[*Node]*etcdFrontEnd
	// nativeWriters and etcdWriters belong to the voters and followers. Each group is one scope of request IDs.
	nativeWriters, etcdWriters []frontEnd
	watchers                   []*watcher

	recordMutex  sync.Mutex // guards the fields below, and the records that they point to
	counts       map[string]int
	watches      []*history.Watch
	leases       []*history.Lease
	acquisitions map[string][]*history.Acquisition
	requests     []*namedRequest
}

// grantFollowerWrites lets the etcd listeners of followers forward writes.
func grantFollowerWrites(member *membership.Member, _ *node.Config) {
	if member.Role == membership.RoleFollower {
		member.Write = membership.AllPrefixes
	}
}

// newWorkloads needs a cluster that was configured with grantFollowerWrites.
func (r *Run) newWorkloads() *workloads {
	w := &workloads{
		Run: r, replicas: r.GetReplicas(), native: map[*Node]*nativeFrontEnd{}, etcd: map[*Node]*etcdFrontEnd{},
		counts: map[string]int{}, acquisitions: map[string][]*history.Acquisition{},
	}
	for _, n := range w.replicas {
		w.native[n], w.etcd[n] = r.newNativeFrontEnd("client", n.Site, n), r.newEtcdFrontEnd(n)
		if n.Role.IsFullReplica() {
			w.nativeWriters, w.etcdWriters = append(w.nativeWriters, w.native[n]), append(w.etcdWriters, w.etcd[n])
		}
	}
	r.CloseAtEnd(w.checkRecords)
	return w
}

// startAllWorkloads needs a cluster that was configured with grantFollowerWrites and grantGroupPrefix.
func (r *Run) startAllWorkloads() *workloads {
	r.StartLoad(r.Size.WriteRate)
	r.StartDeletes()
	w := r.newWorkloads()
	w.startReads(5 * localReadInterval)
	w.startRetries(5 * localReadInterval)
	w.startTransactions(localReadInterval)
	w.startLeases()
	w.startLocks()
	w.startWatches()
	return w
}

// finishAllWorkloads runs the checks that need a healed cluster.
func (w *workloads) finishAllWorkloads() {
	w.WaitUntil("every workload has completed an operation", func(context.Context) error { return w.checkCounts() })
	w.waitForWatchers()
	w.replayAll()
}

// startWorker runs step, and then waits for interval, until the scenario returns.
func (w *workloads) startWorker(interval time.Duration, step func(context.Context, *rand.Rand)) {
	random := rand.New(rand.NewPCG(w.Random.Uint64(), 0))
	w.Go(func(ctx context.Context) {
		for sleepUntilDone(ctx, interval) {
			step(ctx, random)
		}
	})
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// selectWithClients selects the hosts of nodes and of their Go clients.
func (w *workloads) selectWithClients(nodes ...*Node) netproxy.Selector {
	var hosts []*netproxy.Host
	for _, n := range nodes {
		if hosts = append(hosts, n.Host); w.native[n] != nil {
			hosts = append(hosts, w.native[n].host)
		}
	}
	return netproxy.Hosts(hosts...)
}

// addCount adds to a figure of the report. A figure that stays at 0 is a violation, since its checks had no input.
func (w *workloads) addCount(name string, count int) {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	w.counts[name] += count
}

func getFrontEndName(f frontEnd) string {
	if _, isNative := f.(*nativeFrontEnd); isNative {
		return "native"
	}
	return "etcd"
}

// requireCounts makes it a violation if either front end never adds to one of names.
func (w *workloads) requireCounts(names ...string) {
	for _, name := range names {
		w.addCount("native_"+name, 0)
		w.addCount("etcd_"+name, 0)
	}
}

func (w *workloads) addFrontEndCount(f frontEnd, name string, count int) {
	w.addCount(getFrontEndName(f)+"_"+name, count)
}

func (w *workloads) checkRecords() {
	w.tasks.Wait()
	violations := history.CheckLeases(w.leases)
	if len(w.watches) > 0 {
		violations = append(violations, history.CheckWatches(w.Recorder.GetOperations(), w.watches)...)
	}
	for _, acquisitions := range w.acquisitions {
		violations = append(violations, history.CheckAcquisitions(acquisitions)...)
	}
	for _, violation := range violations {
		w.Failf(violation.Check, "%s", violation.Message)
	}
	if err := w.checkCounts(); err != nil {
		w.Failf("coverage", "%v", err)
	}
	w.SetFigure("checked", w.counts)
}

func (w *workloads) checkCounts() error {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(w.counts)) {
		if w.counts[name] == 0 {
			return fmt.Errorf("the run has no %s, so their checks prove nothing", strings.ReplaceAll(name, "_", " "))
		}
	}
	return nil
}

// drawHeldKey returns a frequently written key that n holds.
func drawHeldKey(random *rand.Rand, n *Node) string {
	if n.Role == membership.RoleLeaf {
		return n.GetReadPrefixes()[0] + "r0"
	}
	return getRegisterKey(random.IntN(truckCount))
}

// startReads reads every replica linearizably through both front ends, with a
// staleness limit, and with the minimum index of a write that the etcd listeners forward.
func (w *workloads) startReads(interval time.Duration) {
	w.requireCounts("linearizable_reads", "writes")
	w.addCount("min_index_reads", 0)
	w.addCount("bounded_staleness_reads", 0)
	countSuccess := func(name string, result history.Result) {
		if result.Err == nil {
			w.addCount(name, 1)
		}
	}
	for _, n := range w.replicas {
		keys := make([]string, 8) // drawn now, since a scenario may change the prefixes of a leaf
		for index := range keys {
			keys[index] = drawHeldKey(w.Random, n)
		}
		for _, f := range []frontEnd{w.native[n], w.etcd[n]} {
			w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
				request := history.Request{Kind: history.Read, Key: drawItem(random, keys), Node: n.Name}
				countSuccess(getFrontEndName(f)+"_linearizable_reads", w.executeRecorded(ctx, attemptTimeout, f, request))
			})
		}
		w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
			request := history.Request{Kind: history.LocalRead, Key: drawItem(random, keys), Node: n.Name}
			request.MaxStaleness = drawItem(random, []time.Duration{time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond})
			countSuccess("bounded_staleness_reads", w.executeRecorded(ctx, attemptTimeout, w.native[n], request))
		})
		if !n.Role.IsFullReplica() {
			continue
		}
		w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
			writer, request := drawItem(random, []frontEnd{w.native[n], w.etcd[n]}), NewInsert()
			request.Node = n.Name
			written := w.executeRecorded(ctx, attemptTimeout, writer, request)
			if countSuccess(getFrontEndName(writer)+"_writes", written); written.Err != nil {
				return
			}
			reader := drawItem(random, w.replicas)
			if reader.Role == membership.RoleLeaf {
				request.Key = "truck/" + strings.TrimPrefix(reader.Name, "leaf-") + "/r0"
			}
			request = history.Request{Kind: history.LocalRead, Key: request.Key, Node: reader.Name, MinIndex: written.LogIndex}
			countSuccess("min_index_reads", w.executeRecorded(ctx, attemptTimeout, w.native[reader], request))
		})
	}
}

func (r *Run) drawSite() string { return drawItem(r.Random, devcluster.Sites[:]) }
