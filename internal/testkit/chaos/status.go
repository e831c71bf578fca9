package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/parts"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// Messages in a node's log. Unlike its metrics, they outlast a restart.
const (
	logSnapshotInstalled = "installed a snapshot"
	logDamageFound       = "data is damaged"
	logBecameLeader      = "is_leader=true"
)

// reportTimeout bounds the time until a node reports a fault.
const reportTimeout = 15 * time.Second

func fetchStatus(ctx context.Context, n *Node) (status node.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, localReadTimeout)
	defer cancel()
	document, err := n.Fetch(ctx, "/status")
	if err == nil {
		err = json.Unmarshal(document, &status)
	}
	return status, err
}

// fetchWithin returns an error unless an HTTP path of n succeeds within attemptTimeout.
func fetchWithin(ctx context.Context, n *Node, path string) error {
	return callWithin(ctx, attemptTimeout, func(ctx context.Context) error { _, err := n.Fetch(ctx, path); return err })
}

func formatStatus(status node.Status) string {
	status.Peers = nil
	document, _ := json.Marshal(status)
	return string(document)
}

// WaitForStatus waits until the status of n satisfies isExpected, and returns it.
func (ns *nodeSet) WaitForStatus(n *Node, description string, isExpected func(node.Status) bool) (status node.Status) {
	ns.WaitUntil(n.Name+" "+description, func(ctx context.Context) (err error) {
		if status, err = fetchStatus(ctx, n); err == nil && !isExpected(status) {
			err = fmt.Errorf("its status is %s", formatStatus(status))
		}
		return err
	})
	return status
}

// GetStatus returns the status of n once it answers.
func (ns *nodeSet) GetStatus(n *Node) node.Status {
	return ns.WaitForStatus(n, "reports its status", func(node.Status) bool { return true })
}

// expectReport records a violation, and continues, unless within reportTimeout
// the status of n has an error that contains expectedText.
func (r *Run) expectReport(n *Node, expectedText string) {
	var status node.Status
	var err error
	for deadline := r.Now() + reportTimeout; r.Now() < deadline; r.Sleep(pollInterval) {
		status, err = fetchStatus(r.Context, n)
		report := status.Problem
		if status.Feed != nil {
			report += " " + status.Feed.Error
		}
		if strings.Contains(report, expectedText) {
			r.Logf("%s reports: %s", n.Name, report)
			return
		}
	}
	r.Failf("explicit-error", "%s reported no error with %q within %v; its status is %s (error: %v)", n.Name, expectedText, reportTimeout, formatStatus(status), err)
}

// getMetric returns the value of a metric that has no labels.
func (r *Run) getMetric(n *Node, name string) (value float64) {
	r.WaitUntil(n.Name+" reports "+name, func(ctx context.Context) error {
		metrics, err := n.Fetch(ctx, "/metrics")
		if err == nil {
			_, text, _ := strings.Cut(string(metrics), "\n"+name+" ")
			text, _, _ = strings.Cut(text, "\n")
			value, err = strconv.ParseFloat(text, 64)
		}
		return err
	})
	return value
}

// watchLog returns a function that counts how often nodes have logged message since this call.
func (r *Run) watchLog(message string, nodes ...*Node) (countNew func() int) {
	countAll := func() (count int) {
		for _, n := range nodes {
			content, err := os.ReadFile(n.LogPath)
			r.Must(err)
			count += strings.Count(string(content), message)
		}
		return count
	}
	initialCount := countAll()
	return func() int { return countAll() - initialCount }
}

// runFailoverPhase runs body as a phase in which the leader may change once.
// Any further change counts as an unplanned election.
func (r *Run) runFailoverPhase(phase Phase, body func()) {
	countChanges := r.watchLog(logBecameLeader, r.GetVoters()...)
	phase.CausesElection = true
	r.RunPhase(phase, body)
	for range countChanges() - 1 {
		r.terms.elections = append(r.terms.elections, election{
			term: r.GetStatus(r.WaitForLeader()).Term, seenTime: r.Now(),
			phaseName: "more than one leader change in: " + phase.Name,
		})
	}
}

// moveLeader makes voter the leader, so that the load is evaluated against its copy of the data.
func (r *Run) moveLeader(voter *Node) {
	r.RunPhase(Phase{Name: "make " + voter.Name + " the leader", CausesElection: true}, func() {
		r.WaitUntil(voter.Name+" takes over", func(ctx context.Context) error { return r.Admin.MoveLeader(ctx, voter.Name) })
	})
}

// expectNoQuorum sends recorded writes to each of voters for duration. None may be acknowledged.
func (r *Run) expectNoQuorum(duration time.Duration, voters ...*Node) {
	const attemptTimeout, attemptInterval = 500 * time.Millisecond, 50 * time.Millisecond
	deadline := r.Now() + duration
	ForEach(r, voters, func(voter *Node) {
		store := etcdserverpb.NewKVClient(r.DialEtcd(voter))
		for ; r.Now() < deadline; r.Sleep(attemptInterval) {
			ctx, cancel := context.WithTimeout(r.Context, attemptTimeout)
			err := putThroughEtcd(ctx, r, store, voter)
			cancel()
			if err == nil {
				r.Failf("quorum", "%s acknowledged a write with no valid quorum, in: %s", voter.Name, r.terms.phaseName)
				return
			}
		}
	})
}

// expectNoLocalReads checks for duration that n, which is running, answers no local read.
func (r *Run) expectNoLocalReads(duration time.Duration, n *Node) {
	store := etcdserverpb.NewKVClient(r.DialEtcd(n))
	request := history.Request{Kind: history.LocalRead, Key: n.GetReadPrefixes()[0] + "r0"}
	initial := r.WaitForStatus(n, "has opened its storage, or found it incomplete", func(status node.Status) bool {
		return status.State != "stopped" || strings.Contains(status.Problem, parts.ErrLost.Error())
	})
	for deadline := r.Now() + duration; r.Now() < deadline; r.Sleep(localReadInterval) {
		if result := readFromEtcd(r.Context, store, request); result.Err == nil {
			r.Failf("unverified-read", "%s answered a read at log index %d before it could catch up, in: %s", n.Name,
				result.LogIndex, r.terms.phaseName)
			return
		}
	}
	if initial.State == "stopped" && r.GetStatus(n).State != "stopped" {
		r.expectNoLocalReads(duration, n) // an open storage must refuse for the whole duration
	}
}

// StopLoad ends the load and every background task, and waits for the requests in flight.
func (r *Run) StopLoad() {
	r.load.stop()
	r.cancelTasks()
	r.tasks.Wait()
	r.taskContext, r.cancelTasks = context.WithCancel(r.Context)
	r.WaitUntil("every request is answered", func(context.Context) error {
		if count := r.Recorder.PendingCount(); count > 0 {
			return fmt.Errorf("%d requests are pending", count)
		}
		return nil
	})
}

func formatNames(nodes []*Node) string {
	names := make([]string, len(nodes))
	for index, n := range nodes {
		names[index] = n.Name
	}
	return strings.Join(names, ", ")
}
