package tcpport

import (
	"errors"
	"net"
	"syscall"
)

type listener struct{ *net.TCPListener }

func wrapListener(opened *net.TCPListener) net.Listener { return listener{opened} }

// Close shuts the socket down, which affects every copy of its descriptor.
// It closes the listener first, so that a pending Accept fails with net.ErrClosed.
func (l listener) Close() error {
	duplicate, err := l.File()
	if err != nil {
		return l.TCPListener.Close()
	}
	defer duplicate.Close()
	err = l.TCPListener.Close()
	return errors.Join(err, syscall.Shutdown(int(duplicate.Fd()), syscall.SHUT_RD))
}
