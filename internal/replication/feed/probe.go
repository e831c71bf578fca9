package feed

import (
	"context"
	"errors"
	"math"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

// LacksLogAfter reports whether voter answers that its log does not reach back to the entry after afterRaftIndex,
// which must not be 0. role is the caller's. The question is a join, which may evict the caller's
// subscription to voter.
func LacksLogAfter(
	ctx context.Context, t *transport.Transport, role membership.Role, voter identity.Key, afterRaftIndex uint64,
) bool {
	stream, err := t.OpenStream(ctx, voter, transport.StreamFeed)
	if err != nil {
		return false
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	join := joinRequest{version: version.V1, role: role, membersVersion: math.MaxInt64, resumeIndex: afterRaftIndex}
	conn := fragment.NewConn(stream)
	if err := conn.WriteMessage(messageJoin, join.encode()); err != nil {
		return false
	}
	messageType, payload, err := conn.ReadMessage(maxDownwardBytes, joinTimeout)
	if err != nil || messageType != messageRefuse {
		return false
	}
	refused, isRefusal := errors.AsType[*refusal](decodeRefusal(payload))
	return isRefusal && refused.reason == refusedResume
}
