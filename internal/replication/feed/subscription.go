package feed

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// After stallDelay without a message, the transport is asked every stallPollInterval whether the
	// connection has stalled.
	stallDelay        = heartbeatInterval + 250*time.Millisecond
	stallPollInterval = 100 * time.Millisecond

	maxImprovementBackoff = 16 // as a multiple of the delay in getImprovementPolicy
	maxFallbackBackoff    = 4  // so the fleet leaves the voters at most 18 s after a feed server has returned
)

var (
	errMoved    = errors.New("a better upstream was found")
	errDraining = errors.New("the connection is being replaced")
)

// subscription is the child's end of its stream to its upstream.
type subscription struct {
	*attachment
	queue    *messageQueue
	progress *progressTracker
	importer *importer

	currentCost atomic.Int64
	costChanged chan struct{}
	silence     *time.Timer // reset by each message
	stall       stallDetector
	// trialEndTime is zero unless the node has left a working upstream for this one. See isUpstreamTooSlow.
	trialEndTime time.Time
	// hasFailedTrial belongs to readMessages.
	hasFailedTrial bool
}

// subscriptionEnd tells why a subscription ended.
type subscriptionEnd struct {
	err       error
	successor *attachment // nil unless a better upstream has accepted the node
	// isOptionalMove means that the node was live, and that its successor is only nearer or less crowded.
	isOptionalMove bool
	// isDataRejected means that the node could not apply what it received.
	isDataRejected bool
}

func (e subscriptionEnd) isUpstreamSilent() bool { return errors.Is(e.err, os.ErrDeadlineExceeded) }

func newSubscription(a *attachment) *subscription {
	progress := &progressTracker{link: a.link}
	s := &subscription{
		attachment: a, queue: newMessageQueue(a.receiver.role),
		progress: progress, importer: &importer{link: a.link, progress: progress},
		costChanged: make(chan struct{}, 1), silence: time.NewTimer(stallDelay),
		stall: stallDetector{stalled: make(chan struct{}, 1)},
	}
	s.currentCost.Store(int64(a.cost))
	return s
}

func (s *subscription) run(ctx context.Context) (end subscriptionEnd) {
	defer s.close()
	r := s.receiver
	r.logger.Debug("feed subscribed", "upstream", s.getKey().ShortString(), "cost", s.cost, "depth", s.depth+1)
	r.updateStatus(func(status *Status) {
		status.State, status.Upstream, status.Depth, status.Error = StateLive, s.getKey(), s.depth+1, ""
		status.LastUpstream = s.getKey()
		status.SubscriptionCount++
		status.isRelayed = !s.stream.Relay().IsZero()
	})
	defer r.updateStatus(func(status *Status) {
		status.State, status.Upstream, status.UpstreamLogIndex, status.CatchUp = StateSearching, identity.Key{}, 0, nil
		status.isRelayed = false
	})
	r.learnMembers(s.members)
	r.fleetShare.leafCount.Store(int64(s.leafCount))
	r.isRejected.Store(false)
	s.endJoin()
	r.recordUpstream(s.cost < costStale)
	defer r.recordUpstream(false)
	r.reads.attach()
	defer r.reads.detach()
	r.sources.setUpstream(s.source, time.Now())
	defer r.sources.removeSource(s.source)
	r.idle.restart(s.link)
	defer r.idle.restart(nil)
	r.transport.SetRedialLimits(transport.RedialLimits{
		IsEnabled: r.isLimitedToFeedServers(), IsUpstreamDirect: s.stream.Relay().IsZero(),
	})
	r.transport.SetWakeable(s.allowsPolls() && s.isToFeedServer())
	defer r.transport.SetWakeable(false)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { s.stream.Close() })()
	var goroutines sync.WaitGroup
	goroutines.Go(func() { cancel(s.readMessages(ctx)) })
	alive := &keepAlive{link: s.link, pings: pinger{conn: s.conn, createPing: s.createPing}}
	goroutines.Go(func() { cancel(s.writeMessages(ctx, kindSubscription, alive.sendIfDue)) })
	goroutines.Go(func() {
		if end.successor = s.findSuccessor(ctx); end.successor != nil {
			end.isOptionalMove = s.currentCost.Load() < costFallback && r.getStatus().State == StateLive
			cancel(errMoved)
		}
	})
	err := s.applyMessages(ctx)
	end.isDataRejected = ctx.Err() == nil
	cancel(err)
	goroutines.Wait()
	end.err = context.Cause(ctx)
	if isFatal(err) { // even if it was not the first error
		end.err = err
	}
	return end
}

func (s *subscription) createPing() ping {
	r := s.receiver
	report := ping{
		clock: r.freshness.getClock(), raftIndex: r.replica.store.Position().RaftIndex,
		resumeIndex: s.importer.resumeIndex.Load(),
	}
	if server := r.server.Load(); server != nil {
		report.vacancy = server.findVacancy()
	}
	return report
}

func (s *subscription) readMessages(ctx context.Context) error {
	for {
		messageType, payload, err := s.readMessage(heartbeatTimeout + s.receiver.idle.getMaxSilence())
		if err != nil {
			return err
		}
		s.silence.Reset(stallDelay)
		if err := s.handleMessage(ctx, message{messageType: messageType, payload: payload}); err != nil {
			return err
		}
	}
}

// handleMessage acts on what must not wait for the disk, and queues the rest.
func (s *subscription) handleMessage(ctx context.Context, m message) (err error) {
	queued := queuedMessage{message: m}
	switch m.messageType {
	case messageReadReply:
		reply, err := wire.Decode(m.payload, readReadReply)
		if err != nil {
			return err
		}
		return s.receiver.reads.handleReply(reply)
	case messageDiverged:
		return s.receiver.handleDivergence(string(m.payload))
	case messageAnnouncement:
		_, err := s.handleAnnouncement(m.payload)
		return err
	case messageEntries:
		queued.entries, err = s.handleEntries(m.payload)
	case messageHeartbeat:
		queued.beat, err = s.handleHeartbeat(m.payload)
	}
	if err != nil {
		return err
	}
	return s.queue.pushMessage(ctx, queued)
}

func (s *subscription) handleHeartbeat(payload []byte) (heartbeat, error) {
	beat, err := wire.Decode(payload, readHeartbeat)
	if err != nil {
		return heartbeat{}, err
	}
	if s.receiver.isFallback(s.getKey()) { // an upstream of version 2 knows no feed servers
		beat.cost = max(beat.cost, costFallback)
	}
	if s.isUpstreamTooSlow() {
		s.receiver.slowUpstream.record(s.getKey())
		beat.cost = max(beat.cost, costFallback)
	}
	s.receiver.setLeader(beat.leader)
	s.receiver.recordUpstream(beat.cost < costStale)
	if s.currentCost.Swap(int64(beat.cost)) != int64(beat.cost) {
		syncutil.Notify(s.costChanged)
	}
	s.receiver.sources.observeHeartbeat(s.source, beat)
	s.progress.observeHeartbeat(beat)
	s.receiver.idle.observeHeartbeat(!beat.isBehind)
	if s.receiver.role == membership.RoleVoter {
		position := s.receiver.replica.store.Position()
		progress := countWholeFrames(s.conn.GetReceivedBytes()) + int64(position.RaftIndex)
		s.stall.observeHeartbeat(s.progress.isAwaitingData(position.LogIndex < beat.logIndex), progress)
	}
	return beat, nil
}

// isUpstreamTooSlow reports whether this node and its upstream are depots, and the backlog does not shrink.
func (s *subscription) isUpstreamTooSlow() bool {
	r := s.receiver
	upstream, status := r.getMembers().FindByKey(s.getKey()), r.getStatus()
	isDepot := upstream != nil && upstream.Role == membership.RoleFollower && !upstream.FeedServer
	if !isDepot || r.role != membership.RoleFollower {
		return false
	}
	// The meter needs 10 s. A node that was live until its move needs no more proof than that it now falls behind.
	isBehind := status.State == StateCatchingUp
	s.hasFailedTrial = s.hasFailedTrial || isBehind && time.Now().Before(s.trialEndTime)
	return s.hasFailedTrial || isBehind && status.CatchUp.IsTooSlow
}

// findSuccessor looks for a better upstream whenever the cost or a stall calls for it.
// The subscription keeps running until one has accepted. It returns nil if ctx ends.
func (s *subscription) findSuccessor(ctx context.Context) *attachment {
	var due <-chan time.Time
	var previousDelay, backoff time.Duration
	startTime := time.Now()
	for {
		limit, delay := getImprovementPolicy(int(s.currentCost.Load()))
		if s.receiver.idle.isMetered && limit < costFallback-1 { // the handshakes of a search cost more than it gains
			delay = 0
		}
		if delay != previousDelay {
			previousDelay, due, backoff = delay, nil, 1
		}
		if due == nil && delay > 0 {
			due = time.After(addJitter((delay + s.receiver.fleetShare.getSearchDelay()) * backoff))
		}
		select {
		case <-due:
			if s.receiver.getStatus().State != StateSnapshot || limit >= costLeader-1 {
				if successor, err := s.receiver.findBetterUpstream(ctx, s.getKey(), limit); err == nil {
					s.waitForNextMessage(ctx)
					return successor
				}
			}
			cost, isFallback := int(s.currentCost.Load()), s.receiver.isFallback(s.getKey())
			due, backoff = nil, min(2*backoff, s.receiver.idle.getMaxBackoff(cost, isFallback, time.Since(startTime)))
		case <-s.silence.C:
			// Waiting for heartbeatTimeout would leave no time to search within the 3 s that a child has to resume.
			if !s.stream.IsStalled() {
				s.silence.Reset(stallPollInterval)
			} else if s.receiver.role != membership.RoleVoter && s.receiver.getStatus().State == StateLive {
				limit := max(costFallback-1, int(s.currentCost.Load()))
				if successor, err := s.receiver.findBetterUpstream(ctx, s.getKey(), limit); err == nil {
					return successor
				}
			}
		case <-s.stall.stalled:
			if successor, err := s.receiver.findBetterUpstream(ctx, s.getKey(), costExhausted-1); err == nil {
				return successor
			}
		case <-s.costChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// waitForNextMessage times a move, so that its round trip overlaps the pause between two messages.
func (s *subscription) waitForNextMessage(ctx context.Context) {
	select {
	case <-s.receiver.replica.store.Changed():
	case <-time.After(leafIndexInterval + leafScanInterval):
	case <-ctx.Done():
	}
}

func (s *subscription) applyMessages(ctx context.Context) error {
	defer s.importer.close()
	// After this, any suffix of the local log conflicts with the upstream's or
	// ends before it, so a snapshot cannot discard an entry that may be committed.
	local := s.receiver.replica
	if local.store.Position().RaftIndex > 0 && local.store.Filter().IncludeSystem {
		if err := local.commitOwnLog(ctx, s.raftIndex, s.term); err != nil {
			return err
		}
	}
	if !s.hasSentStart {
		if err := s.sendStart(); err != nil {
			return err
		}
	}
	return s.queue.applyGroups(ctx, local.store, func(group []queuedMessage) error { return s.applyGroup(ctx, group) })
}

func (s *subscription) applyGroup(ctx context.Context, group []queuedMessage) error {
	var entries []wal.Entry
	var latest heartbeat
	for _, next := range group {
		switch {
		case next.messageType == messageHeartbeat:
			latest = next.beat
		case next.messageType == messageEntries && !s.importer.isActive():
			entries = append(entries, next.entries...)
		default:
			// Entries precede an offer if a paused stream was started again.
			if err := s.receiver.replica.commitReceived(entries); err != nil {
				return err
			}
			entries = nil
			if err := s.importer.applyMessage(ctx, next.message); err != nil {
				return err
			}
		}
	}
	if err := s.receiver.replica.commitReceived(entries); err != nil {
		return err
	}
	if !latest.hasFreshTime {
		return nil
	}
	if err := s.receiver.replica.waitForApply(); err != nil {
		return err
	}
	s.receiver.freshness.advance(latest.freshTime)
	return nil
}
