//go:build !unix

package lan

import "syscall"

func shareAddress(_, _ string, _ syscall.RawConn) error { return nil }
