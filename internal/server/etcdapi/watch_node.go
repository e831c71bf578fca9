package etcdapi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// The npm package etcd3 loses events with two of etcd's responses, so its streams get others:
//
//   - It resumes a watch after the revision in the response to its creation, which etcd sets to the current one.
//   - It sends no further create request on a stream after a refusal, not even for the watches that it resumes.

var errRestartStream = status.Error(codes.Unavailable,
	"peerlog: a watch was refused; create the other watches on a new stream")

// isNodeClient reports whether the caller uses the gRPC library of Node.js.
func isNodeClient(ctx context.Context) bool {
	return slices.ContainsFunc(metadata.ValueFromIncomingContext(ctx, "user-agent"), func(agent string) bool {
		return strings.Contains(agent, "grpc-node-js/")
	})
}
