package keyconn

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

// captureProbe returns a relay that has read nothing, and a probe that a member sent to it.
func captureProbe(t testing.TB) (relay *Conn, member *peer, probe []byte) {
	relayKey, memberKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close() // so that the relay's replies go nowhere
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	config := Config{Relay: relayKey.Public(), Peers: map[identity.Key]netip.AddrPort{
		relayKey.Public(): socket.LocalAddr().(*net.UDPAddr).AddrPort(), memberKey.Public(): {},
	}}
	for _, config.PrivateKey = range []identity.PrivateKey{memberKey, relayKey} {
		relay, err = New(ctx, socket, config)
		require.NoError(t, err)
	}
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	probe = make([]byte, maxPacketBytes)
	length, err := socket.Read(probe)
	require.NoError(t, err)
	return relay, relay.peers[peerID(probe[1:])], probe[:length]
}

func TestOnlyAFreshSignedProbeMovesAPeer(t *testing.T) {
	relay, member, probe := captureProbe(t)
	expected, other := netip.MustParseAddrPort("127.0.0.2:1"), netip.MustParseAddrPort("127.0.0.3:1")
	probe[len(probe)-1]++
	relay.handlePacket(probe, other)
	require.Zero(t, member.address)
	probe[len(probe)-1]--
	relay.handlePacket(probe, expected)
	relay.handlePacket(probe, other)
	require.Equal(t, expected, member.address)
}

func FuzzHandlePacket(f *testing.F) {
	relay, _, probe := captureProbe(f)
	f.Add(probe[0], probe[headerBytes:])
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		packet := append(append([]byte{kind}, probe[1:headerBytes]...), body...)
		require.Equal(t, kind == kindData, relay.handlePacket(packet, netip.AddrPort{}) != nil)
		require.Nil(t, relay.handlePacket(body, netip.AddrPort{}))
	})
}
