package rpc

import "context"

type noOpMarkerKey struct{}

// WithNoOpMarker returns a context whose member updates have another payload, and the same effect.
// A request ID then tells an update that found no difference from one that did.
func WithNoOpMarker(ctx context.Context) context.Context {
	return context.WithValue(ctx, noOpMarkerKey{}, true)
}

// HasNoOpMarker reports whether ctx is derived from a result of WithNoOpMarker.
func HasNoOpMarker(ctx context.Context) bool { return ctx.Value(noOpMarkerKey{}) != nil }
