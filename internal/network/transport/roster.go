package transport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// errBecameVoter ends a connection that a promoted follower has opened before this voter learned of its new role.
// The handshake fixes how a connection is probed and which links it carries.
var errBecameVoter = errors.New("the peer has become a voter")

// roster says which keys are trusted.
type roster struct {
	members *membership.List
	seeds   map[identity.Key]Seed
	// roles overrides members. It has the keys that a link, the cache or the seeds admit, and 0 for a removed voter.
	roles map[identity.Key]membership.Role
	// The slices are replaced, never modified.
	voters  []identity.Key // in rendezvous order for self
	relays  []identity.Key // in the order of listRelaysLocked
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
	if chain := t.getChain(); list.Version() >= chain.GetBase().Version {
		t.seedSearch.updateRemovedSeedsLocked(list)
		t.chain.Store(newChainState(chain.WithBase(voterchain.NewVoterList(list))))
		t.cache.knownRelays = voterchain.ListKeys(list.FilterByRole(membership.RoleRelay))
	}
	t.seedSearch.isStranded = false
	t.inheritAddressesLocked(list)
	t.updateRosterLocked(list)
	t.mutex.Unlock()
	t.circuitServer.closeRemovedCircuits()
}

// updateRosterLocked follows any change of whom the process trusts.
func (t *Transport) updateRosterLocked(list *membership.List) {
	t.buildRosterLocked(list)
	t.removal.updateListedVersionLocked()
	for id, peer := range t.peers {
		if t.getRoleLocked(id.key) == 0 {
			for conn := range peer.allConnections {
				conn.session.Shutdown(newUnknownPeerError(id.key), encodeRefusal(newNotMemberRefusal(id.key)))
			}
			peer.restartDials()
		}
		// A removed relay may never hear of its removal, so the ends close its circuits.
		for conn := range peer.allConnections {
			if err := t.checkRelayLocked(conn.relay); err != nil {
				conn.session.Abort(err)
			}
			if conn.peerRole == membership.RoleVoter && !conn.isBetweenVoters && t.isVoterPairLocked(id) {
				conn.session.Abort(errBecameVoter)
			}
		}
	}
	maps.DeleteFunc(t.addresses.records, func(key identity.Key, _ *addressRecord) bool {
		return t.getRoleLocked(key) == 0
	})
	maps.DeleteFunc(t.cache.knownAddresses, func(key identity.Key, _ knownAddresses) bool { return !t.isCoreLocked(key) })
	t.circuitServer.reservations.removeSources(func(key identity.Key) bool { return t.getRoleLocked(key) == 0 })
	syncutil.Notify(t.cache.changed)
	t.wakeMonitor()
}

func newUnknownPeerError(key identity.Key) error {
	return fmt.Errorf("%w: key %s is not in the member list or the seeds", ErrUnknownPeer, key.ShortString())
}

func newNotMemberRefusal(key identity.Key) error {
	return newRefusal(ErrNotMember, 100*time.Millisecond, "key %s is not in the member list", key)
}

func (t *Transport) buildRosterLocked(list *membership.List) {
	t.roster = roster{members: list, seeds: map[identity.Key]Seed{}, tickets: map[Token]bool{}}
	t.publishedMembers.Store(list)
	t.roles = t.computeRolesLocked(list)
	candidates := map[identity.Key]bool{}
	for _, seed := range t.config.Seeds {
		t.seeds[seed.Key] = seed
	}
	for key := range t.roles {
		candidates[key] = true
	}
	voters, relays := list.FilterByRole(membership.RoleVoter), list.FilterByRole(membership.RoleRelay)
	for _, member := range slices.Concat(voters, relays) {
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
		t.tickets[computeTicket(t.GetClusterID(), key, t.self)] = true
	}
	t.relays = t.listRelaysLocked(t.self)
}

// computeRolesLocked returns roster.roles for list, which may be nil. Each step overrides the ones before it.
func (t *Transport) computeRolesLocked(list *membership.List) map[identity.Key]membership.Role {
	roles, chain := map[identity.Key]membership.Role{}, t.getChain()
	admit := func(key identity.Key, role membership.Role) {
		if list.FindByKey(key) == nil {
			roles[key] = role
		}
	}
	var listVersion uint64
	if list != nil {
		listVersion = list.Version()
	}
	for _, seed := range t.config.Seeds {
		_, isRemovedVoter := chain.FindRemoval(seed.Key)
		isNeeded := listVersion <= 1 || t.seedSearch.isStranded && seed.Role == membership.RoleRelay
		isNeeded = isNeeded || seed.Key == t.config.OfflineNode && !t.seedSearch.isOfflineNodeDropped
		if isNeeded && !isRemovedVoter && !t.seedSearch.removedSeeds.Contains(seed.Key) {
			admit(seed.Key, seed.Role)
		}
	}
	if chain.GetBase().Version > listVersion {
		for _, key := range t.cache.knownRelays {
			admit(key, membership.RoleRelay)
		}
	}
	head := chain.GetHead()
	if head.Version <= listVersion {
		return roles
	}
	for _, key := range head.Keys {
		roles[key] = membership.RoleVoter
	}
	// A voter keeps the voters of its applied list, because that list still decides its quorums.
	for _, voter := range list.FilterByRole(membership.RoleVoter) {
		if !t.hasRole(membership.RoleVoter) && !voter.Learner && !head.Keys.Contains(voter.Key) {
			roles[voter.Key] = 0
		}
	}
	return roles
}

// getRoleLocked returns 0 for a key that is not trusted.
func (r *roster) getRoleLocked(key identity.Key) membership.Role {
	if role, isOverridden := r.roles[key]; isOverridden {
		return role
	}
	if member := r.members.FindByKey(key); member != nil {
		return member.Role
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

// listRelaysLocked returns the relays in the order in which key registers with them: one of its own
// site, and then by rendezvous. The first by rendezvous is always among the first two, so a
// process that knows no sites still finds key.
func (r *roster) listRelaysLocked(key identity.Key) []identity.Key {
	relays := sortByRendezvous(r.relays, key)
	index := slices.IndexFunc(relays, func(relay identity.Key) bool { return r.isSameSiteLocked(relay, key) })
	return moveToFront(relays, index)
}

func (r *roster) isSameSiteLocked(first, second identity.Key) bool {
	firstMember, secondMember := r.members.FindByKey(first), r.members.FindByKey(second)
	return firstMember != nil && secondMember != nil && firstMember.Site != "" && firstMember.Site == secondMember.Site
}
