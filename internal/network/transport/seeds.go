package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// A seed that the member list lacks is either removed or newer than the list, so it is not admitted.
// But while a known voter is unreachable, a process asks such seeds for links.
const (
	// seedSearchDelay keeps an ordinary dial from starting a search.
	seedSearchDelay = 500 * time.Millisecond
	// voterDemandDuration is how long after its last use an unconnected voter counts as unreachable.
	voterDemandDuration = dialTimeout + time.Second
	// The queries to one address are minQueryDelay apart at first. The delay doubles up to maxQueryDelay.
	minQueryDelay = 500 * time.Millisecond
	maxQueryDelay = 30 * time.Second
)

type queryBackoff struct {
	delay    time.Duration
	nextTime time.Time
	done     chan struct{}
}

// wrongKeyError is the failure of a dial that reached the holder of another key.
type wrongKeyError struct{ expected, found identity.Key }

func (e *wrongKeyError) Error() string {
	return fmt.Sprintf("%v: expected %s, found %s", ErrWrongKey, e.expected.ShortString(), e.found.ShortString())
}

func (e *wrongKeyError) Unwrap() error { return ErrWrongKey }

// ListSeeds returns the nodes to ask for a member list: the newest known voters, and the trusted ones of configured.
func (t *Transport) ListSeeds(configured []identity.Key) []identity.Key {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var keys []identity.Key
	for _, key := range slices.Concat(configured, t.getChain().GetHead().Keys) {
		if t.getRoleLocked(key) != 0 && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// DropOfflineNode follows the proof that Config.OfflineNode is not a member.
func (t *Transport) DropOfflineNode() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.seedSearch.isOfflineNodeDropped = true
	t.updateRosterLocked(t.members)
}

// seedSearch asks the seeds that the member list lacks for newer voters.
type seedSearch struct {
	*endpoint
	cache              *cacheKeeper
	handshaker         *handshaker
	updateRosterLocked func(*membership.List)

	// searchTime is when, on the run clock, every needed voter was last connected.
	searchTime time.Duration
	// isStranded means that no voter is reachable but through a seed relay that the member list lacks.
	// Such relays are then used, since the list may be older than all current ones.
	isStranded bool
	queries    map[string]*queryBackoff // by address
	// removedSeeds were in an earlier list, and so are not newer than the current one.
	removedSeeds         voterchain.Keys
	isOfflineNodeDropped bool
}

// updateRemovedSeedsLocked runs before list replaces the newest known one.
func (s *seedSearch) updateRemovedSeedsLocked(list *membership.List) {
	removed := slices.Clone(s.removedSeeds)
	for _, seed := range s.config.Seeds {
		wasCached := s.cache.knownRelays.Contains(seed.Key) || s.getChain().GetBase().Keys.Contains(seed.Key)
		wasListed := s.members.FindByKey(seed.Key) != nil && !slices.Contains(s.rotatedSeeds, seed.Key)
		if wasCached || wasListed {
			removed = append(removed, seed.Key)
		}
	}
	removed = slices.DeleteFunc(removed, func(key identity.Key) bool { return list.FindByKey(key) != nil })
	slices.SortFunc(removed, identity.Key.Compare)
	s.removedSeeds = slices.Compact(removed)
}

// tickLocked runs on every tick.
func (s *seedSearch) tickLocked() {
	isVoterMissing, hasVoter := false, false
	for _, key := range s.voters {
		peer := s.peers[peerID{key: key}]
		if peer == nil {
			continue
		}
		if conn := peer.selectAnyConnection(); conn != nil {
			hasVoter = true
		} else if (peer.lastErr != nil || peer.isDialing()) && time.Since(peer.lastUseTime) < voterDemandDuration {
			isVoterMissing = true
		}
	}
	if !isVoterMissing {
		s.searchTime = s.clock.now
	}
	isSearching := s.clock.now-s.searchTime >= seedSearchDelay
	if isStranded := isSearching && !hasVoter || s.isStranded && s.usesUnlistedRelayLocked(); isStranded != s.isStranded {
		s.isStranded = isStranded
		s.updateRosterLocked(s.members)
	}
	maps.DeleteFunc(s.queries, func(_ string, backoff *queryBackoff) bool {
		return time.Since(backoff.nextTime) > maxQueryDelay
	})
	if !isSearching {
		return
	}
	for _, seed := range s.config.Seeds {
		isDialable := !s.config.RelayOnly || seed.Role == membership.RoleRelay
		if isDialable && seed.Key != s.self && s.getRoleLocked(seed.Key) == 0 {
			for _, address := range seed.Addresses {
				s.startLinkQueryLocked(seed.Key, address)
			}
		}
	}
}

func (s *seedSearch) usesUnlistedRelayLocked() bool {
	for _, peer := range s.peers {
		for conn := range peer.allConnections {
			if !conn.isDirect() && s.members.FindByKey(conn.relay) == nil {
				return true
			}
		}
	}
	return false
}

// startLinkQueryLocked returns a channel that is closed when the query ends. During the backoff of address,
// that is the channel of the last query.
func (s *seedSearch) startLinkQueryLocked(key identity.Key, address string) <-chan struct{} {
	backoff := s.queries[address]
	if backoff == nil {
		backoff = &queryBackoff{}
		s.queries[address] = backoff
	}
	if time.Now().Before(backoff.nextTime) {
		return backoff.done
	}
	done := make(chan struct{})
	backoff.delay = min(max(2*backoff.delay, minQueryDelay), maxQueryDelay)
	backoff.nextTime, backoff.done = time.Now().Add(backoff.delay), done
	s.tasks.Go(func() {
		defer close(done)
		err := s.handshaker.queryLinks(key, address)
		if wrongKey, isWrongKey := errors.AsType[*wrongKeyError](err); isWrongKey {
			err = s.handshaker.queryLinks(wrongKey.found, address)
		}
		if err != nil {
			s.logger.Debug("link query failed", "address", address, "error", err)
		}
	})
	return done
}

// querySuccessor follows a dial that failed with err, because a new voter or relay often takes over the address
// of the one that it replaces. It waits for the query, so that the dial's caller finds the new voters.
func (s *seedSearch) querySuccessor(ctx context.Context, address string, err error) {
	wrongKey, isWrongKey := errors.AsType[*wrongKeyError](err)
	s.mutex.Lock()
	if !isWrongKey || !s.isCoreLocked(wrongKey.expected) {
		s.mutex.Unlock()
		return
	}
	done := s.startLinkQueryLocked(wrongKey.found, address)
	s.mutex.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}
