package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Address records spread in three ways, none of them all-to-all:
//
//   - A node gives its own record to each peer it is connected to, its relays included.
//   - The records of voters and relays, which are few, flood over existing connections.
//   - Any other record is looked up on demand, at the owner's relays. A node that
//     has no relay gives its record to a majority of the voters instead.
const (
	relayRegistrationCount = 2
	lookupTimeout          = 2 * time.Second
	// publishDelay is how long every relay must be down before a node turns to the voters.
	publishDelay = time.Second
	// Each node waits a random share of publishSpacing per member more, so that a fleet does not arrive at once.
	publishSpacing = 10 * time.Millisecond
	// maxPublishSpread lets 30,000 nodes arrive at 500 a second, which four cores of a voter admit.
	maxPublishSpread = time.Minute
	// minReissueInterval stops two processes with one key from superseding each other's record in a loop.
	minReissueInterval = 10 * time.Second
)

type directory struct {
	records            map[identity.Key]*addressRecord
	ownRecord          *addressRecord // nil on a client
	advertiseAddresses []string
	localIPs           []netip.Addr
	reissueTime        time.Time
	lastRelayTime      time.Duration                // on the run clock
	publications       map[identity.Key]publication // by voter
	publishShare       float64                      // see publishSpacing
}

// publication names the record that a voter was given, and the start of the voter that has it.
type publication struct{ ownSequence, voterSequence uint64 }

func newDirectory(advertiseAddresses []string) directory {
	return directory{
		records:            map[identity.Key]*addressRecord{},
		advertiseAddresses: advertiseAddresses,
		publications:       map[identity.Key]publication{},
		publishShare:       rand.Float64(),
	}
}

func (t *Transport) listOwnAddressesLocked() []string {
	if t.listener == nil {
		return nil
	}
	if len(t.advertiseAddresses) > 0 {
		return t.advertiseAddresses
	}
	bound, err := netip.ParseAddrPort(t.listener.Addr().String())
	if err != nil || !bound.Addr().IsUnspecified() {
		return []string{t.listener.Addr().String()}
	}
	var addresses []string
	for _, ip := range selectAdvertisedIPs(t.localIPs) {
		addresses = append(addresses, net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, bound.Port())).String())
	}
	return addresses
}

// selectAdvertisedIPs returns at most MaxAddresses of ips. It takes one from each range in
// turn, so that the many bridges of a container host do not displace its other networks.
func selectAdvertisedIPs(ips []netip.Addr) []netip.Addr {
	ranks, counts := map[netip.Addr]int{}, map[byte]int{}
	for _, ip := range ips {
		firstByte := ip.AsSlice()[0]
		ranks[ip] = counts[firstByte]
		counts[firstByte]++
	}
	selected := slices.SortedStableFunc(slices.Values(ips), func(a, b netip.Addr) int { return ranks[a] - ranks[b] })
	return selected[:min(len(selected), MaxAddresses)]
}

// refreshOwnRecordLocked signs and sends a new record if the addresses have
// changed or the sequence is below minSequence.
func (t *Transport) refreshOwnRecordLocked(minSequence uint64) {
	addresses := t.listOwnAddressesLocked()
	if t.hasRole(membership.RoleClient) || t.ownRecord != nil && t.ownRecord.sequence >= minSequence && slices.Equal(addresses, t.ownRecord.addresses) {
		return
	}
	sequence := max(uint64(max(time.Now().UnixMicro(), 0)), t.ownRecord.getSequence()+1, minSequence)
	t.ownRecord = signAddressRecord(t.config.PrivateKey, t.GetClusterID(), sequence, addresses)
	t.floodRecordLocked(t.ownRecord, nil)
}

func (t *Transport) floodRecordLocked(record *addressRecord, source *peer) {
	for _, peer := range t.peers {
		if conn := peer.selectAnyConnection(); conn != nil && peer != source {
			conn.sendNotice(messageRecord, record.encoded)
		}
	}
}

// sendRecordsLocked starts a new connection. It repeats the own record, which may have changed since the hello.
// It repeats those of the voters and relays too, because a flood may have gone into a dead connection.
func (t *Transport) sendRecordsLocked(conn *connection) {
	if t.hasRole(membership.RoleClient) {
		return
	}
	conn.sendNotice(messageRecord, t.ownRecord.encoded)
	for _, record := range t.listCoreRecordsLocked() {
		conn.sendNotice(messageRecord, record.encoded)
	}
}

func (t *Transport) listCoreRecordsLocked() (records []*addressRecord) {
	for _, key := range slices.Concat(t.voters, t.relays) {
		if record := t.records[key]; record != nil {
			records = append(records, record)
		}
	}
	return records
}

// learnOwnerRecord handles the record in a hello. If a newer one is known, the
// owner's clock has gone back; it is shown that one, and signs a higher sequence.
func (t *Transport) learnOwnerRecord(conn *connection, encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	record, err := t.learnRecord(encoded, conn.peer)
	if err != nil {
		conn.session.Abort(err)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The record in the hello may name any key, and is not verified if it is old.
	if known := t.records[conn.peer.id.key]; known != nil && !bytes.Equal(known.encoded, record.encoded) {
		conn.sendNotice(messageRecord, known.encoded)
	}
}

// learnRecord decodes a record, and keeps it if it is the newest of a trusted key.
func (t *Transport) learnRecord(encoded []byte, source *peer) (*addressRecord, error) {
	record, err := decodeAddressRecord(encoded)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	isNewer := t.isNewerRecordLocked(record)
	t.mutex.Unlock()
	if !isNewer {
		return record, nil
	}
	if err := record.verify(t.GetClusterID()); err != nil {
		return nil, err
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case !t.isNewerRecordLocked(record):
	case record.key == t.self && t.ownRecord != nil:
		t.reissueTime = time.Now()
		t.refreshOwnRecordLocked(record.sequence + 1)
	default:
		previous := t.records[record.key]
		t.records[record.key] = record
		t.rememberRecordLocked(record)
		if peer := t.peers[peerID{key: record.key}]; peer != nil {
			if previous != nil && !slices.Equal(previous.addresses, record.addresses) {
				t.handlePeerMoveLocked(peer, record)
			}
			peer.wasRelayed = false
			peer.resetBackoff()
		}
		if t.isCoreLocked(record.key) && !t.hasRole(membership.RoleClient) {
			t.floodRecordLocked(record, source)
		}
	}
	return record, nil
}

// handlePeerMoveLocked treats a peer's address change like a local one. The peer
// may be unable to dial this process, whose half-open connections would otherwise
// suppress every dial and dial-back until they time out.
func (t *Transport) handlePeerMoveLocked(peer *peer, record *addressRecord) {
	if !slices.Contains(record.addresses, peer.lastAddress) {
		peer.lastAddress = "" // it may remain among the configured addresses
	}
	for conn := range peer.allConnections {
		if !bytes.Equal(conn.helloRecord, record.encoded) {
			conn.networkChangeProbe = conn.sendProbe(t.clock.advance(), true)
		}
	}
	t.wakeMonitor()
}

func (t *Transport) isNewerRecordLocked(record *addressRecord) bool {
	if record.key == t.self && t.ownRecord != nil {
		return record.sequence >= t.ownRecord.sequence && !bytes.Equal(record.encoded, t.ownRecord.encoded) &&
			time.Since(t.reissueTime) >= minReissueInterval
	}
	return t.getRoleLocked(record.key) != 0 && record.sequence > t.records[record.key].getSequence()
}

// SetLANAddress adds a dial hint for key, which lasts while that peer is in use.
func (t *Transport) SetLANAddress(key identity.Key, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.getPeerLocked(peerID{key: key}); peer.lanAddress != address {
		peer.lanAddress, peer.wasRelayed = address, false
		peer.resetBackoff()
	}
}

// listAddressesLocked returns where peer may be listening, most likely first.
func (t *Transport) listAddressesLocked(peer *peer) []string {
	candidates := t.getHintsLocked(peer.id.key)
	known := t.knownAddresses[peer.id.key].list()
	if record := t.records[peer.id.key]; record != nil {
		candidates = slices.Concat(record.addresses, candidates, known)
	} else {
		candidates = slices.Concat(known, candidates)
	}
	if peer.lanAddress != "" {
		candidates = slices.Concat([]string{peer.lanAddress}, candidates)
	}
	var addresses []string
	if slices.Contains(candidates, peer.lastAddress) {
		addresses = append(addresses, peer.lastAddress)
	}
	for _, address := range candidates {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// lookUpAddresses asks for the record of key, and returns once a server has it or all have answered.
func (t *Transport) lookUpAddresses(ctx context.Context, key identity.Key) {
	lookupCtx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	t.mutex.Lock()
	relays, voters := t.listLookupServersLocked(key)
	t.mutex.Unlock()

	if t.askForRecord(lookupCtx, relays, key, goalAny) || ctx.Err() != nil {
		return
	}
	if lookupCtx.Err() != nil {
		// The voters are not asked while the relays are merely slow: a storm would move on to them.
		// A dial may have failed since the relays were chosen, though.
		t.mutex.Lock()
		relays, voters = t.listLookupServersLocked(key)
		t.mutex.Unlock()
		if len(relays) > 0 {
			return
		}
		lookupCtx, cancel = context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
	}
	t.askForRecord(lookupCtx, voters, key, goalDirect)
}

// listLookupServersLocked chooses whom to ask about key. A dial to a server may
// need a lookup in turn, so servers are ordered to rule out a cycle: other nodes,
// then voters with no known address, then the other voters, then relays. A lookup
// dials only servers later in that order than key.
func (t *Transport) listLookupServersLocked(key identity.Key) (relays, voters []identity.Key) {
	role := t.getRoleLocked(key)
	// A relay dials no control connection, because every node registers at it.
	mayDial := role != membership.RoleRelay && !t.hasRole(membership.RoleRelay)
	if mayDial {
		relays = t.listRelaysLocked(key)
		relays = slices.DeleteFunc(relays, t.isRelayDownLocked)
		relays = relays[:min(len(relays), relayRegistrationCount)]
		if member := t.members.FindByKey(key); member != nil && member.FeedServer && len(member.Addresses) > 0 {
			return relays, nil // otherwise each node whose own link is down would dial the voters
		}
		if role != membership.RoleVoter {
			return relays, t.listDirectoryVotersLocked(key)
		}
	}
	hasAddress := func(key identity.Key) bool {
		_, isCached := t.knownAddresses[key]
		return isCached || t.records[key] != nil || len(t.getHintsLocked(key)) > 0
	}
	for _, voter := range t.voters {
		peer := t.peers[peerID{key: voter}]
		isConnected := peer != nil && peer.lanes[laneControl].hasMet(goalAny)
		if len(voters) < 3 && (isConnected || mayDial && !hasAddress(key) && hasAddress(voter)) {
			voters = append(voters, voter)
		}
	}
	return relays, voters
}

// isRelayDownLocked reports whether the last dial to a relay failed, for a cause other than its admission limit.
func (t *Transport) isRelayDownLocked(key identity.Key) bool {
	relay := t.peers[peerID{key: key}]
	if relay == nil || relay.lastErr == nil || errors.Is(relay.lastErr, ErrConnectionLost) || errors.Is(relay.lastErr, ErrBusy) {
		return false
	}
	// A client does not keep dialing relays, so an old failure says nothing.
	return time.Since(relay.lanes[laneControl].dials[goalAny].nextTime) < dialTimeout+time.Second
}

// askForRecord asks every server at once, and reports whether any had a record.
// It returns early only for a record that is newer than the known one.
func (t *Transport) askForRecord(ctx context.Context, servers []identity.Key, key identity.Key, goal dialGoal) (isFound bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mutex.Lock()
	knownSequence := t.records[key].getSequence()
	t.mutex.Unlock()
	results := make(chan *addressRecord)
	for _, server := range servers {
		go func() {
			var record *addressRecord
			if conn, err := t.getConnection(ctx, server, laneControl, goal); err == nil {
				if reply, err := t.sendQuery(ctx, conn, query{kind: queryLookup, key: key}); err == nil {
					record, _ = t.learnRecord(reply, conn.peer) // an empty or bad reply is no record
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
func (t *Transport) listDirectoryVotersLocked(key identity.Key) []identity.Key {
	voters := sortByRendezvous(t.voters, key)
	return voters[:min(len(voters), len(voters)/2+1)]
}

func (t *Transport) getPublishDelayLocked() time.Duration {
	if t.members == nil {
		return publishDelay
	}
	spread := min(time.Duration(t.members.Len())*publishSpacing, maxPublishSpread)
	if t.hasRole(membership.RoleLeaf) && len(t.members.FeedServers()) > 0 {
		spread = maxPublishSpread // its list omits the other leaves, and feed servers imply many
	}
	return publishDelay + time.Duration(t.publishShare*float64(spread))
}

// maintainRegistrationsLocked keeps this node findable.
func (t *Transport) maintainRegistrationsLocked() {
	if t.hasRole(membership.RoleClient) || t.hasRole(membership.RoleRelay) {
		return
	}
	registeredCount := 0
	for _, key := range t.relays {
		if registeredCount == t.countRegistrationsLocked() {
			break
		}
		relay := t.getPeerLocked(peerID{key: key})
		isOptional := t.mayLeaveRelayLocked(relay)
		if !isOptional {
			relay.lanes[laneControl].isMaintained = true
			t.startDialLocked(relay, laneControl, goalAny)
		}
		if isOptional || !t.isRelayDownLocked(key) {
			t.lastRelayTime = t.clock.now
			registeredCount++
		}
	}
	if t.hasRole(membership.RoleVoter) || len(t.relays) > 0 && t.clock.now-t.lastRelayTime < t.getPublishDelayLocked() {
		return
	}
	// Addresses that the member list already has need no publication.
	member := t.members.FindByKey(t.self)
	if !slices.ContainsFunc(t.ownRecord.addresses, func(address string) bool { return member == nil || !slices.Contains(member.Addresses, address) }) {
		return
	}
	for _, key := range t.listDirectoryVotersLocked(t.self) {
		// A voter that restarts forgets every record, and signs a new one of its own.
		current := publication{t.ownRecord.sequence, t.records[key].getSequence()}
		if t.publications[key] == current {
			continue
		}
		voter := t.getPeerLocked(peerID{key: key})
		if conn := voter.selectAnyConnection(); conn == nil {
			t.startDialLocked(voter, laneControl, goalDirect)
		} else if conn.probeSequence == 0 && !conn.isStalled.Load() {
			t.publications[key] = current
		}
	}
}
