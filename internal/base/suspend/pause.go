package suspend

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// heartbeatInterval is the error of a measured pause.
	heartbeatInterval = time.Second
	// minPause is far above the delay of a heartbeat on a busy machine.
	minPause = 5 * time.Second
	// A process has drainStepCount times drainInterval to read what its sockets have received during a pause.
	// The steps are counted, because the time also passes during another pause.
	drainInterval  = 100 * time.Millisecond
	drainStepCount = 30
)

// PauseMonitor detects that the process has not run while its machine has, as after SIGSTOP or heavy swapping.
// The kernel accepts connections and requests meanwhile, and nothing in a request shows how long it has waited.
type PauseMonitor struct {
	startTime time.Time
	state     atomic.Pointer[pauseState]
}

// pauseState has times since PauseMonitor.startTime.
type pauseState struct {
	lastHeartbeat time.Duration
	// pauseStart is the last heartbeat before the last pause.
	pauseStart         time.Duration
	remainingStepCount int
	// drainEnd is the heartbeat that ended the steps of the last pause.
	drainEnd time.Duration
}

// NewPauseMonitor returns a monitor for which the process is paused until Run.
func NewPauseMonitor() *PauseMonitor {
	m := &PauseMonitor{startTime: time.Now()}
	m.state.Store(&pauseState{})
	return m
}

// Run records heartbeats until ctx ends.
func (m *PauseMonitor) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(m.recordHeartbeat())
		}
	}
}

func (m *PauseMonitor) recordHeartbeat() (nextDelay time.Duration) {
	next, now := *m.state.Load(), time.Since(m.startTime)
	if next.remainingStepCount > 0 {
		next.drainEnd = now
	}
	switch {
	case now-next.lastHeartbeat < minPause:
		next.remainingStepCount = max(next.remainingStepCount-1, 0)
	case next.remainingStepCount == 0:
		next.pauseStart, next.remainingStepCount = next.lastHeartbeat, drainStepCount
	default: // input from the earlier pause may still be unread
		next.remainingStepCount = drainStepCount
	}
	next.lastHeartbeat = now
	m.state.Store(&next)
	if next.remainingStepCount > 0 {
		return drainInterval
	}
	return heartbeatInterval
}

// GetInputAge returns how long the input that the process handles now may have waited because of a pause, or 0.
// It is correct before the first heartbeat after that pause too. A nil monitor returns 0.
func (m *PauseMonitor) GetInputAge() time.Duration {
	if m == nil {
		return 0
	}
	switch state, now := m.state.Load(), time.Since(m.startTime); {
	case state.remainingStepCount > 0:
		return now - state.pauseStart
	case now-state.lastHeartbeat >= minPause:
		return now - state.lastHeartbeat
	default:
		return 0
	}
}

// GetAgeOfInput is GetInputAge for input that the process has read at readTime, and has kept since.
func (m *PauseMonitor) GetAgeOfInput(readTime time.Time) time.Duration {
	if m == nil {
		return 0
	}
	age, state := m.GetInputAge(), m.state.Load()
	if sinceStart := readTime.Sub(m.startTime); sinceStart < state.drainEnd {
		return max(age, time.Since(m.startTime)-min(sinceStart, state.pauseStart))
	}
	return age
}
