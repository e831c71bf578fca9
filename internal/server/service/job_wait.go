package service

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/server/jobwait"
	"github.com/delvane/peerlog/internal/state/kv"
)

// watchForJob serves a watch that has a ClaimPrefix. It sends only progress, and returns nil once the caller
// should claim.
func (s *Service) watchForJob(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, send sendWatchResponse,
) error {
	ctx, finish, err := s.registerBlocking(ctx)
	if err != nil {
		return err
	}
	var waiter sync.WaitGroup
	defer finish()
	defer waiter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prefixes := jobwait.Prefixes{Queue: string(request.Key), Claims: request.ClaimPrefix}
	if err := s.checkJobWait(ctx, caller, prefixes); err != nil {
		return err
	}
	result := make(chan error, 1)
	waiter.Go(func() {
		// An older state would have the jobs that the caller's claim has found to be gone.
		err := s.config.Store.WaitForLogIndex(ctx, max(request.StartIndex, 1)-1)
		if err == nil {
			err = s.jobs.Wait(ctx, prefixes)
		}
		result <- err
	})
	progress := time.Tick(request.ProgressInterval) // nil without an interval
	for {
		if err := send(&protocol.WatchResponse{LogIndex: s.GetLogIndex()}); err != nil {
			return err
		}
		select {
		case <-progress:
		case err := <-result:
			if err != nil {
				return protocol.Errorf(protocol.CodeUnavailable, "the wait for a job has ended: %v", err)
			}
			return nil
		}
	}
}

// checkJobWait needs the grants of a claim, because each waiter that does not claim delays a job.
func (s *Service) checkJobWait(ctx context.Context, caller Caller, prefixes jobwait.Prefixes) error {
	claim := &protocol.Request{Kind: protocol.KindClaim, Prefixes: []string{prefixes.Queue, prefixes.Claims}, Lease: 1}
	if err := kv.Validate(claim, s.config.MaxRequestBytes); err != nil {
		return err
	}
	for _, prefix := range claim.Prefixes {
		keys := protocol.NewPrefixRange([]byte(prefix))
		if err := s.checkWatch(ctx, caller, &protocol.WatchRequest{KeyRange: keys}); err != nil {
			return err
		}
	}
	_, err := s.authorize(caller, claim)
	if isDenial(err) { // this node may not have applied the grant yet
		if _, err := s.Execute(ctx, caller, &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}}); err != nil {
			return err
		}
		_, err = s.authorize(caller, claim)
	}
	return err
}
