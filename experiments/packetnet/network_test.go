//go:build linux

package packetnet

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connectHosts returns a public host and a host behind NAT.
func connectHosts(t *testing.T) (server, client *Host) {
	network := New(1500)
	t.Cleanup(network.Close)
	server, err := network.AddHost(false)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip(err)
	}
	require.NoError(t, err)
	client, err = network.AddHost(true)
	require.NoError(t, err)
	network.Connect(server, client, network.AddLink(LinkConfig{}))
	network.Connect(client, server, network.AddLink(LinkConfig{}))
	return server, client
}

func listenUDP(t *testing.T, host *Host, port int) (socket *net.UDPConn) {
	require.NoError(t, host.RunInNamespace(func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}))
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return socket
}

func TestNATFiltersAndTranslatesAfterEachAddressChange(t *testing.T) {
	server, client := connectHosts(t)
	contacted, unsolicited, socket := listenUDP(t, server, 1), listenUDP(t, server, 2), listenUDP(t, client, 3)
	sendPacket := func(source *net.UDPConn, destination netip.AddrPort) {
		_, err := source.WriteToUDPAddrPort([]byte{0}, destination)
		require.NoError(t, err)
	}
	requireSource := func(receiver *net.UDPConn, expected netip.AddrPort) {
		_, source, err := receiver.ReadFromUDPAddrPort(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, expected, source)
	}
	for _, isSilent := range []bool{true, false} {
		previous := client.GetAddress(3)
		require.NoError(t, client.ChangeAddress(isSilent))
		require.NotEqual(t, previous, client.GetAddress(3))
		sendPacket(socket, server.GetAddress(1))
		requireSource(contacted, client.GetAddress(3))
		sendPacket(unsolicited, client.GetAddress(3))
		sendPacket(contacted, client.GetAddress(3))
		requireSource(socket, server.GetAddress(1))
	}
}

func TestLinkDropsPacketsBeyondItsQueueAndByLoss(t *testing.T) {
	for lossPercent, expectedCount := range map[float64]int{0: 3, 100: 0} {
		// Each packet takes 1,000 s.
		link := &Link{config: LinkConfig{LossPercent: lossPercent, MegabitsPerSecond: 1e-6, MaxQueueDelay: 2500 * time.Second}, inFlight: make(chan scheduledPacket, 10)}
		for range 10 {
			link.enqueuePacket(make(packet, 125))
		}
		require.Len(t, link.inFlight, expectedCount)
		require.EqualValues(t, 3*125, link.GetSentBytes())
	}
}
