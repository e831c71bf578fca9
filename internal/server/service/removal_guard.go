package service

import (
	"context"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

// RemovalGuard finds the voters that have completed their backfill; see backfill.Guard.
type RemovalGuard interface {
	SurveyVoters(ctx context.Context, voters []identity.Key)
	IsComplete(voter identity.Key) bool
	SurveyRemovedVoter(ctx context.Context, removed identity.Key, remaining []identity.Key)
	HasLongestLog(voter identity.Key) bool
}

func (h voterHealth) IsBackfillComplete(key identity.Key) bool {
	return h.config.RemovalGuard.IsComplete(key)
}

func (h voterHealth) HasLongestLog(key identity.Key) bool {
	return h.config.RemovalGuard.HasLongestLog(key)
}

// enqueueMemberChange surveys the voters that a removal leaves, because the evaluator cannot wait for them.
// The evaluator still makes the decision, so that a repeated request gets its first result.
func (s *Service) enqueueMemberChange(write queuedWrite) {
	var keys []identity.Key
	for _, voter := range kv.ListGuardedVoters(s.Members(), write.Request.MemberChange) {
		keys = append(keys, voter.Key)
	}
	if len(keys) == 0 {
		s.proposer.enqueue(write)
		return
	}
	enqueue := func(_ *protocol.Response, err error) {
		if err != nil {
			write.done(nil, err)
			return
		}
		s.proposer.enqueue(write)
	}
	slots := s.limits.adminWaits
	s.startBlocking(write.ctx, Caller{}, slots, enqueue, func(ctx context.Context) (*protocol.Response, error) {
		var surveys sync.WaitGroup
		for _, voter := range kv.ListRemovedVoters(s.Members(), write.Request.MemberChange) {
			surveys.Go(func() { s.config.RemovalGuard.SurveyRemovedVoter(ctx, voter.Key, keys) })
		}
		s.config.RemovalGuard.SurveyVoters(ctx, keys)
		surveys.Wait()
		return nil, ctx.Err()
	})
}
