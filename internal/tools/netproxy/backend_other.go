//go:build !linux

package netproxy

import (
	"net"
	"net/netip"
)

// newBackendDialer ignores the source's virtual IP, since only 127.0.0.1 can be bound here.
func newBackendDialer(netip.Addr) *net.Dialer { return &net.Dialer{} }

func growDescriptorTable() {}
