package rpc

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
)

type (
	watchSourceKey struct{}
	watchNodeKey   struct{}
	watchGapKey    struct{}
)

// WithWatchSource returns a context whose watches set *source to the sender of each response before they deliver it.
// They must not run concurrently.
func WithWatchSource(ctx context.Context, source *identity.Key) context.Context {
	return context.WithValue(ctx, watchSourceKey{}, source)
}

// WithWatchNode returns a context whose watches read from node only, as with Client.OnNode.
func WithWatchNode(ctx context.Context, node identity.Key) context.Context {
	return context.WithValue(ctx, watchNodeKey{}, node)
}

// WithGapsFromVoters returns a context whose watches, if Config.NodeOnly binds them to a follower or leaf, read a range
// that it lacks from the voters instead of failing. They first call onGap with the node's next available log index.
func WithGapsFromVoters(ctx context.Context, onGap func(availableIndex uint64)) context.Context {
	return context.WithValue(ctx, watchGapKey{}, onGap)
}
