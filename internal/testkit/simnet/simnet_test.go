package simnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func connect(t *testing.T, network *Network) (dialed, accepted net.Conn) {
	listener, err := network.Host("b").Listen(":0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = network.Host("a").Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	return dialed, accepted
}

func TestConnConformance(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		dialed, accepted := connect(t, New())
		return dialed, accepted, func() { dialed.Close(); accepted.Close() }, nil
	})
}

func TestFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New()
		network.SetDefaultDelay(10 * time.Millisecond)
		network.SetBandwidth("a", "b", 1000)
		dialed, accepted := connect(t, network)
		transfer := func() (time.Duration, error) {
			startTime := time.Now()
			_, _ = dialed.Write(make([]byte, 100))
			require.NoError(t, accepted.SetReadDeadline(startTime.Add(time.Minute)))
			_, err := io.ReadFull(accepted, make([]byte, 100))
			return time.Since(startTime), err
		}
		duration, err := transfer()
		require.NoError(t, err)
		require.Equal(t, 110*time.Millisecond, duration)

		network.Isolate("b")
		time.AfterFunc(time.Second, network.Heal)
		duration, err = transfer()
		require.NoError(t, err)
		require.Equal(t, time.Second, duration)

		network.Roam("a", "c")
		_, err = transfer()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		network.Reset("c")
		_, err = transfer()
		require.ErrorIs(t, err, syscall.ECONNRESET)

		_, err = network.Host("b").Dial(t.Context(), "c:1")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		network.SetNAT("c", true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = network.Host("b").Dial(ctx, "c:1")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestKillClosesOnlyTheSocketsOfItsProcess(t *testing.T) {
	network := New()
	killed, dialer := network.Host("b").StartProcess(), network.Host("b").StartProcess()
	listener, err := killed.Listen(":1")
	require.NoError(t, err)
	dialed, err := dialer.Dial(t.Context(), "b:1")
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = accepted.Write([]byte("sent before the kill"))
	require.NoError(t, err)

	killed.Kill()
	received, err := io.ReadAll(dialed)
	require.NoError(t, err)
	require.Equal(t, "sent before the kill", string(received))
	_, err = killed.Listen(":1")
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = dialer.Listen(":1")
	require.NoError(t, err)
}
