package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A reservation is a single-use token that opens a circuit with no query. After an
// address change or a sleep, the source then need not wait three round trips for
// a new control connection to the relay. See journal/roaming.md.

// maxReservationsPerKey bounds a relay's memory by the size of the member list. The oldest is dropped.
// A follower needs one for its upstream and one for each neighbor.
const maxReservationsPerKey = 8

// reservationDelay keeps short uses of other peers from evicting a reservation.
const reservationDelay = 300 * time.Millisecond

// issuedReservation is what a relay remembers of a token.
type issuedReservation struct {
	source  identity.Key
	request query
}

type reservationTable struct {
	byToken  map[Token]issuedReservation
	bySource map[identity.Key][]Token // oldest first
}

func newReservationTable() reservationTable {
	return reservationTable{map[Token]issuedReservation{}, map[identity.Key][]Token{}}
}

// add replaces the source's reservation for the same circuit, whose token the source has discarded.
// Otherwise repeated connections to one peer would evict the reservations for the others.
func (r reservationTable) add(issued issuedReservation) (token Token) {
	isSuperseded := func(earlier Token) bool { return r.byToken[earlier] == issued }
	if index := slices.IndexFunc(r.bySource[issued.source], isSuperseded); index >= 0 {
		r.take(r.bySource[issued.source][index])
	}
	if tokens := r.bySource[issued.source]; len(tokens) >= maxReservationsPerKey {
		r.take(tokens[0])
	}
	rand.Read(token[:])
	r.byToken[token], r.bySource[issued.source] = issued, append(r.bySource[issued.source], token)
	return token
}

func (r reservationTable) take(token Token) (issued issuedReservation, isFound bool) {
	if issued, isFound = r.byToken[token]; isFound {
		delete(r.byToken, token)
		r.bySource[issued.source] = slices.DeleteFunc(r.bySource[issued.source], func(other Token) bool { return other == token })
	}
	return issued, isFound
}

func (r reservationTable) removeSources(isRemoved func(identity.Key) bool) {
	for source, tokens := range r.bySource {
		if isRemoved(source) {
			for _, token := range tokens {
				delete(r.byToken, token)
			}
			delete(r.bySource, source)
		}
	}
}

// issueReservation runs on the relay. Membership and limits are checked when the token is used.
func (s *circuitServer) issueReservation(source peerID, request query) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.broker == nil || source.isClient() {
		return nil, newRefusal(ErrUnreachable, 0, "only a relay issues reservations, and only to nodes")
	}
	token := s.reservations.add(issuedReservation{source.key, request})
	return token[:], nil
}

// redeemToken runs on the relay. It opens the circuit of a reservation and returns
// the source's token for it. Any other token is returned unchanged.
func (s *circuitServer) redeemToken(token Token) (Token, error) {
	s.mutex.Lock()
	issued, isFound := s.reservations.take(token)
	s.mutex.Unlock()
	if !isFound {
		return token, nil
	}
	sourceToken, err := s.openCircuit(peerID{key: issued.source}, issued.request)
	if err != nil {
		return Token{}, err
	}
	return Token(sourceToken), nil
}

// prepareRedialLocked reserves circuits at both of the peer's relays, if this process
// uses conn and did not reach the peer directly. Voters have a second path instead, and clients share keys.
func (d *circuitDialer) prepareRedialLocked(conn *connection) {
	if conn.hasReservations || conn.isOutbound && conn.isDirect() || conn.isBetweenVoters ||
		d.hasRole(membership.RoleClient) ||
		conn.lane != laneData || conn.stats.LocalStreamCount == 0 || time.Since(conn.startTime) < reservationDelay {
		return
	}
	peer, lane := conn.peer, conn.lane
	conn.hasReservations, peer.wasRelayed = true, true
	relays := d.routes.listCircuitRelaysLocked(peer)
	peer.lanes[lane].reservations = map[identity.Key]Token{}
	for _, relay := range relays[:min(len(relays), relayRegistrationCount)] {
		d.tasks.Go(func() { d.requestReservation(peer, lane, relay) })
	}
}

// requestReservation ignores a failure, after which the next dial uses a query.
func (d *circuitDialer) requestReservation(peer *peer, lane lane, relay identity.Key) {
	ctx, cancel := context.WithTimeout(d.ctx, dialTimeout)
	defer cancel()
	var reply []byte
	err := ErrConnectionLost
	for errors.Is(err, ErrConnectionLost) { // after a silent address change, the first control connection may be dead
		var control *connection
		if control, err = d.dialer.getConnection(ctx, relay, laneControl, goalAny); err != nil {
			return
		}
		reply, err = d.streams.sendQuery(ctx, control, query{kind: queryReservation, key: peer.id.key, lane: lane})
	}
	if err == nil && len(reply) == len(Token{}) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		peer.lanes[lane].reservations[relay] = Token(reply)
	}
}

var errNoReservation = errors.New("no reservation at this relay")

// attemptReservedCircuit consumes the lane's reservation at relay.
func (r *dialRace) attemptReservedCircuit(ctx context.Context, relay identity.Key) (*link, error) {
	r.mutex.Lock()
	token, isHeld := r.peer.lanes[r.lane].reservations[relay]
	relayPeer := r.getPeerLocked(peerID{key: relay})
	r.mutex.Unlock()
	if !isHeld {
		return nil, errNoReservation
	}
	return r.runInCircuitSlot(ctx, r.delay, func() (*link, error) {
		raw, err := r.sockets.dialRelay(ctx, relayPeer)
		if err != nil {
			return nil, err
		}
		// The token is kept until it is sent: a wake and an address change often restart a dial twice.
		r.mutex.Lock()
		delete(r.peer.lanes[r.lane].reservations, relay)
		r.mutex.Unlock()
		return r.circuits.authenticateCircuit(ctx, raw, token, relay, r.peer.id.key)
	})
}
