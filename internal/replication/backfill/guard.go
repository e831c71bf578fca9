package backfill

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// guardTimeout is how long a silent voter delays the refusal of a removal.
	guardTimeout = time.Second
	// guardLifetime covers the wait of a removal in the leader's queue.
	guardLifetime = 5 * time.Second
)

// Guard tells a leader which voters have completed their backfill, so that
// it can refuse a removal that would leave old entries on too few of them.
type Guard struct {
	transport *transport.Transport
	store     *store.Store
	filler    *Filler
	latest    atomic.Pointer[guardResult]
	// longestLogs maps the key of a voter to the result of its latest SurveyRemovedVoter.
	longestLogs sync.Map
}

type guardResult struct {
	complete []identity.Key
	time     time.Time
}

// NewGuard returns a Guard for the node of filler. It knows of no complete voter.
func NewGuard(filler *Filler) *Guard {
	return &Guard{transport: filler.config.Transport, store: filler.config.Store, filler: filler}
}

// SurveyVoters asks which of voters have applied what this node has, and have nothing left to copy. It
// stops once they are a majority. A voter of protocol version 1 does not know what it lacks, so it counts
// as complete only while this node is, and is among voters: the log then stays on this node, or is on a majority.
func (g *Guard) SurveyVoters(ctx context.Context, voters []identity.Key) {
	ctx, cancel := context.WithTimeout(ctx, guardTimeout)
	defer cancel()
	raftIndex := g.store.Position().RaftIndex
	request := survey{span: span{afterIndex: raftIndex, throughIndex: raftIndex}}
	keepsLog := slices.Contains(voters, g.transport.Self()) && g.filler.GetStatus().IsComplete
	var complete []identity.Key
	for reply := range surveySources(ctx, g.transport, voters, request) {
		if reply.err == nil && reply.isComplete && (!reply.isUnsupported || keepsLog) {
			complete = append(complete, reply.source)
		}
		if len(complete) > len(voters)/2 {
			break
		}
	}
	g.latest.Store(&guardResult{complete: complete, time: time.Now()})
}

// IsComplete reports whether the latest SurveyVoters is recent and found the voter complete.
func (g *Guard) IsComplete(voter identity.Key) bool {
	result := g.latest.Load()
	return result != nil && time.Since(result.time) < guardLifetime && slices.Contains(result.complete, voter)
}

// SurveyRemovedVoter compares the log of the voter removed with those of the voters remaining.
func (g *Guard) SurveyRemovedVoter(ctx context.Context, removed identity.Key, remaining []identity.Key) {
	g.longestLogs.Store(removed, g.isLogLonger(ctx, removed, remaining))
}

// HasLongestLog reports whether the latest SurveyRemovedVoter of voter found no complete voter with as much log.
func (g *Guard) HasLongestLog(voter identity.Key) bool {
	result, _ := g.longestLogs.Load(voter)
	isLongest, _ := result.(bool)
	return isLongest
}

// isLogLonger reports whether voter has both older entries and a longer retention than each complete one
// of others. If it is silent, its last record counts, and an equal retention counts only with a log of that size.
// Logs of equal retention never begin at the same index, so that difference alone does not count.
// A voter with space for the older entries starts to copy them when it is asked, and so is not complete.
func (g *Guard) isLogLonger(ctx context.Context, voter identity.Key, others []identity.Key) bool {
	ranges := g.store.ListRanges()
	if slices.Contains(others, g.transport.Self()) && ranges[0].AfterIndex == 0 && g.filler.GetStatus().IsComplete {
		return false // a dead voter need not delay its removal
	}
	// A voter that lags refuses a span that it has not applied, so the span ends where this node's log begins.
	request := survey{span: span{throughIndex: min(ranges[0].AfterIndex+1, ranges[0].ThroughIndex)}}
	request.variant = messageListRanges
	listCtx, cancelList := context.WithTimeout(ctx, guardTimeout)
	listed := surveySource(listCtx, g.transport, voter, request)
	cancelList()
	held := newVoterLog(listed.inventory)
	request.variant = messageReopen
	if listed.err != nil {
		// Nothing can be copied from voter, and a reopened gap would make the others incomplete at each attempt.
		held, request.variant = g.filler.getVoterLogs()[voter], 0
		if voter == g.transport.Self() { // it has no record of itself, and its damaged log may be the whole log
			held = voterLog{span: request.span, limitBytes: g.store.GetLastRetention().LimitBytes}
		}
	}
	if !held.hasEntriesThrough(request.throughIndex) {
		return false
	}
	request.afterIndex = held.afterIndex
	surveyCtx, cancel := context.WithTimeout(ctx, guardTimeout)
	defer cancel()
	for reply := range surveySources(surveyCtx, g.transport, others, request) {
		hasOldest := len(reply.pieces) > 0 && reply.pieces[0].afterIndex <= held.afterIndex
		if !reply.isComplete || !hasOldest && held.getRetention().IsLongerThan(reply.retention) {
			continue
		}
		if hasOldest || listed.err == nil || !g.filler.queryUnderfilled(ctx, reply.source, held.limitBytes) {
			return false
		}
	}
	return true
}
