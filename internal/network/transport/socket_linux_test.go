package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectSockets(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := tcpNetwork{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = tcpNetwork{}.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return dialed, accepted
}

func TestBothEndsBoundRetransmissions(t *testing.T) {
	dialed, accepted := connectSockets(t)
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

func TestRestartBBRResetsItsModel(t *testing.T) {
	if err := checkBBR(); err != nil {
		t.Skip("BBR is unavailable:", err)
	}
	dialed, _ := connectSockets(t)
	hasBandwidthEstimate := func() (result bool) {
		controlSocket(dialed, func(descriptor int) {
			info, err := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
			require.NoError(t, err)
			name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.Equal(t, "bbr", name)
			result = info.Bw_lo|info.Bw_hi != 0
		})
		return result
	}
	_, err := dialed.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, hasBandwidthEstimate, time.Minute, time.Millisecond)
	require.Positive(t, getTCPState(dialed).minRTT)
	restartBBR(dialed)
	require.False(t, hasBandwidthEstimate())
}

func TestRenoReplacesBBRInSlowStart(t *testing.T) {
	if err := checkBBR(); err != nil {
		t.Skip("BBR is unavailable:", err)
	}
	dialed, _ := connectSockets(t)
	requireAlgorithm := func(expected string) {
		controlSocket(dialed, func(descriptor int) {
			name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			require.Equal(t, expected, name)
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			require.Greater(t, info.Snd_ssthresh, info.Snd_cwnd)
		})
	}
	startReno(dialed)
	requireAlgorithm("reno")
	require.Zero(t, getBBRMinRTT(dialed))
	resumeBBR(dialed)
	requireAlgorithm("bbr")
	require.Positive(t, getBBRMinRTT(dialed))
}

func TestGrownReceiveBufferStillDeliversOneByte(t *testing.T) {
	receiver, sender := connectSockets(t)
	var err error
	getBufferBytes := func() (byteCount int) {
		controlSocket(receiver, func(descriptor int) {
			byteCount, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		})
		require.NoError(t, err)
		return byteCount
	}

	defaultBytes := getBufferBytes()
	growReceiveBuffer(receiver)
	time.AfterFunc(10*time.Millisecond, func() { _, _ = sender.Write([]byte{1}) })
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(receiver, make([]byte, 1))
	require.NoError(t, err)
	require.Greater(t, getBufferBytes(), min(defaultBytes, initialReceiveWindowBytes/2))
}
