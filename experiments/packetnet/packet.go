//go:build linux

package packetnet

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Offsets in an IPv4 packet without options.
const (
	protocolOffset        = 9
	ipChecksumOffset      = 10
	sourceOffset          = 12
	destinationOffset     = 16
	sourcePortOffset      = 20
	destinationPortOffset = 22
	udpChecksumOffset     = 26
	tcpFlagsOffset        = 33
	tcpChecksumOffset     = 36
)

type packet []byte

// isSupported reports whether p is TCP or UDP over IPv4 without options.
func (p packet) isSupported() bool {
	return len(p) >= udpChecksumOffset+2 && p[0] == 0x45 &&
		(p[protocolOffset] == unix.IPPROTO_UDP || p[protocolOffset] == unix.IPPROTO_TCP && len(p) >= tcpChecksumOffset+2)
}

func (p packet) canStartFlow() bool {
	const flagSYN = 2
	return p[protocolOffset] == unix.IPPROTO_UDP || p[tcpFlagsOffset]&flagSYN != 0
}

func (p packet) getAddress(offset int) netip.Addr { return netip.AddrFrom4([4]byte(p[offset:])) }

func (p packet) getUint16(offset int) uint16 { return binary.BigEndian.Uint16(p[offset:]) }

// replaceAddress updates the checksums incrementally, as in RFC 1624.
func (p packet) replaceAddress(offset int, address netip.Addr) {
	difference := uint32(^p.getUint16(offset)) + uint32(^p.getUint16(offset+2))
	copy(p[offset:], address.AsSlice())
	difference += uint32(p.getUint16(offset)) + uint32(p.getUint16(offset+2))
	p.adjustChecksum(ipChecksumOffset, difference)
	if p[protocolOffset] == unix.IPPROTO_TCP {
		p.adjustChecksum(tcpChecksumOffset, difference)
	} else {
		clear(p[udpChecksumOffset:][:2]) // optional in IPv4
	}
}

func (p packet) adjustChecksum(offset int, difference uint32) {
	sum := uint32(^p.getUint16(offset)) + difference
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(p[offset:], ^uint16(sum))
}
