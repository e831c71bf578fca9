package transport

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A connection starts with this conversation, in three round trips with TCP's:
//
//	dialer                            acceptor
//	preamble, TLS ClientHello    ->
//	                             <-   reply frame (admission), TLS ServerHello ... Finished
//	TLS Finished, hello frame    ->
//	                             <-   reply frame (hello or refusal)
//	mux segments                <->   mux segments
//
// The preamble and its reply are plaintext, so that a refusal costs no TLS work.
// A socket to a relay starts with a circuit preamble; the relay splices what follows.
const (
	protocolVersion   = 1
	preambleMagic     = "PLOG"
	preambleBytes     = len(preambleMagic) + 2 + len(Token{})
	maxHandshakeBytes = 8 << 10
)

// Token is a voter's admission ticket, or one end's claim to a relay circuit.
type Token [16]byte

// preamble opens every socket:
//
//	"PLOG" | version (1) | is circuit (1) | token (16)
type preamble struct {
	isCircuit bool
	token     Token
}

func (p preamble) encode() []byte {
	encoded := wire.AppendBool(append([]byte(preambleMagic), protocolVersion), p.isCircuit)
	return append(encoded, p.token[:]...)
}

func decodePreamble(data []byte) (decoded preamble, err error) {
	decoder := wire.NewDecoder(data)
	if magic := decoder.ReadRaw(uint64(len(preambleMagic))); string(magic) != preambleMagic {
		decoder.Failf("connection starts with %q, expected %q", magic, preambleMagic)
	}
	if version := decoder.ReadUint8(); decoder.Err() == nil && version != protocolVersion {
		return decoded, newVersionRefusal(version)
	}
	decoded.isCircuit = decoder.ReadBool()
	decoder.ReadFixed(decoded.token[:])
	return decoded, decoder.Finish()
}

func newVersionRefusal(version uint8) error {
	return newRefusal(ErrVersion, time.Second, "received version %d, expected %d", version, protocolVersion)
}

// computeTicket returns the token with which a voter claims its reserved handshake capacity.
func computeTicket(clusterID identity.ClusterID, dialer, acceptor identity.Key) Token {
	digest := sha256.Sum256(fmt.Appendf(nil, "peerlog ticket %s %s %s", clusterID, dialer, acceptor))
	return Token(digest[:])
}

// hello is sent inside TLS by both ends. The acceptor echoes the lane, the dial sequence and the relay.
//
//	version (1) | cluster ID (16) | boot ID (16) | role (1) | lane (1) | dial sequence (varint) |
//	relay key (32, zero if direct) | the sender's address record (length-prefixed, empty from a client) |
//	a memberState | optionally, a resumeOffer
type hello struct {
	clusterID    identity.ClusterID
	bootID       identity.BootID
	role         membership.Role
	lane         lane
	dialSequence uint64
	relay        identity.Key
	record       []byte
	memberState
	offer *resumeOffer
}

func (h *hello) encode() []byte {
	encoded := append(append([]byte{protocolVersion}, h.clusterID[:]...), h.bootID[:]...)
	encoded = wire.AppendUint(append(encoded, byte(h.role), byte(h.lane)), h.dialSequence)
	encoded = wire.AppendBytes(append(encoded, h.relay[:]...), h.record)
	return appendResumeOffer(appendMemberState(encoded, h.memberState), h.offer)
}

func decodeHello(data []byte) (decoded hello, err error) {
	decoder := wire.NewDecoder(data)
	if version := decoder.ReadUint8(); decoder.Err() == nil && version != protocolVersion {
		return decoded, newVersionRefusal(version)
	}
	decoder.ReadFixed(decoded.clusterID[:])
	decoder.ReadFixed(decoded.bootID[:])
	if decoded.role = membership.Role(decoder.ReadUint8()); decoded.role == 0 { // which marks a loopback connection
		decoder.Failf("role has value 0")
	}
	decoded.lane = readLane(decoder)
	decoded.dialSequence = decoder.ReadUint()
	decoder.ReadFixed(decoded.relay[:])
	decoded.record = decoder.ReadBytes()
	decoded.memberState = readMemberState(decoder)
	decoded.offer = readResumeOffer(decoder)
	if err := decoder.Finish(); err != nil {
		return hello{}, fmt.Errorf("decode hello: %w", err)
	}
	return decoded, nil
}

func readLane(decoder *wire.Decoder) lane {
	value := lane(decoder.ReadUint8())
	if value >= laneCount {
		decoder.Failf("lane has value %d", uint8(value))
		return 0
	}
	return value
}
