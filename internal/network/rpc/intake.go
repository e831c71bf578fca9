package rpc

import "sync"

// intake holds the submitted calls that found Client.mutex locked. Waiting for the
// reader or the writer to release it would cost the submitter a wake-up per batch.
type intake struct {
	mutex sync.Mutex // its holder never waits for Client.mutex
	calls []*call
}

// startWithoutWaiting is start for Submit. It keeps the order of one goroutine's calls.
func (c *Client) startWithoutWaiting(added *call) {
	c.intake.mutex.Lock()
	isEmpty := len(c.intake.calls) == 0
	if isEmpty && c.mutex.TryLock() {
		c.intake.mutex.Unlock()
		c.startLocked(added)
		c.unlockAndDeliver()
		return
	}
	c.intake.calls = append(c.intake.calls, added)
	c.intake.mutex.Unlock()
	if isEmpty {
		go func() {
			c.mutex.Lock()
			c.drainIntakeLocked()
			c.unlockAndDeliver()
		}()
	}
}

func (c *Client) drainIntakeLocked() {
	c.intake.mutex.Lock()
	calls := c.intake.calls
	c.intake.calls = nil
	c.intake.mutex.Unlock()
	for _, call := range calls {
		c.startLocked(call)
	}
}
