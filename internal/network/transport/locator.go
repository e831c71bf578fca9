package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// publication names the record that a voter was given, and the start of the voter that has it.
type publication struct{ ownSequence, voterSequence uint64 }

// locator looks up the records that the address book lacks, and registers this node where others look for it.
type locator struct {
	*endpoint
	addresses *addressBook
	cache     *cacheKeeper
	dialer    *peerDialer
	wake      *wakeTracker
	streams   *streamTable

	lastRelayTime time.Duration                // on the run clock
	publications  map[identity.Key]publication // by voter
	publishShare  float64                      // see publishSpacing
}

// lookUpAddresses asks for the record of key, and returns once a server has it or all have answered.
func (l *locator) lookUpAddresses(ctx context.Context, key identity.Key) {
	lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	l.mutex.Lock()
	relays, voters := l.listLookupServersLocked(key)
	l.mutex.Unlock()

	if l.askForRecord(lookupCtx, relays, key, goalAny) || ctx.Err() != nil {
		return
	}
	if lookupCtx.Err() != nil {
		// The voters are not asked while the relays are merely slow: a storm would move on to them.
		// A dial may have failed since the relays were chosen, though.
		l.mutex.Lock()
		relays, voters = l.listLookupServersLocked(key)
		l.mutex.Unlock()
		if len(relays) > 0 {
			return
		}
		lookupCtx, cancel = context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
	}
	l.askForRecord(lookupCtx, voters, key, goalDirect)
}

// listLookupServersLocked chooses whom to ask about key. A dial to a server may
// need a lookup in turn, so servers are ordered to rule out a cycle: other nodes,
// then voters with no known address, then the other voters, then relays. A lookup
// dials only servers later in that order than key.
func (l *locator) listLookupServersLocked(key identity.Key) (relays, voters []identity.Key) {
	role := l.getRoleLocked(key)
	// A relay dials no control connection, because every node registers at it.
	mayDial := role != membership.RoleRelay && !l.hasRole(membership.RoleRelay)
	if mayDial {
		relays = l.listRelaysLocked(key)
		relays = slices.DeleteFunc(relays, l.isRelayDownLocked)
		relays = relays[:min(len(relays), relayRegistrationCount)]
		if member := l.members.FindByKey(key); member != nil && member.FeedServer && len(member.Addresses) > 0 {
			return relays, nil // otherwise each node whose own link is down would dial the voters
		}
		if role != membership.RoleVoter {
			return relays, l.listDirectoryVotersLocked(key)
		}
	}
	hasAddress := func(key identity.Key) bool {
		_, isCached := l.cache.knownAddresses[key]
		return isCached || l.addresses.records[key] != nil || len(l.getHintsLocked(key)) > 0
	}
	for _, voter := range l.voters {
		peer := l.peers[peerID{key: voter}]
		isConnected := peer != nil && peer.lanes[laneControl].hasMet(goalAny)
		if len(voters) < 3 && (isConnected || mayDial && !hasAddress(key) && hasAddress(voter)) {
			voters = append(voters, voter)
		}
	}
	return relays, voters
}

// isRelayDownLocked reports whether the last dial to a relay failed, for a cause other than its admission limit.
func (l *locator) isRelayDownLocked(key identity.Key) bool {
	relay := l.peers[peerID{key: key}]
	if relay == nil || relay.lastErr == nil || errors.Is(relay.lastErr, ErrConnectionLost) ||
		errors.Is(relay.lastErr, ErrBusy) {
		return false
	}
	// A client does not keep dialing relays, so an old failure says nothing.
	return time.Since(relay.lanes[laneControl].dials[goalAny].nextTime) < dialTimeout+time.Second
}

// askForRecord asks every server at once, and reports whether any had a record.
// It returns early only for a record that is newer than the known one.
func (l *locator) askForRecord(
	ctx context.Context, servers []identity.Key, key identity.Key, goal dialGoal,
) (isFound bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.mutex.Lock()
	knownSequence := l.addresses.records[key].getSequence()
	l.mutex.Unlock()
	results := make(chan *addressRecord)
	for _, server := range servers {
		go func() {
			var record *addressRecord
			if conn, err := l.dialer.getConnection(ctx, server, laneControl, goal); err == nil {
				if reply, err := l.streams.sendQuery(ctx, conn, query{kind: queryLookup, key: key}); err == nil {
					record, _ = l.addresses.learnRecord(reply, conn.peer) // an empty or bad reply is no record
				}
			}
			results <- record
		}()
	}
	for range servers {
		if record := <-results; record != nil && record.key == key {
			isFound = true
			if record.sequence > knownSequence {
				cancel()
			}
		}
	}
	return isFound
}

// listDirectoryVotersLocked returns the voters, other than self, that hold the
// record of key when it has no relay. They are a majority, so a cluster that works has one running.
func (l *locator) listDirectoryVotersLocked(key identity.Key) []identity.Key {
	voters := sortByRendezvous(l.voters, key)
	return voters[:min(len(voters), len(voters)/2+1)]
}

func (l *locator) getPublishDelayLocked() time.Duration {
	if l.members == nil {
		return publishDelay
	}
	spread := min(time.Duration(l.members.Len())*publishSpacing, maxPublishSpread)
	if l.hasRole(membership.RoleLeaf) && len(l.members.FeedServers()) > 0 {
		spread = maxPublishSpread // its list omits the other leaves, and feed servers imply many
	}
	return publishDelay + time.Duration(l.publishShare*float64(spread))
}

// maintainRegistrationsLocked keeps this node findable.
func (l *locator) maintainRegistrationsLocked() {
	if l.hasRole(membership.RoleClient) || l.hasRole(membership.RoleRelay) {
		return
	}
	registeredCount := 0
	for _, key := range l.relays {
		if registeredCount == l.countRegistrationsLocked() {
			break
		}
		relay := l.getPeerLocked(peerID{key: key})
		isOptional := l.wake.mayLeaveRelayLocked(relay)
		if !isOptional {
			relay.lanes[laneControl].isMaintained = true
			l.dialer.startDialLocked(relay, laneControl, goalAny)
		}
		if isOptional || !l.isRelayDownLocked(key) {
			l.lastRelayTime = l.clock.now
			registeredCount++
		}
	}
	if l.hasRole(membership.RoleVoter) || len(l.relays) > 0 && l.clock.now-l.lastRelayTime < l.getPublishDelayLocked() {
		return
	}
	// Addresses that the member list already has need no publication.
	member := l.members.FindByKey(l.self)
	if !slices.ContainsFunc(l.addresses.ownRecord.addresses, func(address string) bool {
		return member == nil || !slices.Contains(member.Addresses, address)
	}) {
		return
	}
	for _, key := range l.listDirectoryVotersLocked(l.self) {
		// A voter that restarts forgets every record, and signs a new one of its own.
		current := publication{l.addresses.ownRecord.sequence, l.addresses.records[key].getSequence()}
		if l.publications[key] == current {
			continue
		}
		voter := l.getPeerLocked(peerID{key: key})
		if conn := voter.selectAnyConnection(); conn == nil {
			l.dialer.startDialLocked(voter, laneControl, goalDirect)
		} else if conn.probeSequence == 0 && !conn.isStalled.Load() {
			l.publications[key] = current
		}
	}
}

// countRegistrationsLocked returns at how many relays this node registers. The nodes that feed the others use every
// relay, so a node that reaches any one of them is served, and any relay can wake any leaf.
func (l *locator) countRegistrationsLocked() int {
	if l.hasRole(membership.RoleVoter) || l.isFeedServerLocked(l.self) {
		return len(l.relays)
	}
	return relayRegistrationCount
}
