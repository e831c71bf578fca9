package rpc

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// While even the best voter of the client's site stalls, a small read also goes to another, and the first answer
// counts. A copy after a timeout would come too late, because a read takes a round trip. See journal/paused-voter.md.
const (
	// minCopyLateness lasts for 0.7 s after one late tick.
	minCopyLateness = 0.5
	// maxLatenessAge ends the copies of a client that has stopped writing, and so has no samples.
	maxLatenessAge = time.Second
	// maxReadCopyCount bounds the calls in flight to the other voter, so that copies add little to an overload.
	maxReadCopyCount = 256
)

// isPointRead reports whether request is a linearizable read of one key.
func isPointRead(request *protocol.Request) bool {
	txn := request.Txn
	if request.Kind != protocol.KindTxn || request.Read.Local || txn == nil {
		return false
	}
	if len(txn.Compares) > 0 || len(txn.Else) > 0 || len(txn.Then) != 1 {
		return false
	}
	return txn.Then[0].Kind == protocol.OperationRange && txn.Then[0].IsSingleKey()
}

// copyReadLocked runs when the attempt of read has just been sent.
func (c *Client) copyReadLocked(read *call) {
	first := read.link
	isStalling := first.confirmer.lateness >= minCopyLateness && c.clock.now-c.commits.sampledAt <= maxLatenessAge
	if !isStalling || read.retry.lastError != nil || !c.ranking.isNearLocked(first) {
		return
	}
	if preferred, _ := c.getPreferredNodeLocked(read.route); !preferred.IsZero() || read.route.isLeader {
		return
	}
	for _, other := range c.ranking.voters {
		hasRoom := len(other.sent)+len(other.queue) < maxReadCopyCount
		isInSite := other != first && other.roundTrip < maxSiteSpread
		if isInSite && hasRoom && c.isCurrentLocked(other) && other.isFitFor(read, c.clock.now) {
			enqueueCopy(read, other)
			return
		}
	}
}
