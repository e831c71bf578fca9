//go:build !linux

package tcpport

import "net"

// wrapListener changes nothing, since only Linux can shut down a listening socket.
func wrapListener(opened *net.TCPListener) net.Listener { return opened }
