package transport

import (
	"net"
	"syscall"
)

// directWriter writes to a TCP socket without waiting for room in its buffer. The zero value is ready for use.
type directWriter struct {
	socket syscall.RawConn
	// write is a method value, which is kept because creating it allocates. It takes data and sets sentBytes.
	write     func(descriptor uintptr) (isDone bool)
	data      []byte
	sentBytes int
}

// tryWrite returns how much of data conn has accepted. It leaves errors to the blocking write that follows.
func (w *directWriter) tryWrite(conn net.Conn, data []byte) (sentBytes int) {
	if w.socket == nil {
		tcp, isTCP := conn.(*net.TCPConn)
		if !isTCP {
			return 0
		}
		w.socket, _ = tcp.SyscallConn() // it fails only for a nil connection
		w.write = w.writeOnce
	}
	w.data, w.sentBytes = data, 0
	_ = w.socket.Write(w.write)
	w.data = nil
	return w.sentBytes
}

func (w *directWriter) writeOnce(descriptor uintptr) (isDone bool) {
	count, _ := syscall.Write(int(descriptor), w.data)
	w.sentBytes = max(count, 0)
	return true
}
