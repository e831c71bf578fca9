//go:build unix

package lan

import "syscall"

// shareAddress ignores an error, after which the bind fails only beside another follower.
func shareAddress(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
}
