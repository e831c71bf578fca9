package transport

import (
	"net"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
)

func (r *roster) isFeedServerLocked(key identity.Key) bool {
	member := r.members.FindByKey(key)
	return member != nil && member.FeedServer
}

// listCircuitRelaysLocked returns the relays in the order in which this process asks them for a circuit to target.
//
// For a feed server, the first is one on its machine, or else in its site. Otherwise the order is this process's own,
// which spreads the circuits to one server over the relays, and starts with those at which it may be registered.
func (p *routePlanner) listCircuitRelaysLocked(target *peer) []identity.Key {
	key := target.id.key
	if !p.isFeedServerLocked(key) || target.version == version.V2 {
		return p.listRelaysLocked(key)
	}
	index := slices.IndexFunc(p.relays, func(relay identity.Key) bool { return p.isSameHostLocked(relay, key) })
	if index < 0 {
		index = slices.IndexFunc(p.relays, func(relay identity.Key) bool { return p.isSameSiteLocked(relay, key) })
	}
	return moveToFront(p.relays, index)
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
