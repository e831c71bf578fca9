//go:build !linux

package transport

import "net"

// directWriter leaves every write to the session's writer goroutine.
type directWriter struct{}

func (*directWriter) tryWrite(net.Conn, []byte) (sentBytes int) { return 0 }
