package keyconn

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"time"

	"github.com/delvane/peerlog/internal/base/wire"
)

// The body of a probe, whose signature also covers the header:
//
//	sequence | is reply | sender's public address | recipient's address as seen | signature
//
// The timers equal the ping interval and the silence timeout of the TCP transport.
const (
	probeInterval = 500 * time.Millisecond
	directTimeout = 1500 * time.Millisecond
)

func (c *Conn) runProbes(ctx context.Context) {
	for ticks := time.Tick(probeInterval); c.self != c.relay.key; {
		c.mutex.Lock()
		c.probePeersLocked()
		c.mutex.Unlock()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// probePeersLocked probes the relay and each peer in use. A direct probe opens the
// local NAT, and a relayed one tells the peer where to send its own.
func (c *Conn) probePeersLocked() {
	c.sendProbeLocked(c.relay, c.relay.address, false)
	for _, p := range c.peers {
		if p.lastData == nil {
			continue
		}
		c.sendProbeLocked(p, p.address, false)
		if !p.isDirect() {
			c.sendProbeLocked(p, c.relay.address, false)
		}
	}
}

func (c *Conn) sendProbeLocked(p *peer, address netip.AddrPort, isReply bool) {
	if !address.IsValid() {
		return
	}
	c.sequence++
	packet := wire.AppendBool(wire.AppendUint(c.appendHeader(nil, kindProbe, p), c.sequence), isReply)
	packet = wire.AppendBytes(wire.AppendBytes(packet, c.publicAddress.AppendTo(nil)), p.address.AppendTo(nil))
	c.sendPacket(append(packet, c.privateKey.Sign(packet)...), address)
}

// readAddress returns the zero address if the sender knew none.
func readAddress(decoder *wire.Decoder) netip.AddrPort {
	address, _ := netip.ParseAddrPort(decoder.ReadString())
	return address
}

func (c *Conn) handleProbeLocked(p *peer, packet []byte, address netip.AddrPort) {
	signedBytes := len(packet) - ed25519.SignatureSize
	if signedBytes < headerBytes || !p.key.Verify(packet[:signedBytes], packet[signedBytes:]) {
		return
	}
	decoder := wire.NewDecoder(packet[headerBytes:signedBytes])
	sequence, isReply, claimedAddress, ownAddress := decoder.ReadUint(), decoder.ReadBool(), readAddress(decoder), readAddress(decoder)
	isRelayed, lastSequence := address == c.relay.address && p != c.relay, &p.directSequence
	if isRelayed {
		lastSequence = &p.relayedSequence
	}
	if decoder.Finish() != nil || sequence <= *lastSequence {
		return
	}
	*lastSequence = sequence
	previousAddress, wasDirect := p.address, p.isDirect()
	if !isRelayed {
		p.address, p.directDeadline = address, time.Now().Add(directTimeout)
	} else if claimedAddress.IsValid() && claimedAddress != p.address {
		p.address, p.directDeadline = claimedAddress, time.Time{}
		c.sendProbeLocked(p, p.address, false)
	}
	if !isReply {
		c.sendProbeLocked(p, address, true)
	}
	if p.address != previousAddress || p.isDirect() != wasDirect {
		// Its acknowledgement ends QUIC's retransmission backoff.
		c.sendLastDataLocked(p)
	}
	if p == c.relay && ownAddress != c.publicAddress {
		c.publicAddress = ownAddress
		for _, other := range c.peers {
			other.directDeadline = time.Time{}
		}
		c.probePeersLocked()
	}
}
