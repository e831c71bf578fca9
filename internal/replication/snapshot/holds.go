package snapshot

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// ResumeTimeout is how long a sender keeps the log for an interrupted transfer.
const ResumeTimeout = 10 * time.Minute

// IdleHolds keeps the log holds of interrupted transfers, one per receiver, so
// that compaction does not force them to restart. The zero value is empty.
type IdleHolds struct {
	mutex sync.Mutex
	holds map[identity.Key]*idleHold
}

type idleHold struct {
	hold  *wal.Hold
	timer *time.Timer
}

// Keep takes over hold, and releases it after ResumeTimeout at the latest.
func (h *IdleHolds) Keep(receiver identity.Key, hold *wal.Hold) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.releaseLocked(receiver)
	if h.holds == nil {
		h.holds = make(map[identity.Key]*idleHold)
	}
	idle := &idleHold{hold: hold}
	idle.timer = time.AfterFunc(ResumeTimeout, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.holds[receiver] == idle {
			h.releaseLocked(receiver)
		}
	})
	h.holds[receiver] = idle
}

// Release releases the hold kept for receiver, if any.
func (h *IdleHolds) Release(receiver identity.Key) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.releaseLocked(receiver)
}

// Close stops the timers and keeps every hold. Otherwise retention could remove
// the log between here and the end of the process, and no transfer would resume after a restart.
func (h *IdleHolds) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, idle := range h.holds {
		idle.timer.Stop()
	}
	clear(h.holds)
}

func (h *IdleHolds) releaseLocked(receiver identity.Key) {
	if idle := h.holds[receiver]; idle != nil {
		idle.timer.Stop()
		idle.hold.Release()
		delete(h.holds, receiver)
	}
}
