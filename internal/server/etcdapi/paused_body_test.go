package etcdapi

import (
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
)

// socketWriter is the http.ResponseWriter of a request whose body comes from socket.
type socketWriter struct {
	http.ResponseWriter
	socket net.Conn
}

func (w socketWriter) SetReadDeadline(deadline time.Time) error {
	return w.socket.SetReadDeadline(deadline)
}

func TestBodyMayPauseBetweenMessagesButNotWithinALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageBytes = 1 << 20
		caller, socket := net.Pipe()
		body := &reservedBody{
			ReadCloser: socket, writer: socketWriter{socket: socket}, maxMessageBytes: 4 * messageBytes,
			reservation: share.NewPool(share.Limit{Capacity: 1 << 30}).NewReservation(identity.Key{}),
		}
		closed := make(chan struct{})
		defer func() { <-closed }()
		go func() {
			defer close(closed)
			defer caller.Close()
			for range 2 {
				_, _ = caller.Write(make([]byte, messageBytes)) // the reads below have the result
				time.Sleep(time.Hour)
			}
		}()
		_, err := io.CopyN(io.Discard, body, messageBytes)
		require.NoError(t, err)
		body.finishMessage()
		byteCount, err := io.Copy(io.Discard, body)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.EqualValues(t, messageBytes, byteCount)
	})
}
