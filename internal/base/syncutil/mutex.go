package syncutil

import "sync"

// Mutex is a first-in, first-out lock for code that holds it across disk or network
// I/O. Its waiters block on a channel: under testing/synctest, time stops while a
// goroutine waits for a sync.Mutex, so simulated slow I/O would never finish.
// The zero value is unlocked.
type Mutex struct {
	once  sync.Once
	token chan struct{}
}

func (m *Mutex) getToken() chan struct{} {
	m.once.Do(func() { m.token = make(chan struct{}, 1) })
	return m.token
}

// Lock waits for the lock.
func (m *Mutex) Lock() { m.getToken() <- struct{}{} }

// TryLock takes the lock only if it is free.
func (m *Mutex) TryLock() bool {
	select {
	case m.getToken() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock releases the lock.
func (m *Mutex) Unlock() {
	select {
	case <-m.getToken():
	default:
		panic("syncutil: unlock of an unlocked Mutex")
	}
}

// RWMutex is a Mutex with a shared mode, whose holders must not write or sync.
// Without a writer, RLock costs as much as that of a sync.RWMutex.
type RWMutex struct {
	writer Mutex
	shared sync.RWMutex
}

// Lock waits for the exclusive lock.
func (m *RWMutex) Lock() {
	m.writer.Lock()
	m.shared.Lock()
}

// Unlock releases the exclusive lock.
func (m *RWMutex) Unlock() {
	m.shared.Unlock()
	m.writer.Unlock()
}

// RLock waits for a shared lock.
func (m *RWMutex) RLock() {
	if !m.shared.TryRLock() {
		m.writer.Lock()
		defer m.writer.Unlock()
		m.shared.RLock()
	}
}

// TryRLock takes a shared lock only if there is no writer.
func (m *RWMutex) TryRLock() bool { return m.shared.TryRLock() }

// RUnlock releases a shared lock.
func (m *RWMutex) RUnlock() { m.shared.RUnlock() }
