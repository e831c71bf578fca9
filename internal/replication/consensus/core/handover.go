package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	handoverTicks = 3 * ElectionTicks
	// Clients may not have reconnected to a voter for reconnectionTicks after its return.
	reconnectionTicks = 10 * ElectionTicks
)

// handover is a request to pass leadership to another voter.
type handover struct {
	target identity.Key // zero selects the best voter
	done   func(error)
	// isAutomatic is set unless an operator has named target.
	isAutomatic bool
	// cause is set if the leader has decided on the handover, and slowness is then its mean slowness.
	cause    HandoverCause
	slowness time.Duration
	hold     hold

	term         uint64
	deadlineTick int64
	successor    *peer // set once it has been told to campaign
}

func newUnavailableError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.CodeUnavailable, format, arguments...)
}

// StartHandover stops accepting proposals, finishes those in flight, and calls done once another
// voter leads, or with a *protocol.Error. A zero target selects the nearest voter that is up to date.
// A request that the handover in progress satisfies shares its result: it may be a retry of the same call.
func (m *Machine) StartHandover(target identity.Key, done func(error)) {
	if running := m.handover; running != nil && (target.IsZero() || target == running.target) {
		earlierDone := running.done
		running.done = func(err error) {
			earlierDone(err)
			done(err)
		}
		return
	}
	if err := m.checkHandover(target); err != nil || target == m.self.key {
		done(m.qualifyRefusal(err, target, m.status.Term))
		return
	}
	m.endEpoch()
	m.handover = &handover{
		target: target, done: done, isAutomatic: target.IsZero(),
		term: m.replica.state.Term, deadlineTick: m.now + handoverTicks,
	}
}

// StartShutdown is StartHandover for a voter that will not lead again. A handover
// in progress continues for this caller, and its own caller gets err.
func (m *Machine) StartShutdown(err error, done func(error)) {
	m.isStopping = true
	if m.handover == nil {
		m.StartHandover(identity.Key{}, done)
		return
	}
	m.handover.done(err)
	m.handover.done = done
}

func (m *Machine) checkHandover(targetKey identity.Key) error {
	target := m.findPeerByKey(targetKey)
	switch {
	case !m.isLeader():
		err := protocol.Errorf(protocol.CodeNotLeader, "this voter is not the leader")
		err.Leader = m.status.Leader
		return err
	case targetKey == m.self.key:
		return nil
	case m.handover != nil:
		return newUnavailableError("another leadership transfer is in progress")
	case !targetKey.IsZero() && (target == nil || target.isLearner):
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"key %s cannot lead: it is not a voter, or is still a learner", targetKey.ShortString())
	case target != nil && !m.canSucceed(target):
		return newUnavailableError("voter %s cannot lead: it is unreachable, catching up or has stalled storage",
			target.key.ShortString())
	case !m.isStopping && m.chooseSuccessor() == nil:
		return newUnavailableError("no other voter is able to lead")
	default:
		return nil
	}
}

func (m *Machine) advanceHandover() {
	request, r := m.handover, m.replica
	switch {
	case m.mode != modeRaft || m.now >= request.deadlineTick:
		timeout := m.config.convertTicks(handoverTicks)
		m.finishHandover(newUnavailableError("no voter took over the leadership within %v", timeout))
	case !m.isLeader():
		leader := m.findPeer(r.leader)
		switch {
		case leader == nil: // the successor may need this voter's vote, so wait until it has won
		case request.target.IsZero() || request.target == leader.key:
			m.finishHandover(nil)
		default:
			m.finishHandover(newUnavailableError("voter %s became the leader instead of %s",
				leader.key.ShortString(), request.target.ShortString()))
		}
	case r.state.Term != request.term:
		m.finishHandover(newUnavailableError("this voter was elected again, in term %d", r.state.Term))
	case request.successor != nil && request.target.IsZero() && !m.isActive(request.successor):
		request.successor = nil // it has stopped since it was chosen
		m.advanceHandover()
	case request.successor == nil && len(m.leader.pending) == 0:
		request.successor = m.findPeerByKey(request.target)
		if request.successor == nil {
			request.successor = m.chooseSuccessor()
		}
		if request.successor == nil {
			m.finishHandover(newUnavailableError("no other voter is able to lead"))
			return
		}
		r.raft.TransferLeader(request.successor.id)
		m.processReady()
	}
}

// describeHandover tells the successor, in the request to campaign, who has chosen it and why.
func (m *Machine) describeHandover(timeoutNow *Message) {
	if recipient := m.findPeer(timeoutNow.To); recipient != nil {
		recipient.timeoutNowTerm = timeoutNow.Term
	}
	if request := m.handover; request != nil {
		timeoutNow.Flags |= selectFlag(FlagAutomatic, request.isAutomatic)
		timeoutNow.Hint, timeoutNow.Index = uint64(request.cause), uint64(request.slowness)
		request.hold.writeTo(timeoutNow)
	}
}

func (m *Machine) finishHandover(err error) {
	if request := m.handover; request != nil {
		m.handover = nil
		request.done(m.qualifyRefusal(err, request.target, request.term))
	}
}

// qualifyRefusal turns err into an unknown outcome if target, or any voter if that is zero,
// was told to campaign in term. The voter obeys that message whenever it arrives.
func (m *Machine) qualifyRefusal(err error, target identity.Key, term uint64) error {
	wasTold := slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.timeoutNowTerm == term && (target.IsZero() || target == p.key)
	})
	if err == nil || !wasTold || protocol.GetCode(err) != protocol.CodeUnavailable {
		return err
	}
	return protocol.Errorf(protocol.CodeUnknownOutcome, "%v; the voter that was told to campaign may still do so", err)
}

func (m *Machine) canSucceed(p *peer) bool {
	return !p.isLearner && !p.isUnhealthy && m.isActive(p) && p.responseTrust == TrustVerified
}

// getReconnectionTicks returns for how much longer p counts as recently returned.
// Every voter is first heard as the term starts.
func (m *Machine) getReconnectionTicks(p *peer) int64 {
	if p.returnTick <= m.leader.startTick+ElectionTicks/2 {
		return 0
	}
	return max(0, p.returnTick+reconnectionTicks-m.now)
}

func (m *Machine) chooseSuccessor() *peer {
	return m.chooseSuccessorAmong(func(*peer) bool { return true })
}

// chooseSuccessorAmong returns the eligible voter with the longest log and, among those, the
// shortest round trip, or nil. Voters that answered the last heartbeats come first,
// and those that have just returned, are slow or are poorly placed come last.
func (m *Machine) chooseSuccessorAmong(isEligible func(*peer) bool) *peer {
	type candidate struct {
		peer              *peer
		missedHeartbeats  int64
		reconnectionTicks int64
		slownessRank      time.Duration
		betterPlacedCount int
		noiseRank         int
		matchIndex        uint64
		roundTrip         time.Duration
	}
	var candidates []candidate
	for _, p := range m.peers {
		roundTrip, _, isResponsive := p.link.GetRoundTrip()
		if !m.canSucceed(p) || !isResponsive || !isEligible(p) {
			continue
		}
		candidates = append(candidates, candidate{
			peer:              p,
			missedHeartbeats:  (m.now - p.lastReceiveTick) / (2 * heartbeatTicks),
			reconnectionTicks: m.getReconnectionTicks(p),
			slownessRank:      p.condition.slowness / (minSlownessGain / 2),
			betterPlacedCount: m.countBetterPlaced(p),
			noiseRank:         p.condition.getNoiseRank(),
			matchIndex:        m.replica.raft.getProgress(p.id).Match,
			roundTrip:         roundTrip,
		})
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b candidate) int {
		return cmp.Or(
			cmp.Compare(a.missedHeartbeats, b.missedHeartbeats),
			cmp.Compare(a.reconnectionTicks, b.reconnectionTicks),
			cmp.Compare(a.slownessRank, b.slownessRank),
			cmp.Compare(a.betterPlacedCount, b.betterPlacedCount),
			cmp.Compare(a.noiseRank, b.noiseRank),
			cmp.Compare(b.matchIndex, a.matchIndex),
			cmp.Compare(a.roundTrip, b.roundTrip),
		)
	}).peer
}
