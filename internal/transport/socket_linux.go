package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the data that waits in the kernel, where a ping or an
// append cannot overtake it. It does not limit the bytes in flight.
const maxUnsentBytes = 256 << 10

func enableBBR(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// configureSocket applies options that only affect speed, so it ignores their errors.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = enableBBR(int(descriptor))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// checkBBR returns the reason why sockets cannot use BBR, or nil.
func checkBBR() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return enableBBR(descriptor)
}
