package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/testkit/simnet"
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

func TestDialUsesTheSecondUplinkWhileTheFirstDropsPackets(t *testing.T) {
	first, second := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")
	network := newTCPNetwork()
	network.uplinks.listUplinks = func() []uplink { return []uplink{{first}, {second}} }
	voter := startTCPTransport(t, Config{
		PrivateKey: identity.GeneratePrivateKey(), Role: membership.RoleVoter, ListenAddress: "127.0.0.1:0",
	})
	dropSource(t, voter, 0x7f000001)
	socket, err := network.Dial(t.Context(), voter.ListenAddress())
	require.NoError(t, err)
	defer socket.Close()
	require.Equal(t, second, socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr())
	require.True(t, network.isOnBackupUplink(socket))
	require.Error(t, network.probePreferredUplink(t.Context(), voter.ListenAddress()))

	dropSource(t, voter, 0)
	isPreferredBack := func() bool { return network.probePreferredUplink(t.Context(), voter.ListenAddress()) == nil }
	require.Eventually(t, isPreferredBack, time.Minute, 10*time.Millisecond)
}

// backupNetwork has every socket on a backup uplink, and takes the result of each probe from probeResults.
type backupNetwork struct {
	Network
	probeResults chan error
}

func (backupNetwork) isOnBackupUplink(net.Conn) bool { return true }

func (n backupNetwork) probePreferredUplink(ctx context.Context, _ string) error {
	select {
	case err := <-n.probeResults:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestConnectionLeavesTheBackupUplinkAfterTwoProbesInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulated, clusterID := simnet.New(), identity.NewClusterID()
		network := backupNetwork{Network: simulated.Host("client"), probeResults: make(chan error)}
		clientKey, voterKey := identity.GeneratePrivateKey(), identity.GeneratePrivateKey()
		voter := startTCPTransport(t, Config{
			PrivateKey: voterKey, ClusterID: clusterID, Role: membership.RoleVoter, ListenAddress: "voter:1",
			Network: simulated.Host("voter"), Seeds: []Seed{{Key: clientKey.Public(), Role: membership.RoleClient}},
		})
		voter.Handle(StreamRequest, func(stream *Stream) { _, _, _ = stream.ReadFrame() })
		client := startTCPTransport(t, Config{
			PrivateKey: clientKey, ClusterID: clusterID, Role: membership.RoleClient, Network: network,
			Seeds: []Seed{{Key: voterKey.Public(), Role: membership.RoleVoter, Addresses: []string{"voter:1"}}},
		})
		stream, err := client.OpenStream(t.Context(), voterKey.Public(), StreamRequest)
		require.NoError(t, err)
		defer stream.Close()
		for _, result := range []error{nil, context.DeadlineExceeded, nil, nil} {
			require.False(t, stream.conn.session.GetStats().IsDraining)
			network.probeResults <- result
			synctest.Wait()
		}
		require.True(t, stream.conn.session.GetStats().IsDraining)
	})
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
