package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// neighborCount is the number of streams that a follower keeps besides its subscription.
	neighborCount       = 4
	neighborDialTimeout = 1500 * time.Millisecond
	neighborRetryDelay  = 250 * time.Millisecond
	// A neighbor that serves no pull for unavailableTimeout is replaced.
	unavailableTimeout = 10 * time.Second
	// A node is not drawn again for one of these periods after its stream has ended.
	failureExclusion    = 2 * time.Second
	refusalExclusion    = 10 * time.Second
	unsuitableExclusion = 2 * time.Minute
)

var (
	errUnsuitableNeighbor = errors.New("the node is unsuitable as a neighbor")
	errNeighborIsUpstream = errors.New("the neighbor has become the upstream")
	errNeighborIsObsolete = errors.New("the node's upstream calls for another kind of neighbor")
)

// neighborSet keeps a follower's streams to neighborCount other replicas, or a leaf's to its standby.
type neighborSet struct {
	receiver *receiver
	fail     func(error) // reports a fatalError

	mutex sync.Mutex
	// exclusions has the time until which a key is not drawn. It is zero while the key is in use.
	exclusions map[identity.Key]time.Time
}

func runNeighbors(ctx context.Context, r *receiver, fail func(error)) {
	// An empty node needs a snapshot, which only an upstream sends.
	if r.replica.store.WaitForRaftIndex(ctx, 1) != nil {
		return
	}
	set := &neighborSet{receiver: r, fail: fail, exclusions: map[identity.Key]time.Time{}}
	var goroutines sync.WaitGroup
	if r.role == membership.RoleLeaf {
		goroutines.Go(func() { set.runStandby(ctx) })
	} else {
		for slot := range neighborCount {
			goroutines.Go(func() { set.maintainNeighbor(ctx, slot) })
		}
	}
	r.sources.run(ctx, r.replica.store)
	goroutines.Wait()
}

// maintainNeighbor keeps one stream open, and replaces the neighbor when it fails.
func (n *neighborSet) maintainNeighbor(ctx context.Context, slot int) {
	for ctx.Err() == nil {
		key, isFound := n.drawNeighbor(slot)
		if !isFound {
			_ = syncutil.Sleep(ctx, failureExclusion/2) // the loop checks ctx
			continue
		}
		err := n.useNeighbor(ctx, key, slot)
		if isFatal(err) {
			n.fail(err)
			return
		}
		n.receiver.logger.Debug("feed neighbor lost", "neighbor", key.ShortString(), "error", err)
		n.excludeKey(key, getExclusion(err))
		retryDelay := addJitter(neighborRetryDelay)
		if n.receiver.role == membership.RoleLeaf {
			retryDelay += failureExclusion // its site may have no other voter to draw
		}
		_ = syncutil.Sleep(ctx, retryDelay)
	}
}

// useNeighbor returns once key should be replaced. It reopens a follower's stream that had lasted, and one whose
// connection is being replaced, as after two neighbors have dialed each other.
func (n *neighborSet) useNeighbor(ctx context.Context, key identity.Key, slot int) error {
	l, err := n.openLink(ctx, key)
	for err == nil {
		startTime := time.Now()
		neighbor := &neighborLink{
			link: l, slot: slot, queue: newMessageQueue(n.receiver.role), filter: n.receiver.replica.store.Filter(),
		}
		err = neighbor.run(ctx)
		hasLasted := time.Since(startTime) >= stableDuration && getExclusion(err) == failureExclusion
		isReopened := errors.Is(err, errDraining) || hasLasted && n.receiver.role == membership.RoleFollower
		if isFatal(err) || !isReopened {
			break
		}
		l, err = n.reopenLink(ctx, key)
	}
	return err
}

// reopenLink keeps dialing while the node has no upstream either. Its own link is then the
// likely cause, and a known neighbor needs no address lookup once that is back.
func (n *neighborSet) reopenLink(ctx context.Context, key identity.Key) (*link, error) {
	for {
		startTime := time.Now()
		l, err := n.openLink(ctx, key)
		if err == nil || errors.Is(err, errUnsuitableNeighbor) || n.receiver.getStatus().State != StateSearching {
			return l, err
		}
		if err := syncutil.Sleep(ctx, neighborRetryDelay-time.Since(startTime)); err != nil {
			return nil, err
		}
	}
}

func getExclusion(err error) time.Duration {
	_, isRefusal := errors.AsType[*refusal](err)
	switch {
	case errors.Is(err, errUnsuitableNeighbor):
		return unsuitableExclusion
	case isRefusal || errors.Is(err, errNeighborIsUpstream) || errors.Is(err, errNeighborIsObsolete):
		return refusalExclusion
	}
	return failureExclusion
}

func (n *neighborSet) excludeKey(key identity.Key, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.exclusions[key] = time.Now().Add(duration)
}

// drawNeighbor reserves a random replica that the rule of slot allows, from the site that it prefers if possible.
func (n *neighborSet) drawNeighbor(slot int) (key identity.Key, isFound bool) {
	r := n.receiver
	members, status := r.getMembers(), r.getStatus()
	self := members.FindByKey(r.transport.Self())
	// After a mass redial, the handshakes go to the subscriptions first.
	if self == nil || r.role == membership.RoleLeaf && status.State != StateLive {
		return identity.Key{}, false
	}
	rule := r.getNeighborRule(slot)
	candidates := rule.listCandidates(members)
	avoided := []identity.Key{self.Key, r.getLeader(), status.Upstream}
	upstream := members.FindByKey(status.Upstream)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	maps.DeleteFunc(n.exclusions, func(_ identity.Key, endTime time.Time) bool {
		return !endTime.IsZero() && !time.Now().Before(endTime)
	})
	for _, index := range rand.Perm(len(candidates)) {
		candidate := candidates[index]
		_, isExcluded := n.exclusions[candidate.Key]
		// Until a heartbeat has named the leader, any voter may be it.
		mayLead := candidate.Role == membership.RoleVoter && r.getLeader().IsZero()
		if isExcluded || mayLead || slices.Contains(avoided, candidate.Key) {
			continue
		}
		key, isFound = candidate.Key, true
		if rule.prefersSite(candidate.Site, self, upstream) {
			break
		}
	}
	if isFound {
		n.exclusions[key] = time.Time{}
	}
	return key, isFound
}

func (n *neighborSet) openLink(ctx context.Context, key identity.Key) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, neighborDialTimeout)
	defer cancel()
	stream, err := n.receiver.transport.OpenStream(ctx, key, transport.StreamFeed)
	if err != nil {
		return nil, err
	}
	if n.receiver.role == membership.RoleLeaf && stream.Version() < version.V3 {
		stream.Close()
		return nil, fmt.Errorf("%w: it announces every index, which the leaf's upstream does not send", errUnsuitableNeighbor)
	}
	l := newLink(n.receiver, stream)
	l.flow = flowPaused
	return l, nil
}

// neighborLink is a child's end of its stream to one neighbor.
type neighborLink struct {
	*link
	slot  int // see neighborRule
	queue *messageQueue
	// filter is the store's from before the stream was first started.
	filter store.Filter
}

// run returns why the stream ended.
func (l *neighborLink) run(ctx context.Context) error {
	r := l.receiver
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { l.stream.Close() })
	if err := l.sendChunkOffer(); err != nil {
		return err
	}
	if err := l.conn.WriteMessage(messageNeighborHello); err != nil {
		return err
	}
	r.sources.addNeighbor(l.source)
	defer r.sources.removeSource(l.source)
	createPing := func() ping { return ping{raftIndex: r.replica.store.Position().RaftIndex} }
	var goroutines sync.WaitGroup
	goroutines.Go(func() { cancel(l.readMessages(ctx)) })
	pings := &pinger{conn: l.conn, createPing: createPing}
	goroutines.Go(func() { cancel(l.writeMessages(ctx, kindNeighbor, pings.sendIfDue)) })
	err := l.queue.applyGroups(ctx, l.receiver.replica.store, l.applyGroup)
	cancel(err)
	goroutines.Wait()
	if isFatal(err) { // even if it was not the first error
		return err
	}
	return context.Cause(ctx)
}

func (l *neighborLink) readMessages(ctx context.Context) error {
	availableTime := time.Now()
	for {
		messageType, payload, err := l.readMessage(heartbeatTimeout)
		if err != nil {
			return err
		}
		switch messageType {
		case messageAnnouncement:
			err = l.checkAnnouncement(payload, &availableTime)
		case messageEntries:
			availableTime = time.Now()
			err = l.queueEntries(ctx, payload)
		case messageRefuse:
			err = decodeRefusal(payload)
		case messageDiverged:
			// Either node may have the lost history. The upstream, whose path reaches a voter, decides that.
			err = fmt.Errorf("%w: %s", errUnsuitableNeighbor, payload)
		default:
			err = newUnexpectedMessageError(messageType)
		}
		if err != nil {
			return err
		}
	}
}

// checkAnnouncement fails if the neighbor should be replaced.
func (l *neighborLink) checkAnnouncement(payload []byte, availableTime *time.Time) error {
	announced, err := l.handleAnnouncement(payload)
	if announced.isAvailable {
		*availableTime = time.Now()
	}
	switch {
	case err != nil:
		return err
	case l.receiver.sources.isSelected(l.source):
		return nil
	case announced.isFedThroughRelay:
		return fmt.Errorf("%w: it is fed through a relay", errUnsuitableNeighbor)
	case l.receiver.getStatus().Upstream == l.getKey():
		return errNeighborIsUpstream
	case !l.receiver.getNeighborRule(l.slot).allows(l.receiver.getMembers().FindByKey(l.getKey())):
		return errNeighborIsObsolete
	case time.Since(*availableTime) >= unavailableTimeout:
		return newRefusal(refusedUnavailable, "the neighbor has been unavailable for %v", unavailableTimeout)
	}
	return nil
}

func (l *neighborLink) queueEntries(ctx context.Context, payload []byte) error {
	entries, err := l.handleEntries(payload)
	if err != nil {
		return err
	}
	queued := queuedMessage{message: message{messageType: messageEntries, payload: payload}, entries: entries}
	return l.queue.pushMessage(ctx, queued)
}

func (l *neighborLink) applyGroup(group []queuedMessage) error {
	neighbor := l.receiver.getMembers().FindByKey(l.getKey())
	if neighbor == nil || !neighbor.Role.IsFullReplica() {
		return fmt.Errorf("%w: it is no longer a voter or a follower", errUnsuitableNeighbor)
	}
	var entries []wal.Entry
	for _, queued := range group {
		entries = append(entries, queued.entries...)
	}
	return l.receiver.replica.commitPulled(entries, l.filter)
}

// decodeRefusal returns the *refusal in payload, or why it is malformed.
func decodeRefusal(payload []byte) error {
	refused, err := wire.Decode(payload, readRefusal)
	if err != nil {
		return err
	}
	return refused
}
