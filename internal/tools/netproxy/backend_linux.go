package netproxy

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// newBackendDialer dials from the source's virtual IP, so that the acceptor sees it.
// The port is chosen at connect: one taken at bind would be lost to every other
// dial on the machine until the end of TIME_WAIT.
func newBackendDialer(source netip.Addr) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Control: func(_, _ string, socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(descriptor uintptr) {
			optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return errors.Join(err, optionError)
	}}
}
