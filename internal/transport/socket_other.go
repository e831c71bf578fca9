//go:build !linux

package transport

import (
	"errors"
	"syscall"
)

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func checkBBR() error { return errors.ErrUnsupported }
