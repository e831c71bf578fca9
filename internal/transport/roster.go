package transport

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

// roster says which keys are trusted.
type roster struct {
	members *membership.List
	seeds   map[identity.Key]Seed
	// The slices are replaced, never modified.
	voters  []identity.Key // in rendezvous order for self
	relays  []identity.Key // likewise
	tickets map[Token]bool
}

// SetMembers replaces the member list, unless list is older, and closes the
// connections and circuits of keys that it removes.
func (t *Transport) SetMembers(list *membership.List) {
	t.mutex.Lock()
	if list == nil || list == t.members || t.members != nil && list.Version() < t.members.Version() {
		t.mutex.Unlock()
		return
	}
	t.buildRosterLocked(list)
	for id, peer := range t.peers {
		if t.getRoleLocked(id.key) == 0 {
			for conn := range peer.allConnections {
				conn.session.Shutdown(newUnknownPeerError(id.key), encodeRefusal(newNotMemberRefusal(id.key)))
			}
			peer.restartDials()
		}
	}
	maps.DeleteFunc(t.records, func(key identity.Key, _ *addressRecord) bool { return t.getRoleLocked(key) == 0 })
	t.reservations.removeSources(func(key identity.Key) bool { return t.getRoleLocked(key) == 0 })
	broker := t.broker
	t.mutex.Unlock()
	if broker != nil {
		broker.CloseRemovedCircuits()
	}
	t.wakeMonitor()
}

// Members returns the newest list given to SetMembers, or nil.
func (t *Transport) Members() *membership.List {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.members
}

// IsTrusted reports whether key may connect.
func (t *Transport) IsTrusted(key identity.Key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getRoleLocked(key) != 0
}

func newUnknownPeerError(key identity.Key) error {
	return fmt.Errorf("%w: key %s is not in the member list or the seeds", ErrUnknownPeer, key.ShortString())
}

func newNotMemberRefusal(key identity.Key) error {
	return newRefusal(ErrNotMember, 100*time.Millisecond, "key %s is not in the member list", key)
}

func (t *Transport) buildRosterLocked(list *membership.List) {
	t.roster = roster{members: list, seeds: map[identity.Key]Seed{}, tickets: map[Token]bool{}}
	candidates := map[identity.Key]bool{}
	for _, seed := range t.config.Seeds {
		t.seeds[seed.Key], candidates[seed.Key] = seed, true
	}
	for _, member := range slices.Concat(list.FilterByRole(membership.RoleVoter), list.FilterByRole(membership.RoleRelay)) {
		candidates[member.Key] = true
	}
	delete(candidates, t.self)
	for _, key := range sortByRendezvous(slices.Collect(maps.Keys(candidates)), t.self) {
		switch t.getRoleLocked(key) {
		case membership.RoleVoter:
			t.voters = append(t.voters, key)
		case membership.RoleRelay:
			t.relays = append(t.relays, key)
		default:
			continue
		}
		t.tickets[computeTicket(t.config.ClusterID, key, t.self)] = true
	}
}

// getRoleLocked returns 0 for a key that is not trusted.
func (r *roster) getRoleLocked(key identity.Key) membership.Role {
	if member := r.members.FindByKey(key); member != nil {
		return member.Role
	}
	if r.members == nil || r.members.Version() <= 1 {
		return r.seeds[key].Role
	}
	return 0
}

// isCoreLocked reports whether key is a voter or a relay: the few whose addresses every node keeps.
func (r *roster) isCoreLocked(key identity.Key) bool {
	role := r.getRoleLocked(key)
	return role == membership.RoleVoter || role == membership.RoleRelay
}

// getHintsLocked returns the configured addresses of key.
func (r *roster) getHintsLocked(key identity.Key) []string {
	if member := r.members.FindByKey(key); member != nil {
		return slices.Concat(member.Addresses, r.seeds[key].Addresses)
	}
	return r.seeds[key].Addresses
}

// sortByRendezvous returns servers in an order that depends only on subject. A
// node registers with the first servers in its order, and others look for it there.
func sortByRendezvous(servers []identity.Key, subject identity.Key) []identity.Key {
	seed := xxh3.Hash(subject[:])
	return slices.SortedFunc(slices.Values(servers), func(a, b identity.Key) int {
		return cmp.Compare(xxh3.HashSeed(a[:], seed), xxh3.HashSeed(b[:], seed))
	})
}
