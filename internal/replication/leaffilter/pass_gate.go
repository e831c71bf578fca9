package leaffilter

import "sync"

// passGate admits one pass at a time, and releases all of its waiters at the end of each. Behind a mutex, thousands of
// senders would queue for work that the first one does, and get their turns at the rate of the scheduler's wake-ups.
// See journal/feed-server-contention.md. The zero value has no pass.
type passGate struct {
	mutex sync.Mutex
	ended chan struct{} // nil unless a pass runs
}

// beginOrWait begins a pass and returns true, or waits for the end of the running one and returns false.
func (g *passGate) beginOrWait() (hasBegun bool) {
	g.mutex.Lock()
	running := g.ended
	if running == nil {
		g.ended = make(chan struct{})
	}
	g.mutex.Unlock()
	if running == nil {
		return true
	}
	<-running
	return false
}

func (g *passGate) endPass() {
	g.mutex.Lock()
	ended := g.ended
	g.ended = nil
	g.mutex.Unlock()
	close(ended)
}
