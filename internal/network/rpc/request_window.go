package rpc

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// checkRequestWindow runs before each attempt of call. It refuses one that could apply again because the cluster has
// forgotten the ID. The retry timeout does not prevent that: the client's clock skips a pause of the process.
func (call *call) checkRequestWindow() error {
	if call.id.Name == "" {
		return nil
	}
	if !call.retry.isUnknown {
		call.attemptTime = time.Now()
		return nil
	}
	name, _ := protocol.ParseRequestName(call.id.Name) // the leader refuses an invalid one
	window, age := cmp.Or(name.Window, protocol.MaxRequestWindow), suspend.Since(call.attemptTime)
	if name.Producer != "" || age < window-window/protocol.TransitDivisor {
		return nil
	}
	unknown := protocol.Errorf(protocol.CodeUnknownOutcome,
		"an attempt got no result %v ago, and the cluster remembers request ID %q for only %v",
		age.Round(time.Second), call.id.Name, window)
	return &localError{typed: unknown, causeCode: protocol.CodeRequestIDExpired}
}

// checkScopeOfLeaf refuses the unscoped name of a leaf's etcd caller, as the leader does from cluster version 3 on.
// Below it the leader would give that name the scope of this leaf, and a retry through another would apply again.
func (c *Client) checkScopeOfLeaf(write *call, clusterVersion version.Protocol) *protocol.Error {
	name := write.id.Name
	if !c.config.IsOnLeaf || !write.origin.Forwarded || name == "" || clusterVersion >= version.V3 {
		return nil
	}
	if _, _, hasScope := protocol.CutRequestScope(name); hasScope || write.ctx.Value(unscopedNameKey{}) != nil {
		return nil
	}
	return protocol.Errorf(protocol.CodeInvalidArgument,
		"request ID %q "+missingScopeText+"; give each new write through this leaf a request-id of the form %q",
		name, protocol.FormatScopedName("ID", "LEAF"))
}

const missingScopeText = "has no scope; an earlier call with it may have applied, " +
	"so do not repeat that under another ID"

// IsMissingScope reports whether a leaf has refused to send a write with an unscoped name to a leader of version 2.
func IsMissingScope(err error) bool {
	refusal, isTyped := errors.AsType[*protocol.Error](err)
	return isTyped && refusal.Code == protocol.CodeInvalidArgument && strings.Contains(refusal.Message, missingScopeText)
}

type unscopedNameKey struct{}

// WithUnscopedName returns the context of a write that is exempt from that refusal, because it cannot execute.
func WithUnscopedName(ctx context.Context) context.Context {
	return context.WithValue(ctx, unscopedNameKey{}, true)
}
