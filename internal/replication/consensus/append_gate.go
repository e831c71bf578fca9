package consensus

import (
	"time"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/store"
)

// appendGate drops the appends of one stream while they would take the space that cleaning needs. The leader sends
// them again. A wait would not do: only a repeated append shows whether the other voters have committed its entries.
type appendGate struct {
	// mustDelayAppend is Store.MustDelayAppend for this voter's unwritten entries.
	mustDelayAppend func(byteCount int64) bool
	// uncommittedTimeout bounds the delay of entries that may need this voter for their quorum.
	uncommittedTimeout time.Duration

	uncheckedBytes int64
	firstDropTime  time.Time // zero unless the last message with entries was dropped
}

func (n *Node) newAppendGate() *appendGate {
	return &appendGate{
		mustDelayAppend: func(byteCount int64) bool {
			return n.config.Store.MustDelayAppend(byteCount, n.unwrittenBytes.Load())
		},
		uncommittedTimeout: n.config.ElectionTimeout / 2, // a leader resigns after three election timeouts with no commit
	}
}

func (g *appendGate) admitMessage(m *core.Message) bool {
	if len(m.Entries) == 0 {
		return true
	}
	byteCount := int64(m.CountBytes())
	if g.uncheckedBytes += byteCount; g.uncheckedBytes < store.AppendCheckBytes {
		return true
	}
	if g.mustDelayAppend(byteCount) {
		if g.firstDropTime.IsZero() {
			g.firstDropTime = time.Now()
		}
		timeout := g.uncommittedTimeout
		if m.Commit > m.Index { // a majority is ahead of this voter
			timeout = store.AppendSpaceTimeout
		}
		if time.Since(g.firstDropTime) < timeout {
			return false
		}
	}
	g.uncheckedBytes, g.firstDropTime = 0, time.Time{}
	return true
}
