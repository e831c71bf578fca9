package rpc

import (
	"cmp"
	"time"

	"github.com/delvane/peerlog/internal/base/suspend"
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
