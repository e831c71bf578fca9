package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsBoundRetransmissions(t *testing.T) {
	listener, err := tcpNetwork{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := tcpNetwork{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []net.Conn{dialed, accepted} {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			timeoutMillis, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			require.NoError(t, err)
			require.EqualValues(t, unacknowledgedTimeout.Milliseconds(), timeoutMillis)
		}))
	}
}
