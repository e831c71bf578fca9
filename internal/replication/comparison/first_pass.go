package comparison

import (
	"context"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	firstPassPollInterval = 53 * time.Millisecond
	followGracePeriod     = 211 * time.Millisecond
	// incompleteRetryDelay exceeds followGracePeriod, so a replica that fails its checks does not block the others.
	incompleteRetryDelay = 401 * time.Millisecond
	disputeRetryDelay    = 15 * time.Second
)

// firstPass compares a store that must not serve yet. It needs no cluster version, which a dead voter would hold back.
type firstPass struct {
	config  Config
	replica *participant
	// reporters answered the previous check. The next one asks only them, or each would wait for a dead voter.
	// It is nil after a check without progress.
	reporters []identity.Key
}

// runFirstPass returns once Store.CheckCompared succeeds, or ctx ends.
func runFirstPass(ctx context.Context, config Config, replica *participant) {
	if config.Store.CheckCompared() == nil {
		return
	}
	config.Logger.Info("comparing the value files of version 1 with the voters before serving them")
	pass := &firstPass{config: config, replica: replica}
	for config.Store.CheckCompared() != nil && ctx.Err() == nil {
		_ = syncutil.Sleep(ctx, pass.runStep(ctx))
	}
}

// runStep returns the delay before the next step.
func (f *firstPass) runStep(ctx context.Context) time.Duration {
	if !f.config.mayCompare(true) || f.config.Store.Members() == nil {
		return firstPassPollInterval
	}
	start := f.replica.progress.findUnmatched()
	if start == endCursor || f.isSoleVoter() {
		if err := f.config.Store.MarkCompared(); err != nil {
			f.config.Logger.Error("cannot record the end of the first comparison", "error", err)
			return disputeRetryDelay
		}
		return 0
	}
	// After an upgrade, every voter runs this pass. Their verdicts are shared, so each range is hashed only once.
	if f.replica.precedingCheckCount.Load() > 0 {
		return firstPassPollInterval
	}
	keys, _, err := f.config.Store.LimitHashRange(ctx, start.getRemainder(), defaultRangeBytes)
	if err != nil {
		return incompleteRetryDelay
	}
	result, reporters := runCheck(ctx, f.config, checkRequest{keys: keys, isFirstPass: true}, f.isIncluded)
	if f.replica.progress.findUnmatched() != start {
		f.reporters = reporters
		return 0
	}
	f.reporters = nil
	if result == outcomeDisputed {
		return disputeRetryDelay
	}
	return incompleteRetryDelay
}

func (f *firstPass) isIncluded(member *membership.Member) bool {
	if member.Key == f.config.Transport.Self() {
		return true
	}
	return isVoting(member) && (f.reporters == nil || slices.Contains(f.reporters, member.Key))
}

// isSoleVoter reports whether no other voter could confirm this replica's data.
func (f *firstPass) isSoleVoter() bool {
	for _, voter := range f.config.Store.Members().FilterByRole(membership.RoleVoter) {
		if isVoting(voter) && voter.Key != f.config.Transport.Self() {
			return false
		}
	}
	return true
}
