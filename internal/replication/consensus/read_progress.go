package consensus

import "sync/atomic"

// ReadProgress shows a Node the reads of the store on which its proposals wait. A leader whose read
// does not return steps down, as one does whose write does not. One goroutine at a time may use it.
type ReadProgress struct {
	counter     atomic.Uint64 // odd during a read
	lastCounter uint64        // at the last tick
}

// GetReadProgress returns the node's ReadProgress.
func (n *Node) GetReadProgress() *ReadProgress { return &n.readProgress }

// Toggle is called before and after each read.
func (p *ReadProgress) Toggle() { p.counter.Add(1) }

// checkBlocked reports whether the read of the last call is still in progress.
func (p *ReadProgress) checkBlocked() bool {
	previous := p.lastCounter
	p.lastCounter = p.counter.Load()
	return p.lastCounter == previous && previous%2 == 1
}
