package etcdapi

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	removalCheckInterval = 30 * time.Second
	// http2Method begins the preface of HTTP/2, and no request of HTTP/1.
	http2Method = "PRI"
)

// handshaker authenticates each connection, and passes those that do not speak HTTP/2 to the gateway.
type handshaker struct {
	credentials.TransportCredentials // for the methods that only clients use
	server                           *Server
	tlsConfig                        *tls.Config // nil without TLS
}

// callerInfo is the result of a handshake. Its key is zero without TLS.
type callerInfo struct{ key identity.Key }

func (callerInfo) AuthType() string { return "peerlog" }

func (h handshaker) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn := raw.(*connection)
	if pipe, isFromGateway := conn.Conn.(gatewayPipe); isFromGateway {
		return conn, callerInfo{key: pipe.client.caller}, conn.setOwner(pipe.client.caller)
	}
	stream, key, err := h.authenticate(conn)
	if err != nil {
		return nil, nil, err
	}
	method := make([]byte, len(http2Method))
	if _, err := io.ReadFull(stream, method); err != nil {
		return nil, nil, err
	}
	stream = &rereadConn{Conn: stream, reader: io.MultiReader(bytes.NewReader(method), stream)}
	if string(method) == http2Method {
		return stream, callerInfo{key: key}, nil
	}
	if err := h.server.gateway.accept(stream, conn, key); err != nil {
		return nil, nil, err
	}
	return nil, nil, credentials.ErrConnDispatched
}

// authenticate counts conn against its member's share, and returns its decrypted stream.
func (h handshaker) authenticate(conn *connection) (net.Conn, identity.Key, error) {
	if h.tlsConfig == nil {
		return conn, identity.Key{}, nil
	}
	secured := tls.Server(conn, h.tlsConfig)
	if err := secured.HandshakeContext(conn.ctx); err != nil {
		return nil, identity.Key{}, err
	}
	key, err := h.server.getMemberKey(new(secured.ConnectionState()))
	if err != nil {
		return nil, key, err
	}
	if err := conn.setOwner(key); err != nil {
		return nil, key, err
	}
	h.server.workers.Go(func() { h.server.closeAfterRemoval(conn, key) })
	return secured, key, nil
}

// closeAfterRemoval frees the share of a removed member. Until then its calls get the reason.
func (s *Server) closeAfterRemoval(conn *connection, key identity.Key) {
	for syncutil.Sleep(conn.ctx, removalCheckInterval) == nil {
		if s.service.Members().FindByKey(key) == nil {
			conn.disconnect()
		}
	}
}

// rereadConn is a connection whose first bytes were read already.
type rereadConn struct {
	net.Conn
	reader io.Reader
}

func (c *rereadConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
