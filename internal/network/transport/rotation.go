package transport

import (
	"crypto/tls"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A follower may be the only path on which a process can learn of that follower's new key. So its certificate carries
// its identity.RotationProof, and a dialer that expects a former key treats it as the holder of that key.
// The connection ends, like any other, with the first member list that lacks the former key.

func (c *Config) newCertificate() (tls.Certificate, error) {
	if c.Role != membership.RoleFollower {
		return c.PrivateKey.NewCertificate()
	}
	return c.PrivateKey.NewCertificateWithProof(c.PrivateKey.GetRotationProof())
}

// acceptRotatedPeer reports whether the peer of state may stand for the key expected, which it does not hold.
func (e *endpoint) acceptRotatedPeer(state tls.ConnectionState, expected identity.Key) bool {
	if e.hasRole(membership.RoleClient) && !e.config.FollowsRotations {
		return false
	}
	formerKeys, _ := identity.ListPeerFormerKeys(state) // an invalid proof lists no key
	e.mutex.Lock()
	defer e.mutex.Unlock()
	role := e.getRoleLocked(expected)
	isFollower := role == membership.RoleFollower || role == 0 // an enrolment query knows no roles
	if !isFollower || !slices.Contains(formerKeys, expected) {
		return false
	}
	if _, isSeed := e.seeds[expected]; isSeed && !slices.Contains(e.rotatedSeeds, expected) {
		e.rotatedSeeds = append(e.rotatedSeeds, expected)
	}
	return true
}

// inheritAddressesLocked gives the new key of each follower in next the address at which its former key was reached.
// It runs before next replaces the member list.
func (e *endpoint) inheritAddressesLocked(next *membership.List) {
	for _, follower := range e.members.FilterByRole(membership.RoleFollower) {
		former := e.peers[peerID{key: follower.Key}]
		if former == nil || former.lastAddress == "" {
			continue
		}
		if successor := next.FindByName(follower.Name); successor != nil && successor.Key != follower.Key {
			e.getPeerLocked(peerID{key: successor.Key}).lanAddress = former.lastAddress
		}
	}
}

// Refused receives a value after a voter, follower or relay has refused this process's key as no member.
// It has one reader.
func (t *Transport) Refused() <-chan struct{} { return t.removal.refused }

// ListKnownSeeds returns the known voters and relays with their addresses, and the configured seeds that are followers.
func (t *Transport) ListKnownSeeds() (seeds []Seed) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range slices.Concat(t.voters, t.relays) {
		addresses := t.addresses.listLocked(t.getPeerLocked(peerID{key: key}))
		seeds = append(seeds, Seed{Key: key, Role: t.getRoleLocked(key), Addresses: addresses})
	}
	for _, seed := range t.config.Seeds {
		if seed.Role == membership.RoleFollower {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}
