package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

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

// CircuitBroker is the relay server.
type CircuitBroker interface {
	// OpenCircuit reserves a circuit, and returns a single-use token for each end.
	OpenCircuit(source, target identity.Key) (sourceToken, targetToken Token, err error)
	// JoinCircuit serves conn until its circuit ends. After an error conn is still unused.
	JoinCircuit(token Token, conn net.Conn) error
	// IsAwaited reports whether token is valid and unused. It must not call the transport.
	IsAwaited(token Token) bool
	// CloseRemovedCircuits is called after the member list changes.
	CloseRemovedCircuits()
}

// SetCircuitBroker makes a transport of the role relay serve circuits.
func (t *Transport) SetCircuitBroker(broker CircuitBroker) error {
	if !t.hasRole(membership.RoleRelay) {
		return fmt.Errorf("transport has the role %s, expected relay", t.config.Role)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.broker = broker
	return nil
}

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

// openCircuit runs on the relay.
func (t *Transport) openCircuit(source peerID, request query) ([]byte, error) {
	t.wakeLeaf(source.key, request.key)
	notice := incomingCircuit{lane: request.lane}
	var target *connection
	t.mutex.Lock()
	broker := t.broker
	if peer := t.peers[peerID{key: request.key}]; peer != nil {
		target = peer.lanes[laneControl].selectConnection()
	}
	if !source.isClient() {
		notice.record = t.records[source.key].getEncoded()
	}
	t.mutex.Unlock()
	if broker == nil {
		return nil, newRefusal(ErrUnreachable, 0, "%s is not a relay", t.self.ShortString())
	}
	// This comes first, because the next refusal says whether the target is online.
	if !t.Members().MayLocate(source.key, request.key) {
		return nil, newRefusal(ErrUnreachable, 0, "this key has no grant to reach the leaf %s", request.key.ShortString())
	}
	if target == nil {
		return nil, newRefusal(ErrUnreachable, 0, "%s is not registered at this relay", request.key.ShortString())
	}
	sourceToken, targetToken, err := broker.OpenCircuit(source.key, request.key)
	if err != nil {
		return nil, err
	}
	notice.token = targetToken
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := target.peer
	peer.incomingCircuits = append(slices.DeleteFunc(peer.incomingCircuits, func(earlier incomingCircuit) bool {
		return !broker.IsAwaited(earlier.token)
	}), notice)
	if active := peer.lanes[laneControl].selectConnection(); active != nil {
		active.sendNotice(messageIncoming, notice.encode())
	}
	return sourceToken[:], nil
}

// dialCircuit runs on the source. beforeRequest, unless it is nil, can delay or fail each request to the relay.
func (t *Transport) dialCircuit(
	ctx context.Context, relay, target identity.Key, lane lane, beforeRequest func(context.Context) error,
) (*link, error) {
	for {
		control, err := t.getConnection(ctx, relay, laneControl, goalAny)
		if err == nil && beforeRequest != nil {
			err = beforeRequest(ctx)
		}
		if err != nil {
			return nil, err
		}
		raw, token, err := t.requestCircuit(ctx, control, query{kind: queryCircuit, key: target, lane: lane})
		if errors.Is(err, ErrRelayLimit) {
			t.recordRelayLimit(target)
		}
		if errors.Is(err, ErrConnectionLost) { // after an address change, it dies at about the same time as the lane
			continue
		} else if err != nil {
			return nil, err
		}
		return t.authenticateCircuit(ctx, raw, token, relay, target)
	}
}

func (t *Transport) authenticateCircuit(ctx context.Context, raw net.Conn, token Token, relay, target identity.Key) (*link, error) {
	defer t.watchHandshake(raw)()
	t.expectCircuitStep(relay, target)
	link, err := t.authenticate(ctx, raw, preamble{true, token}.encode(), target)
	if err == nil {
		link.relay = relay
		t.expectCircuitStep(relay, target)
	}
	return link, err
}

// requestCircuit opens the socket while the query is in flight, which saves a round trip.
func (t *Transport) requestCircuit(ctx context.Context, control *connection, request query) (net.Conn, Token, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var raw net.Conn
	dialed := make(chan error, 1)
	go func() {
		var err error
		raw, err = t.dialRelay(ctx, control.peer)
		dialed <- err
	}()
	reply, err := t.sendQuery(ctx, control, request)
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
func (t *Transport) handleIncomingCircuit(control *connection, data []byte) error {
	notice, err := decodeIncomingCircuit(data)
	if err != nil {
		return fmt.Errorf("decode incoming circuit: %w", err)
	}
	relay := control.peer
	t.mutex.Lock()
	isRelay := t.getRoleLocked(relay.id.key) == membership.RoleRelay
	t.mutex.Unlock()
	if !isRelay {
		return nil
	}
	slots := t.joinSlots
	if len(notice.record) > 0 {
		source, err := t.learnRecord(notice.record, relay)
		if err != nil {
			return err
		}
		t.dialBack(peerID{key: source.key}, notice.lane)
		if t.isVoterPair(source.key) { // a fleet that redials must not take their slots
			slots = t.voterJoinSlots
		}
	}
	// A relay is not trusted, so the sockets that it can make this node open are bounded.
	if !slots.TryAcquire(1) {
		return nil
	}
	t.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
		raw, err := t.dialRelay(ctx, relay)
		cancel()
		slots.Release(1)
		if err != nil {
			t.logger.Debug("cannot join a circuit", "relay", relay.id.key.ShortString(), "error", err)
			return
		}
		_, _ = raw.Write(preamble{true, notice.token}.encode()) // on failure the next read fails too
		t.serveSocket(raw, relay.id.key)
	})
	return nil
}

func (t *Transport) isVoterPair(key identity.Key) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isVoterPairLocked(peerID{key: key})
}
