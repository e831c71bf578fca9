package wsconn

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startAcceptor returns a socket to a listener, and the result of Accept at its other end, or nil.
func startAcceptor(t *testing.T) (socket net.Conn, accepted <-chan net.Conn) {
	certificate, err := identity.GeneratePrivateKey().NewCertificate()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	far, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { far.Close() })
	results := make(chan net.Conn, 1)
	go func() {
		opening := make([]byte, 22)
		_, _ = io.ReadFull(far, opening)
		conn, err := Accept(far, opening, certificate)
		if err != nil {
			far.Close()
		}
		results <- conn
	}()
	return socket, results
}

func openPair(t *testing.T) (dialer, acceptor net.Conn) {
	socket, accepted := startAcceptor(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel() // the connection outlives its dial
	dialer, err := Open(ctx, socket, "wss://relay.example.com/peerlog")
	require.NoError(t, err)
	acceptor = <-accepted
	t.Cleanup(func() { dialer.Close(); acceptor.Close() })
	return dialer, acceptor
}

func TestStreamCarriesMoreThanTheHeaderLimitEachWay(t *testing.T) {
	dialer, acceptor := openPair(t)
	go func() { _, _ = io.Copy(acceptor, acceptor) }()
	sent := bytes.Repeat([]byte("0123456"), 1<<20)
	go func() {
		_, err := dialer.Write(sent)
		assert.NoError(t, err)
	}()
	received := make([]byte, len(sent))
	_, err := io.ReadFull(dialer, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}

func TestCloseAndDeadlineEndBlockedCalls(t *testing.T) {
	dialer, acceptor := openPair(t)
	failures := make(chan error)
	go func() {
		_, err := dialer.Read(make([]byte, 1))
		failures <- err
	}()
	go func() {
		_, err := dialer.Write(make([]byte, 64<<20)) // the acceptor reads one byte of it
		failures <- err
	}()
	_, err := acceptor.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, dialer.Close())
	require.Error(t, <-failures)
	require.Error(t, <-failures)

	dialer, _ = openPair(t)
	require.NoError(t, dialer.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = dialer.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestRequestWithNoUpgradeGetsAStatus(t *testing.T) {
	socket, accepted := startAcceptor(t)
	_, err := io.WriteString(socket, "GET / HTTP/1.1\r\nHost: relay\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUpgradeRequired, response.StatusCode)
	require.Nil(t, <-accepted)
}

func TestEndlessHeaderIsRefused(t *testing.T) {
	socket, accepted := startAcceptor(t)
	_, _ = socket.Write(append([]byte("GET / HTTP/1.1\r\nHost: "), bytes.Repeat([]byte("a"), 2*maxHeaderBytes)...))
	require.Nil(t, <-accepted)
}
