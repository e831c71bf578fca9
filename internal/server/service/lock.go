package service

import (
	"context"
	"errors"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

// acquireLock serves KindLock. The caller is registered in s.blocking, so it may add goroutines to it.
func (s *Service) acquireLock(
	ctx context.Context, caller Caller, request *protocol.Request,
) (*protocol.Response, error) {
	grant, err := lock.Acquire(ctx, s.Bind(caller), lock.Runner{Context: s.ctx, Go: s.blocking.Go},
		lock.Request{Name: []byte(request.Name), Lease: request.Lease, Mode: lock.ModeResume, KnownIndex: s.GetLogIndex()})
	if _, isPending := errors.AsType[*lock.PendingError](err); isPending {
		return nil, protocol.Errorf(protocol.CodeUnknownOutcome, "wait for lock %q ended: %v", request.Name, err)
	}
	return &protocol.Response{LogIndex: grant.LogIndex, Lock: &grant.Lock}, err
}
