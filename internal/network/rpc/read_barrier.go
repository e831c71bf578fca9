package rpc

import "context"

type readBarrierKey struct{}

// WithReadBarrier returns a context whose status requests follow a linearizable read on the same node.
// That node has then applied every earlier write, including those that raise no log index.
func WithReadBarrier(ctx context.Context) context.Context {
	return context.WithValue(ctx, readBarrierKey{}, true)
}

// HasReadBarrier reports whether ctx is derived from a result of WithReadBarrier.
func HasReadBarrier(ctx context.Context) bool { return ctx.Value(readBarrierKey{}) != nil }
