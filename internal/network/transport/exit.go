package transport

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// exitEvidenceLifetime bounds the time from the end of a direct connection in which refusals count.
// A voter that has been reachable only through relays for longer may have an address that always refuses.
const exitEvidenceLifetime = time.Second

// exitEvidence is what the dials to a peer have shown since its last connection was installed.
type exitEvidence struct {
	directEndTime    time.Time // when a direct connection last ended
	refusedAddresses []string
}

// HasExited reports whether the process of the voter key has just ended, as far as its machine shows:
// every connection is closed, and its current address refuses new ones. Closed connections alone also
// result from roaming, and refusals alone from an outdated address. The answer is not authenticated,
// so no rule of safety may depend on it.
func (t *Transport) HasExited(key identity.Key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[peerID{key: key}]
	if peer == nil || time.Since(peer.exit.directEndTime) > exitEvidenceLifetime {
		return false
	}
	for range peer.allConnections {
		return false
	}
	addresses := t.addresses.listCurrentLocked(peer)
	mayBeListening := func(address string) bool { return !slices.Contains(peer.exit.refusedAddresses, address) }
	return len(addresses) > 0 && !slices.ContainsFunc(addresses, mayBeListening)
}

// listCurrentLocked returns the addresses that peer last announced, or else those of the member
// list. If a dial has reached one of them it returns only that, because the others may lead to another machine.
func (b *addressBook) listCurrentLocked(peer *peer) []string {
	addresses := b.getHintsLocked(peer.id.key)
	if record := b.records[peer.id.key]; record != nil && len(record.addresses) > 0 {
		addresses = record.addresses
	}
	if slices.Contains(addresses, peer.lastAddress) {
		return []string{peer.lastAddress}
	}
	return addresses
}

// recordConnectResult notes whether address refused a TCP connection to peer. Other errors show nothing.
func (d *peerDialer) recordConnectResult(peer *peer, address string, err error) {
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	if err != nil && !isRefused {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endDetachedLocked(peer, laneData, address, err)
	// Removing outdated addresses bounds the list.
	current := d.addresses.listCurrentLocked(peer)
	peer.exit.refusedAddresses = slices.DeleteFunc(peer.exit.refusedAddresses, func(refused string) bool {
		return refused == address || !slices.Contains(current, refused)
	})
	if isRefused {
		peer.exit.refusedAddresses = append(peer.exit.refusedAddresses, address)
	}
}
