package service

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

const (
	// maxQueueDelay is the longest expected wait with which a write is admitted. Beyond it the backlog belongs in
	// the client, which knows whether its caller still waits. A client's write window keeps the wait far lower, and
	// a refusal wastes the write's transfer, so this only stops clients that have no window or the least one.
	maxQueueDelay = 250 * time.Millisecond
	// minBacklogAge is the wait from which a flow counts as backlogged, and its rate can be measured.
	minBacklogAge = 25 * time.Millisecond

	// maxQueuedBytes bounds the writes of one class that await evaluation. It matters while nothing commits.
	maxQueuedBytes = 32 << 20
	// Beyond it, reserveBytes are for the connections with less than smallBacklogBytes queued, and as many again
	// for the members with less than that.
	reserveBytes      = 8 << 20
	smallBacklogBytes = 256 << 10
	// A light flow may use the reserve of the commit window.
	maxLightBytes = 8 << 10
	maxLightWork  = 1000
	// queuedWriteOverhead is charged for each write besides its keys and values.
	queuedWriteOverhead = 512
)

type queuedWrite struct {
	kv.Write
	ctx        context.Context
	done       func(*protocol.Response, error)
	early      EarlyReceiver // may be nil
	connection uint64

	// proposer.enqueue sets these.
	size    int
	arrival time.Time
	// isOrdinary means neither urgent nor ordered. It spares the admission a cache miss on the request.
	isOrdinary bool
	// removedBytesAtArrival is flow.removedBytes when the write joined its flow.
	removedBytesAtArrival int64
}

func (w *queuedWrite) isUrgent() bool {
	return !w.isOrdinary && w.Request.Kind.IsUrgent() && !w.Request.ID.IsOrdered
}

// refusalReason says why the leader did not evaluate a write. Every refusal means "not applied".
type refusalReason uint8

const (
	reasonNone refusalReason = iota
	reasonQueueDelay
	reasonQueueBytes
	reasonDeadline
	reasonAbandoned
	refusalReasonCount
)

// refusals are formatted once, so that a refusal costs less than a write.
var refusals = [refusalReasonCount]struct {
	label string
	err   *protocol.Error
}{
	reasonQueueDelay: {label: "queue_delay", err: protocol.Errorf(protocol.CodeOverloaded,
		"leader is overloaded: the write would wait for more than %v", maxQueueDelay)},
	reasonQueueBytes: {label: "queue_bytes", err: protocol.Errorf(protocol.CodeOverloaded,
		"leader has its limit of %d bytes of queued writes", maxQueuedBytes)},
	reasonDeadline: {label: "deadline", err: protocol.Errorf(protocol.CodeOverloaded,
		"leader is overloaded: the write would not commit before its deadline")},
	reasonAbandoned: {label: "abandoned", err: protocol.Errorf(protocol.CodeUnavailable,
		"write was cancelled, or its deadline passed, before its evaluation")},
}

// orderRefusal is the last refused write of an ordered session. The evaluator would refuse its successors too, but
// only behind the whole queue, which would run empty before the client could send them again.
type orderRefusal struct {
	session, sequence uint64
	reason            refusalReason
}

// checkAdmission decides whether w may join target.
func (w *queuedWrite) checkAdmission(target *flow, window *commitWindow, now time.Time) refusalReason {
	if w.isOrdinary {
		return checkBacklog(target, window, now)
	}
	return checkAdmission(target, &w.Request.ID, window, now)
}

// checkAdmission decides whether the write with id may join target.
func checkAdmission(target *flow, id *protocol.RequestID, window *commitWindow, now time.Time) refusalReason {
	if !id.IsOrdered {
		return checkBacklog(target, window, now)
	}
	last := &target.lastOrderRefusal
	isSameSession := last.session == id.Session
	followsRefusal := isSameSession && last.reason != reasonNone && id.Predecessor == last.sequence
	reason := last.reason
	if !followsRefusal {
		reason = checkBacklog(target, window, now)
	}
	if isSameSession || reason != reasonNone {
		*last = orderRefusal{session: id.Session, sequence: id.Sequence, reason: reason}
	}
	return reason
}

// checkBacklog looks at the wait of target alone, so the overload of one connection refuses no write of another.
func checkBacklog(target *flow, window *commitWindow, now time.Time) refusalReason {
	member := target.parent
	byteLimit := maxQueuedBytes
	switch {
	case member.queuedBytes < smallBacklogBytes:
		byteLimit += 2 * reserveBytes
	case target.queuedBytes < smallBacklogBytes:
		byteLimit += reserveBytes
	}
	switch {
	case member.parent.queuedBytes >= byteLimit:
		return reasonQueueBytes
	case target.key.isUrgent:
		return reasonNone
	case max(target.estimateWait(now), window.estimateCommitTime(target.estimateBytesAhead(), now)) > maxQueueDelay:
		return reasonQueueDelay
	default:
		return reasonNone
	}
}

// estimateWait extrapolates the rate at which f was served while its first write waited. It returns 0 if there is
// no such rate, as during a stall, which says nothing about the capacity.
func (f *flow) estimateWait(now time.Time) time.Duration {
	if f.queuedBytes == 0 {
		return 0
	}
	first := f.getFirstWrite()
	age, servedBytes := now.Sub(first.arrival), f.removedBytes-first.removedBytesAtArrival
	if age < minBacklogAge || servedBytes == 0 {
		return 0
	}
	return time.Duration(float64(age) * float64(f.queuedBytes) / float64(servedBytes))
}

// estimateBytesAhead returns how much the leader evaluates, from all flows, before the next write of f.
func (f *flow) estimateBytesAhead() int {
	if f.isLight() {
		return f.queuedBytes
	}
	member := f.parent
	memberBytes := min(f.queuedBytes*len(member.busyChildren), member.queuedBytes)
	return min(memberBytes*len(member.parent.busyChildren), member.parent.queuedBytes)
}

// isLight reports whether f has only a few cheap writes queued.
func (f *flow) isLight() bool { return f.queuedBytes <= maxLightBytes && f.lastWork <= maxLightWork }

// checkCaller decides whether the caller of w can still receive an outcome that takes commitLatency.
func (w *queuedWrite) checkCaller(now time.Time, commitLatency time.Duration) refusalReason {
	timeout, waited := w.Request.Read.MaxWait, now.Sub(w.arrival)
	switch {
	case w.ctx.Err() != nil:
		return reasonAbandoned
	case timeout <= 0:
		return reasonNone
	case waited >= timeout:
		return reasonAbandoned
	case waited >= minBacklogAge && waited+commitLatency >= timeout && !w.isUrgent():
		return reasonDeadline
	default:
		return reasonNone
	}
}

func (p *proposer) refuse(done func(*protocol.Response, error), reason refusalReason) {
	p.metrics.refusedWrites[reason].Inc()
	err := refusals[reason].err
	if err.Code == protocol.CodeOverloaded {
		p.metrics.overloadedWrites.Inc()
	}
	done(nil, err)
}
