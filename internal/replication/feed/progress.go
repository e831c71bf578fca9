package feed

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/replication/snapshot"
)

// transferPhase is what a subscription's stream carries.
type transferPhase uint8

const (
	phaseEntries transferPhase = iota
	phaseSnapshot
	phaseInstall // nothing, while the snapshot is installed
)

// progressTracker derives the state and the rates in Status from the events of one subscription.
type progressTracker struct {
	link *link

	mutex           sync.Mutex // precedes the receiver's
	phase           transferPhase
	isBehind        bool // as the upstream's last heartbeat said
	progress        snapshot.Progress
	meter           snapshot.Meter
	slowWarningTime time.Time
}

func (p *progressTracker) observeHeartbeat(beat heartbeat) {
	p.link.receiver.updateStatus(func(status *Status) {
		status.Depth, status.UpstreamLogIndex = beat.depth+1, beat.logIndex
	})
	p.update(func() {
		p.isBehind, p.progress.BacklogBytes, p.progress.LoggedBytes = beat.isBehind, beat.backlogBytes, beat.loggedBytes
	})
}

func (p *progressTracker) observeChunk(doneBytes, totalBytes int64) {
	p.update(func() {
		if p.progress.TotalBytes == 0 {
			p.meter = snapshot.Meter{} // earlier samples did not include what was already staged
		}
		p.progress.DoneBytes, p.progress.TotalBytes = doneBytes, totalBytes
	})
}

func (p *progressTracker) setPhase(phase transferPhase) {
	p.update(func() {
		p.phase = phase
		if phase == phaseEntries {
			p.progress.DoneBytes, p.progress.TotalBytes, p.meter = 0, 0, snapshot.Meter{}
		}
	})
}

// update calls change under the mutex, and publishes the result.
func (p *progressTracker) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	r, state := p.link.receiver, p.getStateLocked()
	if state == StateLive || p.phase == phaseInstall {
		p.meter = snapshot.Meter{} // the link is idle, not slow
	}
	var catchUp *snapshot.Progress
	if state != StateLive {
		receivedBytes := p.link.conn.GetReceivedBytes() + r.sources.getPulledBytes()
		catchUp = new(p.meter.Observe(time.Now(), receivedBytes, p.progress))
	}
	r.updateStatus(func(status *Status) { status.State, status.CatchUp = state, catchUp })
	if catchUp != nil && catchUp.IsTooSlow && time.Since(p.slowWarningTime) >= warningInterval {
		p.slowWarningTime = time.Now()
		r.logger.Warn("feed is too slow to catch up: the log grows faster than it is received",
			"upstream", p.link.getKey().ShortString(), "bytes_per_second", int64(catchUp.BytesPerSecond),
			"backlog_bytes", catchUp.BacklogBytes)
	}
}

func (p *progressTracker) isAwaitingData(isUpstreamAhead bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return (isUpstreamAhead || p.getStateLocked() != StateLive) && p.phase != phaseInstall
}

func (p *progressTracker) getStateLocked() State {
	switch {
	case p.phase != phaseEntries:
		return StateSnapshot
	case p.isBehind:
		return StateCatchingUp
	default:
		return StateLive
	}
}
