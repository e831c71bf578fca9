package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/fragment"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/snapshot"
	"github.com/delvane/peerlog/internal/store"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	heartbeatTimeout  = 2 * time.Second
	pingInterval      = 500 * time.Millisecond
	pingTimeout       = 5 * time.Second
)

// message is one undecoded message.
type message struct {
	messageType uint8
	payload     []byte
}

func expectMessage(conn *fragment.Conn, expectedType uint8, maxBytes int, timeout time.Duration) ([]byte, error) {
	messageType, payload, err := conn.ReadMessage(maxBytes, timeout)
	if err == nil && messageType != expectedType {
		err = newUnexpectedMessageError(messageType)
	}
	return payload, err
}

// child is the upstream's end of one subscription. Its sender reads the log and
// the store by itself, so it has no queue that could grow or delay others.
type child struct {
	server *Server
	key    identity.Key
	role   membership.Role
	filter store.Filter
	stream *transport.Stream
	conn   *fragment.Conn
	cancel context.CancelCauseFunc

	goroutines sync.WaitGroup
	requests   chan message // start and cursor messages, for the sender

	// From the child's messages.
	clockOffset       atomic.Int64 // a lower bound of the child's clock minus ours
	appliedIndex      atomic.Uint64
	resumeIndex       atomic.Uint64
	vacancy           atomic.Pointer[vacancy]
	readCount         atomic.Int32
	demandedIndex     atomic.Uint64 // the highest ReadIndex that the child was told
	demandChanged     chan struct{}
	checkedMemberList atomic.Pointer[membership.List]
	// isLagging means that entries sent a few pings ago are still not applied.
	// Flow control would show that only after a window of megabytes has filled.
	isLagging   atomic.Bool
	sentAtPings [3]uint64 // oldest first; used by handlePing only

	// From the sender.
	sentIndex          atomic.Uint64
	snapshotIndex      atomic.Uint64 // the last raft index that a snapshot has covered
	isBehind           atomic.Bool
	deliveredFreshTime atomic.Pointer[time.Duration]
	heartbeatDue       chan struct{}
}

func getGrantedFilter(member *membership.Member) store.Filter {
	return store.Filter{Prefixes: member.GetReadPrefixes(), IncludeSystem: member.Role.IsFullReplica()}
}

// isSameFilter compares the selected keys, since the store may normalize its prefixes.
func isSameFilter(a, b store.Filter) bool {
	isCovered := func(inner, outer membership.Prefixes) bool {
		return !slices.ContainsFunc(inner, func(prefix string) bool { return !outer.ContainsKey([]byte(prefix)) })
	}
	return a.IncludeSystem == b.IncludeSystem && isCovered(a.Prefixes, b.Prefixes) && isCovered(b.Prefixes, a.Prefixes)
}

// checkGrant fails if the current member list no longer grants exactly c.filter.
func (c *child) checkGrant() error {
	members := c.server.config.Store.Members()
	if members == c.checkedMemberList.Load() {
		return nil
	}
	if member := members.FindByKey(c.key); member == nil || member.Role != c.role || !isSameFilter(getGrantedFilter(member), c.filter) {
		return fmt.Errorf("member list version %d changed the child's role or prefixes", members.Version())
	}
	c.checkedMemberList.Store(members)
	return nil
}

// observeClock takes the child's reading to be current. It is older by the
// network delay, so a time converted with the offset errs toward the past.
func (c *child) observeClock(childClock time.Duration) {
	c.clockOffset.Store(int64(childClock - c.server.freshness.getClock()))
}

func (c *child) run(ctx context.Context) error {
	c.goroutines.Go(func() { c.cancel(c.readMessages(ctx)) })
	c.goroutines.Go(func() { c.cancel(c.sendHeartbeats(ctx)) })
	c.cancel((&sender{child: c, log: c.server.config.Log, store: c.server.config.Store}).run(ctx))
	c.server.removeChild(c) // frees the slot before the other goroutines end
	c.goroutines.Wait()
	return context.Cause(ctx)
}

func (c *child) readMessages(ctx context.Context) error {
	for {
		messageType, payload, err := c.conn.ReadMessage(maxUpwardBytes, pingTimeout)
		if err != nil {
			return err
		}
		switch messageType {
		case messageStart, messageCursor:
			select {
			case c.requests <- message{messageType, payload}:
			default:
				err = newUnexpectedMessageError(messageType)
			}
		case messagePing:
			err = c.handlePing(payload)
		case messageReadRequest:
			err = c.handleReadRequest(ctx, payload)
		default:
			err = newUnexpectedMessageError(messageType)
		}
		if err != nil {
			return err
		}
	}
}

func (c *child) handlePing(payload []byte) error {
	ping, err := decodeMessage(payload, readPing)
	if err != nil {
		return err
	}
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
	id, err := decodeMessage(payload, (*wire.Decoder).ReadUint)
	if err != nil {
		return err
	}
	// The child may get a reply and send a request before readCount falls.
	if count := c.readCount.Add(1); count > 4*maxReadsInFlight {
		return fmt.Errorf("%w: %d ReadIndex requests in flight, above the limit of %d", wire.ErrMalformed, count, maxReadsInFlight)
	}
	c.goroutines.Go(func() {
		defer c.readCount.Add(-1)
		raftIndex, err := c.server.requestReadIndex(ctx)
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
	share := 0.0 // constant during one catch-up, so that only the log changes the backlog
	loggedBytes, previous := 0.0, s.config.Store.Position()
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-c.heartbeatDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		position, estimateBytesAfter := s.config.Store.Position(), s.config.Log.EstimateBytesAfter
		beat := heartbeat{cost: s.computeCost(c.key, c.appliedIndex.Load()), depth: s.getDepth(), logIndex: position.LogIndex, leader: s.getAvoidedLeader()}
		if beat.isBehind = c.isBehind.Load(); !beat.isBehind {
			share = 0
		} else {
			if share == 0 {
				share = snapshot.EstimateShare(s.config.Store, c.filter)
			}
			beat.backlogBytes = int64(share * float64(estimateBytesAfter(max(c.appliedIndex.Load(), c.snapshotIndex.Load()))))
			loggedBytes += share * float64(estimateBytesAfter(previous.RaftIndex)-estimateBytesAfter(position.RaftIndex))
		}
		beat.loggedBytes, previous = int64(loggedBytes), position
		if freshTime := c.deliveredFreshTime.Load(); freshTime != nil {
			beat.hasFreshTime, beat.freshTime = true, *freshTime+time.Duration(c.clockOffset.Load())
		}
		if err := c.conn.WriteMessage(messageHeartbeat, beat.encode()); err != nil {
			return err
		}
		timer.Reset(heartbeatInterval)
	}
}
