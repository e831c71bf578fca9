package fleet

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// QueryHasLeader reports whether one of seeds, or of the voters that t knows, answers that it leads.
// Unlike Collect, it leaves the member list of t alone.
func QueryHasLeader(ctx context.Context, t *transport.Transport, seeds []identity.Key) bool {
	return QueryAnyVoter(ctx, t, seeds, func(ctx context.Context, key identity.Key) bool {
		result := queryNode(ctx, t, key, query{})
		return result.err == nil && result.reply.voter.IsLeader
	})
}

// QueryAnyVoter calls isMatch concurrently for seeds and the voters that t knows, and reports whether it held for one.
func QueryAnyVoter(
	ctx context.Context, t *transport.Transport, seeds []identity.Key, isMatch func(context.Context, identity.Key) bool,
) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys := t.ListSeeds(seeds)
	for _, voter := range t.Members().FilterByRole(membership.RoleVoter) {
		keys = append(keys, voter.Key)
	}
	var hasMatch atomic.Bool
	var queries sync.WaitGroup
	for _, key := range keys {
		queries.Go(func() {
			if isMatch(ctx, key) {
				hasMatch.Store(true)
				cancel()
			}
		})
	}
	queries.Wait()
	return hasMatch.Load()
}
