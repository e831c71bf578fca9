package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
)

// peerID names a node by its key alone. A client also has an instance, its
// boot ID, because any number of processes may share its key.
type peerID struct {
	key      identity.Key
	instance identity.BootID
}

func (id peerID) isClient() bool { return id.instance != identity.BootID{} }

// peer is everything about one peerID. The monitor drops it once it is unused.
type peer struct {
	id          peerID
	lanes       [laneCount]laneState
	changed     chan struct{} // closed and replaced whenever a waiter should look again
	waiterCount int

	lastUseTime     time.Time
	lastMessageTime time.Time
	lastContactTime time.Time
	lastErr         error
	relayLimitTime  time.Time // when a relay last refused a circuit with ErrRelayLimit
	lastProofTime   time.Time // when the peer last proved its key to a dial
	lastDialStep    DialStep
	nextStepTime    time.Time        // see IsDialAdvancing
	version         version.Protocol // of the latest connection

	// What the last successful dial found.
	lastAddress string
	lastRTT     time.Duration
	wasRelayed  bool // or the peer had to dial back

	lanAddress string // see SetLANAddress

	exit exitEvidence

	// On a relay: notices to repeat if the peer registers again, since it may have moved before they arrived.
	incomingCircuits []incomingCircuit
	wake             wakeRequest

	refusedBootID    identity.BootID // the last process refused as a duplicate
	firstRefusalTime time.Time
	duplicateTime    time.Time

	deliveryMutex     sync.Mutex // guards the next two, and orders calls of the message handler
	deliveredBootID   identity.BootID
	deliveredSequence uint64
}

type laneState struct {
	connections  []*connection // oldest first
	dials        [goalCount]dialState
	reservations map[identity.Key]Token // by relay
	isMaintained bool                   // kept connected even when idle
}

func (p *peer) notify() {
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *peer) allConnections(yield func(*connection) bool) {
	for index := range p.lanes {
		for _, conn := range p.lanes[index].connections {
			if !yield(conn) {
				return
			}
		}
	}
}

// allDials iterates over the dial state of every lane and goal.
func (p *peer) allDials(yield func(*dialState) bool) {
	for index := range p.lanes {
		for goal := range goalCount {
			if !yield(&p.lanes[index].dials[goal]) {
				return
			}
		}
	}
}

func (p *peer) isDialing() bool {
	for dial := range p.allDials {
		if dial.isRunning() {
			return true
		}
	}
	return false
}

// resetBackoff permits a dial at once, because something has changed.
func (p *peer) resetBackoff() {
	for dial := range p.allDials {
		dial.resetBackoff()
	}
	p.notify()
}

// restartDials also abandons the dials in progress.
func (p *peer) restartDials() {
	for dial := range p.allDials {
		dial.abandon()
	}
	p.resetBackoff()
}

// selectAnyConnection returns the active connection of the control lane, or else of the data lane, or nil.
func (p *peer) selectAnyConnection() *connection {
	if conn := p.lanes[laneControl].selectConnection(); conn != nil {
		return conn
	}
	return p.lanes[laneData].selectConnection()
}

// selectConnection returns the connection that new streams use, or nil: the
// highest in rank among the healthiest.
func (l *laneState) selectConnection() *connection {
	var best *connection
	for _, conn := range l.connections {
		if conn.isUsable() && (best == nil || conn.getHealth() < best.getHealth() || conn.getHealth() == best.getHealth() && conn.outranks(best)) {
			best = conn
		}
	}
	return best
}

// findPath returns a usable connection through relay, or a direct one if relay is zero, or nil.
func (l *laneState) findPath(relay identity.Key) *connection {
	for _, conn := range l.connections {
		if conn.relay == relay && conn.isUsable() {
			return conn
		}
	}
	return nil
}

func (l *laneState) countPaths() int {
	count := 0
	for _, conn := range l.connections {
		if l.findPath(conn.relay) == conn {
			count++
		}
	}
	return count
}

// isSurplus reports whether two other paths outrank conn and have proven to be stable.
func (l *laneState) isSurplus(conn *connection) bool {
	betterCount := 0
	for _, other := range l.connections {
		if other.relay != conn.relay && other.outranks(conn) && other.health == healthGood &&
			l.findPath(other.relay) == other && time.Since(other.startTime) >= minStableDuration {
			betterCount++
		}
	}
	return betterCount >= 2
}

func (l *laneState) abandonMetDials() {
	for goal := range goalCount {
		if dial := &l.dials[goal]; dial.isRunning() && l.hasMet(goal) {
			dial.abandon()
		}
	}
}

// hasMet reports whether a dial for goal would add nothing.
func (l *laneState) hasMet(goal dialGoal) bool {
	switch goal {
	case goalDirect:
		return slices.ContainsFunc(l.connections, func(conn *connection) bool { return conn.isDirect() && !conn.isSuspect() && conn.isUsable() })
	case goalStandby:
		return l.countPaths() >= 2
	default:
		return slices.ContainsFunc(l.connections, func(conn *connection) bool { return !conn.isSuspect() && conn.isUsable() })
	}
}
