package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "outbox",
		Description: "trucks queue writes offline and lose power; each hop of their uploads then fails",
		Duration:    time.Second,
		Run:         runOutbox,
	})
}

const (
	// Each truck's backlog takes about 30 uploads, which last over 3 s on its link.
	backlogBatchCount = 8
	backlogBatchSize  = 200
	queuedValueBytes  = 1000
)

// queueingTruck is a leaf with no write grant, and the application beside it.
type queueingTruck struct {
	leaf   *Node
	outbox client.Outbox
	topic  string
	// isConfirmed has an element for each write. One with an unknown outcome may be absent from the log.
	isConfirmed []bool
}

func runOutbox(r *Run) {
	r.StartCluster(ClusterOptions{Voters: 3, FeedServers: 2, Leaves: 4, HasFaultyDisks: true})
	r.StartLoad(r.Size.WriteRate)
	leaves := r.GetNodes(membership.RoleLeaf)[:3] // the last one is reachable only through a relay
	r.WaitForCatchUp(leaves...)
	trucks, hosts := startQueueingTrucks(r, leaves)
	r.RunPhase(Phase{Name: "the trucks queue writes offline, before and after a power loss"}, func() {
		defer r.Isolate(hosts)()
		ForEach(r, trucks, func(truck *queueingTruck) { truck.queueBacklog(r, backlogBatchCount/2) })
		r.CutPower(leaves...)
		r.StartNodes(leaves...)
		ForEach(r, trucks, func(truck *queueingTruck) { truck.queueBacklog(r, backlogBatchCount/2) })
	})
	r.RunPhase(Phase{Name: "the leader, an upstream and a truck fail during the uploads", CausesElection: true}, func() {
		for _, selectNode := range []func() *Node{
			r.WaitForLeader, func() *Node { return r.GetFeedServers()[0] }, func() *Node { return leaves[0] },
		} {
			trucks[0].waitForUpload(r)
			failing := selectNode()
			r.KillNodes(failing)
			r.StartNodes(failing)
		}
		ForEach(r, trucks, func(truck *queueingTruck) { truck.flush(r) })
	})
	r.StopLoad()
	ForEach(r, trucks, func(truck *queueingTruck) { truck.verifyLog(r) })
}

func startQueueingTrucks(r *Run, leaves []*Node) (trucks []*queueingTruck, all netproxy.Selector) {
	var hosts []*netproxy.Host
	for _, leaf := range leaves {
		application, host := r.NewClient(leaf.Name+"-app", leaf.Site, func(config *client.Config) {
			config.Node = leaf.Name
		})
		trucks = append(trucks, &queueingTruck{leaf: leaf, outbox: application.Outbox(), topic: "queued/" + leaf.Name})
		hosts = append(hosts, host, leaf.Host)
	}
	all = netproxy.Hosts(hosts...)
	r.AddRules(netproxy.Rule{From: all, To: netproxy.Except(all), Delay: 80 * time.Millisecond})
	return trucks, all
}

func (t *queueingTruck) queueBacklog(r *Run, batchCount int) {
	for range batchCount {
		r.WaitUntil(t.leaf.Name+" queues writes", func(ctx context.Context) error {
			txns := make([]client.Txn, backlogBatchSize)
			for index := range txns {
				value := fmt.Sprintf("%-*d", queuedValueBytes, len(t.isConfirmed)+index)
				txns[index].Then = []client.Op{client.OpAppend(t.topic, []byte(value))}
			}
			_, err := t.outbox.QueueAll(ctx, txns...)
			if !errors.Is(err, client.ErrNotApplied) {
				t.isConfirmed = append(t.isConfirmed, slices.Repeat([]bool{err == nil}, len(txns))...)
			}
			return err
		})
	}
}

// waitForUpload returns once the number of pending writes has fallen.
func (t *queueingTruck) waitForUpload(r *Run) {
	var firstCount uint64
	r.WaitUntil(t.leaf.Name+" uploads", func(ctx context.Context) error {
		status, err := t.outbox.GetStatus(ctx)
		firstCount = max(firstCount, status.PendingCount)
		switch {
		case err != nil:
			return err
		case status.PendingCount == 0:
			r.Logf("%s has finished its uploads before the fault", t.leaf.Name)
		case status.PendingCount == firstCount:
			return fmt.Errorf("the outbox has the status %+v", status)
		}
		return nil
	})
}

func (t *queueingTruck) flush(r *Run) {
	r.WaitUntil(t.leaf.Name+" has no pending write", func(ctx context.Context) error {
		status, err := t.outbox.Flush(ctx)
		if status.RejectedCount > 0 {
			r.Failf("outbox", "%s has %d rejected writes", t.leaf.Name, status.RejectedCount)
		}
		return err
	})
}

// verifyLog requires each confirmed write once, and all writes in order.
func (t *queueingTruck) verifyLog(r *Run) {
	next := 0
	requireUnconfirmedBefore := func(end int) {
		if index := slices.Index(t.isConfirmed[next:end], true); index >= 0 {
			r.Failf("outbox", "the log lacks write %d of %s", next+index, t.leaf.Name)
		}
	}
	through := client.ThroughIndex(r.WaitForWrites())
	for event, err := range r.Admin.FollowLog(r.Context, client.Key(t.topic), 1, client.OnlyAppended(), through) {
		r.Must(err)
		var number int
		_, err = fmt.Sscan(string(event.Value), &number)
		if err != nil || number < next || number >= len(t.isConfirmed) || event.QueuedAt.IsZero() {
			r.Failf("outbox", "log index %d has write %d of %s, queued at %v, expected one from %d on",
				event.ModIndex, number, t.leaf.Name, event.QueuedAt, next)
			return
		}
		requireUnconfirmedBefore(number)
		next = number + 1
	}
	requireUnconfirmedBefore(len(t.isConfirmed))
}
