package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

// connectSecurely returns the two ends of a TLS connection over loopback TCP.
func connectSecurely(t *testing.T) (sender *secureConn, receiver *tls.Conn) {
	certificate, err := identity.GeneratePrivateKey().NewCertificate()
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	outbound, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { outbound.Close() })
	inbound, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { inbound.Close() })

	carrier := &socket{Conn: outbound}
	sender, receiver = &secureConn{Conn: tls.Client(carrier, config), socket: carrier}, tls.Server(inbound, config)
	accepted := make(chan error, 1)
	go func() { accepted <- receiver.Handshake() }()
	require.NoError(t, sender.Handshake())
	require.NoError(t, <-accepted)
	return sender, receiver
}

func TestTryWriteNeverBlocksAndKeepsTheOrder(t *testing.T) {
	sender, receiver := connectSecurely(t)
	random := rand.NewChaCha8([32]byte{})
	for _, tailBytes := range []int{0, 1, 3*batchBytes + 1} {
		var expected []byte
		for isSent := true; isSent; { // nobody reads, so the socket fills
			data := make([]byte, 50_000)
			_, _ = random.Read(data)
			expected = append(expected, data...)
			isSent = sender.TryWrite(data)
		}
		tail := bytes.Repeat([]byte{7}, tailBytes)
		expected = append(expected, tail...)
		written := make(chan error, 1)
		go func() {
			_, err := sender.Write(tail)
			written <- err
		}()
		received := make([]byte, len(expected))
		_, err := io.ReadFull(receiver, received)
		require.NoError(t, err)
		require.NoError(t, <-written)
		require.True(t, bytes.Equal(expected, received), "with a tail of %d bytes", tailBytes)
	}
}

func TestWriteReportsTheErrorOfTryWrite(t *testing.T) {
	sender, _ := connectSecurely(t)
	require.NoError(t, sender.Close())
	assert.False(t, sender.TryWrite([]byte("data")))
	_, err := sender.Write(nil)
	assert.ErrorIs(t, err, net.ErrClosed)
}

// TLS writes by itself when the peer requests a key update.
func TestRecordsFromTheReaderAreBufferedAndBounded(t *testing.T) {
	sender, _ := connectSecurely(t)
	_, err := sender.Write([]byte("first"))
	require.NoError(t, err)
	record := make([]byte, 1<<10)
	for bufferedBytes := 0; err == nil; bufferedBytes += len(record) {
		require.LessOrEqual(t, bufferedBytes, maxPendingBytes+len(record))
		_, err = sender.socket.Write(record)
	}
	require.ErrorContains(t, err, "unread")
}
