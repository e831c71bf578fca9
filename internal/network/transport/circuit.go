package transport

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/semaphore"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A circuit is two sockets to a relay, which copies bytes between them:
//
//	source -> relay    queryCircuit, on the control connection
//	relay  -> target   messageIncoming with the target's token
//	relay  -> source   the source's token
//	both   -> relay    a new socket each, starting with a circuit preamble that holds the token
//
// The source then dials through the circuit as it would directly, so the relay sees only ciphertext.

// incomingCircuit tells a target to join a circuit:
//
//	token (16) | lane (1) | the source's address record (length-prefixed, empty for a client)
type incomingCircuit struct {
	token  Token
	lane   lane
	record []byte
}

func (c incomingCircuit) encode() []byte {
	return wire.AppendBytes(append(c.token[:], byte(c.lane)), c.record)
}

func decodeIncomingCircuit(data []byte) (decoded incomingCircuit, err error) {
	decoder := wire.NewDecoder(data)
	decoder.ReadFixed(decoded.token[:])
	decoded.lane, decoded.record = readLane(decoder), decoder.ReadBytes()
	return decoded, decoder.Finish()
}

// circuitDialer is either end of a circuit.
type circuitDialer struct {
	*endpoint
	addresses  *addressBook
	sockets    *socketDialer
	tls        *authenticator
	handshaker *handshaker
	routes     *routePlanner
	dialer     *peerDialer
	streams    *streamTable

	joinSlots      *semaphore.Weighted // dials that join a circuit
	voterJoinSlots *semaphore.Weighted // the same, for circuits from other voters
}

// dialCircuit runs on the source. beforeRequest, unless it is nil, can delay or fail each request to the relay.
func (d *circuitDialer) dialCircuit(
	ctx context.Context, relay, target identity.Key, lane lane, beforeRequest func(context.Context) error,
) (*link, error) {
	for {
		control, err := d.dialer.getConnection(ctx, relay, laneControl, goalAny)
		if err == nil && beforeRequest != nil {
			err = beforeRequest(ctx)
		}
		if err != nil {
			return nil, err
		}
		raw, token, err := d.requestCircuit(ctx, control, query{kind: queryCircuit, key: target, lane: lane})
		if errors.Is(err, ErrRelayLimit) {
			d.recordRelayLimit(target)
		}
		if errors.Is(err, ErrConnectionLost) { // after an address change, it dies at about the same time as the lane
			continue
		} else if err != nil {
			return nil, err
		}
		return d.authenticateCircuit(ctx, raw, token, relay, target)
	}
}

func (d *circuitDialer) authenticateCircuit(
	ctx context.Context, raw net.Conn, token Token, relay, target identity.Key,
) (*link, error) {
	defer d.sockets.watchHandshake(raw)()
	d.expectCircuitStep(relay, target)
	link, err := d.tls.authenticate(ctx, raw, preamble{true, token}.encode(), target)
	if err == nil {
		link.relay = relay
		d.expectCircuitStep(relay, target)
	}
	return link, err
}

// requestCircuit opens the socket while the query is in flight, which saves a round trip.
func (d *circuitDialer) requestCircuit(
	ctx context.Context, control *connection, request query,
) (net.Conn, Token, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var raw net.Conn
	dialed := make(chan error, 1)
	go func() {
		var err error
		raw, err = d.sockets.dialRelay(ctx, control.peer)
		dialed <- err
	}()
	reply, err := d.streams.sendQuery(ctx, control, request)
	if err == nil && len(reply) != len(Token{}) {
		err = fmt.Errorf("%w: circuit token has %d bytes, expected %d", wire.ErrMalformed, len(reply), len(Token{}))
	}
	if err != nil {
		if cancel(); <-dialed == nil {
			raw.Close()
		}
		return nil, Token{}, err
	}
	err = <-dialed
	return raw, Token(reply), err
}

// handleIncomingCircuit runs on the target. It also dials the source directly,
// which is how a node behind NAT gets a direct connection that the other end wanted.
func (d *circuitDialer) handleIncomingCircuit(control *connection, data []byte) error {
	notice, err := decodeIncomingCircuit(data)
	if err != nil {
		return fmt.Errorf("decode incoming circuit: %w", err)
	}
	relay := control.peer
	d.mutex.Lock()
	isRelay := d.getRoleLocked(relay.id.key) == membership.RoleRelay
	d.mutex.Unlock()
	if !isRelay {
		return nil
	}
	slots := d.joinSlots
	if len(notice.record) > 0 {
		source, err := d.addresses.learnRecord(notice.record, relay)
		if err != nil {
			return err
		}
		d.dialer.dialBack(peerID{key: source.key}, notice.lane)
		if d.isVoterPair(source.key) { // a fleet that redials must not take their slots
			slots = d.voterJoinSlots
		}
	}
	// A relay is not trusted, so the sockets that it can make this node open are bounded.
	if !slots.TryAcquire(1) {
		return nil
	}
	d.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(d.ctx, dialTimeout)
		raw, err := d.sockets.dialRelay(ctx, relay)
		cancel()
		slots.Release(1)
		if err != nil {
			d.logger.Debug("cannot join a circuit", "relay", relay.id.key.ShortString(), "error", err)
			return
		}
		_, _ = raw.Write(preamble{true, notice.token}.encode()) // on failure the next read fails too
		d.handshaker.serveSocket(raw, relay.id.key)
	})
	return nil
}
