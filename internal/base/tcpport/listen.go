// Package tcpport opens listeners for processes that start other processes and reuse their ports.
package tcpport

import "net"

// Listen opens a TCP listener whose port is free as soon as Close returns.
// A plain listener stays open in every child process that is between fork and exec.
func Listen(address string) (net.Listener, error) {
	opened, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return wrapListener(opened.(*net.TCPListener)), nil
}
