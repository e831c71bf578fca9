package transport

import "github.com/delvane/peerlog/internal/base/identity"

// Redial is for a caller with fresh evidence that key is up, such as its election.
// It replaces the dials that hang or back off since an earlier outage, and the
// stalled connections that do not answer a probe.
func (t *Transport) Redial(key identity.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[peerID{key: key}]; peer != nil && t.isStarted && !t.isClosed {
		for conn := range peer.allConnections {
			if conn.isStalled.Load() {
				conn.sendProbe(t.clock.advance(), true)
			}
		}
		peer.restartDials()
		t.wakeMonitor()
	}
}
