package rpc

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/protocol"
	"github.com/delvane/peerlog/internal/syncutil"
	"github.com/delvane/peerlog/internal/transport"
)

const (
	minRedialBackoff = 10 * time.Millisecond
	maxRedialBackoff = 250 * time.Millisecond
	// firstDialGrace is how long the first dial to a node runs before news of its election restarts it.
	firstDialGrace = 300 * time.Millisecond
	// A new client dials eagerSeedCount seeds at once, and each other one at a random time
	// within seedDialSpread, or when it is needed. A fleet that starts together would
	// otherwise send every voter one handshake per client in the same instant.
	eagerSeedCount = 2
	seedDialSpread = 500 * time.Millisecond
	// readPenalty is how long reads avoid a node that could not serve one.
	readPenalty = time.Second
	minWindow   = 64
	maxWindow   = 1 << 20
)

// link is the client's state for one node. It outlives the streams to that node.
type link struct {
	key       identity.Key
	createdAt time.Duration

	isRunning     bool // a goroutine is dialing or serving a stream
	redialAt      time.Duration
	redialBackoff time.Duration
	lastError     error
	wakeDialer    chan struct{} // ends the delay of the first dial

	isConnected bool              // from the node's first view on
	stream      *transport.Stream // nil for the local link
	view        protocol.View
	heardAt     time.Duration
	isSilent    bool

	wakeWriter chan struct{}
	// priorityQueue bypasses the window, so that a backlog cannot cost a lease.
	priorityQueue []*call
	queue         []*call // both queues may hold finished calls
	sent          map[uint64]*call
	// window limits len(sent) after the node reports overload.
	window       int
	cancelledIDs []uint64
	needsMembers bool

	// A node that is cut off still serves local reads, so their penalty is separate.
	avoidUntil, avoidLocalUntil time.Duration
}

func (c *Client) addLinkLocked(key identity.Key) *link {
	c.links[key] = &link{key: key, createdAt: c.now, wakeDialer: make(chan struct{}, 1), wakeWriter: make(chan struct{}, 1), sent: map[uint64]*call{}, window: maxWindow}
	return c.links[key]
}

// connectLocked returns the link to key, and dials it if it is down and its backoff has passed.
func (c *Client) connectLocked(key identity.Key) *link {
	target := c.connectStandbyLocked(key)
	if !target.isConnected {
		syncutil.Notify(target.wakeDialer)
	}
	return target
}

// connectStandbyLocked is connectLocked for a node that no call needs yet. Its first dial may be delayed.
func (c *Client) connectStandbyLocked(key identity.Key) *link {
	var delay time.Duration
	target := c.links[key]
	if target == nil {
		if c.members == nil && len(c.links) >= eagerSeedCount {
			delay = rand.N(seedDialSpread)
		}
		target = c.addLinkLocked(key)
	}
	if !target.isRunning && c.now >= target.redialAt && !c.isClosed {
		target.isRunning = true
		c.goroutines.Go(func() {
			select {
			case <-time.After(delay):
			case <-target.wakeDialer:
			case <-c.ctx.Done():
			}
			c.handleStreamEnd(target, c.serveStream(target))
		})
	}
	return target
}

// handleStreamEnd retries the calls of a link whose dial or stream has failed.
func (c *Client) handleStreamEnd(link *link, err error) {
	c.config.Logger.Debug("request stream ended", "node", link.key, "error", err)
	c.mutex.Lock()
	defer c.unlockAndDeliver()
	link.isRunning, link.isConnected = false, false
	link.stream, link.view, link.lastError = nil, protocol.View{}, err
	link.redialAt = c.now + link.redialBackoff
	link.redialBackoff = min(max(2*link.redialBackoff, minRedialBackoff), maxRedialBackoff)
	c.recallLocked(link, protocol.Errorf(protocol.CodeUnavailable, "node %s: %v", c.getNameLocked(link.key), err), func(*call) bool { return true })
	link.isSilent, link.cancelledIDs = false, nil
	for _, other := range c.links {
		syncutil.Notify(other.wakeDialer)
	}
	c.updateLeaderLocked()
}

func (l *link) isUsable() bool { return l.isConnected && !l.isSilent }

func (l *link) getDialError() error {
	if l.lastError == nil {
		return errors.New("no response")
	}
	return l.lastError
}

func (l *link) enqueue(call *call) {
	call.link = l
	if call.kind == protocol.KindRenewLease || call.kind == protocol.KindOpenSession {
		l.priorityQueue = append(l.priorityQueue, call)
	} else {
		l.queue = append(l.queue, call)
	}
	syncutil.Notify(l.wakeWriter)
}

// cancelAttempt makes the link ignore the response to the attempt of call.
func (l *link) cancelAttempt(call *call) {
	delete(l.sent, call.callID)
	if call.isBlocking {
		l.cancelledIDs = append(l.cancelledIDs, call.callID)
		syncutil.Notify(l.wakeWriter)
	}
}

func (l *link) getAvoidUntil(call *call) *time.Duration {
	if call.read.Local && call.read.MaxStaleness == 0 {
		return &l.avoidLocalUntil
	}
	return &l.avoidUntil
}

func (l *link) avoidFor(call *call, now time.Duration) { *l.getAvoidUntil(call) = now + readPenalty }

// shrinkWindow runs for each refusal, so the window ends at about the number of calls that the node accepted.
func (l *link) shrinkWindow() { l.window = max(min(l.window, len(l.sent)), minWindow) }

// growWindow runs on each tick. Growth by time, unlike growth by responses, cannot stall behind blocked calls.
func (l *link) growWindow() {
	l.window = min(l.window+l.window/32, maxWindow)
	if len(l.queue) > 0 {
		syncutil.Notify(l.wakeWriter)
	}
}
