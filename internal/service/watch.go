package service

import (
	"context"

	"github.com/delvane/peerlog/internal/kv"
	"github.com/delvane/peerlog/internal/protocol"
)

// Watch calls send with every matching change, in order, until ctx ends, send
// fails or the watch reaches its end index. Otherwise it ends with a *protocol.Error.
func (s *Service) Watch(ctx context.Context, caller Caller, request *protocol.WatchRequest, send func(*protocol.WatchResponse) error) error {
	if err := kv.ValidateRange(request.KeyRange); err != nil {
		return err
	}
	if err := s.checkReadable(); err != nil {
		return err
	}
	if err := s.authorizeWatch(caller, request); err != nil {
		return err
	}
	if request.StartIndex != 0 {
		if err := kv.CheckNotCompacted(s.config.Store, request.StartIndex); err != nil {
			return convertError(ctx, err)
		}
	}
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
	err = s.hub.Watch(watchCtx, request, func(response *protocol.WatchResponse) error {
		// The check before each response is what enforces the grant. The registry
		// only ends a watch that is idle when its grant is withdrawn.
		if err := reauthorize(); err != nil {
			return err
		}
		return send(response)
	})
	if err != nil && watchCtx.Err() != nil && ctx.Err() == nil {
		return context.Cause(watchCtx)
	}
	return err
}

func (s *Service) authorizeWatch(caller Caller, request *protocol.WatchRequest) error {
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
