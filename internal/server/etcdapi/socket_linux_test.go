package etcdapi

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/internal/base/share"
)

func TestAcceptedSocketHasAUserTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := limitedListener{Listener: listener, connections: share.NewPool(share.Limit{Capacity: 10})}.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	socket, err := accepted.(*connection).Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		timeoutMillis, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.Equal(t, 20_000, timeoutMillis)
	}))
}
