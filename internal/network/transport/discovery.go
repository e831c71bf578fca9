package transport

import (
	"bytes"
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

// addressBook holds the signed address records, and issues this process's own.
type addressBook struct {
	*endpoint
	cache *cacheKeeper

	records            map[identity.Key]*addressRecord
	ownRecord          *addressRecord // nil on a client
	advertiseAddresses []string
	localIPs           []netip.Addr
	reissueTime        time.Time
}

func (b *addressBook) listOwnAddressesLocked() []string {
	if b.listener == nil {
		return nil
	}
	if len(b.advertiseAddresses) > 0 {
		return b.advertiseAddresses
	}
	bound, err := netip.ParseAddrPort(b.listener.Addr().String())
	if err != nil || !bound.Addr().IsUnspecified() {
		return []string{b.listener.Addr().String()}
	}
	var addresses []string
	for _, ip := range selectAdvertisedIPs(b.localIPs) {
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
func (b *addressBook) refreshOwnRecordLocked(minSequence uint64) {
	addresses := b.listOwnAddressesLocked()
	if b.hasRole(membership.RoleClient) ||
		b.ownRecord != nil && b.ownRecord.sequence >= minSequence && slices.Equal(addresses, b.ownRecord.addresses) {
		return
	}
	sequence := max(uint64(max(time.Now().UnixMicro(), 0)), b.ownRecord.getSequence()+1, minSequence)
	b.ownRecord = signAddressRecord(b.config.PrivateKey, b.GetClusterID(), sequence, addresses)
	b.floodRecordLocked(b.ownRecord, nil)
}

func (b *addressBook) floodRecordLocked(record *addressRecord, source *peer) {
	for _, peer := range b.peers {
		if conn := peer.selectAnyConnection(); conn != nil && peer != source {
			conn.sendNotice(messageRecord, record.encoded)
		}
	}
}

// sendRecordsLocked starts a new connection. It repeats the own record, which may have changed since the hello.
// It repeats those of the voters and relays too, because a flood may have gone into a dead connection.
func (b *addressBook) sendRecordsLocked(conn *connection) {
	if b.hasRole(membership.RoleClient) {
		return
	}
	conn.sendNotice(messageRecord, b.ownRecord.encoded)
	for _, record := range b.listCoreRecordsLocked() {
		conn.sendNotice(messageRecord, record.encoded)
	}
}

func (b *addressBook) listCoreRecordsLocked() (records []*addressRecord) {
	for _, key := range slices.Concat(b.voters, b.relays) {
		if record := b.records[key]; record != nil {
			records = append(records, record)
		}
	}
	return records
}

// learnOwnerRecord handles the record in a hello. If a newer one is known, the
// owner's clock has gone back; it is shown that one, and signs a higher sequence.
func (b *addressBook) learnOwnerRecord(conn *connection, encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	record, err := b.learnRecord(encoded, conn.peer)
	if err != nil {
		conn.session.Abort(err)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The record in the hello may name any key, and is not verified if it is old.
	if known := b.records[conn.peer.id.key]; known != nil && !bytes.Equal(known.encoded, record.encoded) {
		conn.sendNotice(messageRecord, known.encoded)
	}
}

// learnRecord decodes a record, and keeps it if it is the newest of a trusted key.
func (b *addressBook) learnRecord(encoded []byte, source *peer) (*addressRecord, error) {
	record, err := decodeAddressRecord(encoded)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	isNewer := b.isNewerRecordLocked(record)
	b.mutex.Unlock()
	if !isNewer {
		return record, nil
	}
	if err := record.verify(b.GetClusterID()); err != nil {
		return nil, err
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case !b.isNewerRecordLocked(record):
	case record.key == b.self && b.ownRecord != nil:
		b.reissueTime = time.Now()
		b.refreshOwnRecordLocked(record.sequence + 1)
	default:
		previous := b.records[record.key]
		b.records[record.key] = record
		b.cache.rememberRecordLocked(record)
		if peer := b.peers[peerID{key: record.key}]; peer != nil {
			if previous != nil && !slices.Equal(previous.addresses, record.addresses) {
				b.handlePeerMoveLocked(peer, record)
			}
			peer.wasRelayed = false
			peer.resetBackoff()
		}
		if b.isCoreLocked(record.key) && !b.hasRole(membership.RoleClient) {
			b.floodRecordLocked(record, source)
		}
	}
	return record, nil
}

// handlePeerMoveLocked treats a peer's address change like a local one. The peer
// may be unable to dial this process, whose half-open connections would otherwise
// suppress every dial and dial-back until they time out.
func (b *addressBook) handlePeerMoveLocked(peer *peer, record *addressRecord) {
	if !slices.Contains(record.addresses, peer.lastAddress) {
		peer.lastAddress = "" // it may remain among the configured addresses
	}
	for conn := range peer.allConnections {
		if !bytes.Equal(conn.helloRecord, record.encoded) {
			conn.networkChangeProbe = conn.sendProbe(b.clock.advance(), true)
		}
	}
	b.wakeMonitor()
}

func (b *addressBook) isNewerRecordLocked(record *addressRecord) bool {
	if record.key == b.self && b.ownRecord != nil {
		return record.sequence >= b.ownRecord.sequence && !bytes.Equal(record.encoded, b.ownRecord.encoded) &&
			time.Since(b.reissueTime) >= minReissueInterval
	}
	return b.getRoleLocked(record.key) != 0 && record.sequence > b.records[record.key].getSequence()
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

// listLocked returns where peer may be listening, most likely first.
func (b *addressBook) listLocked(peer *peer) []string {
	candidates := b.getHintsLocked(peer.id.key)
	known := b.cache.knownAddresses[peer.id.key].list()
	if record := b.records[peer.id.key]; record != nil {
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
