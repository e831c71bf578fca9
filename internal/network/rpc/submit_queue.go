package rpc

import "sync"

// submitQueue holds the submitted calls that found Client.mutex locked. Waiting for the
// reader or the writer to release it would cost the submitter a wake-up per batch.
type submitQueue struct {
	mutex sync.Mutex // its holder never waits for Client.mutex
	calls []*call
}

// startWithoutWaiting is start for Submit. It keeps the order of one goroutine's calls.
func (c *Client) startWithoutWaiting(added *call) {
	c.submitQueue.mutex.Lock()
	isEmpty := len(c.submitQueue.calls) == 0
	if isEmpty && c.mutex.TryLock() {
		c.submitQueue.mutex.Unlock()
		c.startLocked(added)
		c.unlockAndDeliver()
		return
	}
	c.submitQueue.calls = append(c.submitQueue.calls, added)
	c.submitQueue.mutex.Unlock()
	if isEmpty {
		go func() {
			c.mutex.Lock()
			c.drainSubmitQueueLocked()
			c.unlockAndDeliver()
		}()
	}
}

func (c *Client) drainSubmitQueueLocked() {
	c.submitQueue.mutex.Lock()
	calls := c.submitQueue.calls
	c.submitQueue.calls = nil
	c.submitQueue.mutex.Unlock()
	for _, call := range calls {
		c.startLocked(call)
	}
}
