package netproxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/net/proxy"
)

const (
	// silenceWindow is how long a test watches for something that must not happen.
	silenceWindow = 150 * time.Millisecond
	eventTimeout  = 30 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testHost struct {
	*Host
	backend net.Listener
}

func newTestHosts(t testing.TB) (network *Network, first, second testHost) {
	network = New()
	t.Cleanup(network.Close)
	return network, addTestHost(t, network, "first"), addTestHost(t, network, "second")
}

func addTestHost(t testing.TB, network *Network, name string) testHost {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = backend.Close() })
	host, err := network.AddHost(HostConfig{Name: name, Site: name, ListenAddress: backend.Addr().String()})
	require.NoError(t, err)
	return testHost{host, backend}
}

func (h testHost) dial(address string, timeout time.Duration) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", h.ProxyAddress(), nil, proxy.Direct)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

func connectHosts(t testing.TB, dialer, acceptor testHost) (outbound, inbound net.Conn) {
	outbound, err := dialer.dial(acceptor.Address(), eventTimeout)
	require.NoError(t, err)
	inbound, err = acceptor.backend.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = outbound.Close(), inbound.Close() })
	return outbound, inbound
}

func sendText(t *testing.T, socket net.Conn, text string) {
	_, err := io.WriteString(socket, text)
	require.NoError(t, err)
}

func readText(socket net.Conn, length int, timeout time.Duration) (string, error) {
	_ = socket.SetReadDeadline(time.Now().Add(timeout))
	buffer := make([]byte, length)
	count, err := io.ReadFull(socket, buffer)
	return string(buffer[:count]), err
}

func requireText(t *testing.T, socket net.Conn, expected string) {
	text, err := readText(socket, len(expected), eventTimeout)
	require.NoError(t, err)
	require.Equal(t, expected, text)
}

func requireSilence(t *testing.T, socket net.Conn) {
	_, err := readText(socket, 1, silenceWindow)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func requireReset(t *testing.T, socket net.Conn) {
	_, err := readText(socket, 1, eventTimeout)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NotErrorIs(t, err, io.EOF)
}

func requireDialHangs(t *testing.T, dialer testHost, address string) {
	_, err := dialer.dial(address, silenceWindow)
	var networkError net.Error
	require.ErrorAs(t, err, &networkError)
	require.True(t, networkError.Timeout(), "expected a timeout, got %v", err)
}

func TestCarriesBytesAndCloseInOrder(t *testing.T) {
	network, first, second := newTestHosts(t)
	network.AddRTT(Site("first"), Site("second"), 4*time.Millisecond)
	outbound, inbound := connectHosts(t, first, second)
	sent := make([]byte, 3*windowBytes)
	rand.Read(sent)
	go func() {
		_, _ = outbound.Write(sent)
		_ = outbound.Close()
	}()
	received, err := io.ReadAll(inbound)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	require.NoError(t, inbound.Close())
	require.Eventually(t, func() bool { return len(first.GetConnections()) == 0 }, eventTimeout, time.Millisecond)
	require.EqualValues(t, len(sent), second.ReceivedBytes())
	require.EqualValues(t, 1, first.DialCount())
}

func TestRefusesUnmappedDestinations(t *testing.T) {
	network, first, second := newTestHosts(t)
	_, err := first.dial(second.backend.Addr().String(), eventTimeout)
	require.ErrorContains(t, err, "not allowed")

	require.NoError(t, second.backend.Close())
	_, err = first.dial(second.Address(), eventTimeout)
	require.ErrorContains(t, err, "connection refused")

	_, err = network.AddHost(HostConfig{Name: "third", ListenAddress: "not-an-address"})
	require.ErrorContains(t, err, "within 127.0.0.0/8")
	_, err = network.AddHost(HostConfig{Name: "third", Address: first.Address()})
	require.ErrorContains(t, err, `belongs to host "first"`)
}

func TestDelayAppliesToDialsAndData(t *testing.T) {
	const rtt = 60 * time.Millisecond
	network, first, second := newTestHosts(t)
	network.AddRTT(Hosts(first.Host), Hosts(second.Host), rtt)
	start := time.Now()
	outbound, inbound := connectHosts(t, first, second)
	require.GreaterOrEqual(t, time.Since(start), rtt)
	start = time.Now()
	sendText(t, outbound, "ping")
	requireText(t, inbound, "ping")
	require.GreaterOrEqual(t, time.Since(start), rtt/2)
}

func TestLinkQueueIsSharedByConnections(t *testing.T) {
	const bitsPerSecond, queueDepth = 8_000_000, 400 * time.Millisecond
	network, first, second := newTestHosts(t)
	link := NewLink(bitsPerSecond, queueDepth)
	network.AddRules(Rule{From: AnyHost, To: Hosts(second.Host), Link: link})
	bulkOutbound, bulkInbound := connectHosts(t, first, second)
	outbound, inbound := connectHosts(t, first, second)
	start := time.Now()
	go func() { _, _ = io.Copy(bulkOutbound, rand.Reader) }()
	go func() { _, _ = io.Copy(io.Discard, bulkInbound) }()
	require.Eventually(t, func() bool { return link.QueueDelay() > queueDepth*3/4 }, eventTimeout, time.Millisecond)

	drainTime := time.Now().Add(link.QueueDelay())
	sendText(t, outbound, "ping")
	requireText(t, inbound, "ping")
	require.False(t, time.Now().Before(drainTime), "the ping overtook the queue")
	require.LessOrEqual(t, float64(second.ReceivedBytes()), time.Since(start).Seconds()*bitsPerSecond/8)
	require.Less(t, link.QueueDelay(), queueDepth*11/10)
}

func TestOneWayBlackHoleWithholdsDataAndClose(t *testing.T) {
	network, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	heal := network.AddRules(Rule{From: Hosts(first.Host), To: AnyHost, Drop: true})
	sendText(t, inbound, "passes")
	requireText(t, outbound, "passes")
	sendText(t, outbound, "withheld")
	require.NoError(t, outbound.Close())
	requireSilence(t, inbound)
	requireDialHangs(t, second, first.Address())
	heal()
	requireText(t, inbound, "withheld")
	_, err := readText(inbound, 1, eventTimeout)
	require.ErrorIs(t, err, io.EOF)
}

func TestPartitionBlocksWrites(t *testing.T) {
	network, first, second := newTestHosts(t)
	outbound, _ := connectHosts(t, first, second)
	network.Partition(Hosts(first.Host), Except(Hosts(first.Host)))
	require.NoError(t, outbound.SetWriteDeadline(time.Now().Add(silenceWindow)))
	_, err := outbound.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Zero(t, second.ReceivedBytes())
}

func TestNATBlocksInboundDialsOnly(t *testing.T) {
	_, first, second := newTestHosts(t)
	remove := first.BlockInbound()
	requireDialHangs(t, second, first.Address())
	outbound, inbound := connectHosts(t, first, second)
	sendText(t, inbound, "reply")
	requireText(t, outbound, "reply")
	remove()
	connectHosts(t, second, first)
}

func TestRoamSeversSilently(t *testing.T) {
	_, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	connection, oldAddress := first.GetConnections()[0], second.Address()
	require.NotEqual(t, oldAddress, second.Roam())
	sendText(t, outbound, "lost")
	require.NoError(t, outbound.Close())
	requireSilence(t, inbound)
	requireDialHangs(t, first, oldAddress)
	require.True(t, connection.IsHalfOpen())
	connection.DiscardData()
	sendText(t, inbound, string(make([]byte, 2*windowBytes)))
	require.NoError(t, inbound.Close())
	require.Eventually(t, func() bool { return !connection.IsHalfOpen() }, eventTimeout, time.Millisecond)
	connectHosts(t, first, second)
}

func TestSwappedAddressLeadsToAnotherHost(t *testing.T) {
	network, first, second := newTestHosts(t)
	third, oldAddress := addTestHost(t, network, "third"), second.Address()
	second.SwapAddresses(third.Host)
	require.Equal(t, oldAddress, third.Address())
	outbound, inbound := connectHosts(t, first, third)
	sendText(t, outbound, "hello")
	requireText(t, inbound, "hello")
}

func TestRebindResetsTheSenderOnly(t *testing.T) {
	_, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	first.Rebind()
	requireSilence(t, outbound)
	sendText(t, outbound, "lost")
	requireReset(t, outbound)
	requireSilence(t, inbound)
}

func TestResetReachesBothEnds(t *testing.T) {
	_, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	first.GetConnections()[0].Reset()
	requireReset(t, outbound)
	requireReset(t, inbound)
}

func TestResetEndLeavesTheOtherHalfOpen(t *testing.T) {
	_, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	first.GetConnections()[0].ResetEnd(second.Host)
	requireReset(t, inbound)
	sendText(t, outbound, "accepted by the socket")
	requireSilence(t, outbound)
}

func TestCutAfterDeliversAnExactPrefix(t *testing.T) {
	_, first, second := newTestHosts(t)
	outbound, inbound := connectHosts(t, first, second)
	first.GetConnections()[0].CutAfter(first.Host, 4)
	sendText(t, outbound, "0123456789")
	text, err := readText(inbound, 10, eventTimeout)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, "0123", text)
}

func BenchmarkThroughputAt20msRTT(b *testing.B) {
	network, first, second := newTestHosts(b)
	network.AddRTT(Hosts(first.Host), Hosts(second.Host), 20*time.Millisecond)
	outbound, inbound := connectHosts(b, first, second)
	go func() { _, _ = io.Copy(io.Discard, inbound) }()
	batch := make([]byte, 32<<10)
	b.SetBytes(int64(len(batch)))
	for b.Loop() {
		_, err := outbound.Write(batch)
		require.NoError(b, err)
	}
}
