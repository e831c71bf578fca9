package wsconn

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"
)

// Open runs TLS and the WebSocket handshake for address, a wss URL, on socket. It closes socket on failure.
func Open(ctx context.Context, socket net.Conn, address string) (opened net.Conn, err error) {
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	defer func() {
		if !stopClosing() {
			opened, err = nil, ctx.Err()
		} else if err != nil {
			socket.Close()
		}
	}()
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	// The inner TLS authenticates the peer. A check here would add nothing to that, and would lock out a truck with
	// a wrong clock, with no root certificates, or behind a firewall that inspects TLS.
	secure := tls.Client(socket, &tls.Config{
		ServerName: parsed.Hostname(), InsecureSkipVerify: true, NextProtos: []string{"http/1.1"},
	})
	if err := secure.Handshake(); err != nil {
		return nil, fmt.Errorf("outer TLS: %w", err)
	}
	client := &http.Client{
		Transport: &http.Transport{
			DialTLSContext:         func(context.Context, string, string) (net.Conn, error) { return secure, nil },
			MaxResponseHeaderBytes: maxHeaderBytes,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	//nolint:bodyclose // the library closes it
	webSocket, response, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: client})
	switch {
	case err == nil:
		return newConn(socket, webSocket), nil
	case response != nil && response.StatusCode != http.StatusSwitchingProtocols:
		return nil, &StatusError{StatusCode: response.StatusCode}
	default:
		return nil, err
	}
}

// StatusError is an HTTP response other than the upgrade, usually the load balancer's own.
type StatusError struct{ StatusCode int }

func (e *StatusError) Error() string {
	return fmt.Sprintf("HTTP %d %s instead of a WebSocket", e.StatusCode, http.StatusText(e.StatusCode))
}
