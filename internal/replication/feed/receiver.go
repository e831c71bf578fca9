package feed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/resume"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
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
	StateDiskFull   State = "disk_full"   // it has no upstream until its disk has space
	StateLive       State = "live"        // it receives entries as its upstream applies them
)

// Status describes the child side of a node.
type Status struct {
	State State `json:"state"`
	// Upstream is zero in StateSearching.
	Upstream identity.Key `json:"upstream,omitzero"`
	// LastUpstream is that of the current or the latest subscription.
	LastUpstream identity.Key `json:"-"`
	// PullSource is the neighbor from which the node gets its entries, or zero if that is the upstream.
	PullSource    identity.Key `json:"pull_source,omitzero"`
	NeighborCount int          `json:"neighbor_count"`
	// Depth counts the hops from a voter.
	Depth int `json:"depth"`
	// UpstreamLogIndex is the upstream's log index at its last heartbeat.
	UpstreamLogIndex uint64 `json:"upstream_log_index"`
	// StalenessSeconds is the result of GetStaleness, or -1 for UnknownStaleness.
	StalenessSeconds float64 `json:"staleness_seconds"`
	// PollSeconds is the interval of the polls of an idle leaf, and otherwise 0.
	PollSeconds float64 `json:"poll_seconds,omitempty"`
	// CatchUp is set in StateSnapshot and StateCatchingUp.
	CatchUp *snapshot.Progress `json:"catch_up,omitempty"`
	// The counts are since the start of the process.
	SubscriptionCount int `json:"subscription_count"`
	SnapshotCount     int `json:"snapshot_count"`
	PullCount         int `json:"pull_count"`
	// Error is the latest failure in StateSearching and StateDiskFull.
	Error string `json:"error,omitempty"`

	isRelayed bool // the subscription's stream crosses a relay
}

// receiver keeps a replica subscribed to some upstream.
type receiver struct {
	conflicts    snapshotConflicts
	slowUpstream slowUpstream
	fleetShare   *fleetShare

	transport *transport.Transport
	role      membership.Role
	seeds     []identity.Key
	logger    *slog.Logger
	replica   *replica
	freshness *freshness
	reads     *readQueue
	sources   *sourceSelector
	idle      *idleTracker
	// pinnedName is the member name of the follower that a leaf prefers, or empty.
	pinnedName string
	// See SubscriberConfig.
	hasFilledDisk    bool
	checkFullDisk    func(context.Context) error
	findLANUpstreams func(context.Context) []identity.Key
	// See CatchUpConfig.
	checkFormerLog CheckFormerLogFunc
	// spaceRetryDelay is the last backoff of waitForSnapshotSpace.
	spaceRetryDelay time.Duration

	server atomic.Pointer[Server]       // of the same node, if it is a follower
	leader atomic.Pointer[identity.Key] // from an upstream; may be outdated
	path   atomic.Pointer[upstreamPath] // a copy from status
	// isRejected means that a voter has refused this node's key since its last subscription.
	isRejected atomic.Bool
	// joiningStreams has each *transport.Stream that awaits the reply to a join.
	joiningStreams sync.Map
	resumeDeadline resumeDeadline
	chunks         resume.Cache // of the interrupted messages of every stream

	mutex          sync.Mutex
	status         Status
	learnedMembers *membership.List // from an upstream; may be newer than the store's
	warningTime    time.Time
	detachTime     time.Time // since which there is no upstream that is current, or zero
}

func newReceiver(
	t *transport.Transport, role membership.Role, seeds []identity.Key, logger *slog.Logger, replica *replica,
) *receiver {
	if logger == nil {
		logger = slog.Default()
	}
	return &receiver{
		transport: t, role: role, seeds: seeds, logger: logger, replica: replica,
		freshness: newFreshness(), reads: newReadQueue(), sources: newSourceSelector(role), idle: newIdleTracker(),
		status: Status{State: StateSearching}, detachTime: time.Now(), fleetShare: newFleetShare(),
	}
}

// run returns ctx's error or a fatal one, once it no longer uses the replica.
func (r *receiver) run(ctx context.Context) error {
	var next *attachment
	var previous *previousUpstream
	var failureDelay time.Duration
	isOptionalMove := false
	if err := r.waitForStartSpace(ctx); err != nil {
		return err
	}
	r.postponeWarning(warningDelay)
	for {
		if next == nil {
			var err error
			if next, err = r.findUpstream(ctx, previous); err != nil {
				return err
			}
		}
		s, startTime := newSubscription(next), time.Now()
		if isOptionalMove {
			s.trialEndTime = startTime.Add(upstreamTrialDuration)
		}
		end := s.run(ctx)
		next, isOptionalMove = end.successor, end.isOptionalMove
		if isFatal(end.err) || ctx.Err() != nil {
			if next != nil {
				next.close()
			}
			if isFatal(end.err) {
				return end.err
			}
			return ctx.Err()
		}
		if next != nil {
			continue
		}
		r.postponeWarning(warningDelay)
		r.reportError(fmt.Errorf("subscription to %s: %w", s.getKey().ShortString(), end.err))
		previous = &previousUpstream{key: s.getKey(), cost: int(s.currentCost.Load()), isSilent: end.isUpstreamSilent()}
		if full, isFull := errors.AsType[diskFullError](end.err); isFull {
			if err := r.waitForSnapshotSpace(ctx, full); err != nil {
				return err
			}
			continue
		}
		if time.Since(startTime) >= stableDuration && !end.isDataRejected {
			failureDelay = 0
			continue
		}
		previous.isFailing = failureDelay > 0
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
	r.sources.fillStatus(&status)
	status.PollSeconds = r.idle.getPollInterval().Seconds()
	staleness := r.freshness.getStaleness()
	if status.StalenessSeconds = -1; staleness != UnknownStaleness {
		status.StalenessSeconds = staleness.Seconds()
	}
	return status
}

// upstreamPath describes how a node is fed.
type upstreamPath struct {
	depth     int
	isRelayed bool
}

// getPath takes no lock, because each heartbeat to each child needs it.
func (r *receiver) getPath() upstreamPath { return loadOrZero(&r.path) }

func loadOrZero[T any](pointer *atomic.Pointer[T]) (value T) {
	if stored := pointer.Load(); stored != nil {
		return *stored
	}
	return value
}

// storeIfChanged allocates only for a new value.
func storeIfChanged[T comparable](pointer *atomic.Pointer[T], value T) {
	if loadOrZero(pointer) != value {
		pointer.Store(new(value))
	}
}

func (r *receiver) updateStatus(update func(*Status)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.status)
	storeIfChanged(&r.path, upstreamPath{depth: r.status.Depth, isRelayed: r.status.isRelayed})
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
		server.evictAll()
	}
}

func (r *receiver) getLeader() identity.Key { return loadOrZero(&r.leader) }

func (r *receiver) setLeader(leader identity.Key) { storeIfChanged(&r.leader, leader) }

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

// isFallback reports whether this node is in the fleet, and should use key only while no feed server can feed it.
func (r *receiver) isFallback(key identity.Key) bool {
	members := r.getMembers()
	self, upstream := members.FindByKey(r.transport.Self()), members.FindByKey(key)
	return bypassesFeedServers(members, self, upstream) && !self.FeedServer && upstream.Name != r.pinnedName
}

// learnMembers lets the node dial followers and answer status requests long
// before a snapshot brings the list to its store. members may be nil.
func (r *receiver) learnMembers(members *membership.List) {
	if getVersion(members) > getVersion(r.getMembers()) && !r.needsRemovedVoter(members) {
		members = r.replica.store.NarrowMembers(members)
		r.mutex.Lock()
		r.learnedMembers = members
		r.mutex.Unlock()
		r.transport.SetMembers(members)
	}
}

// needsRemovedVoter reports whether this node is a voter, and members only removes voters from its applied list.
// A removed voter may be the only one that has applied that change, and exits once the others refuse its key.
func (r *receiver) needsRemovedVoter(members *membership.List) bool {
	applied := r.replica.store.Members()
	if r.role != membership.RoleVoter || applied == nil {
		return false
	}
	voters := members.FilterByRole(membership.RoleVoter)
	hasNewVoter := slices.ContainsFunc(voters, func(voter *membership.Member) bool {
		return applied.FindByKey(voter.Key) == nil
	})
	return !hasNewVoter && len(voters) < len(applied.FilterByRole(membership.RoleVoter))
}

// addJitter returns a random duration of 0.5 to 1.5 times mean.
func addJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean+1) }
