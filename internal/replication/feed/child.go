package feed

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	heartbeatTimeout  = 2 * time.Second
	// The heartbeat to a live leaf first has its sender update the fresh time, and waits up to senderReplyTimeout for
	// that. Otherwise each advance of the fresh time would wake thousands of senders at once.
	senderReplyTimeout = 100 * time.Millisecond
	pingInterval       = 500 * time.Millisecond
	pingTimeout        = 5 * time.Second
	// minReportedShare stands for a share of the log that is too small for a sample to find.
	minReportedShare   = 1e-4
	shareEstimateDelay = 2 * heartbeatInterval
	// maxQueuedRequests exceeds the pauses and starts of a child during pingTimeout.
	maxQueuedRequests = 64
)

// message is one undecoded message.
type message struct {
	messageType uint8
	payload     []byte
}

// streamKind tells what a child's stream is for.
type streamKind uint8

const (
	kindSubscription streamKind = iota // an edge of the tree
	kindNeighbor                       // announcements and pulls only
)

// child is the upstream's end of one stream. Its sender reads the log and
// the store by itself, so it has no queue that could grow or delay others.
type child struct {
	server *Server
	kind   streamKind
	key    identity.Key
	role   membership.Role
	filter store.Filter
	stream *transport.Stream
	conn   *fragment.Conn
	cancel context.CancelCauseFunc
	// pinnedName is the member name of the upstream that a leaf is configured to prefer, or empty.
	pinnedName string

	hasSlot     atomic.Bool // it is in a slotTable
	goroutines  sync.WaitGroup
	requests    chan message // start, cursor and pause messages, for the sender
	queuedBytes int          // added to requests since it was last empty; used by queueRequest only

	// From the child's messages.
	// isOverflow means that the child was admitted beyond MaxChildren. It is set before the child is served.
	isOverflow        bool
	clockOffset       atomic.Int64 // a lower bound of the child's clock minus ours, less our jumps
	appliedIndex      atomic.Uint64
	resumeIndex       atomic.Uint64
	vacancy           atomic.Pointer[vacancy]
	isBusy            atomic.Bool // only a leaf of version 2 reports it
	readCount         atomic.Int32
	demandedIndex     atomic.Uint64 // the highest ReadIndex that the child was told
	demandChanged     chan struct{}
	polls             pollState
	checkedMemberList atomic.Pointer[membership.List]
	// isLagging means that entries sent a few pings ago are still not applied.
	// Flow control would show that only after a window of megabytes has filled.
	isLagging   atomic.Bool
	sentAtPings [3]uint64 // oldest first; used by handlePing only

	// From the sender.
	historyChecked     chan struct{} // closed once the child's first position is known to be in this history
	sentIndex          atomic.Uint64
	snapshotIndex      atomic.Uint64 // the last raft index that a snapshot has covered
	isBehind           atomic.Bool
	isLeafSenderLive   atomic.Bool // it waits for new entries, so it answers polls.replyDue at once
	deliveredFreshTime atomic.Pointer[time.Duration]
	heartbeatDue       chan struct{}
	// isPreparingSnapshot means that the rate of the chunks says nothing about the rest of the snapshot.
	isPreparingSnapshot atomic.Bool
}

// checkGrant fails if the current member list no longer grants exactly c.filter.
func (c *child) checkGrant() error {
	members := c.server.config.Store.Members()
	if members == c.checkedMemberList.Load() {
		return nil
	}
	if err := snapshot.CheckGrant(members, c.key, c.role, c.filter); err != nil {
		return err
	}
	if refused := (memberSource{c}).checkVersion(members); refused != nil {
		return refused
	}
	c.checkedMemberList.Store(members)
	return nil
}

// observeClock takes the child's reading to be current. It is older by the
// network delay, so a time converted with the offset errs toward the past.
func (c *child) observeClock(childClock time.Duration) {
	jumpTotal := c.server.freshness.getJumpTotal() // first, so that a jump in between lowers the offset
	c.clockOffset.Store(int64(childClock - c.server.freshness.getClock() + jumpTotal))
}

func (c *child) run(ctx context.Context) error {
	c.requests, c.polls.replyDue = make(chan message, 1), make(chan struct{}, 1)
	if c.canPause() {
		c.requests = make(chan message, maxQueuedRequests)
	}
	c.goroutines.Go(func() { c.cancel(c.readMessages(ctx)) })
	if c.kind == kindSubscription {
		c.goroutines.Go(func() { c.cancel(c.sendHeartbeats(ctx)) })
	}
	c.cancel((&sender{child: c, log: c.server.config.Log, store: c.server.config.Store}).run(ctx))
	c.server.releaseSlot(c) // frees the slot before the other goroutines end
	c.goroutines.Wait()
	return context.Cause(ctx)
}

func (c *child) readMessages(ctx context.Context) error {
	for {
		messageType, payload, err := c.conn.ReadMessage(maxUpwardBytes, pingTimeout+c.polls.getInterval())
		if err != nil {
			return err
		}
		switch {
		case messageType == messageStart, messageType == messageCursor, messageType == messagePause && c.canPause():
			err = c.queueRequest(message{messageType: messageType, payload: payload})
		case messageType == messagePing:
			err = c.handlePing(payload)
		case messageType == messagePoll && c.kind == kindSubscription && c.role == membership.RoleLeaf:
			err = c.handlePoll(payload)
		case messageType == messageBusy && c.canPause():
			var isBusy bool
			isBusy, err = wire.Decode(payload, (*wire.Decoder).ReadBool)
			c.isBusy.Store(isBusy)
		case messageType == messageReadRequest && c.kind == kindSubscription:
			err = c.handleReadRequest(ctx, payload)
		default:
			err = newUnexpectedMessageError(messageType)
		}
		if err != nil {
			return err
		}
	}
}

// queueRequest fails instead of waiting, so that pings are still read while the sender is blocked.
func (c *child) queueRequest(request message) error {
	if len(c.requests) == 0 {
		c.queuedBytes = 0
	}
	c.queuedBytes += len(request.payload)
	if c.queuedBytes > 2*maxUpwardBytes {
		return fmt.Errorf("%w: the waiting requests have %d bytes, above the limit of %d",
			wire.ErrMalformed, c.queuedBytes, 2*maxUpwardBytes)
	}
	select {
	case c.requests <- request:
		return nil
	default:
		return newUnexpectedMessageError(request.messageType)
	}
}

func (c *child) handlePing(payload []byte) error {
	ping, err := wire.Decode(payload, readPing)
	if err != nil {
		return err
	}
	c.polls.endIdle()
	c.observeClock(ping.clock)
	c.appliedIndex.Store(ping.raftIndex)
	c.resumeIndex.Store(ping.resumeIndex)
	c.isLagging.Store(ping.raftIndex < c.sentAtPings[0])
	c.sentAtPings = [...]uint64{c.sentAtPings[1], c.sentAtPings[2], c.sentIndex.Load()}
	if c.role == membership.RoleFollower {
		c.vacancy.Store(&ping.vacancy)
	}
	return nil
}

func (c *child) handleReadRequest(ctx context.Context, payload []byte) error {
	id, err := wire.Decode(payload, (*wire.Decoder).ReadUint)
	if err != nil {
		return err
	}
	// The child may get a reply and send a request before readCount falls.
	if count := c.readCount.Add(1); count > 4*maxReadsInFlight {
		return fmt.Errorf("%w: %d ReadIndex requests in flight, above the limit of %d",
			wire.ErrMalformed, count, maxReadsInFlight)
	}
	c.goroutines.Go(func() {
		defer c.readCount.Add(-1)
		raftIndex, err := c.server.origin.requestReadIndex(ctx)
		select {
		case <-c.historyChecked: // a raft index means nothing in another history
		case <-ctx.Done():
			return
		}
		reply := readReply{id: id, raftIndex: raftIndex}
		if err != nil {
			reply.errorText = err.Error()
		} else {
			c.raiseDemand(raftIndex)
		}
		if err := c.conn.WriteMessage(messageReadReply, reply.encode()); err != nil {
			c.cancel(err)
		}
	})
	return nil
}

func (c *child) raiseDemand(raftIndex uint64) {
	for demanded := c.demandedIndex.Load(); demanded < raftIndex; demanded = c.demandedIndex.Load() {
		if c.demandedIndex.CompareAndSwap(demanded, raftIndex) {
			syncutil.Notify(c.demandChanged)
		}
	}
}

func (c *child) sendHeartbeats(ctx context.Context) error {
	s := c.server
	share := 0.0              // constant during one catch-up, so that only the log changes the backlog
	currentTime := time.Now() // when the child last was not behind
	loggedBytes, previous := 0.0, s.config.Store.Position()
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	for sentCost, isAwaitingSender := 0, false; ; {
		select {
		case <-timer.C:
			if c.skipsHeartbeat(sentCost) {
				timer.Reset(idleCheckInterval)
				continue
			}
			if c.isLeafSenderLive.Load() && !isAwaitingSender {
				isAwaitingSender = true
				syncutil.Notify(c.polls.replyDue)
				timer.Reset(senderReplyTimeout)
				continue
			}
		case <-c.heartbeatDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		position, estimateBytesAfter := s.config.Store.Position(), s.config.Log.EstimateBytesAfter
		beat := heartbeat{
			cost: c.computeCurrentCost(), depth: s.origin.getDepth(),
			logIndex: position.LogIndex, leader: s.getAvoidedLeader(),
		}
		if beat.isBehind = c.isBehind.Load(); !beat.isBehind {
			share, currentTime = 0, time.Now()
		} else {
			// An estimate takes milliseconds, which thousands of small snapshots at once are not worth.
			if share == 0 && (c.filter.IncludeSystem || time.Since(currentTime) >= shareEstimateDelay) {
				share = snapshot.EstimateShare(s.config.Log, c.appliedIndex.Load(), position.RaftIndex, c.filter)
				share = max(share, minReportedShare)
			}
			beat.backlogBytes = int64(share * float64(estimateBytesAfter(max(c.appliedIndex.Load(), c.snapshotIndex.Load()))))
			if !c.isPreparingSnapshot.Load() { // the child compares loggedBytes with that rate
				loggedBytes += share * float64(estimateBytesAfter(previous.RaftIndex)-estimateBytesAfter(position.RaftIndex))
			}
		}
		beat.loggedBytes, previous, sentCost = int64(loggedBytes), position, beat.cost
		if freshTime := c.deliveredFreshTime.Load(); freshTime != nil {
			beat.hasFreshTime, beat.freshTime = true, c.convertToChildClock(*freshTime)
		}
		if err := c.conn.WriteMessage(messageHeartbeat, beat.encode()); err != nil {
			return err
		}
		isAwaitingSender = false
		timer.Reset(heartbeatInterval)
	}
}

// convertToChildClock leaves out the jumps of our clock since observeClock, which the child's has not made.
func (c *child) convertToChildClock(ownTime time.Duration) time.Duration {
	offset := time.Duration(c.clockOffset.Load())
	return ownTime + offset - c.server.freshness.getJumpTotal()
}
