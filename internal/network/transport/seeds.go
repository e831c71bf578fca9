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

type seedSearch struct {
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
	t.isOfflineNodeDropped = true
	t.updateRosterLocked(t.members)
}

// updateRemovedSeedsLocked runs before list replaces the newest known one.
func (t *Transport) updateRemovedSeedsLocked(list *membership.List) {
	removed := slices.Clone(t.removedSeeds)
	for _, seed := range t.config.Seeds {
		wasCached := t.knownRelays.Contains(seed.Key) || t.getChain().GetBase().Keys.Contains(seed.Key)
		if wasCached || t.members.FindByKey(seed.Key) != nil {
			removed = append(removed, seed.Key)
		}
	}
	removed = slices.DeleteFunc(removed, func(key identity.Key) bool { return list.FindByKey(key) != nil })
	slices.SortFunc(removed, identity.Key.Compare)
	t.removedSeeds = slices.Compact(removed)
}

// searchSeedsLocked runs on every tick.
func (t *Transport) searchSeedsLocked() {
	isVoterMissing, hasVoter := false, false
	for _, key := range t.voters {
		peer := t.peers[peerID{key: key}]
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
		t.searchTime = t.clock.now
	}
	isSearching := t.clock.now-t.searchTime >= seedSearchDelay
	if isStranded := isSearching && !hasVoter || t.isStranded && t.usesUnlistedRelayLocked(); isStranded != t.isStranded {
		t.isStranded = isStranded
		t.updateRosterLocked(t.members)
	}
	maps.DeleteFunc(t.queries, func(_ string, backoff *queryBackoff) bool {
		return time.Since(backoff.nextTime) > maxQueryDelay
	})
	if !isSearching {
		return
	}
	for _, seed := range t.config.Seeds {
		isDialable := !t.config.RelayOnly || seed.Role == membership.RoleRelay
		if isDialable && seed.Key != t.self && t.getRoleLocked(seed.Key) == 0 {
			for _, address := range seed.Addresses {
				t.startLinkQueryLocked(seed.Key, address)
			}
		}
	}
}

func (t *Transport) usesUnlistedRelayLocked() bool {
	for _, peer := range t.peers {
		for conn := range peer.allConnections {
			if !conn.isDirect() && t.members.FindByKey(conn.relay) == nil {
				return true
			}
		}
	}
	return false
}

// startLinkQueryLocked returns a channel that is closed when the query ends. During the backoff of address,
// that is the channel of the last query.
func (t *Transport) startLinkQueryLocked(key identity.Key, address string) <-chan struct{} {
	backoff := t.queries[address]
	if backoff == nil {
		backoff = &queryBackoff{}
		t.queries[address] = backoff
	}
	if time.Now().Before(backoff.nextTime) {
		return backoff.done
	}
	done := make(chan struct{})
	backoff.delay = min(max(2*backoff.delay, minQueryDelay), maxQueryDelay)
	backoff.nextTime, backoff.done = time.Now().Add(backoff.delay), done
	t.tasks.Go(func() {
		defer close(done)
		err := t.queryLinks(key, address)
		if wrongKey, isWrongKey := errors.AsType[*wrongKeyError](err); isWrongKey {
			err = t.queryLinks(wrongKey.found, address)
		}
		if err != nil {
			t.logger.Debug("link query failed", "address", address, "error", err)
		}
	})
	return done
}

// querySuccessor follows a dial that failed with err, because a new voter or relay often takes over the address
// of the one that it replaces. It waits for the query, so that the dial's caller finds the new voters.
func (t *Transport) querySuccessor(ctx context.Context, address string, err error) {
	wrongKey, isWrongKey := errors.AsType[*wrongKeyError](err)
	t.mutex.Lock()
	if !isWrongKey || !t.isCoreLocked(wrongKey.expected) {
		t.mutex.Unlock()
		return
	}
	done := t.startLinkQueryLocked(wrongKey.found, address)
	t.mutex.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
}
