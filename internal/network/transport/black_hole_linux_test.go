package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// DropLargePackets makes the sockets that target accepts from now on drop each TCP segment above 1,260 bytes.
func DropLargePackets(t *testing.T, target *Transport) {
	const maxBytes = 1260
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxBytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: maxBytes},
	}
	attachListenerFilter(t, target, filter)
}

func attachListenerFilter(t *testing.T, target *Transport, filter []unix.SockFilter) {
	raw, err := target.listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func startTCPTransport(t *testing.T, config Config) *Transport {
	started, err := New(config)
	require.NoError(t, err)
	require.NoError(t, started.Start())
	t.Cleanup(func() { started.Close() })
	return started
}

func TestDialPassesAnMTUBlackHole(t *testing.T) {
	t.Parallel()
	clientKey, voterKey, clusterID := identity.GeneratePrivateKey(), identity.GeneratePrivateKey(), identity.NewClusterID()
	start := func(config Config) *Transport {
		config.ClusterID = clusterID
		return startTCPTransport(t, config)
	}
	voter := start(Config{
		PrivateKey: voterKey, Role: membership.RoleVoter, ListenAddress: "127.0.0.1:0",
		Seeds: []Seed{{Key: clientKey.Public(), Role: membership.RoleClient}},
	})
	DropLargePackets(t, voter)
	client := start(Config{
		PrivateKey: clientKey, Role: membership.RoleClient,
		Seeds: []Seed{{Key: voterKey.Public(), Role: membership.RoleVoter, Addresses: []string{voter.ListenAddress()}}},
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		_, err := client.OpenStream(ctx, voterKey.Public(), StreamRequest)
		if err == nil {
			break
		}
		require.NoError(t, ctx.Err(), "the last dial failed with %v", err)
	}
	require.True(t, client.config.Network.(tcpNetwork).blackHoles.containsAddress(voter.ListenAddress()))
}

func TestSilentPeerIsNotTakenForAnMTUBlackHole(t *testing.T) {
	t.Parallel()
	network := newTCPNetwork()
	dialed, _ := connectSockets(t)
	defer network.watchHandshake(dialed)()
	_, err := dialed.Write(make([]byte, 2000))
	require.NoError(t, err)
	time.Sleep(blackHoleCheckInterval * 3 / 2)
	require.False(t, network.blackHoles.containsAddress(dialed.RemoteAddr().String()))
}

func TestRemoteConnectionUsesNoJumboFrames(t *testing.T) {
	t.Parallel()
	network := newTCPNetwork()
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// The remote address only selects the options. Loopback stands for an interface with a large MTU.
	dialed, err := network.newDialer("192.0.2.1:7100").DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []net.Conn{dialed, accepted} {
		var segmentBytes int
		controlSocket(conn, func(descriptor int) {
			segmentBytes, err = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		})
		require.NoError(t, err)
		require.Greater(t, segmentBytes, reducedSegmentBytes)
		require.LessOrEqual(t, segmentBytes, 1460)
	}
}
