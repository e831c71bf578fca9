package share

import (
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// A receiver has stallTimeout, and a second for every minBytesPerSecond, before others may take its memory.
const (
	stallTimeout      = 5 * time.Second
	minBytesPerSecond = 512 << 10
)

// Hold is the memory of a message that waits for its receiver. It is safe for concurrent use.
type Hold struct {
	pool  *Pool
	owner identity.Key

	mutex     sync.Mutex // guards the fields below
	byteCount int64      // 0 after Release
	timer     *time.Timer
}

// Hold takes byteCount for owner even above its share, since the message exists. If the receiver is
// too slow while a task waits for the pool, it calls disconnect, which must lead to Release.
func (p *Pool) Hold(owner identity.Key, byteCount int64, disconnect func()) *Hold {
	p.ForceAcquire(owner, byteCount)
	h := &Hold{pool: p, owner: owner, byteCount: byteCount}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer = time.AfterFunc(stallTimeout+time.Duration(byteCount/minBytesPerSecond)*time.Second, func() {
		if h.checkStall() {
			disconnect()
		}
	})
	return h
}

// checkStall reports whether h delays a waiter, and otherwise schedules the next check.
func (h *Hold) checkStall() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byteCount == 0 {
		return false
	}
	h.pool.mutex.Lock()
	defer h.pool.mutex.Unlock()
	// A member at its share waits for its own receivers, and not for those of a member that holds less.
	for waitingOwner := range h.pool.queueByOwner {
		if h.pool.held[h.owner] >= h.pool.held[waitingOwner] {
			h.pool.refusalCount++
			return true
		}
	}
	h.timer.Reset(time.Second)
	return false
}

// Release may be called more than once, and on nil.
func (h *Hold) Release() {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timer.Stop()
	h.pool.Release(h.owner, h.byteCount)
	h.byteCount = 0
}
