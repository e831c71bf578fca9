package peerlogtest

import (
	"context"
	"net"
	"sync"

	"github.com/delvane/peerlog/internal/base/tcpport"
)

// loopbackNetwork is TCP that holds each port while its node is not running, so that no other test takes it.
type loopbackNetwork struct {
	reserved sync.Map // from an address to its net.Listener
}

func (n *loopbackNetwork) reserveAddress(address string) (string, error) {
	listener, err := tcpport.Listen(address)
	if err != nil {
		return "", err
	}
	n.reserved.Store(listener.Addr().String(), listener)
	return listener.Addr().String(), nil
}

func (n *loopbackNetwork) Listen(address string) (net.Listener, error) {
	if listener, isReserved := n.reserved.LoadAndDelete(address); isReserved {
		return listener.(net.Listener), nil
	}
	return tcpport.Listen(address)
}

func (n *loopbackNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (n *loopbackNetwork) close() {
	for _, listener := range n.reserved.Range {
		listener.(net.Listener).Close()
	}
}
