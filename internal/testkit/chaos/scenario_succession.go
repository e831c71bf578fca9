package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name: "succession",
		Description: "lose four voters under load and run peerlog recover; the fleet and the running clients adopt " +
			"the successor; the old voters return as a majority, and must stop",
		Duration: time.Second,
		Run:      runSuccession,
	})
}

func runSuccession(r *Run) {
	r.BuildPeerlog()
	r.StartCluster(ClusterOptions{Followers: 3, Leaves: 3, ConfigureNode: grantBulkPrefix})
	r.Preload(staticPrefix, 8<<20)
	r.StartLoad(r.Size.WriteRate)
	voters := Shuffle(r, r.GetVoters())
	lost, survivors := voters[:4], voters[4:]
	offline := []*Node{r.Cluster.FindByName("follower-1"), r.Cluster.FindByName("leaf-1")}
	r.RunSteadyPhase("a cluster with a leader refuses", func() {
		if result := r.RunCommand(exitFailure, "recover", "--yes"); !strings.Contains(result.stderr, "sees a leader") {
			r.Failf("recover", "on a working cluster: %v", result)
		}
	})
	r.RunPhase(Phase{Name: "lose four voters, and recover", CausesElection: true, AllowsErrors: true}, func() {
		old := observeParent(r)
		r.KillNodes(offline...)
		// Once four voters are left, each acknowledged write is on all of them. So the history must show no loss.
		r.KillNodes(lost[:3]...)
		r.WaitForCatchUp(voters[3:]...)
		r.KillNodes(lost[3])
		var names []string
		for _, n := range lost {
			r.Retire(n)
			names = append(names, n.Name)
		}
		r.expectNoQuorum(laggardQuorumDuration, survivors...)
		if result := r.RunCommand(exitFailure, "recover", "--yes"); !strings.Contains(result.stderr, "--stopped") {
			r.Failf("recover", "without naming the absent majority: %v", result)
		}
		start := r.Now()
		r.RunCommand(0, "recover", "--yes", "--stopped", strings.Join(names, ","))
		r.SetFigure("recover_command_seconds", (r.Now() - start).Seconds())
		online := Exclude(r.GetReplicas(), offline...)
		r.WaitForCatchUp(online...)
		r.SetFigure("fleet_adoption_seconds", (r.Now() - start).Seconds())
		old.checkEnded(r)
		for _, n := range online {
			expectDivergedCount(r, n, 0)
		}
		r.Sleep(3 * time.Second) // each client of the load waits up to 2 s for its old voters
	})
	r.RunPhase(Phase{Name: "the old majority returns behind a partition"}, func() {
		returnOldMajority(r, lost, offline)
	})
}

// parentObservers are a watch, a lock and a lease of one client, which stays open during the succession.
type parentObservers struct {
	holder    *client.Client
	lock      *client.Lock
	watchEnds map[string]<-chan error
}

func observeParent(r *Run) *parentObservers {
	old := &parentObservers{watchEnds: map[string]<-chan error{}}
	old.holder, _ = r.NewClient("holder", devcluster.Sites[1])
	old.watchEnds["a watch at a voter"] = r.startWatch(old.holder, client.Prefix(lostPrefix))
	for _, name := range []string{"follower-2", "leaf-2"} {
		watcher := r.newNodeClient(r.Cluster.FindByName(name))
		old.watchEnds["a watch at "+name] = r.startWatch(watcher, client.Prefix(lostPrefix))
	}
	var err error
	old.lock, err = old.holder.Lock(r.Context, lostPrefix+"lock", time.Minute)
	r.Must(err)
	return old
}

func (old *parentObservers) checkEnded(r *Run) {
	for description, ended := range old.watchEnds {
		select {
		case err := <-ended:
			if !errors.Is(err, client.ErrCompacted) {
				r.Failf("explicit-error", "%s ended with %v, expected %v", description, err, client.ErrCompacted)
			}
		case <-time.After(reportTimeout):
			r.Failf("explicit-error", "%s did not end within %v", description, reportTimeout)
		}
	}
	r.WaitUntil("the holder's client writes to the successor", func(ctx context.Context) error {
		_, err := old.holder.Put(ctx, "probe", nil)
		return err
	})
	_, err := r.Admin.Put(r.Context, "probe", nil, client.If(old.lock.Guard()))
	if !errors.Is(err, client.ErrCompareFailed) {
		r.Failf("fencing", "a write guarded by the old token returned %v, expected %v", err, client.ErrCompareFailed)
	}
}

// returnOldMajority lets the old voters continue their history with two nodes and a client that have missed the
// succession, which is the worst that an operator's wrong --stopped can cause.
func returnOldMajority(r *Run, oldVoters, offline []*Node) {
	writer, writerHost := r.NewClient("stale-writer", devcluster.Sites[0], func(config *client.Config) {
		config.PeerCacheFile = filepath.Join(r.directory, "stale-writer.peers")
	})
	hosts := []*netproxy.Host{writerHost}
	for _, n := range append(offline, oldVoters...) {
		hosts = append(hosts, n.Host)
	}
	// The checker knows one history. The second one reuses the indexes of the entries that were pending at the loss.
	for _, n := range append(offline, oldVoters...) {
		r.unsampledNodes.Store(n, true)
	}
	heal := r.Isolate(netproxy.Hosts(hosts...))
	r.StartNodes(append(offline, oldVoters...)...)
	var logIndex uint64
	r.WaitUntil("the old majority acknowledges a write", func(ctx context.Context) (err error) {
		logIndex, err = writer.Put(ctx, lostPrefix+"second-history", nil)
		return err
	})
	r.WaitForLogIndex(logIndex, offline...)
	for _, n := range oldVoters {
		n.AllowExit()
	}
	heal()
	for _, n := range oldVoters {
		expectRetiredVoter(r, n)
		r.unsampledNodes.Delete(n) // its restart below must serve nothing of the second history
	}
	r.WaitForCatchUp(offline...)
	for _, n := range offline {
		expectDivergedCount(r, n, 1)
		r.unsampledNodes.Delete(n)
	}
	r.WaitUntil("the stale client adopts the successor", func(ctx context.Context) error {
		_, err := writer.Get(ctx, lostPrefix+"second-history")
		if errors.Is(err, client.ErrKeyNotFound) {
			return nil
		}
		return fmt.Errorf("a read of the old majority's write returned %v", err) //nolint:errorlint // err may be nil
	})
	// The decision is on the voter's disk, so it holds with no peer in reach.
	heal = r.Isolate(SelectNodes(oldVoters[0]))
	r.StartNodes(oldVoters[0])
	oldVoters[0].AllowExit()
	expectRetiredVoter(r, oldVoters[0])
	heal()
}

func expectRetiredVoter(r *Run, n *Node) {
	select {
	case <-n.Exited():
	case <-time.After(recoveryTimeout):
		r.Must(fmt.Errorf("the old voter %s still runs after %v", n.Name, recoveryTimeout))
	}
	if tail := n.ReadLogTail(); !strings.Contains(tail, "has replaced this voter's cluster") {
		r.Failf("explicit-error", "the old voter %s has exited without naming the succession: %s", n.Name, tail)
	}
	if len(r.files.listSegments(n)) == 0 {
		r.Failf("recover", "the old voter %s has not kept its log", n.Name)
	}
}

func expectDivergedCount(r *Run, n *Node, expectedCount int) {
	var status node.Status
	document, err := n.Fetch(r.Context, "/status")
	r.Must(errors.Join(err, json.Unmarshal(document, &status)))
	if status.Succession == nil || len(status.Succession.DivergedReplicas) != expectedCount {
		r.Failf("recover", "%s reports %+v, expected a succession with %d diverged replicas",
			n.Name, status.Succession, expectedCount)
	}
}
