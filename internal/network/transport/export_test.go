package transport

import "github.com/delvane/peerlog/internal/base/identity"

// CopySessionID gives the data connection of t to peer the session ID of the one that source has to it.
func (t *Transport) CopySessionID(source *Transport, peer identity.Key) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := peerID{key: peer}
	t.peers[id].lanes[laneData].connections[0].sessionID = source.peers[id].lanes[laneData].connections[0].sessionID
}
