package enrolapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Each version of the member list costs every node time in proportion to the list's length, so the requests of devices
// share versions, and the pause between two grows with the list. See journal/enrolment.md.
const (
	minBatchPause       = 100 * time.Millisecond
	batchPausePerMember = 20 * time.Microsecond
	maxBatchPause       = time.Second
	// maxBatchRequests bounds the waiting requests too. A device whose request exceeds it tries again.
	maxBatchRequests = 1024
	// replanDelay lets the member change or the revocation that has outdated a plan be applied.
	replanDelay = 20 * time.Millisecond
)

var errQueueFull = errors.New("too many enrolment requests are waiting")

type pendingRequest struct {
	*enrolment.Request
	ctx    context.Context
	result chan error // takes one value
}

// batcher turns the waiting requests into member changes, one change at a time.
type batcher struct {
	voter     *Voter
	queue     chan pendingRequest
	rotations rotationLimiter // owned by run
}

func newBatcher(voter *Voter) *batcher {
	return &batcher{voter: voter, queue: make(chan pendingRequest, maxBatchRequests), rotations: rotationLimiter{}}
}

// submit has the results of Server.decideRequest.
func (b *batcher) submit(ctx context.Context, request *enrolment.Request) error {
	pending := pendingRequest{Request: request, ctx: ctx, result: make(chan error, 1)}
	select {
	case b.queue <- pending:
	default:
		return errQueueFull
	}
	select {
	case err := <-pending.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *batcher) run(ctx context.Context) {
	for {
		var batch []pendingRequest
		select {
		case <-ctx.Done():
			return
		case first := <-b.queue:
			batch = append(batch, first)
		}
		for range len(b.queue) {
			batch = append(batch, <-b.queue)
		}
		before := b.voter.State.Members()
		b.executeBatch(ctx, batch)
		if after := b.voter.State.Members(); after != before {
			_ = syncutil.Sleep(ctx, min(minBatchPause+time.Duration(after.Len())*batchPausePerMember, maxBatchPause))
		}
	}
}

// executeBatch gives each request of batch its result, unless its caller has left.
func (b *batcher) executeBatch(ctx context.Context, batch []pendingRequest) {
	batch = slices.DeleteFunc(batch, func(pending pendingRequest) bool { return pending.ctx.Err() != nil })
	if len(batch) == 0 {
		return
	}
	results, err := b.commitBatch(ctx, batch)
	isRefused := protocol.GetCode(err) == protocol.CodeMembershipRefused
	switch {
	case protocol.GetCode(err) == protocol.CodeOverloaded && syncutil.Sleep(ctx, replanDelay) == nil:
		b.executeBatch(ctx, batch)
		return
	case isRefused && len(batch) > 1: // the evaluator has rules of its own, and one request must not fail the others
		b.executeBatch(ctx, batch[:len(batch)/2])
		b.executeBatch(ctx, batch[len(batch)/2:])
		return
	case isRefused:
		err = enrolment.Refusef("%v", err)
	}
	for index, pending := range batch {
		if err != nil {
			pending.result <- err
		} else {
			pending.result <- results[index]
		}
	}
}

// commitBatch returns the result of each request, or an error if the change is not known to be committed.
func (b *batcher) commitBatch(ctx context.Context, batch []pendingRequest) (results []error, err error) {
	if err := b.voter.confirmCurrent(ctx); err != nil {
		return nil, err
	}
	planned := newPlan(b.voter.State, b.rotations, time.Now())
	for _, pending := range batch {
		results = append(results, planned.addRequest(pending.Request))
	}
	change := &planned.change
	if len(change.Add)+len(change.Update) == 0 {
		return results, planned.checkCurrent(b.voter.State)
	}
	request := &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: change}
	if _, err := b.voter.Execute(ctx, request); err != nil {
		return nil, err
	}
	b.recordCommit(planned)
	return results, nil
}

func (b *batcher) recordCommit(committed *plan) {
	for _, join := range committed.joins {
		b.voter.Logger.Info("a device has joined", "name", join.Name, "token", enrolment.FormatID(join.Authority))
	}
	for _, member := range committed.change.Update {
		b.voter.Logger.Info("a member has replaced its key", "name", member.Name, "key", member.Key)
	}
	b.rotations.recordRotations(committed.change.Update, committed.now)
}

// A member may replace its key rotationBurst times at once, and then once in each rotationInterval. Otherwise one
// key could make every node process ten member lists a second.
const (
	rotationBurst    = 3
	rotationInterval = 10 * time.Minute
)

// rotationLimiter maps the name of a member to the time at which it has its whole burst again.
type rotationLimiter map[string]time.Time

// getDelay returns how long the member with name must wait for its next rotation.
func (l rotationLimiter) getDelay(name string, now time.Time) time.Duration {
	return max(l[name].Add(-(rotationBurst-1)*rotationInterval).Sub(now), 0)
}

func (l rotationLimiter) recordRotations(members []membership.Member, now time.Time) {
	for name, refillTime := range l {
		if refillTime.Before(now) {
			delete(l, name)
		}
	}
	for _, member := range members {
		refillTime, isLimited := l[member.Name]
		if !isLimited {
			refillTime = now
		}
		l[member.Name] = refillTime.Add(rotationInterval)
	}
}
