package rpc

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
)

type (
	watchSourceKey struct{}
	watchNodeKey   struct{}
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
