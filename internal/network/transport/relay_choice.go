package transport

import (
	"net"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
)

// countRegistrationsLocked returns at how many relays this node registers. The nodes that feed the others use every
// relay, so a node that reaches any one of them is served, and any relay can wake any leaf.
func (t *Transport) countRegistrationsLocked() int {
	if t.hasRole(membership.RoleVoter) || t.isFeedServerLocked(t.self) {
		return len(t.relays)
	}
	return relayRegistrationCount
}

func (r *roster) isFeedServerLocked(key identity.Key) bool {
	member := r.members.FindByKey(key)
	return member != nil && member.FeedServer
}

// listCircuitRelaysLocked returns the relays in the order in which this process asks them for a circuit to target.
//
// For a feed server, the first is one on its machine, or else in its site. Otherwise the order is this process's own,
// which spreads the circuits to one server over the relays, and starts with those at which it may be registered.
func (t *Transport) listCircuitRelaysLocked(target *peer) []identity.Key {
	key := target.id.key
	if !t.isFeedServerLocked(key) || target.version == version.V2 {
		return t.listRelaysLocked(key)
	}
	index := slices.IndexFunc(t.relays, func(relay identity.Key) bool { return t.isSameHostLocked(relay, key) })
	if index < 0 {
		index = slices.IndexFunc(t.relays, func(relay identity.Key) bool { return t.isSameSiteLocked(relay, key) })
	}
	return moveToFront(t.relays, index)
}

// isSameHostLocked reports whether the two keys have a configured address with the same host.
func (r *roster) isSameHostLocked(first, second identity.Key) bool {
	getHost := func(address string) string {
		host, _, _ := net.SplitHostPort(address) // it was validated
		return host
	}
	return r.isSameSiteLocked(first, second) && slices.ContainsFunc(r.getHintsLocked(first), func(address string) bool {
		return slices.ContainsFunc(r.getHintsLocked(second), func(other string) bool {
			return getHost(other) == getHost(address)
		})
	})
}

// moveToFront does not modify keys. index may be -1.
func moveToFront(keys []identity.Key, index int) []identity.Key {
	if index <= 0 {
		return keys
	}
	return slices.Concat(keys[index:index+1], keys[:index], keys[index+1:])
}
