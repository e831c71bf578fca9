package syncutil

import (
	"sync"
	"sync/atomic"
)

// CombiningMutex lets the producer of an event process it without waking another goroutine, and without ever waiting.
//
// A producer queues its event and calls TryLock. Every holder processes all queued events. If TryLock fails,
// the event is left to a background goroutine, which must call Lock whenever Pending has a token.
type CombiningMutex struct {
	mutex      sync.Mutex
	hasRequest atomic.Bool // an event may have been queued since the holder acquired mutex
	pending    chan struct{}
}

// NewCombiningMutex returns an unlocked mutex.
func NewCombiningMutex() *CombiningMutex { return &CombiningMutex{pending: make(chan struct{}, 1)} }

// TryLock acquires the mutex if it is free. Otherwise a later holder sees what the caller has queued.
func (m *CombiningMutex) TryLock() bool {
	m.hasRequest.Store(true) // first, or the holder could unlock in between and miss the request
	if !m.mutex.TryLock() {
		return false
	}
	m.hasRequest.Store(false)
	return true
}

// Lock waits for the mutex.
func (m *CombiningMutex) Lock() {
	m.mutex.Lock()
	m.hasRequest.Store(false)
}

// Unlock releases the mutex. The holder does not process later events itself, so a burst cannot capture it.
func (m *CombiningMutex) Unlock() {
	m.mutex.Unlock()
	if m.hasRequest.Load() {
		m.Schedule()
	}
}

// Schedule leaves the queued events to the background goroutine.
func (m *CombiningMutex) Schedule() { Notify(m.pending) }

// Pending has a token when events wait for the background goroutine.
func (m *CombiningMutex) Pending() <-chan struct{} { return m.pending }
