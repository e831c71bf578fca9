package watch

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// creditTimeout is how long a watcher keeps its memory while its receiver has no room for the response. It saves
// a busy receiver the replay, and is the delay that a blocked one can add to the member's other watches.
const creditTimeout = 100 * time.Millisecond

// errCreditShort makes a watcher drop its events, wait until the receiver can take watcher.neededCredit, and replay
// them. A receiver that stops reading then holds none of the memory that its member's other watches need.
var errCreditShort = errors.New("the receiver has no room for the response")

// FlowControl tells whether the receiver of a watch can take a response.
type FlowControl interface {
	// WaitForCredit reports whether byteCount bytes can be sent, or sending fails, before deadline.
	// The zero deadline never passes.
	WaitForCredit(byteCount int, deadline time.Time) bool
}

type flowControlKey struct{}

// WithFlowControl returns a context for Watch that reserves memory only for responses which flow has credit for.
func WithFlowControl(ctx context.Context, flow FlowControl) context.Context {
	return context.WithValue(ctx, flowControlKey{}, flow)
}

// checkCredit returns errCreditShort if sending events would block while the watcher holds memory.
func (w *watcher) checkCredit(events []protocol.WatchEvent) error {
	// Within a log index, a replay would repeat the earlier parts.
	if w.flow == nil || w.memory.GetAmount() == 0 || w.isWithinIndex {
		return nil
	}
	w.neededCredit = estimateEncodedBytes(events)
	if !w.flow.WaitForCredit(w.neededCredit, time.Now().Add(creditTimeout)) {
		return errCreditShort
	}
	return nil
}
