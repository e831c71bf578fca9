package truckload

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func dialPair(t *testing.T, link *Link) (truckEnd, serverEnd net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	truckEnd, err = link.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	serverEnd, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(link.ResetConnections)
	t.Cleanup(func() { serverEnd.Close() })
	return truckEnd, serverEnd
}

func TestLinkDeliversOnlyOnConnectionsOfTheCurrentAddress(t *testing.T) {
	link := newLink(time.Millisecond)
	oldEnd, oldServerEnd := dialPair(t, link)
	link.Disconnect()()
	newEnd, newServerEnd := dialPair(t, link)
	for _, truckEnd := range []net.Conn{oldEnd, newEnd} {
		_, err := truckEnd.Write([]byte("position"))
		require.NoError(t, err)
		truckEnd.Close()
	}
	received, err := io.ReadAll(newServerEnd)
	require.NoError(t, err)
	require.Equal(t, "position", string(received))

	link.ResetConnections()
	received, err = io.ReadAll(oldServerEnd)
	require.NoError(t, err)
	require.Empty(t, received)
}
