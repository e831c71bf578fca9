package backfill

import (
	"context"
	"slices"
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
