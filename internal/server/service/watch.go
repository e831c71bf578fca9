package service

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/state/watch"
)

const (
	// startIndexTimeout is how long a watch that starts ahead of this node goes unconfirmed. It is below the
	// silence that a client takes for a failed node.
	startIndexTimeout    = time.Second
	startIndexRetryDelay = time.Second
	maxUnmarkedStaleness = 3 * time.Second
)

// Watch calls send with every matching change, in order, until ctx ends, send
// fails or the watch reaches its end index. Otherwise it ends with a *protocol.Error.
// That is CodeFutureIndex if the cluster has not reached the index before the start.
func (s *Service) Watch(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	if err := s.admitWatch(caller); err != nil {
		return err
	}
	defer s.limits.watches.Release(caller.Key, 1)
	if request.EndsAtOfflineGap {
		ctx = watch.WithLeaderCheck(ctx, s.HasLeader)
	}
	serve := s.watchLog
	if request.ClaimPrefix != "" {
		serve = s.watchForJob
	}
	needsMarks := true
	return serve(ctx, caller, request, func(response *protocol.WatchResponse) error {
		if len(response.Events) == 0 {
			isOffline := !s.HasLeader() || needsMarks && s.isUnconfirmedLeaf(ctx)
			needsMarks = !request.IgnoresMarks
			response = &protocol.WatchResponse{
				LogIndex: response.LogIndex, IsStale: isOffline || s.isLagging(), IsOffline: isOffline,
			}
		}
		return send(response)
	})
}

// isUnconfirmedLeaf reports whether this node is an idle leaf that has not heard of a leader for maxUnmarkedStaleness,
// although it has asked. HasLeader allows for the time between two polls, in which the link may have failed.
func (s *Service) isUnconfirmedLeaf(ctx context.Context) bool {
	subscriber := s.config.Subscriber
	return subscriber != nil && subscriber.GetUnpolledTime() > 0 &&
		subscriber.RefreshStaleness(ctx, maxUnmarkedStaleness, startIndexTimeout) > maxUnmarkedStaleness
}

// admitWatch refuses with a code that clients do not retry, since every node would end up as full.
func (s *Service) admitWatch(caller Caller) error {
	return acquireUnit(s.limits.watches, caller.Key, protocol.CodeQuotaExceeded)
}

// watchForLock is Watch for the waiter of a lock, which counts as a lock wait instead.
func (s *Service) watchForLock(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send sendWatchResponse,
) error {
	if caller.Forward { // Submit has counted a native caller's
		if err := acquireUnit(s.limits.lockWaits, caller.Key, protocol.CodeQuotaExceeded); err != nil {
			return err
		}
		defer s.limits.lockWaits.Release(caller.Key, 1)
	}
	return s.watchLog(ctx, caller, request, send)
}

func (s *Service) watchLog(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send sendWatchResponse,
) error {
	if err := s.checkWatch(ctx, caller, request); err != nil {
		return err
	}
	request = s.addMemberChanges(caller, request)
	if request.SinceUnixMillis != 0 {
		send = omitEarlierEvents(request.SinceUnixMillis, send)
		if request.StartIndex == 0 {
			return s.watchSince(ctx, caller, request, send)
		}
	}
	if request.StartIndex <= s.GetLogIndex()+1 {
		return s.runWatch(ctx, caller, request, send)
	}
	var verifier sync.WaitGroup
	defer verifier.Wait()
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	verifier.Go(func() {
		if err := s.verifyStartIndex(watchCtx, request.StartIndex); err != nil {
			cancel(err)
		}
	})
	// A node that is cut off cannot tell, so the watch starts anyway while the verifier keeps trying.
	waitCtx, cancelWait := context.WithTimeout(watchCtx, startIndexTimeout)
	_ = s.config.Store.WaitForLogIndex(waitCtx, request.StartIndex-1)
	cancelWait()
	err := watchCtx.Err()
	if err == nil {
		err = s.runWatch(watchCtx, caller, request, send)
	}
	if cause := context.Cause(watchCtx); protocol.GetCode(cause) == protocol.CodeFutureIndex {
		return cause
	}
	return err
}

// verifyStartIndex returns CodeFutureIndex once it is certain that the cluster is below startIndex-1.
// It returns nil once this node has reached that index, or ctx has ended.
func (s *Service) verifyStartIndex(ctx context.Context, startIndex uint64) error {
	for {
		err := s.waitUntilCurrent(ctx, protocol.ReadOptions{Local: true, MinIndex: startIndex - 1})
		if protocol.GetCode(err) == protocol.CodeFutureIndex {
			return protocol.Errorf(protocol.CodeFutureIndex,
				"the watch starts at log index %d, but the cluster's next log index is %d", startIndex, s.GetLogIndex()+1)
		}
		if err == nil || syncutil.Sleep(ctx, startIndexRetryDelay) != nil {
			return nil
		}
	}
}

func (s *Service) checkWatch(ctx context.Context, caller Caller, request *protocol.WatchRequest) error {
	if err := kv.ValidateRange(request.KeyRange); err != nil && !request.IsForMemberChanges() {
		return err
	}
	if err := request.Filter.Validate(request.KeyRange); err != nil {
		return err
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	err := s.authorizeWatch(caller, request)
	if isDenial(err) {
		return s.recheckWatchDenial(ctx, caller, request, err)
	}
	return err
}

func (s *Service) runWatch(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error,
) error {
	watchCtx, finish, err := s.registerBlocking(ctx)
	if err != nil {
		return err
	}
	defer finish()
	watchCtx, cancel := context.WithCancelCause(watchCtx)
	defer cancel(nil)
	reauthorize := func() error {
		err := s.authorizeWatch(caller, request)
		if err != nil {
			cancel(err)
		}
		return err
	}
	s.watches.Store(&reauthorize, cancel)
	defer s.watches.Delete(&reauthorize)
	err = s.hub.Watch(watch.WithOwner(watchCtx, caller.Key), request, func(response *protocol.WatchResponse) error {
		// The check before each response is what enforces the grant. The registry
		// only ends a watch that is idle when its grant is withdrawn.
		if err := reauthorize(); err != nil {
			return err
		}
		return send(response)
	})
	if err != nil && watchCtx.Err() != nil && ctx.Err() == nil {
		err = context.Cause(watchCtx)
	}
	if !isDenial(err) {
		return err
	}
	// A node that catches up can pass through a revocation that was undone before the watch began.
	if err := s.recheckWatchDenial(ctx, caller, request, err); err != nil {
		return err
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the grant was missing in an earlier member list: %v", err)
}

func (s *Service) authorizeWatch(caller Caller, request *protocol.WatchRequest) error {
	if len(request.Key) == 0 { // the topic of member changes
		if err := s.authorizeMemberChanges(caller); err != nil || request.IsSingleKey() {
			return err
		}
	}
	if err := s.checkHeld(request.KeyRange); err != nil {
		return err
	}
	access, err := s.resolveAccess(caller, protocol.Origin{})
	if err != nil {
		return err
	}
	return access.CheckRead(request.KeyRange)
}

// EndWatches ends every watch because the history will not continue. The error
// is CodeCompacted, which clients do not retry on this node.
func (s *Service) EndWatches(cause error) {
	err := protocol.Errorf(protocol.CodeCompacted, "the watch cannot continue: %v", cause)
	err.Index = s.config.Store.Position().LogIndex + 1
	s.watches.Range(func(_, cancel any) bool {
		cancel.(context.CancelCauseFunc)(err)
		return true
	})
}

// NotifyMembersChanged ends the watches that the new member list no longer permits.
func (s *Service) NotifyMembersChanged() {
	s.watches.Range(func(reauthorize, _ any) bool {
		_ = (*reauthorize.(*func() error))() // a failure cancels the watch
		return true
	})
}
