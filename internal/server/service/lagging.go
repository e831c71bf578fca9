package service

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/state/kv"
)

// An etcd client cannot be told to leave a voter that lags. So that voter answers writes without waiting for its own
// apply, and passes point reads to another voter. Its other reads wait for what it has answered.
// A follower or leaf must stay readable while it is cut off, so it answers only the writes that it has applied.

// applyTimeout is how long a reply waits for the apply on a voter that is not known to lag.
const applyTimeout = 50 * time.Millisecond

// feedStallTimeout is how long a reply waits on a follower or leaf that has an upstream, but applies nothing.
const feedStallTimeout = 2 * time.Minute

// MakeVisible ensures that the reads and watches which a forwarding caller starts next reflect logIndex, or fail.
// After an error the caller must not learn that its write has committed.
func (s *Service) MakeVisible(ctx context.Context, logIndex uint64) error {
	if s.GetLogIndex() >= logIndex {
		return nil
	}
	if s.config.Consensus == nil {
		return s.waitForFeed(ctx, logIndex)
	}
	if !s.isLagging() {
		ctx, cancel := context.WithTimeout(ctx, applyTimeout)
		defer cancel()
		if s.config.Store.WaitForLogIndex(ctx, logIndex) == nil {
			return nil
		}
	}
	raiseIndex(&s.answeredIndex, logIndex)
	return nil
}

// waitForFeed waits for logIndex while the feed can be expected to deliver it. Its error hides the result of a
// committed write, which some etcd libraries then repeat with no request ID.
func (s *Service) waitForFeed(ctx context.Context, logIndex uint64) error {
	raftIndex, progressTime := s.config.Store.Position().RaftIndex, time.Now()
	wasDetached := false
	for {
		waitCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		err := s.waitForMinIndexes(waitCtx, protocol.ReadOptions{Local: true, MinIndex: logIndex})
		isTimedOut := waitCtx.Err() != nil
		cancel()
		if err == nil || ctx.Err() != nil || !isTimedOut {
			return err
		}
		state, currentIndex := s.getFeedState(), s.config.Store.Position().RaftIndex
		isDetached := state == feed.StateSearching || state == feed.StateDiskFull
		switch {
		case currentIndex != raftIndex || state == feed.StateSnapshot: // a snapshot advances the store only at its end
			raftIndex, progressTime = currentIndex, time.Now()
		case isDetached && wasDetached: // one sample may fall between two subscriptions
			return err
		case time.Since(progressTime) >= feedStallTimeout:
			return err
		}
		wasDetached = isDetached
	}
}

// getFeedState returns feed.StateSearching if the replica has no feed.
func (s *Service) getFeedState() feed.State {
	if subscriber := s.config.Subscriber; subscriber != nil {
		return subscriber.GetStatus().State
	}
	return feed.StateSearching
}

func raiseIndex(index *atomic.Uint64, minimum uint64) {
	for current := index.Load(); current < minimum; current = index.Load() {
		index.CompareAndSwap(current, minimum)
	}
}

func (s *Service) isLagging() bool { return s.config.IsLagging != nil && s.config.IsLagging() }

// getUnappliedIndex returns the log index that MakeVisible has promised, or 0 if the store has reached it.
func (s *Service) getUnappliedIndex() uint64 {
	index := s.answeredIndex.Load()
	if index == 0 || index <= s.GetLogIndex() {
		return 0
	}
	return index
}

// GetPromisedIndex returns the highest log index that this node has shown to a forwarding caller, or 0 if the store
// has reached it. A watch with no start index must begin after it. The reads of a node never go backwards,
// so every local read must reflect it, in a minority too.
func (s *Service) GetPromisedIndex() uint64 {
	promisedIndex := s.getUnappliedIndex()
	if index := s.forwardedReadIndex.Load(); index > promisedIndex && index > s.GetLogIndex() {
		return index
	}
	return promisedIndex
}

// shouldForwardRead reports whether another voter should serve request, a read of a forwarding caller.
func (s *Service) shouldForwardRead(request *protocol.Request) bool {
	// Only the response to a point read is small enough to need no reservation of memory.
	if request.Kind != protocol.KindTxn || !isPointRead(request.Txn) {
		return false
	}
	mustWait := !request.Read.Local || request.Read.MinIndex > s.GetLogIndex()
	if request.Txn.GetMaxAtIndex() != 0 {
		// The other voter does not get HonorsCompaction. Only a local read may miss a Compact that this node lacks.
		mustWait = request.Read.Local && s.isAheadOfStore(request.Txn)
	}
	if !mustWait || !s.isLagging() || s.GetView().IsInMinority {
		return false
	}
	// GetPromisedIndex is 0 after a restart. Only a store that has caught up covers what this node showed before it.
	return !request.Read.Local || s.checkReadable() == nil
}

func (s *Service) forwardRead(
	ctx context.Context, caller Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	s.forward(ctx, caller, request, func(response *protocol.Response, err error) {
		if err == nil {
			raiseIndex(&s.forwardedReadIndex, response.LogIndex)
		} else if protocol.GetCode(err) == protocol.CodeCompacted {
			// A snapshot may have shortened the other voter's history, while this node has yet to apply the index.
			s.startRead(ctx, pendingRead{caller: caller, request: request, done: done}, false)
			return
		}
		done(response, err)
	})
}

// forward sends request to the node that can serve it, which checks the grants of caller again.
func (s *Service) forward(
	ctx context.Context, caller Caller, request *protocol.Request, done func(*protocol.Response, error),
) {
	forwarded := *request
	forwarded.Origin = protocol.Origin{Forwarded: true, Key: caller.Key}
	if s.spare != nil && request.Kind == protocol.KindRenewLease && request.ID.Name == "" {
		s.spare.SubmitRenewal(ctx, forwarded, done)
		return
	}
	if request.ID.Name == "" {
		s.forwarder.Submit(ctx, &forwarded, done)
		return
	}
	s.submitNamed(ctx, &forwarded, func(response *protocol.Response, err error) {
		if err == nil {
			err = kv.CheckOutcome(request, response)
		}
		if err != nil {
			response = nil
		}
		done(response, err)
	})
}

// ConfirmLeader returns nil if a leader answers this node through its feed, however far that feed lags.
// A voter knows its leader without asking, so it gets an error.
func (s *Service) ConfirmLeader(ctx context.Context) error {
	if s.config.Consensus != nil {
		return s.newNotLeaderError()
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	_, err := s.config.Replica.ReadIndex(ctx)
	return err
}

// GetTerm returns the term of a voter, and on another node that of its last applied entry.
func (s *Service) GetTerm() uint64 {
	_, term := s.GetLeader()
	return max(term, s.config.Store.Position().Term)
}
