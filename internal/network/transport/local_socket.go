package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// A leaf's local socket lets the clients on its machine reach it with no network and no configured address.
// It carries the same handshake as TCP. Its name is abstract, so it needs no port and no file, but Linux.
const hasLocalSockets = runtime.GOOS == "linux"

var errNoLocalSocket = errors.New("the node has no local socket on this machine")

func (d *socketDialer) getLocalSocketName(key identity.Key) string {
	return fmt.Sprintf("@peerlog/%x/%x", d.config.ClusterID[:], key[:]) // 106 of at most 108 bytes
}

// listenLocallyLocked only logs a failure, because any local process can take the name.
func (t *Transport) listenLocallyLocked() {
	if !hasLocalSockets || !t.config.ListensLocally || t.config.RelayOnly {
		return
	}
	listener, err := net.Listen("unix", t.sockets.getLocalSocketName(t.self))
	if err != nil {
		t.logger.Warn("cannot open the local socket, so the clients on this machine need an address or a relay", "error", err)
		return
	}
	t.localListener = listener
	t.tasks.Go(func() { t.handshaker.runListener(listener) })
}

// hasLocalRouteLocked is false with a SOCKS5 proxy or another Network, which must carry every connection.
func (p *routePlanner) hasLocalRouteLocked(key identity.Key) bool {
	_, isTCP := p.config.Network.(tcpNetwork)
	return hasLocalSockets && isTCP && key == p.config.OfflineNode && p.getRoleLocked(key) == membership.RoleLeaf
}

func (d *socketDialer) dialLocalSocket(ctx context.Context, key identity.Key) (net.Conn, error) {
	var dialer net.Dialer
	raw, err := dialer.DialContext(ctx, "unix", d.getLocalSocketName(key))
	if err != nil {
		return nil, errNoLocalSocket
	}
	return raw, nil
}

func (r *dialRace) attemptLocal(ctx context.Context) (*link, error) {
	raw, err := r.sockets.dialLocalSocket(ctx, r.peer.id.key)
	if err != nil {
		return nil, err
	}
	return r.tls.authenticate(ctx, raw, nil, r.peer.id.key)
}

func (c *connection) isLocal() bool {
	_, isUnix := c.socket.Conn.(*net.UnixConn)
	return isUnix
}
