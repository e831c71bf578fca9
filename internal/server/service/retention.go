package service

import (
	"context"
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

// RetentionMonitor knows which part of the log each voter holds; see retention.Monitor.
type RetentionMonitor interface {
	SurveyVoters(ctx context.Context, next []*membership.Member)
	PlanPolicy(current store.RetentionPolicy) store.RetentionPolicy
	CheckVoterChange(current, next *membership.List) error
}

func (h voterHealth) CheckLogCopies(current, next *membership.List) error {
	return h.config.Retention.CheckVoterChange(current, next)
}

// enqueueMemberChange surveys the voters before the removal of one, because the evaluator cannot wait for them.
// The evaluator still makes the decision, so that a repeated request gets its first result.
func (s *Service) enqueueMemberChange(write queuedWrite) {
	change := write.Request.MemberChange
	var remaining []*membership.Member
	hasRemoval := false
	for _, voter := range s.Members().FilterByRole(membership.RoleVoter) {
		switch {
		case voter.Learner:
		case slices.Contains(change.Remove, voter.Name):
			hasRemoval = true
		default:
			remaining = append(remaining, voter)
		}
	}
	// Below cluster version 3, the evaluator refuses such a change.
	outgrowsVersion2 := s.config.Store.ClusterVersion() >= version.V3 && kv.OutgrowsVersion2(s.Members(), change)
	if change.Force || !hasRemoval && !outgrowsVersion2 {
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
		if hasRemoval {
			s.config.Retention.SurveyVoters(ctx, remaining)
		}
		if outgrowsVersion2 {
			return nil, s.checkNodesAreUpgraded(ctx, change)
		}
		return nil, ctx.Err()
	})
}
