package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
)

const (
	// A subscription that fails sooner than stableDuration delays the next one.
	stableDuration  = time.Second
	maxFailureDelay = 5 * time.Second
	// A node warns once it has had no upstream for warningDelay, and then once per warningInterval.
	warningDelay    = 10 * time.Second
	warningInterval = time.Minute
)

// State is what a child is doing.
type State string

// The states.
const (
	StateSearching  State = "searching"   // it has no upstream
	StateSnapshot   State = "snapshot"    // it receives a snapshot
	StateCatchingUp State = "catching_up" // it replays a backlog
	StateLive       State = "live"        // it receives entries as its upstream applies them
)

// Status describes the child side of a node.
type Status struct {
	State State `json:"state"`
	// Upstream is zero in StateSearching.
	Upstream identity.Key `json:"upstream,omitzero"`
	// Depth counts the hops from a voter.
	Depth int `json:"depth"`
	// UpstreamLogIndex is the upstream's log index at its last heartbeat.
	UpstreamLogIndex uint64 `json:"upstream_log_index"`
	// StalenessSeconds is the result of GetStaleness, or -1 for UnknownStaleness.
	StalenessSeconds float64 `json:"staleness_seconds"`
	// CatchUp is set in StateSnapshot and StateCatchingUp.
	CatchUp *snapshot.Progress `json:"catch_up,omitempty"`
	// The counts are since the start of the process.
	SubscriptionCount int `json:"subscription_count"`
	SnapshotCount     int `json:"snapshot_count"`
	// Error is the latest failure in StateSearching.
	Error string `json:"error,omitempty"`
}

// receiver keeps a replica subscribed to some upstream.
type receiver struct {
	transport *transport.Transport
	role      membership.Role
	seeds     []identity.Key
	logger    *slog.Logger
	replica   *replica
	freshness *freshness
	reads     *readQueue
	server    atomic.Pointer[Server] // of the same node, if it is a follower
	// isRejected means that a voter has refused this node's key since its last subscription.
	isRejected atomic.Bool

	mutex          sync.Mutex
	status         Status
	learnedMembers *membership.List // from an upstream; may be newer than the store's
	leader         identity.Key     // from an upstream; may be outdated
	warningTime    time.Time
}

func newReceiver(t *transport.Transport, role membership.Role, seeds []identity.Key, logger *slog.Logger, replica *replica) *receiver {
	if logger == nil {
		logger = slog.Default()
	}
	return &receiver{
		transport: t, role: role, seeds: seeds, logger: logger, replica: replica,
		freshness: newFreshness(), reads: newReadQueue(), status: Status{State: StateSearching},
	}
}

// run returns ctx's error or a fatal one, once it no longer uses the replica.
func (r *receiver) run(ctx context.Context) error {
	var next *attachment
	var previous *candidate
	var failureDelay time.Duration
	r.postponeWarning(warningDelay)
	for {
		if next == nil {
			var err error
			if next, err = r.findUpstream(ctx, previous); err != nil {
				return err
			}
		}
		s, startTime := newSubscription(r, next), time.Now()
		var err error
		next, err = s.run(ctx)
		if _, isFatal := errors.AsType[fatalError](err); isFatal || ctx.Err() != nil {
			if next != nil {
				next.close()
			}
			if isFatal {
				return err
			}
			return ctx.Err()
		}
		if next != nil {
			continue
		}
		r.postponeWarning(warningDelay)
		r.reportError(fmt.Errorf("subscription to %s: %w", s.upstream.ShortString(), err))
		// Returning to the same upstream keeps the tree's shape through a reconnection.
		previous = &candidate{key: s.upstream, cost: int(s.currentCost.Load()), round: -1, isSuspect: s.isSilent}
		if time.Since(startTime) >= stableDuration && !s.hasRejectedData {
			failureDelay = 0
			continue
		}
		if failureDelay > 0 {
			previous.round = 1
		}
		if err := syncutil.Sleep(ctx, addJitter(failureDelay)); err != nil {
			return err
		}
		failureDelay = min(2*failureDelay+minRetryDelay/4, maxFailureDelay)
	}
}

func (r *receiver) getStatus() Status {
	r.mutex.Lock()
	status := r.status
	r.mutex.Unlock()
	staleness := r.freshness.getStaleness()
	if status.StalenessSeconds = -1; staleness != UnknownStaleness {
		status.StalenessSeconds = staleness.Seconds()
	}
	return status
}

func (r *receiver) updateStatus(update func(*Status)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.status)
}

func (r *receiver) postponeWarning(delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.warningTime = time.Now().Add(delay)
}

// reportError records why the node has no upstream. Brief outages are routine and are not warned of.
func (r *receiver) reportError(err error) {
	r.mutex.Lock()
	r.status.Error = err.Error()
	isOverdue := time.Now().After(r.warningTime)
	r.mutex.Unlock()
	if isOverdue {
		r.postponeWarning(warningInterval)
		r.logger.Warn("feed has no upstream", "error", err)
	} else {
		r.logger.Debug("feed has no upstream", "error", err)
	}
}

// suspendChildren ends the subscriptions below this node, and refuses new ones until it has an upstream.
func (r *receiver) suspendChildren() {
	if server := r.server.Load(); server != nil && !r.isRejected.Swap(true) {
		server.evictChildren()
	}
}

func (r *receiver) getLeader() identity.Key {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.leader
}

func (r *receiver) setLeader(leader identity.Key) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leader = leader
}

// getMembers returns the newest known member list, or nil.
func (r *receiver) getMembers() *membership.List {
	stored := r.replica.store.Members()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if getVersion(r.learnedMembers) > getVersion(stored) {
		return r.learnedMembers
	}
	return stored
}

// learnMembers lets the node dial followers and answer status requests long
// before a snapshot brings the list to its store. members may be nil.
func (r *receiver) learnMembers(members *membership.List) {
	if getVersion(members) > getVersion(r.getMembers()) {
		r.mutex.Lock()
		r.learnedMembers = members
		r.mutex.Unlock()
		r.transport.SetMembers(members)
	}
}

// addJitter returns a random duration of 0.5 to 1.5 times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }
