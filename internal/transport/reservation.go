package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/identity"
)

// A reservation is a single-use token that opens a circuit with no query. After an
// address change or a sleep, the source then need not wait three round trips for
// a new control connection to the relay. See journal/roaming.md.

// maxReservationsPerKey bounds a relay's memory by the size of the member list. The oldest is dropped.
const maxReservationsPerKey = 4

// heldReservation is the source's half. The zero value is no reservation.
type heldReservation struct {
	relay identity.Key
	token Token
}

// issuedReservation is the relay's half.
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

func (r reservationTable) add(issued issuedReservation) (token Token) {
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
func (t *Transport) issueReservation(source peerID, request query) ([]byte, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.broker == nil || source.isClient() {
		return nil, newRefusal(ErrUnreachable, 0, "only a relay issues reservations, and only to nodes")
	}
	token := t.reservations.add(issuedReservation{source.key, request})
	return token[:], nil
}

// redeemToken runs on the relay. It opens the circuit of a reservation and returns
// the source's token for it. Any other token is returned unchanged.
func (t *Transport) redeemToken(token Token) (Token, error) {
	t.mutex.Lock()
	issued, isFound := t.reservations.take(token)
	t.mutex.Unlock()
	if !isFound {
		return token, nil
	}
	sourceToken, err := t.openCircuit(peerID{key: issued.source}, issued.request)
	if err != nil {
		return Token{}, err
	}
	return Token(sourceToken), nil
}

// requestReservation prepares the next dial to peer. After a failure that dial uses a query.
func (t *Transport) requestReservation(peer *peer, lane lane, relay identity.Key) {
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	control, err := t.getConnection(ctx, relay, laneControl, goalAny)
	if err != nil {
		return
	}
	if reply, err := t.sendQuery(ctx, control, query{queryReservation, peer.id.key, lane}); err == nil && len(reply) == len(Token{}) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		peer.lanes[lane].reservation = heldReservation{relay, Token(reply)}
	}
}

var errNoReservation = errors.New("no reservation at this relay")

// attemptReservedCircuit uses up the lane's reservation, if it is at relay.
func (r *dialRace) attemptReservedCircuit(ctx context.Context, relay identity.Key) (*link, error) {
	r.mutex.Lock()
	held, relayPeer := r.peer.lanes[r.lane].reservation, r.peers[peerID{key: relay}]
	if held.relay != relay || relayPeer == nil {
		r.mutex.Unlock()
		return nil, errNoReservation
	}
	r.peer.lanes[r.lane].reservation = heldReservation{}
	r.mutex.Unlock()
	return r.runInCircuitSlot(ctx, r.delay, func() (*link, error) {
		raw, err := r.dialRelay(ctx, relayPeer)
		if err != nil {
			return nil, err
		}
		return r.authenticateCircuit(ctx, raw, held.token, relay, r.peer.id.key)
	})
}
