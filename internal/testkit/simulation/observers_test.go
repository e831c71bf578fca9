package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// observedClient is a Go client whose every result goes through a history.Observer.
type observedClient struct {
	*siteClient
	observer *history.Observer
	counters *counters
	// isOnLeaf omits the local reads of leases, which a leaf does not hold.
	isOnLeaf bool
}

// openObservedClient returns a client that reads from the node nodeName. No network fault affects it.
func (c *cluster) openObservedClient(nodeName string, isOnLeaf bool) *observedClient {
	config := c.clientConfig
	config.Node = nodeName
	opened := c.openClient("observer-of-"+nodeName, observerSite, config)
	report := func(violation history.Violation) { c.failf(violation.Check, "%s", violation.Message) }
	observer := history.NewObserver(opened.name, report)
	return &observedClient{siteClient: opened, observer: observer, counters: &c.counters, isOnLeaf: isOnLeaf}
}

// startObservers runs two clients that mix every kind of observation with local reads.
func (w *workload) startObservers() {
	for _, observed := range []*observedClient{
		w.openObservedClient("follower-2", false), w.openObservedClient("leaf", true),
	} {
		w.startWorker(pollInterval, func(*rand.Rand) { observed.observeEvents(w.ctx, client.Prefix(groupPrefix)) })
		w.startWorker(400*time.Millisecond, func(random *rand.Rand) {
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Second)
			defer cancel()
			if observed.isOnLeaf {
				drawItem(random, observed.observeWrite, observed.observeCurrentState)(ctx)
			} else {
				drawItem(random, observed.observeWrite, observed.observeLease, observed.observeCurrentState)(ctx)
			}
			observed.readLocally(ctx)
		})
	}
}

// observeEvents follows each event of keys with a local read, until the watch ends.
func (o *observedClient) observeEvents(ctx context.Context, keys client.Range) {
	for batch, err := range o.WatchBatches(ctx, keys) {
		if err == nil && len(batch.Events) > 0 {
			o.observer.ObserveLogIndex("watch event", batch.Events[len(batch.Events)-1].ModIndex)
			o.readKeys(ctx, "local read", client.Local())
		}
	}
}

func (o *observedClient) observeWrite(ctx context.Context) {
	if logIndex, err := o.Put(ctx, "observed", nil); err == nil {
		o.observer.ObserveLogIndex("write", logIndex)
	}
}

// observeLease changes the leases twice, and no key.
func (o *observedClient) observeLease(ctx context.Context) {
	granted, err := o.GrantLease(ctx, 10*leaseTTL)
	if err != nil {
		return
	}
	o.observer.ObserveLease(int64(granted.ID), true)
	o.readLeases(ctx, "local read", client.Local())
	o.readLeases(ctx, "linearizable read")
	if o.RevokeLease(ctx, granted.ID) == nil {
		o.observer.ObserveLease(int64(granted.ID), false)
	}
}

func (o *observedClient) observeCurrentState(ctx context.Context) {
	o.readKeys(ctx, "linearizable read")
	o.readLeases(ctx, "linearizable read")
	o.readMembers(ctx, "linearizable read")
}

func (o *observedClient) readLocally(ctx context.Context) {
	o.readMembers(ctx, "local read", client.Local())
	if !o.isOnLeaf {
		o.readLeases(ctx, "local read", client.Local())
	}
	o.readKeys(ctx, "local read", client.Local())
}

func (o *observedClient) readKeys(ctx context.Context, description string, options ...client.ConsistencyOption) {
	read := o.observer.BeginRead(description)
	if logIndex, err := o.GetLogIndex(ctx, options...); err == nil {
		read.FinishKeys(logIndex)
		o.counters.add("observed reads of keys", 1)
	}
}

func (o *observedClient) readMembers(ctx context.Context, description string, options ...client.ConsistencyOption) {
	read := o.observer.BeginRead(description)
	if list, err := o.ListMembers(ctx, options...); err == nil {
		read.FinishMembers(list.Version)
		o.counters.add("observed reads of members", 1)
	}
}

func (o *observedClient) readLeases(ctx context.Context, description string, options ...client.ConsistencyOption) {
	read := o.observer.BeginRead(description)
	leases, err := o.ListLeases(ctx, options...)
	if err != nil {
		return
	}
	var ids []int64
	for _, id := range leases {
		ids = append(ids, int64(id))
	}
	read.FinishLeases(ids)
	o.counters.add("observed reads of leases", 1)
}
