package feed

import (
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/network/fragment"
)

// stallHeartbeatCount is counted in heartbeats, because a child that its own disk blocks reads none.
const stallHeartbeatCount = 4

// stallDetector recognizes an upstream that owes data and sends only heartbeats, as with a hung disk. While
// the quorum waits for the child nothing commits, so such an upstream never becomes stale.
type stallDetector struct {
	stalled chan struct{}
	// progress has been unchanged since progressTime, for heartbeatCount heartbeats.
	progress       int64
	progressTime   time.Time
	heartbeatCount int
}

func (d *stallDetector) observeHeartbeat(isAwaitingData bool, progress int64) {
	if isAwaitingData && progress == d.progress && !d.progressTime.IsZero() {
		d.heartbeatCount++
		if d.heartbeatCount < stallHeartbeatCount || time.Since(d.progressTime) < stallHeartbeatCount*heartbeatInterval {
			return
		}
		syncutil.Notify(d.stalled)
	}
	d.progress, d.progressTime, d.heartbeatCount = progress, time.Now(), 0
}

// countWholeFrames measures the data of a stream, to which its heartbeats add almost nothing.
func countWholeFrames(receivedBytes int64) int64 { return receivedBytes / fragment.MaxFrameBytes }
