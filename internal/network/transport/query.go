package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// A query is one request frame and one reply frame on a stream of its own.
const (
	queryLookup           uint8 = iota + 1 // key (32); the reply is its address record, or empty
	queryCircuit                           // key (32) | lane (1); the reply is a Token
	queryReservation                       // like queryCircuit, but the circuit opens when the Token is used
	queryRemoval                           // key (32), from version 2 on; the reply is a removalNotice
	queryRemovalStatement                  // key (32) | nonce (16), from version 3 on; the reply is a removalStatement
)

type query struct {
	kind  uint8
	key   identity.Key
	lane  lane
	nonce removalNonce
}

func (q query) encode() []byte {
	switch q.kind {
	case queryCircuit, queryReservation:
		return append(q.key[:], byte(q.lane))
	case queryRemovalStatement:
		return append(q.key[:], q.nonce[:]...)
	default:
		return q.key[:]
	}
}

func decodeQuery(kind uint8, data []byte) (query, error) {
	decoded, decoder := query{kind: kind}, wire.NewDecoder(data)
	decoder.ReadFixed(decoded.key[:])
	switch kind {
	case queryCircuit, queryReservation:
		decoded.lane = readLane(decoder)
	case queryRemovalStatement:
		decoder.ReadFixed(decoded.nonce[:])
	case queryLookup, queryRemoval:
	default:
		decoder.Failf("unknown query kind %d", kind)
	}
	return decoded, decoder.Finish()
}

func (s *streamTable) sendQuery(ctx context.Context, conn *connection, request query) ([]byte, error) {
	stream, err := s.openStreamOn(conn, streamQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConnectionLost, err)
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := errors.Join(stream.WriteFrame(request.kind, request.encode()), stream.Flush()); err != nil {
		return nil, err
	}
	return decodeReply(stream.ReadFrame())
}

func (t *Transport) serveQuery(stream *Stream) {
	_ = stream.SetReadDeadline(time.Now().Add(handshakeTimeout))
	kind, payload, err := stream.ReadFrame()
	if err != nil {
		return
	}
	var reply []byte
	request, err := decodeQuery(kind, payload)
	switch {
	case err != nil:
	case kind == queryCircuit:
		reply, err = t.circuitServer.openCircuit(stream.conn.peer.id, request)
	case kind == queryReservation:
		reply, err = t.circuitServer.issueReservation(stream.conn.peer.id, request)
	case kind == queryRemoval:
		reply, err = t.removal.signNotice(stream.Peer(), request.key)
	case kind == queryRemovalStatement:
		reply, err = removalProver{transport: t}.signStatement(stream.Peer(), request)
	case t.Members().MayLocate(stream.Peer(), request.key):
		t.mutex.Lock()
		reply = t.addresses.records[request.key].getEncoded()
		t.mutex.Unlock()
	}
	if stream.WriteFrame(encodeReply(reply, err)) == nil {
		_ = stream.Flush() // the asker has its own timeout
	}
}
