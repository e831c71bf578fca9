package core

import (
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
	handoverReason

	term         uint64
	deadlineTick int64
	successor    *peer // set once it has been told to campaign
}

// handoverReason is set if the leader has decided on the handover. slowness is then the leader's mean slowness.
type handoverReason struct {
	cause    HandoverCause
	slowness time.Duration
	hold     hold
}

// handoverTracker runs at most one handover at a time.
type handoverTracker struct {
	*voterGroup
	local           *localState
	driver          raftDriver
	proposals       *proposalQueue
	chooseSuccessor func() *peer

	current *handover // nil without a handover; it outlasts the leadership
}

func (h *handoverTracker) isRunning() bool { return h.current != nil }

func newUnavailableError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.CodeUnavailable, format, arguments...)
}

func (h *handoverTracker) start(target identity.Key, done func(error)) {
	if running := h.current; running != nil && (target.IsZero() || target == running.target) {
		earlierDone := running.done
		running.done = func(err error) {
			earlierDone(err)
			done(err)
		}
		return
	}
	if err := h.checkTarget(target); err != nil || target == h.self.key {
		done(h.qualifyRefusal(err, target, h.local.status.Term))
		return
	}
	h.proposals.endEpoch()
	h.current = &handover{
		target: target, done: done, isAutomatic: target.IsZero(),
		term: h.local.replica.state.Term, deadlineTick: h.now + handoverTicks,
	}
}

// startAutomatic is start for a handover that the placement has chosen. It gets extraTicks beyond the usual timeout.
func (h *handoverTracker) startAutomatic(
	target identity.Key, reason handoverReason, extraTicks int64, done func(error),
) {
	h.start(target, done)
	if request := h.current; request != nil {
		request.isAutomatic, request.handoverReason = true, reason
		request.deadlineTick += extraTicks
	}
}

func (h *handoverTracker) startShutdown(err error, done func(error)) {
	h.local.isStopping = true
	if h.current == nil {
		h.start(identity.Key{}, done)
		return
	}
	h.current.done(err)
	h.current.done = done
}

func (h *handoverTracker) checkTarget(targetKey identity.Key) error {
	target := h.findPeerByKey(targetKey)
	switch {
	case !h.local.isLeader():
		err := protocol.Errorf(protocol.CodeNotLeader, "this voter is not the leader")
		err.Leader = h.local.status.Leader
		return err
	case targetKey == h.self.key:
		return nil
	case h.current != nil:
		return newUnavailableError("another leadership transfer is in progress")
	case !targetKey.IsZero() && (target == nil || target.isLearner):
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"key %s cannot lead: it is not a voter, or is still a learner", targetKey.ShortString())
	case target != nil && !h.canSucceed(target):
		return newUnavailableError("voter %s cannot lead: it is unreachable, catching up or has stalled storage",
			target.key.ShortString())
	case !h.local.isStopping && h.chooseSuccessor() == nil:
		return newUnavailableError("no other voter is able to lead")
	default:
		return nil
	}
}

func (h *handoverTracker) advance() {
	request, r := h.current, h.local.replica
	switch {
	case h.local.mode != modeRaft || h.now >= request.deadlineTick:
		timeout := h.config.convertTicks(handoverTicks)
		h.abort(newUnavailableError("no voter took over the leadership within %v", timeout))
	case !h.local.isLeader():
		leader := h.findPeer(r.leader)
		switch {
		case leader == nil: // the successor may need this voter's vote, so wait until it has won
		case request.target.IsZero() || request.target == leader.key:
			h.finish(nil)
		default:
			h.finish(newUnavailableError("voter %s became the leader instead of %s",
				leader.key.ShortString(), request.target.ShortString()))
		}
	case r.state.Term != request.term:
		h.finish(newUnavailableError("this voter was elected again, in term %d", r.state.Term))
	case request.successor != nil && request.target.IsZero() && !h.isActive(request.successor):
		request.successor = nil // it has stopped since it was chosen
		h.advance()
	case request.successor == nil && len(h.proposals.pending) == 0:
		request.successor = h.findPeerByKey(request.target)
		if request.successor == nil {
			request.successor = h.chooseSuccessor()
		}
		if request.successor == nil {
			h.abort(newUnavailableError("no other voter is able to lead"))
			return
		}
		r.raft.TransferLeader(request.successor.id)
		h.driver.processReady()
	}
}

// abort is finish for a handover that the library may still pursue. The library has its own timeout, and would tell
// the successor to campaign once that has caught up. Only a leader that stops lets it.
func (h *handoverTracker) abort(err error) {
	if h.local.isLeader() && !h.local.isStopping {
		h.local.replica.raft.TransferLeader(h.self.id) // a transfer to the leader cancels the one in progress
		h.driver.processReady()
	}
	h.finish(err)
}

// describe tells the successor, in the request to campaign, who has chosen it and why.
func (h *handoverTracker) describe(timeoutNow *Message) {
	if recipient := h.findPeer(timeoutNow.To); recipient != nil {
		recipient.timeoutNowTerm = timeoutNow.Term
	}
	if request := h.current; request != nil {
		timeoutNow.Flags |= selectFlag(FlagAutomatic, request.isAutomatic)
		timeoutNow.Hint, timeoutNow.Index = uint64(request.cause), uint64(request.slowness)
		request.hold.writeTo(timeoutNow)
	}
}

func (h *handoverTracker) finish(err error) {
	if request := h.current; request != nil {
		h.current = nil
		request.done(h.qualifyRefusal(err, request.target, request.term))
	}
}

// qualifyRefusal turns err into an unknown outcome if target, or any voter if that is zero,
// was told to campaign in term. The voter obeys that message whenever it arrives.
func (h *handoverTracker) qualifyRefusal(err error, target identity.Key, term uint64) error {
	wasTold := slices.ContainsFunc(h.peers, func(p *peer) bool {
		return p.timeoutNowTerm == term && (target.IsZero() || target == p.key)
	})
	if err == nil || !wasTold || protocol.GetCode(err) != protocol.CodeUnavailable {
		return err
	}
	return protocol.Errorf(protocol.CodeUnknownOutcome, "%v; the voter that was told to campaign may still do so", err)
}
