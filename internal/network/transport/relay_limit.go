package transport

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// relayLimitDuration spans the gap between two attempts at a circuit.
const relayLimitDuration = retryInterval + maxBackoff

func (d *circuitDialer) recordRelayLimit(target identity.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.getPeerLocked(peerID{key: target}).relayLimitTime = time.Now()
}

// IsRelayLimited reports whether a relay has just refused a circuit to key, because this process's key has too many.
func (t *Transport) IsRelayLimited(key identity.Key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[peerID{key: key}]
	return peer != nil && time.Since(peer.relayLimitTime) < relayLimitDuration
}

// ReleaseConnection closes the stream and its connection, unless that has another stream.
func (s *Stream) ReleaseConnection() (isReleased bool) {
	if s.conn.session.GetStats().StreamCount != 1 {
		return false
	}
	s.conn.session.Drain()
	s.Close()
	return true
}
