//go:build !linux

package etcdapi

import (
	"net"
	"time"
)

func setUserTimeout(net.Conn, time.Duration) {}
