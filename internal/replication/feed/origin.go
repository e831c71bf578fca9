package feed

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	refreshInterval  = 250 * time.Millisecond // between a voter's checks that it is current
	readIndexTimeout = 1500 * time.Millisecond
	reattachTimeout  = 500 * time.Millisecond // how long a detached follower keeps a joining one waiting
)

// origin is where a Server's node gets its entries: Raft on a voter, and a subscription on a follower.
type origin interface {
	isVoter() bool
	// getDepth returns the number of hops from a voter.
	getDepth() int
	// getLeader returns zero if the leader is unknown.
	getLeader() identity.Key
	isFedThroughRelay() bool
	// isLagging reports whether a neighbor is so far ahead that this node's children miss their lag target.
	isLagging() bool
	// isReceivingNewEntries reports whether entries arrive as they commit.
	isReceivingNewEntries() bool
	// mayBeRemoved reports whether a voter has refused this node's key.
	mayBeRemoved() bool
	requestReadIndex(ctx context.Context) (raftIndex uint64, err error)
	// excludeCycle proves that a joining follower is not above this node; see the package comment.
	excludeCycle(ctx context.Context) error
}

type voterOrigin struct{ config *ServerConfig }

func (voterOrigin) isVoter() bool                      { return true }
func (voterOrigin) getDepth() int                      { return 0 }
func (o voterOrigin) getLeader() identity.Key          { return o.config.GetLeader() }
func (voterOrigin) isFedThroughRelay() bool            { return false }
func (voterOrigin) isLagging() bool                    { return false }
func (voterOrigin) isReceivingNewEntries() bool        { return false }
func (voterOrigin) mayBeRemoved() bool                 { return false }
func (voterOrigin) excludeCycle(context.Context) error { return nil }

func (o voterOrigin) requestReadIndex(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	return o.config.ReadIndex(ctx)
}

// refreshFreshness is the source of every fresh time in the tree below this voter.
func (o voterOrigin) refreshFreshness(ctx context.Context, tracker *freshness) {
	for {
		requestTime := tracker.getClock()
		raftIndex, err := o.requestReadIndex(ctx)
		delay := refreshInterval / 5 // so that an election does not make this voter look stale
		if err == nil && o.config.Store.WaitForRaftIndex(ctx, raftIndex) == nil {
			tracker.advance(requestTime)
			delay = refreshInterval
		}
		if syncutil.Sleep(ctx, delay) != nil {
			return
		}
	}
}

type followerOrigin struct{ receiver *receiver }

func (followerOrigin) isVoter() bool             { return false }
func (o followerOrigin) getDepth() int           { return o.receiver.getPath().depth }
func (o followerOrigin) getLeader() identity.Key { return o.receiver.getLeader() }
func (o followerOrigin) mayBeRemoved() bool      { return o.receiver.isRejected.Load() }

func (o followerOrigin) isFedThroughRelay() bool { return o.receiver.getPath().isRelayed }

func (o followerOrigin) isLagging() bool {
	return o.receiver.sources.isBehindSource(o.receiver.replica.store.Position())
}

func (o followerOrigin) isReceivingNewEntries() bool {
	return time.Since(loadOrZero(&o.receiver.sources.entriesTime)) < heartbeatInterval && !o.isLagging()
}

func (o followerOrigin) requestReadIndex(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	return o.receiver.reads.request(ctx)
}

func (o followerOrigin) excludeCycle(ctx context.Context) error {
	// When a whole tree reconnects at once, waiting briefly keeps its shape.
	o.receiver.reads.waitUntilAttached(ctx, reattachTimeout)
	_, err := o.requestReadIndex(ctx)
	return err
}
