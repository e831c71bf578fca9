package wsconn

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/coder/websocket"
)

// maxHeaderBytes bounds the header of a request and of a response.
const maxHeaderBytes = 16 << 10

// IsHTTP reports whether a connection that starts with opening comes from a load balancer that has terminated TLS.
func IsHTTP(opening []byte) bool { return bytes.HasPrefix(opening, []byte("GET ")) }

// IsTLS reports whether opening starts a TLS handshake record.
func IsTLS(opening []byte) bool { return bytes.HasPrefix(opening, []byte{22, 3}) }

// Accept answers the WebSocket handshake on socket, for any path. opening was already read from socket. If it starts
// TLS, Accept terminates that with certificate. The caller sets a deadline, and closes socket on failure.
func Accept(socket net.Conn, opening []byte, certificate tls.Certificate) (net.Conn, error) {
	var carrier net.Conn = &prefixedConn{Conn: socket, prefix: bytes.Clone(opening)}
	if IsTLS(opening) {
		carrier = tls.Server(carrier, &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true})
	}
	// The library replaces the limited source of reader once it has taken over.
	reader := bufio.NewReader(io.LimitReader(carrier, maxHeaderBytes))
	request, err := http.ReadRequest(reader)
	if err != nil {
		return nil, fmt.Errorf("read the WebSocket handshake: %w", err)
	}
	writer := &responseWriter{carrier: carrier, reader: reader, header: http.Header{}}
	// The origin check protects cookies, and there are none.
	webSocket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err = errors.Join(err, writer.err); err != nil {
		return nil, err
	}
	return newConn(socket, webSocket), nil
}

// prefixedConn returns prefix before the rest of the connection.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(destination []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(destination)
	}
	count := copy(destination, c.prefix)
	c.prefix = c.prefix[count:]
	return count, nil
}

// responseWriter is the http.ResponseWriter and http.Hijacker of one request on a socket that no http.Server owns.
// The body of a response ends with the connection.
type responseWriter struct {
	carrier net.Conn
	reader  *bufio.Reader
	header  http.Header
	err     error // of WriteHeader
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(statusCode int) {
	head := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d %s\r\n", statusCode, http.StatusText(statusCode)))
	_ = w.header.Write(head) // a buffer does not fail
	_, w.err = w.carrier.Write(append(head.Bytes(), "\r\n"...))
}

func (w *responseWriter) Write(body []byte) (int, error) { return w.carrier.Write(body) }

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.carrier, bufio.NewReadWriter(w.reader, bufio.NewWriter(w.carrier)), nil
}
