// Package proxydial opens TCP connections through an HTTP CONNECT proxy or a SOCKS5 proxy.
//
// No error and no String has the password of a proxy. See journal/restricted-networks.md.
package proxydial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"

	"golang.org/x/net/proxy"

	"github.com/delvane/peerlog/internal/format/membership"
)

const (
	schemeSOCKS = "socks5"
	// maxResponseBytes bounds the header of the response to CONNECT.
	maxResponseBytes = 16 << 10
	// socksRefusalText ends the library's error for reply code 5, which has no type.
	socksRefusalText = "unknown error connection refused"
)

var defaultPorts = map[string]string{"http": "80", "https": "443", schemeSOCKS: "1080"}

// DialFunc opens a TCP connection with no proxy.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Proxy is one proxy server.
type Proxy struct {
	scheme  string
	address string
	user    *url.Userinfo // may be nil
}

// Parse accepts a URL with the scheme http, https or socks5, or the host:port of a SOCKS5 proxy.
func Parse(text string) (Proxy, error) {
	if !strings.ContainsAny(text, "/@") {
		return Proxy{scheme: schemeSOCKS, address: text}, membership.ValidateAddress(text)
	}
	parsed, err := url.Parse(text)
	if err != nil { // it quotes text
		return Proxy{}, errInvalidURL
	}
	return newProxy(parsed)
}

var errInvalidURL = errors.New("expected http://[user:password@]host[:port], or the same with https or socks5")

func newProxy(parsed *url.URL) (Proxy, error) {
	scheme := strings.Replace(parsed.Scheme, "socks5h", schemeSOCKS, 1) // the proxy always resolves the names
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[scheme]))
	hasPath := strings.Trim(parsed.Path, "/") != ""
	if defaultPorts[scheme] == "" || parsed.Hostname() == "" || hasPath || membership.ValidateAddress(address) != nil {
		return Proxy{}, errInvalidURL
	}
	return Proxy{scheme: scheme, address: address, user: parsed.User}, nil
}

// IsSOCKS reports whether p is a SOCKS5 proxy.
func (p Proxy) IsSOCKS() bool { return p.scheme == schemeSOCKS }

func (p Proxy) String() string {
	if p.IsSOCKS() {
		return "SOCKS5 proxy " + p.address
	}
	return "HTTP proxy " + p.address
}

// UnreachableError is the failure to connect to the proxy itself.
// It hides its cause, because the proxy's own refusal says nothing about the address behind it.
type UnreachableError struct{ message string }

func (e *UnreachableError) Error() string { return e.message }

// StatusError is the refusal of an HTTP proxy.
type StatusError struct{ StatusCode int }

func (e *StatusError) Error() string {
	return strings.TrimSpace(fmt.Sprintf("HTTP %d %s", e.StatusCode, http.StatusText(e.StatusCode)))
}

// Dial connects to address through p. It wraps syscall.ECONNREFUSED only if a SOCKS5 proxy reports that of address.
func (p Proxy) Dial(ctx context.Context, address string, dial DialFunc) (net.Conn, error) {
	conn, err := dial(ctx, p.address)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil, &UnreachableError{message: fmt.Sprintf("%v refuses connections", p)}
	case err != nil && ctx.Err() != nil:
		return nil, fmt.Errorf("%v: %w", p, err)
	case err != nil:
		return nil, &UnreachableError{message: fmt.Sprintf("%v: %v", p, err)}
	}
	tunnel := conn
	if p.IsSOCKS() {
		err = p.requestSOCKS(ctx, conn, address)
	} else {
		tunnel, err = p.requestConnect(ctx, conn, address)
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("dial %s through %v: %w", address, p, err)
	}
	return tunnel, nil
}

// socksHandshaker is the library's dialer. Its DialContext would wrap the socket, and hide it from direct writes.
type socksHandshaker interface {
	DialWithConn(ctx context.Context, conn net.Conn, network, address string) (net.Addr, error)
}

func (p Proxy) requestSOCKS(ctx context.Context, conn net.Conn, address string) error {
	var credentials *proxy.Auth
	if password, _ := p.user.Password(); p.user != nil {
		credentials = &proxy.Auth{User: p.user.Username(), Password: password}
	}
	dialer, err := proxy.SOCKS5("tcp", p.address, credentials, nil)
	if err != nil {
		return err
	}
	_, err = dialer.(socksHandshaker).DialWithConn(ctx, conn, "tcp", address)
	if err != nil && strings.HasSuffix(err.Error(), socksRefusalText) {
		return syscall.ECONNREFUSED
	}
	return err
}

func (p Proxy) requestConnect(ctx context.Context, socket net.Conn, address string) (tunnel net.Conn, err error) {
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	defer func() {
		if !stopClosing() {
			tunnel, err = nil, ctx.Err()
		}
	}()
	// A member chooses its addresses, and must not add a header or a request to those of this process.
	if err := membership.ValidateAddress(address); err != nil {
		return nil, err
	}
	tunnel = socket
	if p.scheme == "https" { // verified, because the password depends on it
		host, _, _ := net.SplitHostPort(p.address)
		tunnel = secureTunnel{Conn: tls.Client(socket, &tls.Config{ServerName: host})}
	}
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{},
	}
	if password, _ := p.user.Password(); p.user != nil {
		credentials := base64.StdEncoding.EncodeToString([]byte(p.user.Username() + ":" + password))
		request.Header.Set("Proxy-Authorization", "Basic "+credentials)
	}
	if err := request.Write(tunnel); err != nil {
		return nil, err
	}
	// The reader takes no byte of the tunnel, because the dialer of every tunnel speaks first.
	//nolint:bodyclose // the body is the tunnel, and closing it would read to its end
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(tunnel, maxResponseBytes)), request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		return nil, &StatusError{StatusCode: response.StatusCode}
	}
	return tunnel, nil
}

// secureTunnel skips the TLS close alert, whose write can block.
type secureTunnel struct{ *tls.Conn }

func (t secureTunnel) Close() error { return t.NetConn().Close() }
