package transport

import (
	"fmt"
	"net"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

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
	t.circuitServer.broker = broker
	return nil
}

// circuitServer opens circuits and issues reservations on a relay.
type circuitServer struct {
	*endpoint
	addresses *addressBook
	wake      *wakeTracker

	broker       CircuitBroker // nil on any other node
	reservations reservationTable
}

// openCircuit runs on the relay.
func (s *circuitServer) openCircuit(source peerID, request query) ([]byte, error) {
	s.wakeLeaf(source.key, request.key)
	notice := incomingCircuit{lane: request.lane}
	var target *connection
	s.mutex.Lock()
	broker := s.broker
	if peer := s.peers[peerID{key: request.key}]; peer != nil {
		target = peer.lanes[laneControl].selectConnection()
	}
	if !source.isClient() {
		notice.record = s.addresses.records[source.key].getEncoded()
	}
	s.mutex.Unlock()
	if broker == nil {
		return nil, newRefusal(ErrUnreachable, 0, "%s is not a relay", s.self.ShortString())
	}
	// This comes first, because the next refusal says whether the target is online.
	if !s.Members().MayLocate(source.key, request.key) {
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peer := target.peer
	peer.incomingCircuits = append(slices.DeleteFunc(peer.incomingCircuits, func(earlier incomingCircuit) bool {
		return !broker.IsAwaited(earlier.token)
	}), notice)
	if active := peer.lanes[laneControl].selectConnection(); active != nil {
		active.sendNotice(messageIncoming, notice.encode())
	}
	return sourceToken[:], nil
}

func (s *circuitServer) closeRemovedCircuits() {
	s.mutex.Lock()
	broker := s.broker
	s.mutex.Unlock()
	if broker != nil {
		broker.CloseRemovedCircuits()
	}
}
