package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// dropSource makes the listener of target drop the packets from one IPv4 address.
func dropSource(t *testing.T, target *Transport, source uint32) {
	const sourceOffset = 1<<32 - 0x100000 + 12 // SKF_NET_OFF, plus the offset in the IP header
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sourceOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: source, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	attachListenerFilter(t, target, filter)
}

func TestDialUsesTheSecondUplinkUntilTheFirstReturns(t *testing.T) {
	t.Parallel()
	first, second := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")
	network := newTCPNetwork()
	network.uplinks.listUplinks = func() []uplink { return []uplink{{first}, {second}} }
	clientKey, voterKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
	clusterID := identity.NewClusterID()
	voter := startTCPTransport(t, Config{
		PrivateKey: voterKey, ClusterID: clusterID, Role: membership.RoleVoter, ListenAddress: "127.0.0.1:0",
		Seeds: []Seed{{Key: clientKey.Public(), Role: membership.RoleClient}},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	voter.Handle(StreamRequest, func(stream *Stream) { _, _, _ = stream.ReadFrame() })
	client := startTCPTransport(t, Config{
		PrivateKey: clientKey, ClusterID: clusterID, Role: membership.RoleClient, Network: network,
		Seeds: []Seed{{Key: voterKey.Public(), Role: membership.RoleVoter, Addresses: []string{voter.ListenAddress()}}},
	})
	openStream := func() (stream *Stream, source netip.Addr) {
		for {
			stream, err := client.OpenStream(ctx, voterKey.Public(), StreamRequest)
			if err == nil {
				return stream, stream.conn.sharedPath.Load().socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr()
			}
			require.NoError(t, ctx.Err(), "last error: %v", err)
		}
	}

	dropSource(t, voter, 0x7f000001)
	stream, source := openStream()
	require.Equal(t, second, source)
	dropSource(t, voter, 0)
	for source != first {
		select {
		case <-stream.Draining():
		case <-ctx.Done():
			t.Fatal("the connection stayed on the second uplink")
		}
		stream.Close()
		stream, source = openStream()
	}
}

func TestBackupSourcesAreOtherUplinksOfTheSameFamily(t *testing.T) {
	parse := netip.MustParseAddr
	table := &uplinkTable{listUplinks: func() []uplink {
		return []uplink{{parse("192.0.2.1"), parse("192.0.2.2")}, {parse("2001:db8::1")}, {parse("198.51.100.1")}}
	}}
	for preferred, expected := range map[string][]netip.Addr{
		"192.0.2.2":    {parse("198.51.100.1")},
		"198.51.100.1": {parse("192.0.2.1")},
		"10.8.0.2":     nil, // a VPN or a LAN routes the destination
	} {
		table.findSource = func(netip.AddrPort) netip.Addr { return parse(preferred) }
		require.Equal(t, expected, table.listBackupSources("203.0.113.1:7100"), preferred)
		require.Empty(t, table.listBackupSources("[2001:db8:1::1]:7100"))
	}
}
