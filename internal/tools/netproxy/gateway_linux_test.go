package netproxy

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"
)

func openLoopbackListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startEchoServer(t *testing.T) (address string) {
	listener := openLoopbackListener(t)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_, _ = io.Copy(socket, socket)
			_ = socket.Close()
		}
	}()
	return listener.Addr().String()
}

// requestEcho returns all that the server at address answers to "ping".
func requestEcho(t *testing.T, dialer proxy.Dialer, address string) string {
	socket, err := dialer.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket, "ping")
	require.NoError(t, err)
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	reply, err := io.ReadAll(socket)
	require.NoError(t, err)
	return string(reply)
}

func TestGatewayCarriesOnlyAllowedDials(t *testing.T) {
	allowedAddress, otherAddress := startEchoServer(t), startEchoServer(t)
	network := New()
	defer network.Close()
	network.OpenGateway(func(address netip.AddrPort) bool { return address.String() == allowedAddress })
	host, err := network.AddHost(HostConfig{Name: "a"})
	require.NoError(t, err)
	dialer, err := proxy.SOCKS5("tcp", host.ProxyAddress(), nil, nil)
	require.NoError(t, err)

	require.Equal(t, "ping", requestEcho(t, dialer, allowedAddress))
	_, err = dialer.Dial("tcp", otherAddress)
	require.ErrorContains(t, err, "not allowed")
}

func TestExposedHostAnswersOnlyAtItsCurrentAddress(t *testing.T) {
	// The listener on 127.0.0.1 keeps other tests from taking its port.
	_, port, err := net.SplitHostPort(openLoopbackListener(t).Addr().String())
	require.NoError(t, err)
	addresses := []string{"127.0.0.2:" + port, "127.0.0.3:" + port}
	network := New()
	defer network.Close()
	network.OpenGateway(func(netip.AddrPort) bool { return false })
	host, err := network.AddHost(HostConfig{Name: "a", ListenAddress: startEchoServer(t)})
	require.NoError(t, err)
	require.NoError(t, host.Expose(addresses))

	require.Equal(t, "ping", requestEcho(t, proxy.Direct, addresses[0]))
	require.Empty(t, requestEcho(t, proxy.Direct, addresses[1]))
	require.Equal(t, addresses[1], host.Roam())
	require.Empty(t, requestEcho(t, proxy.Direct, addresses[0]))
	require.Equal(t, "ping", requestEcho(t, proxy.Direct, addresses[1]))
	network.Partition(Hosts(host), AnyHost)
	require.Empty(t, requestEcho(t, proxy.Direct, addresses[1]))
}
